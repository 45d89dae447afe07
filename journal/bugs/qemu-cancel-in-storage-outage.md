# A storage outage during a migration or a replacement killed a QEMU guest

**Found by** a model-run test of the core (core3/01), which cut the storage link for 12 s. QEMU aborted with `Assertion '!(bs->open_flags & BDRV_O_INACTIVE)' failed`.

**Cause.** The pause timed out, and the hypervisor sent `migrate_cancel`. QEMU 7.2 can run that command while its final save deactivates the disks. The save then skips their reactivation, because the
migration is no longer active, and restarts the guest. The hypervisor's next `cont` reactivates them, but after a long outage it came later than the guest's next write.

**Fix.** The hypervisor never cancels. It shuts the migration's channel down with `yank`, so the migration fails, and that path reactivates the disks before it restarts the guest.

**Rejected.** Omitting the cancellation only after `STOP`: an earlier one can wait in QEMU's queue until the same moment.

**Cost.** QEMU logs a write error for each aborted attempt.

**Test.** `test_machine_survives_a_storage_outage_in_its_pause`, which hit that assertion without the fix.
