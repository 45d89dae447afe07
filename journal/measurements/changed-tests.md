# Tests that changed after 0.2.1

**Found by** a model's review of `git diff 340b7ace abe0d52a`, and of the checker's changes up to 7ab5fb59. Commit 340b7ace is 0.2.1
with only file moves. The rule: no limit, workload or seed of a fault test changes, and a replacement is as strict.

No limit in `checker/limits.py` changed, the simulator's checker is unchanged, no seed was removed, and no expected failure was added.
The one change in `docs/guarantees.md` is a stronger promise. Two existing scenarios changed only their releases. No lost data was found.

## Regressions behind a changed test

Each was reproduced once at abe0d52a, with the steps of the earlier test. Both earlier tests pass at 340b7ace.

| Test in `drivers/test_static_recovery.py` | What changed | Behaviour at abe0d52a |
|---|---|---|
| `test_cordon_of_a_deferred_node_is_recovered_when_it_returns` | It waits for the saved cordon before it lists the hosts. | **A wrong answer.** After a restore, a deferred host that returns is listed without its operator's cordon until the next retry of `HeaderExchange` (`RETRY_INTERVAL_S`, 5 s). In 0.2.1 the first listing was right. An upgrade or an uncordon in that interval acts correctly. |
| `test_intact_database_needs_no_replica_after_a_backup_without_upgrades` | Its successor no longer deletes the nodes' copies. | Restore a backup from before the upgrade into an intact database, at the hold, with no headers. 0.2.1 rolled back. Now the status is `paused`, and `rollback` is refused with "no upgrade is in progress". |

The second pause, and that for diverged histories, also show the remedy "Run `hitless resume`", although `needs_resume` is false.

The first regression and that remedy have since been fixed, and the test's wait is gone. The second is [a known issue](../bugs/restore-without-headers.md).

## Checker rules that became weaker

| Rule | New exception | Assessment |
|---|---|---|
| G1, a changed PID | The guest's source ended after a delete was scheduled, and its later process, on another host, has exited. | Narrow, but it does not ask whether the delete succeeded, and it applies to every scenario. |
| A2, final records | In a run that ends paused, a record that disagrees with the processes makes the run `invalid` instead of failed, if the guest migrated after the listing. | Such a run still does not pass. |
| G7, work; the coverage of peer probes | Not checked while `slow_host` slows the guest. | That fault is new, so no earlier scenario is affected. |
| Resident memory | The minimum is multiplied by `resident_ratio`. | Its default is 1. |

A violation that the control probe shared is labelled `shared_timing`, and still fails the run.

## Other weaker or doubtful changes

| Test | Change |
|---|---|
| `upgrade/test_released_cloud.py` | The kills of the database primary went with Patroni, so this test has no failover beside released services. It no longer asserts the report's list of operations. |
| `drivers/test_static_recovery.py` | An empty database beside nodes with mixed headers pauses, where 0.2.1 adopted. With two nodes, one header lost and the other node silent, an old database disk now ends in a pause for diverged histories. |
| `orchestrator/test_random_failures.py` | It repeats the undo of a deferral up to 40 times, because that command now has no effect while its host reboots. It also gained a seed. |
| `migration/test_guest_state.py` | The guest whose child shares its RAM now fills that RAM. A sparse one is migrated instead of refused; its data arrives (below). |
| `control/test_response_quota.py` | The API no longer recreates `response_usage` after the restore of an older dump. The changelog has the manual step, which no test was found to run. |
| `orchestrator/test_current_evidence.py`, `cli/test_operator.py` | `resume` needs a new window after an explicit one has ended. The changelog says so. |
| `drivers/test_openstack.py` | One assertion on requests is skipped if the test outlasts `MAX_IDLE_S`. |
| QEMU tests | `make test` skips them even where QEMU is installed. Only `make test-qemu` runs them. |

## Coverage that was restored

These pass. Each guards behaviour whose test was deleted or narrowed.

- `tests/drivers/test_static_recovery_edge_cases.py`: a grown inventory loses no cordon and hides no old disk; a silent node with the only
  later header prevents the undo (two nodes); a backup restores the cordon of a node without a header; an upgrade and an uncordon see the
  cordon of a node that has just returned.
- `tests/migration/test_sparse_guests.py`: a write by a child or by `pwrite` to a hole in the RAM reaches the destination, at caps 1 and 5.

## Extent

- Read in full: the changes to the checker's existing files, the existing scenarios, and the changed tests of `orchestrator`, `control`,
  `migration` and `agents`; both versions of `test_static_recovery.py`; the remaining tests of released versions in `upgrade`.
- Only the removed lines, or parts: `cli`, `dashboard`, `deployment`, `drivers` (the rest), `failover`, `formats`, `hypervisor`, `lab`,
  `rpc` and `server`.
- Not read: new test files, new scenarios, `checker/control.py`, most of `tests/support`, and the bodies of the deleted tests of 0.1.0, 0.2.0
  and Patroni. No lab was run, and no mutation was tried against the new tests.
