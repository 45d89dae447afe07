# A replaced unit with `RequiredBy=` started at the next boot

**Found by** a model-run test of the operator's tools (tools3/05).

**Symptom.** The old unit took its successor's port after a reboot.

**Cause.** An earlier fix replaced `systemctl disable` by the deletion of the unit's `.wants` links only.

**Fix.** Its `.requires` and `.upholds` links are deleted too.

**Limit.** A socket, timer or path unit that triggers it stays enabled, since no rollback could enable it again.

**Test.** `test_replaced_unit_does_not_start_at_a_boot_and_can_be_restored`, on real systemd.

**Reruns.** tools3/05 passes.
