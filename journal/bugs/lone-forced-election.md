# A lone member's forced election erased the majority's commits

**Found by.** a model-run test of the operator's tools

**How it showed.** `force-election --without A --without B` on a partitioned node was accepted. When the link
returned, the others cloned it, and 10 of 10 acknowledged volumes were gone.

**Cause.** One member counted as a quorum of those not given up, although it can commit nothing.

**Fix.** The command needs a majority of answering agents, empty ones included. An agent also disregards the consent
while it sees no majority, which covers an older command.

**Test.** `tests/failover/cases.py`, `lone_member_cannot_be_forced_to_lead`.

**Rerun.** The script that showed the bug passes.
