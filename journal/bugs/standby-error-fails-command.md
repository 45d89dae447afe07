# One standby's error failed commands

- **Found by:** a model-run test of the connectors (connectors/18).
- **Symptom:** A standby without the new token failed commands at random, also after the leader had carried them
  out.
- **Cause:** The search for the leader raised the first refusal of any server, and runs each second during a
  request.
- **Fix:** A refusal is that server's failure. It is raised only before the request is sent, and if every server
  that answers refuses. A TLS error or a proxy's 502 to 504 is an unknown outcome.
- **Cost:** If only the leader rejects the token, the command fails after 45 s instead of at once.
- **Tests:** `tests/server/test_client.py`.
- **Reruns:** connectors/18 passes.
