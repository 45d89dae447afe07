# A returning host kept a rejected bundle of a reused name

- **Found by:** a model-run test of the operator's tools (operator/13).
- **Symptom:** A host that was removed before a rollback returned with the rejected bundle after the corrected one,
  of the same name, was finalized. Nothing reported or repaired it.
- **Cause:** The leader compared names only, and a node refuses another digest of a name that it runs.
- **Fix:** The preflight refuses a reused name while a removed node may run the rejected bundle. The scan reports
  any node that runs it, and `node update` fails. The preflight no longer advises copying the bundle from a minority
  of nodes.
- **Cost:** After such a removal the corrected bundle needs a new name. The scan asks each node agent once after
  each operation, takeover or change of its members.
- **Tests:** `tests/orchestrator/test_release_history.py`.
- **Reruns:** The script stops at the refusal. A copy that then uses another name passes.

**Still open:** a node that returns with such a bundle on an old disk is reported, but not repaired. The node agent
keys its selection, processes and handoffs by the release's name, and the floor keeps the node from passing through
the previous release.
