# TCP segments that belong to no connection of the guest pass (partly open)

**Found by** a model-run review of the filter (K11).

**Symptom.** (1) ACK and RST segments reach an ephemeral port on which the guest has accepted no connection. (2) A
connection that hitless 0.1.0 admitted outlives its rule. (3) So did one on a port whose exceptions overflowed.

**Cause.** Outbound connections have no state, so that they survive upgrades, rollbacks and migrations
([reply-filter.md](../design/reply-filter.md)). A segment is denied only if its port is recorded as served.

**Fixed.** Case 3 ([server-replies.md](server-replies.md)). Case 2 for narrow rules: a server is marked when this filter replaces that of 0.1.0. When
its removed TCP rules cover at most 64 ephemeral ports, these count as served. The cost is that a connection which such a guest
opened from one of them can end with the rule. The first version did so for every guest, which a model-run review caught.

**Fixed for new guests.** Case 1. The set `exceptions_peers_ADDRESS` records each address and port to which a guest has
sent a SYN, without a timeout. While a marker says that none is missing, other senders' segments are denied. An agent
sets the marker for a port whose guest has no interface yet. It is removed when the set is full, when a generation
replaces one that did not record, and by the source's compute agent before a migration copies. So a doubt admits stray
segments, and never ends a connection. The cost is a fifth set and three rules for each guest, and one lookup for each reply.

**A regression.** That fix also denied the ACKs with which the gate probes tenants' guests. None answered its baseline, so the gate passed
a release that dropped every packet; three lab tests in CI showed it. Port 60999 is now exempt, since released orchestrators probe it too and
a host does not know their addresses. `test_defects_of_a_running_cloud_are_reported` failed too, because the new record denied the
flow that its planted defect was to admit. It now empties that record as well.

**Fixed for port 60999.** Only the gate's own packet is exempt now: an ACK without payload or options, with sequence number 1 and
acknowledgement number 0. No sender can deliver data or a reset with it. It costs one more rule for each guest
(`test_port_of_the_gate_admits_only_its_probe`).

**Open.** Case 1 for a guest without the marker, and case 2 for wider ranges.

- For a guest that has run under a filter that recorded nothing, no fix exists on the host. Its idle connection looks
  exactly like a forged or an inbound one, so denying those ends the guest's own connections at the upgrade. Only the
  guest's kernel knows, and the host cannot read that of a QEMU guest.
- Carrying the record through a migration was prototyped only as far as its transfer between two sets: 0.3 ms for one peer (up to 18 ms beside an
  agent's rule changes), and 84 to 120 ms for 16,383, in 30 tries each on a busy machine. Every pause would gain that and a round trip. It was
  not completed, because a record that wrongly counts as complete ends the guest's own connections, and three ways to one remained: a SYN of a QEMU
  guest that leaves the source after the export, a marker that an aborted migration leaves on the destination, and an older hypervisor, which
  accepts the keys only disguised as exceptions and would pass them on outdated.

In case 1 no connection can be opened, since a SYN without ACK is denied.

**Tests.** In `tests/agents/test_guest_sets.py`: `test_connection_from_a_stateless_filter_ends_with_its_narrow_rule`,
`test_new_guest_gets_segments_only_from_its_peers`, `test_connection_to_an_unrecorded_peer_works`, and the expected failures
`test_connection_from_a_stateless_filter_ends_with_its_wide_rule` and `test_segment_of_no_connection_is_denied`.
