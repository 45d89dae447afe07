# After a restore, a soak could undo an expansion that was in use

**Found by** a model's reading of the soaks.

**Symptom.** With `services`, every node can be partly switched. Harm in the expansion's soak of an adopted upgrade then undid it.

**Cause.** The restore had discarded the record of the switched parts.

**Fix.** An expansion is undone automatically only while some node is known to be unchanged, which none is after a restore.

**Cost.** After a restore, the operator undoes a harmful expansion with `rollback`.

**Test.** `test_harmful_expansion_stays_if_a_restore_hides_which_nodes_use_it`. It shows the decision, without `services`.
