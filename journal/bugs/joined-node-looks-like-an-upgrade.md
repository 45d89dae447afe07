# A node that joined with a later release looked like a lost upgrade

**Found by** a model-run test of the static driver's replicas (a lead of fixes-11, seen three times).

**Symptom.** The next leader paused with `journal_restored` for an upgrade that had never started. `resume` would have upgraded the fleet.

**Cause.** Each leader compares the members with the journal, since a database can return with an old disk. Any later release counted.

**Fix.** The journal's replay collects the nodes that have completed a maintenance. If the journal is not restored, the cap is
unchanged and none of those nodes runs a later release, no upgrade is adopted. `status` reports each node on a later release instead,
also under the leader that saw it join, which used to say nothing.

**Cost.** If an old disk loses an upgrade that has changed only nodes which no earlier one had, `status` reports those nodes without a
pause. The static driver still recognizes that disk by its replicas.

**Tests.** `test_node_that_joins_with_a_later_release_is_no_lost_upgrade`, and `test_upgrade_that_an_old_disk_of_the_journal_lacks_is_adopted`
for the opposite.

**Open until 0.3.0.** A journal without any upgrade is the same as an empty database that has replaced a lost one, in which a single node on
a later release is the canary of a lost upgrade. It must pause (`test_node_that_joins_before_the_first_upgrade_is_no_lost_upgrade`).

## Since 0.3.0

[Headers on the nodes](../design/recovery.md) replace the mechanisms above. An upgrade is adopted only from a header, never from a node's release.
