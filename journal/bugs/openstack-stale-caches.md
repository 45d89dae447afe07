# An archived server and a deleted group blocked plans

**Found by** a model-run test of the OpenStack driver (openstack/03, openstack/04).

**Symptom.** `plan` named a server that did not exist, or the member of a group that did not.

**Cause.** `changes-since` omits archived rows, and groups were read only when a new server appeared.

**Fix.** The driver fetches each cached server that has no allocation on its host. That alone fails, since the cached
provider still has the consumer: a deleted allocation does not raise its generation. So the first load after a gap of
2 s, and any after 30 s, reads every provider's consumers and the groups again. A full listing instead takes over 20 s
for 9,000 servers.

**Cost.** One Placement request for each host in such a load; not measured at scale. During continuous polling, a
change can go unseen for 30 s.

**Later change.** That cost was hidden by a test that raised the idle limit to 60 s. A refresh now lists only the servers' IDs
(`GET /servers`, one request for 1,000) and drops the missing ones from the cache. A provider with such a consumer is then read
again by the ordinary rule, and no other is. At 2,000 hosts and 60,000 servers that is 60 requests in place of 2,000, by count;
it was tested against the mock of Nova only, and the listing's time on a real Nova is not measured.

**Test.** `tests/drivers/test_openstack_current_state.py`.

**Reruns.** None on the real lab.
