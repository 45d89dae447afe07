# A superseded leader's request took effect in Nova

**Found by** a model-run review of the known bugs (K33).

**Symptom.** A leader that stalled between the confirmation of its epoch and its request disabled a host that its
successor had uncordoned.

**Cause.** The writes of Nova and Placement take no precondition. The earlier guess, that no fix is possible, overlooked
that every request passes HAProxy.

**Fix.** Each request names its epoch. A new leader gives its epoch to every HAProxy, whose script then refuses earlier
ones with HTTP 412. Before its first request, it also waits for those that nova-api is processing.

**Cost.** That first request waits for up to 12 s. Placement's backend needs the rule too. The timeouts leave
[a remainder](openstack-api-limits.md), and a request that Placement is processing is not awaited.

**Test.** `tests/drivers/test_openstack_fencing.py`, with a real HAProxy.
