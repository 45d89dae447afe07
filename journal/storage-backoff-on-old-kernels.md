# Before Linux 6.15, disk requests resume late after a storage outage (open)

**Found by** a model's comparison of the documents (K38): the recovery bound is 10 s, and `docs/hypervisor.md` said 120 s.

**Symptom.** After the storage network returns, a request waits for TCP's next retransmission: about as long as the outage
lasted, up to 120 s. Nothing fails or is lost.

**Cause.** The hypervisor shortens the backoff with `TCP_RTO_MAX_MS`, which older kernels lack. It cannot simply reconnect,
since the old connection's writes must end first ([waits-in-a-pause.md](waits-in-a-pause.md)). No other fix was tried.

**Test.** `tests/hypervisor/test_storage_backoff.py` simulates such a kernel with an option number that every kernel refuses.
