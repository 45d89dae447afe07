# A canary whose unit stayed down was not restored

**Found by** a model-run test, `clients/20`.

**Symptom.** With `Restart=no`, a canary that crashed in its soak caused only a `member_unreachable` pause, and stayed
dead and uncordoned.

**Cause.** Only `NRestarts` counted as a crash.

**Fix.** A ready invocation whose unit becomes `inactive` or `failed`, outside any step of the node agent, counts as one
too.

**A failed attempt.** That alone changed nothing. The exit makes the node unreachable at once, and the analyzer then no
longer took it for a canary, and waited for a second event. It now remembers that
(`test_exit_that_makes_a_canary_unreachable_is_harm`).

**Cost.** An operator's `systemctl stop` of a canary is harm as well, since systemd reports it like an exit with code 0.

**Tests.** `test_exit_counts_once_with_or_without_a_restart`.
