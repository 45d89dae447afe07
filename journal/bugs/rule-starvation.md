# One tenant's valid rules kept another's removed rules open

**Found by** a model-run test of the network (network/02, network/14).

**Symptom.** With 1,999 UDP rules for ephemeral ports on four servers, a change took 21 s, and no successor could load the
host's rules within 30 s. A neighbour's port stayed open.

**Cause.** `_list_datagram_rules` wrote two anonymous sets for each port range, and the kernel's time to add a set grows
with the table's number of sets. Each killed successor left its generation, which was deleted only after an activation.
By reading: a host applied no change before it had loaded all, so a steady stream of large changes could delay a small one
without end.

**Fix.**
- Each such rule is one plain rule that jumps to the guest's recording chain.
- An agent deletes the inactive generations of exited processes before it loads its own.
- `PortQueue` applies changes in batches of 2,000 rules, smallest first, and each batch is reported. A change yields for
  10 ms for each of its rules, so a large one is not starved. A view that arrives during a batch waits for its end.
- The ports' rules are built 0.1 s at a time, like their loading, so a successor's event loop keeps running.

**Cost.** Several large changes at once take one final transaction each. A datagram to an ephemeral port that is in none of
the guest's own flows is still compared with the guest's ephemeral UDP rules in turn.

**Tests.** `tests/agents/test_rule_fairness.py`. It counts anonymous sets and batches, because times prove nothing on a
busy machine.

**Reruns.** network/02 passed, with 0.6 to 1.4 s for each of the four changes. network/14 passed.
