# Schema steps were undone, and contracted, in the wrong order

**Found by** a model-run test, `clients/08`.

**Symptom.** With `services`, a rollback dropped a table before it undid the index on it, and paused.

**Cause.** The rollback reversed the listing of `schema_steps`, and the upgrade followed the services. The contract
followed the listing too. A dependency through a service without steps before activation was lost.

**Fix.** The rollback reverses the order in which the journal saw the steps start, which also covers a step that a
correction has added; the others follow `order_reversible_steps`. Contract steps keep each service's order. `after` is
followed through empty services.

**Cost.** A manifest whose order is then contradictory is refused by `plan`. It still decodes, since a node may run it.

**Tests.** `test_rollback_mirrors_the_upgrade`, `test_rollback_of_a_correction_first_undoes_the_step_that_it_has_added`,
`test_plan_survives_the_journal_and_keeps_every_dependency`.
