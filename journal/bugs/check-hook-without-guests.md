# `check_host` received no guests after the maintenance

**Found by** a model-run test, `tools/08`.

**Symptom.** After a soak `HITLESS_GUESTS` was empty, so a hook that tests each guest passed. A rollback also ran the
hook for nodes that are no hosts.

**Cause.** The IDs were read from the open maintenance. A rollback's baseline ran the hook for every role.

**Fix.** The operation keeps each host's IDs, and the baseline runs the hook only for hosts.

**Cost.** With hooks or notices, the state holds the ID of each guest at its host's cordon.

**Test.** `tests/orchestrator/test_check_hooks.py`.
