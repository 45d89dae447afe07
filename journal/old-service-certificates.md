# `check` misses the certificates that services of 0.1.0 hold

- **Found by:** a reading of the code (K29).
- **Symptom:** After a renewal of the files, `hitless check` passes although those services hold certificates that
  are about to expire.
- **Cause:** They neither reload certificates nor answer the diagnostics query, and their node agent did not record
  what they loaded.
- **Fix:** None; **open**. The files no longer have the old expiry, and most of those services have no listener that
  would show it. A finding for every such process would block the upgrade that replaces it.
- **Cost:** None.
- **Tests:** `tests/node/test_old_service_certificates.py`, expected to fail.
- **Reruns:** K29 has no script.
