# Idle successors outlived a rollback

- **Found by:** a model-run test of the orchestrator (orchestrator/19).
- **Symptom:** A host that was deferred or unreachable in a rollback kept idle processes of the rejected release.
- **Cause:** Only an operation's staging ended them.
- **Fix:** While no operation runs, the scan asks each node once and ends them.
- **Cost:** One `get_status` for each node after each operation or takeover.
- **Tests:** `tests/orchestrator/test_release_history.py`; `test_random_commands.py` no longer ends them itself.
- **Reruns:** orchestrator/19 passes.

K28, an old process after a reverted and an added host in the hold, may have had this cause. It did not recur in the
model test with old disks, so that is a guess.
