# A wrong `database.toml` stopped the database when leaving Patroni

**Found by.** a model-run test of the operator's tools

**How it showed.** With the example's `name` left on one node, all three Patronis were killed, and no agent could
lead.

**Cause.** The script's check only parsed the file.

**Fix.** `failover/handover.py` compares it with etcd's members, the certificate and the running PostgreSQL before
the node reports that it is prepared.

**Test.** `test_patroni_stays_in_charge_with_a_wrong_file_and_between_the_rendezvous` in
`tests/upgrade/test_released_database.py`.
