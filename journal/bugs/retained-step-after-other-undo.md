# A retained expansion was skipped after another bundle's undo

**Found by** a model-run test of the operator's tools (tools2/05).

**Symptom.** Release 2, without an undo, and 2.1, with one, were both rolled back. Release 2 then skipped its expand step, and
its contract dropped the only copy.

**Cause.** An undo discarded only the retained attempts of its own bundle.

**Fix.** It discards all of them, except those of its bundle's earlier steps.

**Cost.** A step whose effect that undo did not touch runs again.

**Test.** `test_expansion_is_not_retained_past_the_undo_of_another_bundle`.
