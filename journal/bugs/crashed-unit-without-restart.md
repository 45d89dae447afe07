# A canary whose unit stayed down was not restored

**Found by** a model-run test, `clients/20`.

**Symptom.** With `Restart=no`, a canary that crashed in its soak caused only a `member_unreachable` pause, and stayed
dead and uncordoned.

**Cause.** Only `NRestarts` counted as a crash.

**Fix.** A ready invocation whose unit becomes `inactive` or `failed`, outside any step of the node agent, counts as one
too.

**Cost.** An operator's `systemctl stop` of a canary is harm as well, since systemd reports it like an exit with code 0.

**Tests.** `test_exit_counts_once_with_or_without_a_restart`.
