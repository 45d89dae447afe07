# Two voters never elected while the primary's agent was stopped

**Found by.** a model-run check of clients' requests under faults (record/04)

**How it showed.** Writes were refused until the agent continued.

**Cause.** A standby that had not caught up probed with local commits, which need no standby. Without the primary's
status it could never catch up, so the probe succeeded for good.

**Fix.** A probe is local only while the member sees the primary's status. Cancelling the probe instead would ask
for an election although the other standby may work.

**Test.** `tests/failover/cases.py`, `restarted_standbys_elect_while_the_primarys_agent_is_stopped`. The find's
script passes.
