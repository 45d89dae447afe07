# `check` missed the certificates that services of 0.1.0 hold

- **Found by:** a reading of the code (K29).
- **Symptom:** After a renewal of the files, `hitless check` passed although those services held certificates that
  were about to expire.
- **Cause:** They neither reload certificates nor answer the diagnostics query, and their node agent did not record
  what they loaded.
- **Fix:** At its start and at each check, the node agent records the expiry of the node's certificate for every process that has
  started since that file changed. It reports that expiry for a process that lacks the query.
- **Cost:** One file in the runtime directory. Such a process blocks an upgrade if its certificate expires in the window,
  until it is restarted.
- **Still open:** A renewal that precedes that record, or a certificate in another file. The old expiry then exists only
  in the process's memory, and most of those services have no listener that would show it. A finding for every such process
  would block the upgrade that replaces it.
- **Tests:** `tests/node/test_old_service_certificates.py`; the one for another file is expected to fail.
- **Reruns:** K29 has no script.

**Closed in 0.3.0,** which no longer runs beside 0.1.0 or takes a database from Patroni. The code and its test are gone.
