# The check of the other servers skipped a DNS name

- **Found by:** a reading of the code (K25).
- **Symptom:** Not shown on a running system: a control node could reboot although a server whose URL has a DNS name
  was down.
- **Cause:** A server was located by its name or by the literal host.
- **Fix:** Hosts that neither locates are resolved. A name that does not exist is a retired server, and any other
  failure blocks the reboot.
- **Cost:** DNS queries before each reboot, only with such a server.
- **Tests:** `tests/server/test_server_checks.py`.
- **Reruns:** K25 has no script.
