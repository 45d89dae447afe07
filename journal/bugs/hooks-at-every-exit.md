# `after_host` did not follow a restore

**Found by** a model-run test of the connectors (connectors/07).

**Symptom.** A restored host stayed out of its balancer, also after `rolled_back`.

**Cause.** Only the successful path ran the hook.

**Fix.** Every exit runs it if `before_host` may have run: restores, abandoned maintenances and jobs that fail before a
change. The restore of a host that is in service runs `before_host` first.

**Cost.** `after_host` can run without a `before_host`, after a takeover. If it fails for a deferred, unchanged host,
the operation pauses and the host gives up its slot.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
