# Three intact members never elected a primary

**Found by.** a model-run test of what the code assumes about outside software (assumptions/01)

**How it showed.** After a power loss during a transaction with over 64 subtransactions, all members stayed at
"replaying WAL".

**Cause.** A standby refuses connections until its log has a complete list of running transactions, which only a
primary can write. The agent needed SQL to read the log's end and to promote.

**Fix.** If a server that never had an upstream refuses connections while its startup process sleeps, the agent
reads the end with `pg_waldump --stats`, and publishes it if it is past the point of consistency. It promotes
through the signal file. A standby may follow for 20 s without a connection before its replay counts as stalled; it
acknowledges commits meanwhile, but becomes a voter up to 15 s later.

**Test.** `tests/failover/cases.py`, `standbys_that_accept_no_connections_elect_a_primary`. The find's script
passes.

**Failed attempt.** The first version waited until none of the server's processes ran. Each refused connection forks
one, so that never held, and the test failed twice.
