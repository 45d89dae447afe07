# Repeated commands moved or refused the window

- **Found by:** a model-run test of the connectors (connectors/13, connectors/29).
- **Symptom:** The same `apply` after Ctrl-C exited with 1 if it had `--window HH:MM` or `--canary`. `resume
  --window TIME` ended the window later by as long as it had waited for a leader.
- **Cause:** The remaining seconds were computed once, and compared as a limit. Canaries were validated against the
  remaining hosts.
- **Fix:** `window_s` is ignored beside an end time, and computed anew for each attempt. A canary may be a host that
  this upgrade has changed. A plain `resume` keeps a window that `set` opened in the pause.
- **Cost:** None.
- **Tests:** `tests/cli/test_observed_state.py`.
- **Reruns:** Both scripts pass.
