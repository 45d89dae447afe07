# Guests migrated to a host whose tenant link was down

**Found by** a model-run test of the network (network/10).

**Symptom.** `node check` passed on such a host, and an upgrade moved healthy guests there, which made them unreachable.

**Cause.** The host's agent knew that no network node answered, and told nobody.

**Fix.** When no health address answers, the agent also pings the nodes' tunnel addresses, which answer even on a withdrawn
node. After about 2 s without any reply it fails the check `flows`, and refuses `ConnectPort` for incoming guests, which
aborts their migration before the copy.

**Cost.** No guest migrates while all network nodes are down. New servers are still placed on such a host, since the
heartbeat's format has no field for this.

**Test.** `test_host_that_reaches_no_network_node_refuses_incoming_guests` in `tests/agents/test_gateway_prober.py`.

**Reruns.** network/10 passed when the fix was made.

**Open again.** On later code it failed in 2 of 2 runs: `node check` names the host, but the upgrade still moves the guests there.
The cause is not known, and no fix has been tried. The test above passes, so it does not cover this.
