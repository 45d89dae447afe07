# A host limit of 2 pauses at a role with two nodes

**Open.** Found by a model-run test, `clients/16`.

**How it showed.** Both nodes of a role were admitted, and the second cordon was refused. The pause ended by itself
within seconds.

**Cause.** The admission knows only the limit. `Cordons.cordon` refuses a role's last serving node, even if its peer's
maintenance is about to end.

**The fix left to try.** Let that cordon wait while a peer is in an active maintenance. A cap on the limit would do too,
and would need another test. No fix has been tried, for lack of time.

**Test.** `test_cordon_of_a_roles_last_node_waits_for_its_peers_maintenance`, in
`tests/drivers/test_static_known_issues.py`.
