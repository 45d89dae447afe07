# A healthy primary ended long statements at their commit

**Found by.** a model-run test of what the code assumes about outside software (assumptions/07)

**How it showed.** 8 of 100 statements of 5.5 s got FATAL, and were committed.

**Cause.** `query_start` was taken for the start of the wait for a standby. The client's search for stalled sessions
likewise ended a `COPY` that waited for its input.

**Fix.** The agent times each transaction's wait itself, by its virtual transaction ID. Sessions in
`pg_stat_progress_copy` are not stalled clients.

**Test.** `tests/failover/cases.py`, `only_a_long_wait_for_a_standby_ends_a_session`, and
`test_copy_that_waits_for_its_client_is_not_terminated`. The find's script passes.
