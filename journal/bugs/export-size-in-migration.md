# A migrated guest could read zeros from a lost export

**Found by** a model-run test of the core, by reading. A test reproduced it.

**Cause.** If a storage node's records are outdated, only [the export's last size](lost-export.md) shows that it was created again. That size stayed on the source, so the destination's first connection accepted any export.

**Fix.** The source sends it before its decision, under a new ALPN name.

**Cost.** One more round trip in the pause. A migration through an older hypervisor still forgets the size.

**Test.** `test_migrated_guest_reads_no_zeros_from_an_export_that_was_created_again`.
