# A reboot erased the crash of a migrated guest

**Found by** a model-run test, `guests2/03`.

**How it showed.** A guest crashed seconds after its migration. Its destination counted as empty and rebooted 3 s later, and the upgrade completed without naming the guest.

**Cause.** The finding was computed from the current listings, libvirt forgets a stop's reason when it restarts, and an operation pauses only for a blocker that lasts 10 s.

**Fix.** The audit records a crash from any listing, and keeps it until the guest runs again or its ten minutes end. Neither the end of those minutes nor a boot that starts the guest clears it within 60 s.

**Rejected.** Refusing the reboot: that would block the rollback of a release that crashes guests, and a restart of libvirtd erases the reason too.

**Cost.** Deleting the crashed guest no longer clears the finding before the ten minutes end. The record is in the leader's memory.

**Test.** `test_reboot_does_not_erase_a_crash`.
