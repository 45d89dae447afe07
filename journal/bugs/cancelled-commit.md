# A cancelled commit was acknowledged

**Found by.** a model-run test of what the code assumes about outside software (assumptions/05)

**How it showed.** With `client_min_messages = error`, a write whose wait for a standby was cancelled returned
success, and a failover lost it.

**Cause.** Only a WARNING tells a client of the cancelled wait, and the server sends none below that setting. A
release's SQL could also set it, or `synchronous_commit`, for its pooled session.

**Fix.** Both settings are pinned for each session, and set again before every `COMMIT`, in the same round trip. An
error at `COMMIT` is also confirmed by a barrier before the caller sees it.

**Test.** `tests/database/test_client.py`: `test_cancelled_commit_wait_is_noticed_although_warnings_are_disabled`
and `test_statement_cannot_make_its_commit_asynchronous`. The find's script passes.
