# A restore installed a rejected release on every node (fixed)

**Found by** model-run tests, `recovery/01`, `06`, `16` and `followup/03`, `04`, and by a review of the code.

**Steps.** Back up in the hold, and roll back. Then restore the journal while half of the nodes are silent, or restore `cloud` alone, or force an
election beside an old disk.

**Got.** Within 10 s the nodes ran the rejected release, without its expansion. After `finalize` instead of the rollback, the leader paused for good.

**Cause.** Jobs were exempt from the recovery, since they "only repair a node towards the floor", and the floor was the restored one. Nothing compared
the cloud's version with an intact journal. And the recovery checked the nodes' releases before it had selected the operation that explains them.

**Fix.** No job is planned, and no node command is sent, until the recovery has ended. Every read of the version by the orchestrator is compared with the
journal, and a contradiction starts a recovery in a new term. The lost operation is derived from the release history, so it is found even if no header has it any
more. A version that no operation explains keeps the leader paused; adopting it would end one term after another.

**Cost.** During a blocked recovery, no node is repaired, and `node update` and `node switch` are refused. A restore of `cloud` that changes its version costs a takeover.
One that keeps the version, such as from before the expansion in a running upgrade, is still not noticed.

**Rejected.** A periodic comparison leaves an interval in which a scan reads the wrong floor.

**Wrong guess.** A lost `finalize` first paused. Control nodes with new disks then stayed on their initial release until `resume`, since no job repaired them any more.
That upgrade now runs up to its hold by itself.

**Tests.** `tests/orchestrator/test_recovery_gate.py`.
