# Commands took effect in a pause that their operator had not seen

**Found by** model-run tests, `clients/02`, `clients/10` and dashboard 7.

**Symptom.** A `finalize` that was confirmed after another operator's `pause` exited with 3 but was stored, and the next
`resume` ran the contract. `resume` with limits, `set` and `rollback` ignored a replaced pause. No status showed a
stored `finalize`.

**Cause.** The commands compared only the operation's ID, and a repeated `resume` skipped its `Resumed` but not its
changes.

**Fix.** `command_guards.has_pause_changed` is the one test for all five commands. `finalize` is also refused in any
pause that needs a resume, beside a requested rollback, and if the hold began after the status that it refers to. A
retry of `set` or `resume` succeeds only if its changes are in effect. The status has `is_finalize_pending`.

**Cost.** A script that ran `finalize` before `resume` must swap them.

**Tests.** `test_finalize_is_not_stored_in_a_pause_that_needs_a_resume`,
`test_commands_of_a_replaced_pause_change_nothing`, `test_status_shows_a_finalize_that_waits`.

**Rejected.** A prompt in `resume`, which would break scripts. Refusing `rollback` for each new blocker, as `resume`
does: it accepts none, and is most needed while they appear.
