# The migration check was skipped if the drains came later

**Found by** a model-run test, `features/10`, `features/11`, `record2/02` and `record2/03`.

**Symptom.** With `--hosts`, `--stage` or `--postpone-reboots`, a release that breaks migrated TCP connections passed
its canaries. Up to 12 of 12 tenants' connections then broke.

**Cause.** The check ran only while the backlog had a drain that could start now. A waiting host is not among those, and
a postponed reboot has the strategy `switch`. The canaries' soak then ended, and left nothing to check.

**Fix.** `canaries._needs_migration_checks` also counts waiting drains, drains in progress and postponed reboots. Every
host that awaits its change can be the peer.

**Cost.** Those upgrades take one migration check longer for each canary. [The choice of peers](migration-check-peers.md) had
to be corrected afterwards.

**Test.** `test_drains_that_wait_or_are_postponed_need_the_check` in `tests/orchestrator/test_migration_canary.py`.

**Rejected.** Checking when the first drain is due. By then no unchanged peer may be left, and every host has the
defect.
