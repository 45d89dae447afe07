# `pg_restore` gave two leaders, or discarded a later operation

- **Found by:** a model-run test of the operator's tools (tools/02, tools/03).
- **Symptom:** After `pg_restore`, a paused leader and a new one had the same epoch. An entry was acknowledged and
  dropped, and then no server could replay the journal. Beside a running leader, the restore was recorded only at
  the next takeover, which discarded a later rollback.
- **Cause:** The dump lowers the epoch. An append skipped any entry whose sequence existed. The restore marker was
  read only at an election.
- **Fix:** An election on a restored database raises the epoch to the Unix time. While the marker is set, no renewal
  or append succeeds, so the term ends and the next records the restore first. An append that meets a different
  entry stores nothing and ends its term, which also covers an epoch that a forced election has lowered.
- **Cost:** Epochs have ten digits after a restore. The first renewal of a term follows one more read.
- **Tests:** `tests/server/test_store.py` and `test_leadership.py`.
- **Reruns:** Both scripts pass.
