# A healthy node was called unreachable after its power cycle

- **Found by:** model-run tests of the orchestrator and of the database (orchestrator/18, record/07).
- **Symptom:** The first `check` or `apply` after a node's power cycle exited with 3.
- **Cause:** The cached connection looked open until a request reset it, and those commands make one attempt.
- **Fix:** A read is repeated once on a new connection if a cached one fails other than by a timeout.
- **Cost:** None.
- **Tests:** `tests/server/test_side_tasks.py`.
- **Reruns:** Both scripts pass.
