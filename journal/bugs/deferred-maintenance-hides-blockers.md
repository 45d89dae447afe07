# A deferred host in maintenance hid every drain blocker

**Found by.** a model-run test of the orchestrator (orchestrator/15)

**How it showed.** With a pinned guest left, the upgrade stayed `running`.

**Cause.** Blockers are reported only while no host is in maintenance, and a deferred one never leaves it.

**Fix.** Only active maintenances count.

**Test.** `tests/orchestrator/drain/test_unavailable_hosts.py`: `test_deferred_maintenance_hides_no_blocker`.

**Rerun.** The script that showed the bug passes.
