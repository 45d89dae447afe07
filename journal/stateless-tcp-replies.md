# TCP segments that belong to no connection of the guest pass (partly open)

**Found by** a model-run review of the filter (K11).

**Symptom.** (1) ACK and RST segments reach an ephemeral port on which the guest has accepted no connection. (2) A
connection that hitless 0.1.0 admitted outlives its rule. (3) So did one on a port whose exceptions overflowed.

**Cause.** Outbound connections have no state, so that they survive upgrades, rollbacks and migrations
([reply-filter.md](reply-filter.md)). A segment is denied only if its port is recorded as served.

**Fixed.** Case 3 ([server-replies.md](server-replies.md)). Case 2 for narrow rules: a server is marked when this filter replaces that of 0.1.0. When
its removed TCP rules cover at most 64 ephemeral ports, these count as served. The cost is that a connection which such a guest
opened from one of them can end with the rule. The first version did so for every guest, which a model-run review caught.

**Open.** Case 1, and case 2 for wider ranges. No fix was built. An idle connection that was opened under an agent that did
not record it looks exactly like a forged or an inbound one, so denying those ends the guest's own connections at the upgrade.
A fix needs a record of every outbound connection, with a limit and a timeout, for guests that have only ever run under
recording agents. In case 1 no connection can be opened, since a SYN without ACK is denied.

**Tests.** In `tests/agents/test_guest_sets.py`: `test_connection_from_a_stateless_filter_ends_with_its_narrow_rule`, and the
expected failures `test_connection_from_a_stateless_filter_ends_with_its_wide_rule` and `test_segment_of_no_connection_is_denied`.
