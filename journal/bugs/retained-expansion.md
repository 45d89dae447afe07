# An expansion without an undo ran again after a rollback

**Found by** reading (K30), and shown by a model-run test of the connectors.

**Symptom.** Apply, rollback and apply ran the expand step twice.

**Cause.** The rollback deleted the attempt although its effect stayed.

**Fix.** The attempt is kept under the step's name and the bundle's digest, until the next contract or the undo of an
earlier step. The same bundle adopts it, and any other bundle runs the step.

**Failed attempt.** The first fix compared the command and the files that it names. A model-run test of that fix lost
data twice: a later release's `db_sync` was skipped although it read another file, and a retained copy was skipped after
an earlier step's undo had dropped its table.

**Cost.** Another bundle repeats the step, so it must tolerate the earlier effect. OpenStack always repeats its steps:
they are idempotent, and include checks that must be current.

**Test.** The conformance check `schema.step_without_undo_is_not_repeated`, and `tests/drivers/test_static_schema.py`.
