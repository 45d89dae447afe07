# A guest lost UDP replies at half of its limit of flows

**Found by** a model-run test of the data path (datapath/02). A guest that sent 400 queries a second, each from a new
socket, lost replies, although it had 12,000 flows in any 30 s and the limit is 16,384. A guest above the limit
could not migrate (datapath/04), because its own and the shared set together had more flows than the destination's holds.

**Cause.** The set had the limit as its size, but an expired element counts until the kernel collects it, every 30 s.

**Fix.** The set holds three times the limit. A new agent enlarges the sets of its predecessor. A migration sends the
16,384 most recent flows, which is what an older destination's set holds.

**Rejected.** A collection each second would run for every guest of every host, and would still need a margin.

**Cost.** A guest can use three times the kernel memory for flows, and one far above the limit pauses longer in a migration.

**Test.** `test_expired_flows_do_not_count_against_the_limit` in `tests/agents/test_udp_flows.py`.

**Reruns.** datapath/02 and datapath/04 passed. With its 45,000 flows, the guest paused for 201 to 306 ms on a busy machine.
