# A restore replaced the running bundle

- **Found by:** a model-run test of the operator's tools (operator/08).
- **Symptom:** A restore revived a removed upload, and the leader stored it over the only copy of the bundle that
  the nodes ran.
- **Cause:** Without an operation nothing counted as in use, so files outranked stored bundles.
- **Fix:** Recovery takes each bundle by the digest that most of its nodes run, and otherwise names what to upload.
  A restore revives no upload whose name the database has since stored with another digest. The cloud's current
  bundle stays in use after a restore or a self-upgrade.
- **Cost:** None.
- **Tests:** `tests/orchestrator/test_release_history.py` and `tests/server/test_backup.py`.
- **Reruns:** operator/08 failed once on the first fix, which kept the right bundle but also revived the upload. It
  passes now.
