# A large bundle cost the leader its lease

- **Found by:** a model-run test of the clients (clients/13).
- **Symptom:** With bundles near the size limit, each `check` changed the leader, and an upgrade never left its
  preflight.
- **Cause:** The preflight inflated both bundles on the event loop, only to test a signature. New bundle files were
  loaded there too.
- **Fix:** It verifies only the signature. Requests that name a release, and standbys, load new files in a thread.
- **Cost:** None.
- **Tests:** `tests/protocol/test_bundle_limits.py`.
- **Reruns:** clients/13 passes.
