# The audit log omitted commands with an invalid token

- **Found by:** a model-run test of the connectors (connectors/30).
- **Symptom:** A 401 or 429 left no line.
- **Cause:** The line was written after both checks.
- **Fix:** They are logged with their cause, and every line has the method.
- **Cost:** At most 20 such lines a second for each cause, so a flood hides some. A request that is refused for its
  `Origin` or for too many requests in progress still has none.
- **Tests:** `tests/cli/test_observed_state.py`.
- **Reruns:** connectors/30 passes.
