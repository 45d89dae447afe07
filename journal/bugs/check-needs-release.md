# `hitless check` could not run on the newest release

- **Found by:** a model-run test of the operator's tools (operator/12).
- **Symptom:** The procedure for a new authority needs `check` after each step, which required a later release.
- **Cause:** `--to` was mandatory.
- **Fix:** Without `--to`, it checks the members, the API, the disks and the certificates. The preflight also finds
  a schema command whose role has no node.
- **Cost:** An older server refuses the request.
- **Tests:** `tests/cli/test_observed_state.py`.
- **Reruns:** operator/12 passes.
