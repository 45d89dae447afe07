# Guests died with their hypervisor while the node agent was stopped

**Found by** a model-run test of the guests (guests/06): 40 of 40 guests died although the descriptor holder lived.

**Cause.** After about 200 unread messages the supervision socket was full, and further store entries waited in the hypervisor's own memory.

**Fix.** Every `Channel` raises its send buffer's limit to 1 GiB with `SO_SNDBUFFORCE`, so the kernel takes each entry at once. That also covers
migration stages, NBD connections and the node agent's mirror to a stopped holder. The watchdog ends a stopped node agent after 30 s, long
before that limit. Waiting for the backlog at each decision was rejected: it would put the node agent into a migration's pause.

**Cost.** The same memory, now in the kernel. No message changes, so an older node agent works.

**Test.** `test_guest_survives_a_crash_after_many_changes_that_a_stopped_node_agent_has_not_read`. Three reruns of guests/06 timed out in its
set-up, at a load of 60 to 100 on 32 cores. A fourth, at a load of about 60, passed.
