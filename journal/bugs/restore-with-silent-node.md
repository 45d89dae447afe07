# A silent node reopened the rollback after a restore

**Found by.** a model-run test of the fixes to backup and restore

**How it showed.** With a stale driver state and one node agent down, `rollback` passed a committed contract.

**Cause.** The unreachable node counted with its release in the backup, which was taken as proof that the contract
had not committed.

**Fix.** If only unreachable nodes seem to be on the old release, the upgrade is not adopted until one answers or is
removed.

**Test.** `test_stale_driver_state_waits_for_a_silent_node_before_it_offers_a_rollback` in
`tests/orchestrator/test_release_history.py`.
