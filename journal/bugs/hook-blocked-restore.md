# A failing `before_host` kept a harmed canary on the defective release

**Found by** a model-run test of the operator's tools (tools2/09).

**Symptom.** A hook that asks whether the fleet is healthy failed because of the canary, which then stayed in maintenance.

**Cause.** [The hook before a restore](hooks-at-every-exit.md) could refuse that restore.

**Fix.** Its failure joins the pause, and a restore in place goes on.

**Cost.** That switch can lack what the hook prepares. A restore that reboots still waits for the hook, which may guard data.

**Test.** `test_failed_hook_delays_only_a_restore_that_reboots`.
