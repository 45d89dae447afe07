# A restore forgot the unfinished operation

- **Found by:** a model-run test of the operator's tools (operator/02, operator/03, operator/06), and a seeded model
  test.
- **Symptom:** After a restore, an upgrade that had only expanded the schema was `idle`, and a corrected release was
  finalized without its expand step. A self-upgrade vanished. A replaced release was adopted instead of its
  correction. The model test added: a rollback after the adoption of a correction left hosts on the new kernel.
- **Cause:** Replay dropped the operation, and recovery guessed one from the cap and the members, in string order.
- **Fix:** Replay keeps the discarded operation. Recovery ranks its releases, those that members run, and the stored
  bundles that the journal never started, by the order of their saves. It adopts the last, with the others as
  replaced, in the recorded direction and with the recorded limits. It surveys the nodes' installations for a
  self-upgrade, and derives each node's platform from its release. If only schema steps can remain, it finishes them
  without a pause. `apply` waits for this comparison.
- **Cost:** An outdated backup now ends in `finalized` or `rolled_back`, not `idle`. An upgrade that began and was
  rolled back after the backup causes a pause, which `rollback` ends. Each `apply` rewrites its bundles to record
  their order.
- **Tests:** `tests/orchestrator/test_release_history.py`, `tests/server/test_self_upgrade_history.py` and
  `tests/orchestrator/test_random_histories.py`.
- **Reruns:** operator/02, operator/03 and operator/06 pass.

Staged bundles were considered as evidence of a lost upgrade, but `hitless stage` leaves those too. The first
ranking preferred releases that nodes run, and missed a correction that had switched no node.
