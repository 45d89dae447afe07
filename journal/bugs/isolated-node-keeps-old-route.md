# A network node without a conductor kept a route to a host that no longer had the guest

**Found by** a model-run review of the data path, by reading, and reproduced in a test.

**Cause.** No migration waits for a cordoned node. If that node was also cut off from the conductors and its peer died, it forwarded as the
last resort, to a source that had stopped forwarding. Hosts' lists only added unknown guests. For the same reason, an address whose first
host had deleted or given back its guest stayed there.

**Fix.** Such a node moves a route once another host has listed the guest for 12 s and the routed host has not. The conductor's route returns as soon
as its host lists the guest again, or a conductor answers. A host from which the node has never had a list, such as one of 0.2.0, keeps its routes.

**A regression** (fixes-9/03). A destination's agent that restarts in an outage lists no guest, so the route moved back to the forwarding source, and
stayed for up to 10 s after the outage, until the watch returned. It now returns with the first heartbeat. That still lost
connections for 0.8 s, so only a node that is cordoned, or restarted without a conductor, moves a route that a conductor sent.

**Rejected.** Waiting for cordoned nodes in migrations would stop every drain while a network node reboots.

**Cost.** The guest is unreachable through that node for 12 to 17 s. A host can draw the traffic of a dead host's guests from such a node.

**Test.** `test_node_without_a_conductor_follows_a_guest_that_its_host_no_longer_lists` in `tests/agents/test_last_resort.py`.
