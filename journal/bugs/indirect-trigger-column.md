# A contract dropped a column that a trigger read through another function

**Found by.** A model-run review (K15), and shown by model-run tests of the tenant API. `finalize` succeeded,
and every create then failed.

**Cause.** The check searched only the trigger's own function.

**Fix.** It starts from triggers, check constraints, index expressions, rules, defaults and policies, and
follows the names of functions and views to any depth. It searches the functions, without their comments, and
the triggers' arguments.

**Failed attempts.** The first version also searched views and the definitions themselves. An alias in a view
of `driver_v1` then refused a good contract in `tests/lab/test_renamed_columns.py`, and a model-run test of
the fix found that the literal `'exited'` in a constraint refused an undo. Both have tests now.

**Limits.** It compares identifiers. A name that is built at run time is not found,
nor is a dropped table that a function names without any column. An unrelated word with the column's name in
such a function refuses the step.

**Rows copied by position.** `INSERT INTO history SELECT NEW.*` names no column, and shifts or fails once only one of the tables loses
one. Such a step is now refused (`test_trigger_that_copies_rows_by_position_stops_the_commit`). A trial write was considered and not
built: it needs a row that passes every constraint, and runs only one branch of a trigger, under the contract's exclusive locks.

**Test.** `test_indirect_use_of_a_dropped_column_stops_the_commit` in `tests/control/test_contract.py`.

**Reruns.** api/known-K15 passed with the first version. No script was run after the two corrections.
