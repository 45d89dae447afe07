# A returning host kept a rejected bundle of a reused name

- **Found by:** a model-run test of the operator's tools (operator/13).
- **Symptom:** A host that was removed before a rollback returned with the rejected bundle after the corrected one,
  of the same name, was finalized. Nothing reported or repaired it.
- **Cause:** The leader compared names only, and a node refuses another digest of a name that it runs.
- **Fix:** The preflight refuses a reused name while a removed node may run the rejected bundle, and no longer advises
  copying the bundle from a minority of nodes. The scan finds any node that runs it. If that name is the cloud's floor,
  an update has the node agent replace every process, with the new method `replace_bundle`. The node stages the bundle only
  afterwards, so it reports the old digest after any interruption. Its platform is verified, and rebooted if necessary.
- **Cost:** After such a removal the corrected bundle needs a new name. The scan asks each node agent once after
  each operation, takeover or change of its members. A node agent of 0.2.0 refuses the method, and its node is reported.
  A kernel that only the rejected bundle installed is not undone, since no server keeps that bundle.
- **Tests:** `tests/orchestrator/test_release_history.py`, `tests/node/test_replace_bundle.py`.
- **Reruns:** The script stops at the refusal. A copy that then uses another name passes.
