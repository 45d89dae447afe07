# A drain removed a guest's backup checkpoints

**Found by** a model-run test, `libvirt/05`. Its other half, the autostart flag, was fixed earlier.

**How it showed.** After `host drain`, libvirt knew no base for an incremental backup.

**Cause.** libvirt does not migrate its record of the checkpoints, and deletes it with the source's definition. Their bitmaps stay in the shared disk.

**Fix.** `start` copies the record into the domain's metadata, which migrates, and `observe` defines the checkpoints again from it, parents first.

**Test.** `test_guest_keeps_its_autostart_flag_and_its_checkpoints` on real libvirt migrates there and back, and then begins an incremental backup.
