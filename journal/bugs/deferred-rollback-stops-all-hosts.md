# A deferred host whose rollback had failed stopped all other hosts

**Found by** a model-run test, `selection2/03`.

**Symptom.** After a failed `host rollback`, `host defer` and `resume`, the upgrade was `running`, and no host started.

**Cause.** Nothing starts during an operator's restore. A deferred host that answers keeps its slot, so it still counted.

**Fix.** `soaks.revert_regression` does not wait for a deferred host. Since other hosts now go on, such a restore no longer
lifts the halt of migrations before a canary's migration check.

**Cost.** If that restore has to drain, it waits for the check.

**Test.** `test_a_deferred_host_whose_rollback_fails_stops_no_other_host` in `tests/orchestrator/test_withdrawals.py`.
