# After `pg_restore --clean`, an expansion could never run again (fixed)

**Found by** a model-run test, `recovery/11`.

**Got.** `step_failed`: `function "split_label" already exists`, also after a rollback and another `apply`.

**Cause.** `--clean` drops only what the dump has. The step's record and its triggers went with their tables, and its functions stayed.

**Fix.** The released files cannot change. Before a step that has no record, the driver drops those trigger functions that the step creates and that no trigger uses.
Other leftovers, such as a table of your own release, still need `IF NOT EXISTS`.

**Test.** `test_expansion_runs_again_beside_the_functions_that_a_restore_has_left`.
