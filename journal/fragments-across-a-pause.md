# A migration lost a packet whose fragments straddled the pause (partly open)

**Found by** a model-run test of the data path (datapath/06): 4 pings of 20,000 bytes in 60 drains.

**Cause.** The first fragments were in the source's reassembly queue, which does not move.

**Fix.** After the hold, the source delivers single packets until one is complete and the guest has no more incomplete ones than before the switchover.

A model-run review found two defects in the first version. After a lost fragment it delivered 20 ms of other packets to the parked guest, so it now stops after 8. And it took a slow packet for a stale one.

**Cost.** One read of `/proc` in the pause, and up to 20 ms if a fragment was lost in the last 30 s.

**Still open.** A packet whose fragments are further apart than 20 ms or 8 other packets is lost. Sending a log of recent fragments to the destination was not tried.
Test: `test_datagram_whose_fragments_are_far_apart_arrives`.

**Tests.** `test_datagram_whose_fragments_straddle_the_pause_arrives` and `test_lost_fragment_does_not_overflow_the_buffer_of_a_parked_guest`. A rerun of datapath/06 lost none of 14,204 pings in 36 drains; the script can also miss the bug by chance.
