# Open: a node that is lost while the agents start stops the database

**Found by.** Reading (K18), and a model-run test of the operator's tools

**How it showed.** If a node dies after the second rendezvous and before the first election, the other two wait for
it.

**Cause.** New agents are not voters, so their first election needs all three members.

**Fix.** None. Agents could start as voters, since their PostgreSQL has kept running, but the third node's Patroni
is outside the protocol's proof. The window is a few seconds, and no commit is lost.

**Test.** `test_database_survives_the_loss_of_a_node_after_the_last_rendezvous` in
`tests/upgrade/test_released_database.py`, expected to fail.

**Closed in 0.3.0,** which no longer runs beside 0.1.0 or takes a database from Patroni. The code and its test are gone.
