# An expansion without an undo ran again after a rollback

**Found by** reading (K30), and shown by a model-run test of the connectors.

**Symptom.** Apply, rollback and apply ran the expand step twice.

**Cause.** The rollback deleted the attempt although its effect stayed.

**Fix.** The attempt is kept under the step's name and a digest of its command and named files. A later upgrade with the
same definition adopts it, and any other definition runs. A command that names the whole bundle counts only for that
bundle.

**Cost.** A script that reads bundle files which its command does not name counts as unchanged, as it does for a
corrected release. OpenStack still repeats its steps: they are idempotent, and include checks that must be current.

**Test.** The conformance check `schema.step_without_undo_is_not_repeated`, and `tests/drivers/test_static_schema.py`.
