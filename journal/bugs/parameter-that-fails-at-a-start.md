# A parameter that fails only at a start passed the check before leaving Patroni

**Found by.** A model's reading of the check of `database.toml`.

**How it showed.** `shared_preload_libraries = "pg_stat_statement"` and `wal_level = "minimal"` passed the check, and
PostgreSQL does not start with either. All three nodes would have stopped their server at the switch. That outage was not run.

**Cause.** `postgres -C` parses each value, but loads no library and compares no two parameters.

**Fix.** `failover/handover.py` also starts an empty, temporary cluster with the parameters. That takes about 2 s, while
Patroni is still in charge. An agent's own start does not do so, because writes can wait for it.

**Test.** `test_parameter_that_fails_only_at_a_start_is_found_before_leaving_patroni` in `tests/failover/test_config.py`.

**Wrong guess.** Single-user mode alone passes `wal_level = "minimal"`, and `-C shared_memory_size` alone passes a missing
session library, so both run.
