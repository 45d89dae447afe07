# A closed event stream counted against its user without end

- **Found by:** a model-run test of the clients (clients/12).
- **Symptom:** With a request pipelined behind it, a stream outlived its connection, and 200 of them locked the user
  out.
- **Cause:** uvicorn marks only its latest request as disconnected.
- **Fix:** The protocol class marks the running one too.
- **Cost:** It overrides one more private method of uvicorn.
- **Tests:** `tests/rpc/test_http_server.py`.
- **Reruns:** clients/12 passes.
