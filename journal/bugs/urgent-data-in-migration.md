# A migration dropped the TCP data after an urgent byte

**Found by** a model-run test of live migration (core/01): 20,000 acknowledged bytes vanished, and neither end saw an error.

**Cause.** `SIOCINQ` and a read both stop at the urgent mark, so the checkpoint had only the bytes before it.

**Fix.** The source sizes the queue with `SO_OOBINLINE` off and on, which gives the mark, and peeks on both sides of it. The destination
fills the queue up to the mark, injects the urgent byte, checks that it arrived, and fills in the rest. An unaccepted connection's replay sets URG.
While `SO_OOBINLINE` is changed, its value is kept in `SO_REUSEADDR`, so the successor of a crashed hypervisor restores it.

Injecting the byte after filling the queue cannot work: the kernel ignores a pointer before `rcv_nxt`. Taking the size from `tcp_diag`
was rejected, because it does not find a socket in the state CLOSE.

**Cost.** An earlier destination refuses the guest while the mark is unread. Data before the mark needs Linux 6.10; on 6.9 the migration aborts (not run).

**Tests.** `test_urgent_byte_moves_with_its_mark_and_the_data_around_it`, `test_unaccepted_connection_keeps_the_data_after_an_urgent_byte`. core/01 passes.
