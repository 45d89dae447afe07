# A failed schema step could run again without a `resume`, and a step's role could lack nodes

**Found by** reading, in a model-run test of the connectors; neither was shown on a running system.

**Symptom.** In tests of the driver, a new leader repeated a failed step at once, and a contract step without a node
passed the preflight.

**Cause.** The failure was saved before the journal had the pause. Nothing compared a step's role with the inventory.

**Fix.** The failure is saved at least a second later; until then a new leader gets the same failure from the node.
`check` refuses a step whose role has no node.

**Cost.** After a takeover within about 2 s of the failure, the step needs a second `resume`. The two writes are ordered
by that delay, not by a transaction.

**Test.** `tests/drivers/test_static_schema.py`.
