# A rollback left a host on the new kernel

- **Found by:** a model-run test of the orchestrator (orchestrator/09).
- **Symptom:** A corrected release replaced the upgrade during `host reboot`. The later rollback reported success,
  and the host kept the new kernel.
- **Cause:** The job's reboot named the replaced release, so replay ignored its install and its verify.
- **Fix:** The reboot of a replaced release counts for the operation. Its verify settles the platform only if the
  correction keeps that platform.
- **Cost:** None.
- **Tests:** `tests/orchestrator/test_release_history.py`.
- **Reruns:** orchestrator/09 passes.

The first fix never cleared the pending undo of a replaced release. The model test found that, and also that an undo
which was postponed in an earlier rollback returned in a later one.
