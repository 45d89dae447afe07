# The kernel still forwarded after hitless 0.1.0 had recovered from a crash

**Found by** reading (K10), and then shown by the test below.

**Cause.** The packet programs forward under a lease of 4 s. A handoff to 0.1.0 ended it, and a crash did not. 0.1.0 holds packets by not reading, so a migration that
it paused within those 4 s lost packets.

**Fix.** 0.1.0 cannot change, and the crashed process can do nothing, but the node agent outlives both. The hypervisor puts the lease into the descriptor store with
its release's name, and the node agent zeroes it before another release recovers. That needs both the node agent and the crashed hypervisor from 0.2.1.

**Not chosen.** A shorter lease would stop the packets at every crash. Delaying the recovery by 4 s would stall every volume.

**Cost.** One message in each handoff. When a different current release recovers from a crash, packets wait during that recovery.

**Test.** `tests/upgrade/test_released_recovery.py`, with a crash in a switch to 0.1.0 and one in a switch from it. Both fail without the node agent's call.

**Since 0.3.0** there is no lease: see [the packet path](../design/kernel-packet-path.md#without-the-lease).
