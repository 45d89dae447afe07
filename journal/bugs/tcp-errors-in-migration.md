# A migration changed the pending error of a TCP socket

**Found by** a model-run test of live migration (core/10): a refused `connect` reported success or `ECONNRESET`.

**Cause.** Every pending error was restored as an established connection and a RST.

**Fix.** A socket to which no peer has offered a window repeats its `connect`, with a TTL of 1, and is refused again. That needs no new field, so it also works from an
earlier source. A RST after a FIN is restored as both, so the guest reads the end of the stream and then `EPIPE`.

Reading an error clears it, and nothing gives a socket `ETIMEDOUT` within the pause. So the source infers a RST from the counts of retransmissions and probes.
If a timeout or an ICMP message is possible, the switchover waits until the guest has read the error.

**Cost.** A guest that leaves such an error unread for 15 s fails its migration, with that cause. An earlier destination refuses both new states.

**Tests.** `test_refused_connect_keeps_its_result`, `test_reset_after_the_end_of_the_stream_keeps_that_end`,
`test_migration_waits_until_the_guest_has_read_a_timeout`. core/10 passes.
