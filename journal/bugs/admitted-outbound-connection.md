# Removing a rule ended a connection that the guest had opened

**Found by** a model-run test of the data path (datapath/03). The guest connected from a port on which it had accepted a
connection before, to a peer that a rule permitted. When that rule was removed 130 s later, the replies stopped.

**Cause.** The record of such a connection lasts 120 s until the peer answers. The rules that see the answer ran only
for packets that no security rule admitted.

**Fix.** Those rules precede the security rules, in the chain `segments_ADDRESS`.

**Cost.** One more map lookup for each TCP segment to an ephemeral port. A guest with a wide rule keeps a record for each
open outbound connection from that range, which moves with it in a migration.

**Test.** `test_outbound_connection_keeps_its_record_while_a_rule_admits_its_peer` in `tests/agents/test_guest_sets.py`.

**Reruns.** datapath/03 passed.
