# After `pg_restore`, a running server showed a wrong history

**Found by** a model-run test of the operator's tools (tools3/11).

**Symptom.** A node's history listed unrelated entries, and the log and the metrics missed the new ones.

**Cause.** The follower of the journal kept its sequence and its index across the restore.

**Fix.** Each read starts with the last known entry. If that has changed, the follower starts again, and neither counts nor logs
what precedes that entry's time.

**Cost.** One row for each poll.

**Test.** `tests/dashboard/test_history.py`.

**Reruns.** tools3/11 passes.
