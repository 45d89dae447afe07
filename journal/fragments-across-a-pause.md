# A migration lost a packet whose fragments straddled the pause

**Found by** a model-run test of the data path (datapath/06): 4 pings of 20,000 bytes in 60 drains.

**Cause.** The first fragments were in the source's reassembly queue, which does not move.

**Fix.** After the hold, the source delivers single packets until the guest has no more incomplete ones than before the switchover.

**Cost.** One read of `/proc` in the pause, and up to 20 ms if a fragment was lost just then. A packet whose fragments are further apart than that is still lost.

**Test.** `test_datagram_whose_fragments_straddle_the_pause_arrives`. A rerun of datapath/06 lost none of 14,204 pings in 36 drains; the script can also miss the bug by chance.
