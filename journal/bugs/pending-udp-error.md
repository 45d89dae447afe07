# A pending UDP error failed every migration

**Found by** a model-run test of live migration (core/02): a guest that sent metrics to a closed port stopped a drain with `ConnectionRefusedError`.

**Cause.** The peek of the receive queue returned the guest's pending error, and cleared it.

**Fix.** The source reads the error first, and sets it again with the ICMP message that causes it. So does the destination.
An error queue (`IP_RECVERR`, `SO_TIMESTAMPING`) and a corked datagram cannot be read without consuming them, so the switchover waits for the guest.

**Cost.** An earlier destination refuses a pending error. A crash between the read and the ICMP message loses that error.

**Tests.** `test_pending_udp_error_moves_and_also_stays`, `test_migration_waits_for_an_error_queue_and_leaves_it`,
`test_migration_waits_for_a_corked_datagram`. core/02 passes.
