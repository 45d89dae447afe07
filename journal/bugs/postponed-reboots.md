# Postponed reboots missed joined hosts, the canary and `host rollback`

**Found by** a model-run test, `features/04`, `features/06` and `features/07`.

**Symptom.** A host that joined rebooted despite `--postpone-reboots`. After `--allow-reboots`, four hosts rebooted at
once without a soak, `--canary` was ignored, and `host rollback` refused the switched hosts or dropped a queued request.

**Cause.** A joined host had no platform in the journal. Allowing the reboots forgot the hosts' switches, and left the
operation in its last wave.

**Fix.** The survey journals `PlatformObserved` for a joined host. The switches move to `reopened_changes`, which
restores read. `remaining_reboot_canary_count` limits the first reboots, and selects the chosen canaries.

**Cost.** Without a soak, the first reboot runs alone. No record changes.

**Test.** The last three tests of `tests/orchestrator/test_emergency_patch.py`.

**Rejected.** Returning to the first wave. Wave sizes count all completed hosts, also those that rebooted for a replaced
release.
