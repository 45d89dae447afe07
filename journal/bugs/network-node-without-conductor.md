# A network node's agent that restarted without a conductor learned no route

**Found by** a model-run review (K14).

**Symptom.** Such an agent let its health addresses expire and ignored the hosts' guest lists, even when no other node
forwarded. After a peer's reboot, new flows through a node with old routes stalled for 4 s.

**Cause.** The agent had no view before a conductor's first reply. A node withdrew only after it had known of its lag for 3 s.

**Fix.** After 2.5 s without a conductor, the agent builds its view from the kernel's routes and the saved revision. It may
be cordoned, so it forwards only [as the last resort](last-resort-network-node.md). It reports nothing, fails its check, and asks
for all routes. A node that hears no conductor withdraws as soon as a healthy peer is ahead.

K14 also names a peer whose agent is stopped. Its announcements expire after 3 s and its addresses after at most 6 s. A node
with old routes returns at the first, and a cordoned one after the second, while the hosts still use the stopped peer's kernel.

**Limit.** A node that has rebooted has no routes to start from, and waits for a conductor.

**Tests.** The last two of `tests/agents/test_last_resort.py`.
