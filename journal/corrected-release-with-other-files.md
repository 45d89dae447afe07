# Open: a corrected release can skip SQL that its step does not name

**Found by.** a model-run review of the fixes to schema steps

**How it showed.** If a started step's command reads bundle files that it does not name, a corrected release with
other such files is accepted, and the step does not run again.

**Cause.** `describe_step` compares only the command and the files that it names.

**Fix.** None yet. Comparing whole bundles would refuse every correction, and running the step again is the bug of
[schema-attempts-by-upgrade.md](schema-attempts-by-upgrade.md).

**Test.** `test_corrected_release_is_refused_if_a_started_step_may_read_other_files` in
`tests/drivers/test_static_schema.py`, expected to fail.
