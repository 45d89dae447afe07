# A patch's plan made the journal unreadable

**Found by** a model-run test, `clients/01`.

**Symptom.** After a patch whose manifest has a service of only schema steps, no server started, and `journal backup`
failed.

**Cause.** Removing the schema steps left a service with no steps. msgspec checks `min_length` only when it decodes, so
the plan was written and could not be read.

**Fix.** The plan omits such services, and passes their `after` on. It stores `ServicePlan`, which has no constraint, so
existing journals open. The recorder decodes each entry before it applies it, and refuses one that fails.

**Cost.** One encoding and one decoding for each entry.

**Tests.** `test_random_manifests.py`, over 150 seeded manifests.
