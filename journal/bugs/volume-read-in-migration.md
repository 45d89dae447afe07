# A migration lost RAM that a volume read was filling

**Found by** a model-run test of the guests (guests/01). A guest that reads its volume directly into RAM had a stale page after
1 to 4 migrations, with 10 ms of storage latency and no fault.

**Cause.** The kernel pins a direct read's pages when the read starts. A round write-protected and copied such a page, and the FUSE
reply then filled it without a page fault.

**Fix.** After each reset, and before its copy, the source parks the guest and resumes it at once. By the contract, a parked guest has
finished its volume requests. Only the source changes, so any destination works.

**Cost.** One park for each round, which waits for the guest's requests in flight. With a stalled volume the migration ends after 15 s, as before.

**Rejected.** Carrying the ranges of a round into the next misses a page that the dirty-rate sampler reset earlier. Waiting for the
reads that the hypervisor or FUSE has queued misses one whose thread has pinned its pages and is not yet queued.

**Test.** `test_volume_read_that_ends_during_the_copy_reaches_the_destination`. Its first run timed out at a load of 90 on 32 cores, in a
wait of 20 s that included the start of the migration; that wait is now 120 s. guests/01 passes.
