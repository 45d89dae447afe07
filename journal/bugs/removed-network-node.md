# A removed network node took traffic again, with outdated routes

**Found by** a model-run test of the network (network/05).

**Symptom.** A node that had lost its management link and had withdrawn came back 8 s after `host remove`. Half of the new
connections to a migrated server failed.

**Cause.** Its peers stopped announcing to it, so it concluded that it was the last node.

**Fix.** A node answers every valid announcement, also from an address that is not in its list. It takes nothing from such
a sender. To a node that it has seen removed it announces one revision more than it has, since no migration waits for that
node any more. The removed node needs no new code.

A cordoned node tells it that it is healthy too, since it forwards as the last resort. A model-run review found that missing.

**Cost.** A removed node that is added again withdraws until its peers have the new list, at most 10 s.

**Test.** `test_removed_node_that_hears_no_conductor_stays_withdrawn` in `tests/agents/test_last_resort.py`.

**Rejected.** A flag in the announcement or in `Gateway`: earlier bundles refuse both.

**Reruns.** network/05 passed.
