# A misspelled database parameter reached all three members

**Found by.** a model-run test of the operator's tools

**How it showed.** A self-upgrade restarted each agent, which passed the pending file on. PostgreSQL then ignored
every reload, and the next failover never ended.

**Cause.** Nothing checked `parameters`, and an agent's trial only needs an answer.

**Fix.** An agent checks them with `postgres -C` and exits before it writes anything, so the first node's trial
fails. PostgreSQL keeps running.

**Test.** `test_agent_does_not_start_with_a_parameter_that_postgres_refuses` in `tests/failover/test_config.py`.
