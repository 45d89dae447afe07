# Promises that OpenStack gives the driver no means to keep

**Found by** a model-run review of the known bugs (K33, K34). The sources are those of Nova 33.

| Promise | Why it cannot be kept |
|---|---|
| A reservation holds until the migration (O5) | `LiveMigrationTask._execute` moves all of the server's allocations to the migration, and then always makes a claim of its own. Keeping ours needs the capacity twice. A disabled destination with `force` (before microversion 2.68) would keep tenants out, but skips the scheduler's filters, and so anti-affinity. A lost race aborts the migration before any copy |
| A superseded leader has no effect (O1) | Nova's writes take no precondition. [HAProxy now refuses them](openstack-superseded-leader.md), unless the new leader [cannot reach it](openstack-fence-epochs.md). To wait for every HAProxy would make one failed node stop every command |
| Rollback until the contract (O3) | Computes need new conductors, and `Service._check_minimum_version` refuses a service that is older than all records of its kind |
| Pauses of at most 200 or 500 ms (G4, G7) | The downtime is a target for QEMU's estimate of the last copy. Once QEMU has stopped the guest, Nova enforces no deadline, and its API does not report the pause |

**Fixed part.** Two settings made pauses longer by design, and `check` now refuses them: `live_migration_downtime` above
500, and `force_complete` on a timeout without post-copy. Such a cloud must change them before an upgrade.

**Tests.** `tests/drivers/test_openstack_known_issues.py` shows all but the pause, which needs the real guests of
`tests/openstack/test_known_issues.py`. `tests/drivers/test_openstack_node.py` covers the settings.
