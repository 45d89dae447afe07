# A deleted server's UDP flow admitted traffic to the next server at its address

**Found by** a model-run test of the network (network/12).

**Symptom.** Another tenant's server without a UDP rule answered the peer of its predecessor, for as long as the peer sent.

**Cause.** The shared set `udp_flows` is keyed by address and outlives a guest by 30 s, and each match copied the flow into
the new guest's set. A guest's own sets are named by address too, so an agent that missed the deletion handed them over.

**Fix.** Before a serving agent loads the rules of an address's new guest, `GuestSets.apply_changes` deletes the address's
shared flows and empties its sets. A successor learns the previous guests from `network-ports`
([omitted-routes.md](omitted-routes.md)).

**Cost.** One dump of the shared set for each batch with a new port.

**Test.** `test_flow_of_a_deleted_guest_admits_nothing_to_the_next_one` in `tests/agents/test_guest_sets.py`.

**Rejected.** A delay before an address is reused changes the frozen schema, and does not cover a missed deletion.

**Reruns.** network/12 passed.
