# The API of 0.2.0 misread a stored refusal (partly open)

**Found by** a model-run test of the record of requests (record/01). A DELETE got 404, the cloud was rolled back to
0.2.0, and the same request with the same key got 409 `idempotency_key_reused`.

**Cause.** [A refusal is stored](refused-write-runs-later.md) under its key with a derived hash, so that a delayed attempt
cannot take effect. The older API takes that row for another request's.

**Fix.** A 404 for a UUID is stored under the key plus a suffix that no client can send. The older API does not find that row, and
answers 404 by itself, since no attempt can succeed with an ID that is gone. The new one looks it up in each write, which costs one
index probe.

**Failed attempt.** The first fix stored no such 404. A model-run test (fixes-6/04) showed that its key was then accepted for another
request, after which the first one's repeat got a 409. The older APIs still accept that key.

**Open.** A stored `conflict` still reads as `idempotency_key_reused` there: a 409 without an effect, with the wrong code.
The older API can only replay a row as a success or refuse it with that code. A row that it does not see would not
fence its own delayed attempts during an upgrade, which can erase a volume. That is worse, so the row stays.

**Tests.** `test_repeat_of_a_404_gets_it_again_after_a_rollback` in `tests/control/test_delayed_requests.py`,
`test_key_of_a_404_is_refused_for_another_request`, and the first one's counterpart for a conflict, which is expected to fail.

**Reruns.** record/01 passed.

**Closed in 0.3.0.** What remained needed a rollback to the code of 0.2.0 or 0.1.0, which is no longer supported.
