# A backup lacked the driver's state

- **Found by:** a model-run test of the connectors (connectors/08).
- **Symptom:** After the loss of the journal's database and a restore, the static driver was back on
  `initial_release`. `resume` repeated the expand step, and `rollback` put release 1 on a contracted schema.
- **Cause:** The backup copied three tables, and the drivers keep their versions, cordons and schema attempts in a
  fourth.
- **Fix:** The backup has an optional field with every driver document; older readers ignore it. A database keeps
  its own document if its journal shares an entry with the backup. Otherwise a server has created it after the loss,
  and the backup's replaces it. An older backup gets a document that is derived from its journal. A restored
  document is journaled as such. Recovery then skips the expand steps that a switched node proves, and refuses a
  rollback if every node runs the new release.
- **Cost:** That refusal also hits a backup from the hold, since nothing shows whether `finalize` followed it.
- **Tests:** `tests/server/test_backup_of_drivers.py`, and `test_stale_driver_state_*` in
  `tests/orchestrator/test_release_history.py`.
- **Reruns:** connectors/08 passes.

**Still open:** with a lost database and an outdated backup, `resume` and `finalize` repeat the `migrate` and
`contract` steps that ran since, and a rollback skips their undo. The pause says so. The only record of those runs
was in the lost database. Marking them as done was rejected: a contract after a skipped `migrate` loses data.
Repairing the version through `set_cap` and `commit_contract` was rejected too, because the static driver refuses a
cap that the nodes have passed.
