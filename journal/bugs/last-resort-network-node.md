# A network node's death during its peer's maintenance stopped all traffic

**Found by** a model-run test of the network (network/04).

**Symptom.** With network-0 cordoned and network-1 powered off, every ping was lost, without end.

**Cause.** A cordoned node withdrew its health addresses whatever its peers did, and hosts kept the dead next hop.

**Fix.** Network nodes ping each other's health addresses. When none has answered three rounds, a cordoned node takes its
addresses again. It withdraws once a peer announces that it is healthy, and reports no drain before. It never announces
itself as healthy, so two cordoned nodes do not withdraw for each other in turn. It does send a notice that it is on standby,
in a datagram that earlier bundles ignore, so that a peer without a public link withdraws in its favour. A drain is also no
longer reported on the mere assumption of a peer in an agent's first 3 s.

**Cost.** Four pings a second to each peer. The loss lasts for the peer's detection, about 1 s, and then the hosts' 0.5 s.
A drain that was reported before the peer died stays reported, so a reboot that it permitted still happens.

**Tests.** The first three of `tests/agents/test_last_resort.py`.

**Rejected.** Returning when the peer's announcements expire, as first proposed: that takes 3 s, and a slow restart of the
peer's agent would move traffic to a node that is about to reboot.

**Reruns.** network/04 passed: the loss ended 1.0 s after the command that powered the peer off had returned.
