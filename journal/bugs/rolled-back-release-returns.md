# A node kept a rolled-back release

- **Found by:** model-run tests of three areas (operator/15, orchestrator/04, record/05; operator/14 with a
  restore).
- **Symptom:** A node with an old disk stayed on the rejected release. The next leader took it for a lost upgrade,
  and `resume` would have installed that release everywhere.
- **Cause:** Only removed nodes were ever switched down, and a restore forgot even those.
- **Fix:** Replay keeps the rolled-back releases. They count as outdated for the scan and for recovery, and a missed
  undo becomes a pending reboot. After a restore they count only once the leader has compared the cloud with the
  journal, since the release may have been applied again. A removed node's pending undo is no longer replaced by the
  floor's reboot.
- **Cost:** A node whose old disk has the rejected release is drained and rebooted once, if that release reboots it.
- **Tests:** `tests/orchestrator/test_release_history.py`.
- **Reruns:** All four scripts pass.
