# A webhook receiver that needs over 5 s gets one event repeatedly

**Open.** Found by a model-run test, `clients/15`.

**How it showed.** A receiver answered 200 after 6 s. In 35 s it got `ready_to_finalize` five times, and never `paused`.

**Cause.** `WebhookSender._deliver` leaves httpx's read timeout of 5 s in force, below its own 30 s.

**The fix left to try.** Pass `timeout=None`. No fix has been tried, for lack of time.

**Test.** `test_webhook_receiver_has_30_s_to_answer`, in `tests/server/test_known_server_issues.py`.
