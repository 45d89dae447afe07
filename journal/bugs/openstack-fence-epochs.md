# HAProxy's fence could go back, be missed, or lock a leader out

**Found by** a model-run test of [the fence](openstack-superseded-leader.md), as a lead. Each case then showed on a real
HAProxy.

| Symptom | Cause | Fix |
|---|---|---|
| A superseded leader's writes passed again | Its late `fence` command lowered the epoch. That was meant for a leader on an empty database | The epoch only rises |
| After the loss of the database, an HAProxy refused the new leader with HTTP 412 for good | The driver took the refusal for a failed step | It raises `StaleEpochError`, also for reads once its fence has met a later epoch. The term ends, and the election raises the epoch, as it does for a node agent's refusal |
| An HAProxy that was unreachable at the takeover admitted the old leader for the whole term | The fence was sent once | The leader checks each HAProxy every second |

Learning the epoch from the requests' header was rejected: any tenant can send that header, and would lock the leader out.

**Cost.** One command a second for each HAProxy. An HAProxy that serves requests while its runtime API is unreachable
[still admits the old leader](openstack-api-limits.md).

**Tests.** `tests/drivers/test_openstack_proxy_faults.py`.
