# The kernel still forwards after hitless 0.1.0 has recovered from a crash (open)

**Found by** reading (K10), and shown by `test_kernel_stops_forwarding_once_the_released_hypervisor_has_recovered`.

**Cause.** The packet programs forward under a lease of 4 s. A handoff to 0.1.0 ends it, and a crash does not. 0.1.0 holds packets by not reading, so a migration that
it pauses within those 4 s loses packets.

**Not fixed.** 0.1.0 cannot change, and the crashed process can do nothing. A shorter lease would stop the packets at every crash of a current hypervisor. A node agent
that delayed the recovery by 4 s would stall every volume. It needs a crash in a switch to or from 0.1.0, and a switchover on that host in the next 4 s.
