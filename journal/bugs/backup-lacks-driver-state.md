# A backup lacked the driver's state

- **Found by:** a model-run test of the connectors (connectors/08).
- **Symptom:** After the loss of the journal's database and a restore, the static driver was back on
  `initial_release`. `resume` repeated the expand step, and `rollback` put release 1 on a contracted schema.
- **Cause:** The backup copied three tables, and the drivers keep their versions, cordons and schema attempts in a
  fourth. Any backup also lacks what has run since, and the only record of that was in the lost database.
- **Fix:** The backup has an optional field with every driver document; an older one gets a document that is derived
  from its journal. The static driver also copies its version and schema attempts to every node, and a node's cordons
  to that node, before each command. After a restore or on an empty database, `recover_state` takes the latest copy.
  An attempt that was sent is joined under its step ID, so its node reports the outcome.
- **Cost:** Two synced writes on every node for each schema step, and one on a node for each cordon and uncordon.
  Recovery waits for every node that is not deferred. The node API has two more methods, which an older agent refuses.
- **Upgrades that 0.2.0 ran:** They left no copy. A leader whose journal has a finished operation since its last outdated
  state now saves a copy on each node that lacks one or has an older one, within a minute. It does not during a
  self-upgrade, whose rollback would leave copies that 0.2.0 does not maintain.
- **Open until 0.3.0:** The database may be lost before that. No fix is possible then: 0.2.0's step logs on the nodes have random IDs and
  outcomes, without the names of the steps. Recovery infers the expansions from switched nodes, refuses a rollback if every
  node runs the new release, and says so in its pause. It cannot see an upgrade that had only expanded the schema.
  `test_without_replicas_no_step_is_repeated` is expected to fail.
- **Tests:** `tests/drivers/test_static_recovery.py`, `tests/node/test_replicas.py`,
  `tests/server/test_backup_of_drivers.py`, and `test_stale_driver_state_*` in `tests/orchestrator/test_release_history.py`.
- **Reruns:** connectors/08 passes.
- **Rejected:** Marking unknown steps as done: a contract after a skipped `migrate` loses data. Tombstones in the nodes'
  step logs as markers: they need no new method, but carry no data, and the log keeps only 1,000 steps. Comparing a
  replica's revision with an outdated document's: registering the inventory raises the latter.

## Since 0.3.0

[Headers on the nodes](../design/recovery.md) replace the mechanisms above. They are written from the journal, whichever version ran the
upgrade. If no node has one, the leader refuses to go on instead of repeating steps (`test_without_headers_no_step_is_repeated`).
