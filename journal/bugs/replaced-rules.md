# A replaced rule that kept its comment was never repaired

**Found by** a model-run review (K13), and shown by a model-run test of the network (network/known-k13).

**Symptom.** After `nft replace rule` with the old comment a denied port stayed open, with `rules_applied: true`.

**Cause.** Rules were compared only by the digest in their comment. Separately, the dump of a large map runs in a thread,
and a concurrent commit can make it skip an element that another program added.

**Fix.** The agent reads each chain back right after it writes it, and keeps a hash of the kernel's encoding of the
expressions. Audits compare that too. It ties a release to no version of nft, since both reads are of one kernel. A dump that
overlapped a commit, or that repeats elements, no longer counts as the comparison.

**Cost.** One more dump of each written chain.

**Second fix.** A replacement between the commit and the read was taken as right (K28). If another process has committed
in that time, and the kernel's notifications do not rule out the generation, the agent now writes those chains again and
reads them anew. A rule change that overlaps a successor's load can therefore take two writes. Comparing with the intended
expressions would need nft's compiler. `test_rule_that_is_replaced_before_its_read_back_is_repaired` shows it.

**Limit.** A replacement in both intervals is still taken as right, as is one of a base chain just after the activation,
where a second write could undo another agent's activation. For the table `hitless_icmp`,
which filters nothing, an agent takes the expressions that it finds at its start as right.

**Tests.** `test_replaced_rule_that_keeps_its_comment_is_repaired` in `tests/agents/test_foreign_changes.py`, and
`test_a_dump_that_overlaps_an_own_commit_is_repeated` in `tests/agents/test_large_maps.py`, which simulates the skipped element.

**Reruns.** network/known-k13 passed.
