# A restore revived a finished reboot

- **Found by:** a model-run test of the operator's tools (operator/04), and a seeded model test.
- **Symptom:** `host reboot` installed release 2's kernel under release 3. The model test showed the reverse too: a
  reboot or undo that was postponed after the backup was forgotten.
- **Cause:** Pending reboots were taken from the backup unchecked.
- **Fix:** A later release's reboot supersedes a pending one, both in recovery and when the job starts. Recovery
  runs `verify`: it drops a reboot that passes, and adds one for a release that was finalized after the backup, or
  the undo of an adopted rollback. No automatic reboot starts before that.
- **Cost:** Recovery runs `verify` on those nodes. A reboot that the backup lacks stays unknown for a node that is
  unreachable then.
- **Tests:** `tests/orchestrator/test_release_history.py` and `tests/orchestrator/test_random_histories.py`.
- **Reruns:** operator/04 passes.
