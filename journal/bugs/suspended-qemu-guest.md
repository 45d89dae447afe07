# A suspended virtual machine never woke after a migration

**Found by** a model-run test of the assumptions about QEMU (assumptions/08): 3 to 5 of 12 guests.

**Cause.** QEMU 7.2 requests a wake-up as it saves a suspended guest, and marks the destination as running. If the save wins, nothing wakes it.

**Fix.** The sender wakes the guest and waits for `WAKEUP` first, for migrations and replacements. An attempt during which the guest suspends is
cancelled. Disabling S3 was rejected: it would not help running guests, and removes a feature.

**Cost.** A suspended guest wakes before its alarm.

**Test.** `test_suspended_machine_runs_after_a_migration_and_a_replacement`. Two reruns of assumptions/08 at a load of about 90 on 32 cores gave no verdict:
one drain took over 60 s, and once a guest did not answer before the drain. A third, at a load of about 60, passed.
