# A migration lost a packet whose fragments straddled the pause (partly open)

**Found by** a model-run test of the data path (datapath/06): 4 pings of 20,000 bytes in 60 drains.

**Cause.** The first fragments were in the source's reassembly queue, which the kernel does not return.

**Fix.** After the hold, the source delivers single packets until one is complete and the guest has no more incomplete ones than before the switchover. It stops after 20 ms or 8 other packets, which a
parked guest's buffers must hold. If a packet is still incomplete, the guest resumes, and the next attempt follows once it is complete or a second has passed. The fourth attempt goes ahead regardless.

A model-run review found two defects in the first version. After a lost fragment it delivered 20 ms of other packets to the parked guest. And it took a slow packet for a stale one.
A model-run test (core3/05) then showed that the eighth packet could itself be a first fragment, so the source now also delivers that packet's queued rest
(`test_wait_for_a_lost_fragment_does_not_split_a_later_packet`).

**Cost.** A few reads of `/proc` in the pause. If a fragment was lost in the last 30 s, the migration takes 1 s longer and its pause up to 20 ms. Constant loss costs 3 s and three more short pauses.

**Still open.** A packet is lost if its fragments are over a second apart, or if it is incomplete at the fourth attempt. Waiting the kernel's 30 s would let one sender with a lossy path block a drain.
A log of fragments would lack those from before the migration. Test: `test_datagram_whose_last_fragment_follows_the_migration_arrives`.

**Tests.** `test_datagram_whose_fragments_straddle_the_pause_arrives`, `test_datagram_whose_fragments_are_far_apart_arrives`, `test_lost_fragment_does_not_overflow_the_buffer_of_a_parked_guest` and
`test_guest_that_loses_a_fragment_in_every_pause_migrates`.
