# A pause with 200 blockers hid a node's failure

**Found by** a model-run test, `stress/02`.

**Symptom.** With 204 unreachable members, the canary's `step_failed` was missing from the pause that it had made
permanent.

**Cause.** A pause kept its first 200 blockers.

**Fix.** It keeps one of each reason, then those that need an operator, and fills the rest with the transient ones, each
reason in turn. Those that need an operator come first.

**Cost.** None. The number of omitted blockers is not stored.

**Tests.** `test_full_pause_keeps_the_blocker_that_needs_an_operator`.
