# A command acted on a state that its operator had not seen

- **Found by:** a model-run test of the connectors (connectors/12, connectors/17).
- **Symptom:** The confirmation "finalize 2" finalized 2.1. One `resume` ended two pauses when its reply was lost. A
  retried `apply` could restart an upgrade that was rolled back meanwhile.
- **Cause:** The commands applied to whichever operation and pause existed on arrival.
- **Fix:** The CLI sends the operation's ID and the journal's sequence of the status that it began with, in a
  header. The leader treats a command that has taken effect as done, and refuses one whose operation has changed or
  whose pause has a new blocker. A second `rollback` with other limits is refused instead of ignored, and a saved
  plan's fingerprint covers the source release and the roles.
- **Cost:** One more request for each such command. An older server ignores the header. Plans that an older server
  saved are stale.
- **Tests:** `tests/cli/test_observed_state.py`.
- **Reruns:** Both scripts pass.

A request ID in the journal would have needed a new format, and would not cover a prompt.
