# A corrected release could skip SQL that its step did not name

**Found by** a model-run review of the fixes to schema steps.

**Symptom.** If a started step's command read bundle files that it did not name, a corrected release with other such
files was accepted, and the step did not run again.

**Cause.** Only the command and the files that it names were compared.

**Fix.** If the command has a path in the bundle, the correction is refused for each changed file that the manifest does
not name elsewhere. A directory that also holds the step's program does not count as named.

**Cost.** Such a correction must name its changed code, for example in a component's `environment`. A program outside the
bundle cannot be compared, and neither can a file that both the step and a component read.

**Test.** `tests/orchestrator/test_replacement_files.py`.

**Rejected.** Comparing whole bundles would refuse every correction, and running the step again is the bug of
[schema-attempts-by-upgrade.md](schema-attempts-by-upgrade.md).
