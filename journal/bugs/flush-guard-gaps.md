# The guard against a flushed ruleset had three gaps

**Found by** a model-run review of the filter (K12).

**Symptom.** A flush in the first 1 to 3 s after a boot left the node unfiltered. A guest could reach the node's sockets
over IPv6 while the table was missing. A failure to create the guard was only logged.

**Cause.** The guard was created with the delayed handover of the netfilter sockets, once, and only in the family `ip`.

**Fix.** An agent creates it at its start, before it enables forwarding, in the families `ip` and `ip6`. Without a predecessor
it stores its sockets at once. A failure fails the check `flows` and is retried, and delays no rule.

**Cost.** One more small transaction in the switch, and two more hooks for IPv6 packets.

**Tests.** The two tests of the guard in `tests/agents/test_foreign_changes.py`.
