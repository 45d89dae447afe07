# Guests migrated to a host whose tenant link was down

**Found by** a model-run test of the network (network/10).

**Symptom.** `node check` passed on such a host, and an upgrade moved healthy guests there, which made them unreachable.

**Cause.** The host's agent knew that no network node answered, and told nobody.

**First fix.** The agent counted silent rounds of its probes, and after about 2 s failed the check `flows` and refused
`ConnectPort` for incoming guests, which aborts their migration before the copy. network/10 passed once, and later failed in
2 of 2 runs. The upgrade replaces that host's agent before it drains the other host. The successor began with a count of zero,
so for 2 s the gate passed and guests were accepted. The test had used one agent throughout.

**Fix.** The check and each incoming guest ping the network nodes' health and tunnel addresses, and need a reply within
about 1 s. No state is kept.

**Cost.** About 1 ms for each check and each migration. No guest migrates, and no host passes its gate, while all network
nodes are down. New servers are still placed on such a host, since the heartbeat's format has no field for this.

**Tests.** The last two of `tests/agents/test_gateway_prober.py`.

**Reruns.** network/10 passes: the upgrade pauses at that host's gate, and no guest moves.
