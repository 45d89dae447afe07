# Faults that broke other systems' upgrades

Each row is a public bug report, the kind of fault, and what covers it here. Test names omit `test_`,
and their paths start at `tests/`.

| Report | Kind of fault | Covered by |
|---|---|---|
| cockroachdb/cockroach#24670 | An old node joins during activation | `compat/test_registry.py`: `activation_waits_for_a_concurrent_old_registration`, `old_registration_waits_for_a_concurrent_activation` |
| etcd-io/etcd#11716 | The old release meets state that the new one stored | `agents/test_storage.py`: `previous_release_starts_on_the_state_of_an_activated_one`; `scenarios/hold-rollback.toml` |
| Launchpad 1609304 | Requests are pinned, and replies are not | `control/test_releases.py`: `every_call_works_at_the_old_cap`, old agent |
| Launchpad 1902925 | A new handler needs a field that pinned senders omit | The same test, with both ends new |
| Launchpad 1844993 | A feature checks the services and not the cap | `control/test_releases.py`: `features_follow_the_cap_and_the_contract` |
| Launchpad 1553079 | A table is dropped under an old service | `compat/test_registry.py`: `floor_and_contract_wait_for_acknowledgements`; `scenarios/straggler.toml` |
| GitLab production-engineering 9176 | A trigger overwrites newer values | `control/test_releases.py`: `writes_in_either_format_are_read_in_both` |
| GitLab production 1944 | A new constraint rejects old inserts | `control/test_releases.py`: `old_statements_survive_expansion_and_its_undo` |
| GitLab production 2442 | A stored value changes its type | `writes_in_either_format_are_read_in_both` for release 3, where a text becomes an integer |
| BerriAI/litellm#36418 | A new column invalidates prepared statements | `old_statements_survive_expansion_and_its_undo` |
| taskcluster/taskcluster#3632 | Requests queue behind a schema change that waits for a lock | `control/test_schema_steps.py`: `expand_gives_way_to_an_open_read_transaction`. A step locks one table, so it cannot hold one while it waits for another |
| xataio/pgroll#906 | A column and its trigger are dropped separately | `control/test_schema_steps.py`: `contract_that_is_cut_off_leaves_writes_working` |
| apache/cloudstack#12045 | The destination is in maintenance | `orchestrator/drain/test_drains.py`: `replans_when_a_destination_is_cordoned` |
| harvester/harvester#9595 | A health check removes a cordon | `test_drains.py`: `keeps_the_cordon_while_a_draining_host_is_silent` |
| harvester/harvester#8147 | A failed migration leaves a constraint | `test_drains.py`: `a_failed_migration_leaves_no_constraint` |
| harvester/harvester#11248 | A guest dirties memory faster than it is copied | `test_drains.py`: `pauses_without_copying_until_a_busy_guest_slows`; `migration/test_migration.py`: `copy_that_does_not_converge_is_aborted` |
| kubevirt/kubevirt#18763 | A restarted agent takes its empty cache for a dead guest | `agents/test_compute.py`: `destination_restarted_after_cutover_adopts_the_guest` |
| Launchpad 1628606 | After a failure past the cutover, the database names the source | `control/test_migrations.py`: `switch_is_final_and_only_the_source_ends_a_copy`; `agents/test_compute.py`: `destination_that_runs_the_guest_contradicts_an_abort`, `lost_guest_is_reported_and_not_launched_again`. The API has no reboot that could start a second copy |
| ovn-org/ovn#252 | Rules are absent while they are recomputed | `agents/test_network.py`: `old_rules_forward_until_the_state_arrives` |
| cilium/cilium#5290 | A restarted agent installs part of the policy | `agents/test_network.py`: `incomplete_or_stale_view_is_not_activated` |
| longhorn/longhorn#13109 | A volume is detached because its node seems unready | Cannot occur: only an explicit deletion detaches, never a readiness report (`agents/test_compute.py`: `absence_deletes_nothing`) |
| juicedata/juicefs#4504 | A blocked `flock` fails in a daemon's handoff | `hypervisor/test_handoff.py`: `pending_lock_and_fsync_complete_after_a_handoff_and_a_crash`. The hypervisor, not the storage agent, serves the mount |
| apache/cloudstack#14026 | A repeated drain moves guests again | `test_drains.py`: `a_repeated_drain_migrates_each_guest_once` |
| Launchpad 1833069 | Services keep the old cap | `compat/test_registry.py`: `floor_and_contract_wait_for_acknowledgements`; `lab/test_runs.py`: `straggler_pauses_the_upgrade_until_it_returns` |
