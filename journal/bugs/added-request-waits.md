# A request could wait for several times 3.5 s

**Found by** a model-run review of the API, by reading.

**Cause.** The check of the token, the tenant's queue, the wait for a planned primary move and the repeat of a write with an unknown
outcome each had their own 3.5 s, while the proxy waits 4 s in all.

**Fix.** They share one deadline.

**Cost.** A request that has waited in the queue has less time left, and gets a 503 from the API in place of the proxy's.

**Test.** `test_waits_of_a_request_share_one_deadline` in `tests/control/test_delayed_requests.py`.
