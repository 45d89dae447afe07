# A self-upgrade misjudged three kinds of node

- **Found by:** a model-run test of the operator's tools (operator/07, operator/10), and a reading of the code
  (K24).
- **Symptom:** An unreachable node that had never changed blocked the rollback. A node that was upgraded by hand
  blocked `finalize`. A new leader could meet a host's defective agent and name the wrong cause.
- **Cause:** Every unreachable node counted as on the source release, which in a rollback is the new one. Only the
  older release could have a local digest. The adoption of a host called `observe` directly, which also confirms the
  step.
- **Fix:** Replay tracks the nodes that are untouched or rolled back. A node that runs a local installation of the
  target counts as staged. `observe` waits for a working or restored agent.
- **Cost:** A node that was upgraded by hand is trusted without a signature, as the older release is.
- **Tests:** `tests/server/test_self_upgrade_history.py` and `test_self_upgrade_steps.py`.
- **Reruns:** operator/07 and operator/10 pass. K24 has no script.
