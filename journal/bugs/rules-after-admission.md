# A host in maintenance skipped the rules of admission

**Found by** a model-run test, `features/03`, `features/09` and `features/12`.

**Symptom.** A corrected release drained and installed a host in its blackout. A host that `set --hosts` had excluded
rebooted. A correction with `--canary` and a budget hung without a blocker.

**Cause.** Resuming a suspended or early host evaluated no rule of `waits.py`. An inherited maintenance has
`is_reversed`, which the calendar took for a restore. A waiting canary stopped the resume of the host whose budget it
needed.

**Fix.** `withdrawals.may_withdraw` is the one test of whether a node can leave unchanged. A resume evaluates the rules,
and withdraws a host that has a wait. A host that loses its selection leaves at once. Idle hosts leave while a canary
waits; one that has begun its change becomes the canary.

**Cost.** A withdrawn host is drained again later.

**Test.** `tests/orchestrator/test_withdrawals.py`.
