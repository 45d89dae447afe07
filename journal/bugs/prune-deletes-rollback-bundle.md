# Pruning deleted the rollback target's bundle

- **Found by:** a model-run test of the operator's tools (operator/09).
- **Symptom:** After five corrected releases and a takeover, `rollback` lacked the bundle of release 1.
- **Cause:** The six newest bundles were kept, and the source is saved first.
- **Fix:** Pruning spares the saved transition and the releases of pending reboots.
- **Cost:** More than six bundles can be stored.
- **Tests:** `tests/server/test_bundle_store.py`.
- **Reruns:** operator/09 passes.
