# One side task's exception ended every server

- **Found by:** a model-run test of the connectors (connectors/02, connectors/20).
- **Symptom:** A webhook receiver's TLS alert, or an agent address with a doubled dot, ended each leader in turn.
- **Cause:** httpx lets `ssl.SSLError` escape, a bad host name raises `UnicodeError`, and the server ended with any
  of its tasks.
- **Fix:** Webhooks, the monitor's tasks and the preconnection restart after an exception. A delivery catches every
  error and has a total timeout, and an event that expired in the queue gets one attempt. An invalid address makes
  its node unreachable.
- **Cost:** None.
- **Tests:** `tests/server/test_side_tasks.py`.
- **Reruns:** connectors/02 passes. connectors/20 failed once: on a busy machine its third server was still starting
  when the file changed, and a server refuses to start with an invalid inventory. A copy that waits for all three passes.
