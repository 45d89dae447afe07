# A delivery that outlasted a restore hid later events

**Found by** a model-run test of the operator's tools (tools3/03).

**Symptom.** After `pg_restore` during a webhook's retry, no event was sent until the journal had regained its former length.

**Cause.** The sender kept its position across terms, and saved the old journal's sequence without a fence.

**Fix.** It saves only under its term's epoch while no restore is pending, and reads the cursor again in each term.

**Cost.** A delivery that ends after a takeover is repeated.

**Test.** `test_delivery_that_outlasts_a_restore_hides_no_later_event`.

**Reruns.** tools3/03 passes.
