# The bugs of 0.2.1, checked again after the redesign

**Found by** a model that wrote none of this code. Model-run tests before 0.2.1 made 158 bug reports, some of them duplicates, and 146 of them had a script that reproduces it with real processes. The scripts are not
part of the project. The question was whether the redesign brought a bug back, or dropped its test. Paths of tests start at `tests/`, and their names omit `test_`.

## Result

- **No regression was found.** 95 of the 146 scripts ran on `22a18c9a` or `b5df6dbe`, on 8 CPUs that stress tests also used, and that another lab saturated for nine minutes. 85 pass unchanged, and 8 after an [adaptation](#adapted-scripts).
  One stops at a refusal, which is its fix. One fails, as it does on 0.2.1: [a guest with 8,000 sockets](../bugs/migration-socket-limit.md), below cap 5. A script ran once, unless that section says otherwise.
- **Each bug has a test** that pytest collects. [Each test](#each-bug-and-its-test) was read for the bug's trigger and assertion. None was dropped with 0.1.0 or 0.2.0.
  All are in `make test`, except that of `suspended-qemu-guest` (`make test-qemu`). That of `proxy-handshake-timeout` is an expected failure, as in 0.2.1.
- **51 scripts were not run,** for lack of CPU time; 12 of them need the OpenStack lab. Only their tests cover those bugs.

Most tests are narrower than their scripts. They use the simulator or one service, and those of load, such as `large-pages` and `pending-backlog`, assert the limit that was the fix, and not the latency.

## New expected failures

Four are new since 0.2.1 (`a0dbd42`). None is a regression.

| Known issue | On 0.2.1 | Method |
|---|---|---|
| [creates-in-a-full-fleet](../bugs/creates-in-a-full-fleet.md) | Worse: its planner refused 35 creates in the first 75 minutes of seed 202, and today's refuses 7. In the first 10 minutes it refused 4, and today's all 7. | One simulated run each, with each version's own simulator and the same scenario, layout and churn. The run of 0.2.1 was stopped after 21 CPU-minutes. |
| [random-writer-admitted](../bugs/random-writer-admitted.md) | The same: `predict_precopy` admits that guest | The test's call, on both versions |
| [lost-migration-peer](../bugs/lost-migration-peer.md) | The same. The fix needs cap 5, and the test covers cap 4, which is that of 0.2.1. | Read, not run |
| [vacuum-outruns-standby](../bugs/vacuum-outruns-standby.md) | Worse: nothing paced the vacuum either, and the backfill itself outran the standby ([below](#limits-of-021)) | Read, not run |

## Limits of 0.2.1

These reproductions failed on 0.2.1. Each passed its one run on `22a18c9a`, with real processes unless marked.

| Case | 0.2.1 | Now | Test |
|---|---|---|---|
| The best destination's path is degraded | Ten attempts at that host | One, and then the healthy host | `orchestrator/drain/test_slow_paths.py`: `busy_guest_leaves_a_degraded_destination_for_a_healthy_one` |
| The forecast under a rack limit (simulated) | 2.2 h for 6.2 | 5.6 h for 5.5 | `orchestrator/test_forecast.py`: `follows_the_rack_limit` |
| A host is lost in its reboot, with a failure budget | A pause with `member_unreachable` | It is deferred. The upgrade goes on until only the scenario's pinned guest blocks it. | `orchestrator/test_failure_budget.py`: `host_lost_in_its_reboot_frees_its_slot_and_is_readmitted`; `lab/test_runs.py`: `drain_goes_on_without_a_dead_and_a_late_host` |
| A standby is lost in a backfill, and the other is slow | No writes for 84 and 91 s | 1.1 s | `control/test_online_schema.py`: `backfill_waits_for_a_slow_standby_and_not_for_a_stalled_one` |
| A bundle of 10 MiB crosses 5 Mbit/s | Ten pauses; it never arrives | Ready after 32 s, with no pause | `node/test_transfers.py`: `transfer_that_outlasts_the_timeout_is_sent_once` |
| A host's syncs take 2.5 s | A false `member_unreachable` | Ready after 40 s; the longest gap in echoes was 50 ms | `node/test_transfers.py`: `slow_sync_delays_a_step_and_no_ping` |
| An index on 2,000,000 rows | No writes for 10 s | 0.3 s | `control/test_online_schema.py`: `tenants_write_while_an_index_is_built` |

## The redesign's other targets

These tests were read and not run for this check. All are in `make test`.

| Target | Evidence |
|---|---|
| A cloud of 0.2.1 upgrades hitless under load, and rolls that back | `upgrade/test_released_cloud.py`: `daemons_and_then_the_cloud_are_upgraded_rolled_back_and_finalized` |
| The same with a paused operation | `operation_that_the_released_daemons_paused_is_taken_over`, in that file. It replaces the daemons by hand, and the control nodes' also back. |
| Twenty deferrals among 400 hosts delay no migration | `orchestrator/test_locality.py`: `deferring_twenty_of_400_hosts_delays_no_other_migration` (simulated) |
| A crash at every record of an upgrade, a drain and a rollback | `orchestrator/test_crashes.py`: `operation_ends_after_a_crash_at_every_record` (simulated) |
| import-linter enforces the layers | Eight contracts in `pyproject.toml`, which `make lint` checks |
| `orchestrator/`, `server/` and `drivers/` are 2,000 lines shorter before new features | **Missed:** [the redesign alone added lines](../design/node-state-machine.md#costs). With the features they have 32,115 lines of Python, against 21,115 in 0.2.1. |

## Adapted scripts

| Bug | Unchanged script | Adaptation |
|---|---|---|
| `invalid-agent-address` | Failed: it wrote the bad inventory while a server was still starting, and a server refuses to start with one | It waits until all three servers answer |
| `unrestorable-node` | No verdict: it waited for the failed node to leave maintenance | It waits for the pause, and requires the cordon before and after a `resume` |
| `reused-bundle-name` | No verdict: `apply` refuses the name | After that refusal it uses another name |
| `restore-forgets-operation`, `self-upgrade-node-states` | No verdict from the first: `self pack` refuses 0.2.0 | The three upgrade from 0.3.0 to 0.4.0 |
| `start-limit` | Failed: it installs a fixed list of files | It also installs `haproxy-restart.conf` and `nbdkit_start.py`, as `deploy install` does |
| `volume-read-in-migration` | No verdict, twice: it replaces the guest program and waits 6 s for the launcher's exit, which now takes 30 s | It waits 33 s |

## Each bug and its test

A bug has a row for each test, and for each area that showed it.

### The orchestrator

| Bug | Test | Script |
|---|---|---|
| [drain-to-unavailable-host](../bugs/drain-to-unavailable-host.md) | `orchestrator/drain/test_unavailable_hosts.py`: `upgrade_sends_no_guest_to_a_deferred_host` | Passes |
| [drain-to-unavailable-host](../bugs/drain-to-unavailable-host.md) | `orchestrator/drain/test_unavailable_hosts.py`: `manual_drain_uses_only_reachable_hosts_or_names_the_others` | Passes |
| [drain-after-harm](../bugs/drain-after-harm.md) | `orchestrator/test_maintenance_exits.py`: `harm_ends_the_drain_of_the_next_canary` | Passes |
| [rolled-back-release-returns](../bugs/rolled-back-release-returns.md) | `orchestrator/test_release_history.py`: `old_disk_with_a_rolled_back_release_is_updated` | Passes |
| [orphaned-drain-reservations](../bugs/orphaned-drain-reservations.md) | `orchestrator/drain/test_unavailable_hosts.py`: `next_leader_releases_the_reservations_of_a_manual_drain` | Passes |
| [contract-after-window](../bugs/contract-after-window.md) | `orchestrator/test_current_evidence.py`: `locked_contract_does_not_commit_after_the_window` | Passes |
| [migration-without-end](../bugs/migration-without-end.md) | `orchestrator/drain/test_unavailable_hosts.py`: `rollback_goes_on_beside_a_migration_that_does_not_end` | Passes |
| [reverted-node-in-correction](../bugs/reverted-node-in-correction.md) | `orchestrator/test_current_evidence.py`: `node_with_an_old_disk_is_switched_again_in_a_corrected_release` | Passes |
| [replaced-release-reboot](../bugs/replaced-release-reboot.md) | `orchestrator/test_release_history.py`: `rollback_undoes_the_reboot_of_a_job_whose_release_was_replaced` | Passes |
| [lost-canary](../bugs/lost-canary.md) | `orchestrator/test_lost_canaries.py`: `class_of_a_withdrawn_canary_gets_another` | Passes |
| [stale-drain-policy](../bugs/stale-drain-policy.md) | `orchestrator/drain/test_unavailable_hosts.py`: `changed_throttle_applies_to_the_running_operation` | Passes |
| [cordoned-canary](../bugs/cordoned-canary.md) | `orchestrator/test_current_evidence.py`: `cordoned_host_is_no_canary` | Passes |
| [postponed-undo-of-canary](../bugs/postponed-undo-of-canary.md) | `orchestrator/test_maintenance_exits.py`: `rollback_postpones_the_reboot_of_a_harmed_canary` | Passes |
| [host-without-members](../bugs/host-without-members.md) | `control/test_scheduler.py`: `host_with_a_removed_member_gets_no_guest` | Passes |
| [deferred-maintenance-hides-blockers](../bugs/deferred-maintenance-hides-blockers.md) | `orchestrator/drain/test_unavailable_hosts.py`: `deferred_maintenance_hides_no_blocker` | Passes |
| [omitted-routes](../bugs/omitted-routes.md) | `agents/test_omitted_guests.py`: `successors_keep_the_guests_that_their_view_omits` | Passes |
| [volume-released-during-migration](../bugs/volume-released-during-migration.md) | `control/test_unfinished_migrations.py`: `volume_is_released_only_when_both_ends_are_powered_off` | Passes |
| [stale-node-connection](../bugs/stale-node-connection.md) | `server/test_side_tasks.py`: `read_is_repeated_once_after_the_reset_of_a_cached_connection` | Passes |
| [idle-successors-outlive-rollback](../bugs/idle-successors-outlive-rollback.md) | `orchestrator/test_release_history.py`: `idle_successors_of_a_deferred_host_end_after_the_rollback` | Passes |

### The static driver, the CLI and hooks

| Bug | Test | Script |
|---|---|---|
| [schema-attempts-by-upgrade](../bugs/schema-attempts-by-upgrade.md) | `drivers/test_conformance.py`: `static_driver[schema.corrected_release_does_not_repeat_step]` | Passes |
| [side-task-ends-servers](../bugs/side-task-ends-servers.md) | `server/test_side_tasks.py`: `delivery_is_repeated_after_any_error` | Passes |
| [static-only-node](../bugs/static-only-node.md) | `drivers/test_static_traffic.py`: `only_node_is_uncordoned_although_health_url_needs_it` | Passes |
| [window-and-expected-durations](../bugs/window-and-expected-durations.md) | `orchestrator/test_current_evidence.py`: `nothing_starts_that_is_expected_to_end_after_the_window` | Passes |
| [checks-after-every-soak](../bugs/checks-after-every-soak.md) | `orchestrator/test_current_evidence.py`: `check_that_fails_in_the_soak_of_a_role_restores_its_canary` | Passes |
| [static-drain-selection](../bugs/static-drain-selection.md) | `drivers/test_static_traffic.py`: `drain_of_another_release_runs_if_the_own_has_none` | Passes |
| [hooks-at-every-exit](../bugs/hooks-at-every-exit.md) | `orchestrator/test_maintenance_exits.py`: `after_host_follows_a_restore_and_an_abandonment` | Passes |
| [backup-lacks-driver-state](../bugs/backup-lacks-driver-state.md) | `drivers/test_static_recovery.py`: `finalized_upgrade_is_neither_repeated_nor_rolled_back`; `server/test_backup_of_drivers.py`: `new_database_gets_the_drivers_state` | Passes |
| [signals-in-extended-soak](../bugs/signals-in-extended-soak.md) | `orchestrator/test_current_evidence.py`: `signals_are_evaluated_while_a_soak_is_extended` | Passes |
| [hook-of-old-leader](../bugs/hook-of-old-leader.md) | `server/test_bundles_and_hooks.py`: `each_hook_needs_a_confirmed_epoch` | Passes |
| [schema-attempts-by-upgrade](../bugs/schema-attempts-by-upgrade.md) | `drivers/test_conformance.py`: `static_driver[schema.corrected_release_undoes_step]` | Passes |
| [commands-hit-other-state](../bugs/commands-hit-other-state.md) | `cli/test_observed_state.py`: `confirmation_does_not_reach_a_replacement` | Passes |
| [repeated-apply-and-windows](../bugs/repeated-apply-and-windows.md) | `cli/test_observed_state.py`: `identical_apply_attaches_to_the_running_upgrade` | Passes |
| [health-url-password](../bugs/health-url-password.md) | `drivers/test_static_traffic.py`: `blocker_has_no_secret_of_health_url` | Passes |
| [refused-removal-takes-effect](../bugs/refused-removal-takes-effect.md) | `cli/test_observed_state.py`: `refused_removal_changes_nothing` | Passes |
| [schema-attempts-by-upgrade](../bugs/schema-attempts-by-upgrade.md) | `drivers/test_conformance.py`: `static_driver[schema.step_is_applied_after_undone_correction]` | Passes |
| [commands-hit-other-state](../bugs/commands-hit-other-state.md) | `cli/test_observed_state.py`: `retried_resume_does_not_end_a_later_pause` | Passes |
| [standby-error-fails-command](../bugs/standby-error-fails-command.md) | `server/test_client.py`: `standby_that_rejects_the_token_fails_no_command` | Passes |
| [pack-omits-files](../bugs/pack-omits-files.md) | `cli/test_release_unpack.py`: `pack_omits_no_link` | Passes |
| [invalid-agent-address](../bugs/invalid-agent-address.md) | `server/test_side_tasks.py`: `invalid_address_makes_its_node_unreachable` | Passes (adapted) |
| [migrate-after-old-writers](../bugs/migrate-after-old-writers.md) | `drivers/test_static_schema.py`: `upgrade_that_replaces_a_rollback_repeats_migrate` | Passes |
| [rollback-gate](../bugs/rollback-gate.md) | `orchestrator/test_maintenance_exits.py`: `rollback_checks_the_host_that_was_in_maintenance` | Passes |
| [static-last-live-node](../bugs/static-last-live-node.md) | `drivers/test_static_traffic.py`: `dead_node_does_not_count_as_in_service` | Passes |
| [wave-check-without-soak](../bugs/wave-check-without-soak.md) | `orchestrator/test_maintenance_exits.py`: `host_that_fails_after_its_wave_is_restored_without_soaks` | Passes |
| [unrestorable-node](../bugs/unrestorable-node.md) | `orchestrator/test_maintenance_exits.py`: `host_that_fails_after_activation_stays_cordoned_until_its_gate` | Passes (adapted) |
| [static-drain-selection](../bugs/static-drain-selection.md) | `drivers/test_static_traffic.py`: `release_without_a_drain_does_not_excuse_a_failed_one` | Passes |
| [webhooks-share-cursor](../bugs/webhooks-share-cursor.md) | `server/test_side_tasks.py`: `webhooks_cannot_share_a_name` | Refused at start |
| [migrate-after-old-writers](../bugs/migrate-after-old-writers.md) | `drivers/test_static_schema.py`: `migrate_is_repeated_only_for_a_late_node` | Passes |
| [repeated-apply-and-windows](../bugs/repeated-apply-and-windows.md) | `cli/test_observed_state.py`: `end_of_the_window_does_not_move_with_a_retry` | Passes |
| [audit-omits-refusals](../bugs/audit-omits-refusals.md) | `cli/test_observed_state.py`: `audit_log_has_a_command_with_an_invalid_token` | Passes |
| [retained-expansion](../bugs/retained-expansion.md) | `drivers/test_conformance.py`: `static_driver[schema.step_without_undo_is_not_repeated]` | Passes |

### Backup, restore, deployment and self-upgrade

| Bug | Test | Script |
|---|---|---|
| [lost-commits-reuse-revisions](../bugs/lost-commits-reuse-revisions.md) | `control/test_lost_commits.py`: `agents_and_tenants_get_higher_revisions`, `lost_guests_keep_their_addresses_and_volumes` | Passes |
| [restore-forgets-operation](../bugs/restore-forgets-operation.md) | `server/test_self_upgrade_history.py`: `restore_adopts_the_self_upgrade` | Passes (adapted) |
| [restore-forgets-operation](../bugs/restore-forgets-operation.md) | `orchestrator/test_release_history.py`: `restore_adopts_the_corrected_release` | Passes |
| [restore-revives-reboot](../bugs/restore-revives-reboot.md) | `orchestrator/test_release_history.py`: `restore_does_not_repeat_a_finished_reboot` | Passes |
| [daemon-certificate-files](../bugs/daemon-certificate-files.md) | `node/test_readiness.py`: `invalid_certificate_file_of_another_daemon_is_reported` | Passes |
| [restore-forgets-operation](../bugs/restore-forgets-operation.md) | `orchestrator/test_release_history.py`: `restore_keeps_an_upgrade_that_has_only_expanded_the_schema` | Passes |
| [self-upgrade-node-states](../bugs/self-upgrade-node-states.md) | `server/test_self_upgrade_history.py`: `only_a_switched_node_that_is_unreachable_blocks_the_rollback` | Passes (adapted) |
| [restore-replaces-bundle](../bugs/restore-replaces-bundle.md) | `orchestrator/test_release_history.py`: `restore_keeps_the_bundle_that_the_nodes_run`; `server/test_backup.py`: `upload_that_a_later_upgrade_has_superseded_is_not_revived` | Passes |
| [prune-deletes-rollback-bundle](../bugs/prune-deletes-rollback-bundle.md) | `server/test_bundle_store.py`: `bundles_of_the_transition_and_of_pending_reboots_are_not_pruned` | Passes |
| [self-upgrade-node-states](../bugs/self-upgrade-node-states.md) | `server/test_self_upgrade_history.py`: `node_that_was_upgraded_by_hand_counts_as_staged` | Passes (adapted) |
| [deploy-changed-identity](../bugs/deploy-changed-identity.md) | `deployment/test_generation.py`: `changed_role_storage_address_or_control_nodes_conflict` | Passes |
| [check-needs-release](../bugs/check-needs-release.md) | `cli/test_observed_state.py`: `check_needs_no_release` | Passes |
| [reused-bundle-name](../bugs/reused-bundle-name.md) | `orchestrator/test_release_history.py`: `name_of_a_bundle_that_a_removed_host_may_run_is_not_reused` | Passes (adapted) |
| [rolled-back-release-returns](../bugs/rolled-back-release-returns.md) | `orchestrator/test_release_history.py`: `host_that_missed_a_rollback_is_restored_after_a_restore` | Passes |
| [rolled-back-release-returns](../bugs/rolled-back-release-returns.md) | `orchestrator/test_release_history.py`: `old_disk_with_a_rolled_back_release_is_updated` | Passes |

### The database and the control nodes

| Bug | Test | Script |
|---|---|---|
| [refused-write-runs-later](../bugs/refused-write-runs-later.md) | `control/test_delayed_requests.py`: `refusal_is_final_for_its_key` | Passes |
| [patch-returns-stale-rules](../bugs/patch-returns-stale-rules.md) | `control/test_delayed_requests.py`: `update_returns_the_rules_that_committed_before_it` | Passes |
| [token-update-ignores-key](../bugs/token-update-ignores-key.md) | `control/test_delayed_requests.py`: `repeated_token_update_has_no_second_effect` | Passes |
| [stopped-primary-agent](../bugs/stopped-primary-agent.md) | `failover/test_members.py`: `case[restarted_standbys_elect_while_the_primarys_agent_is_stopped]` | Passes |
| [rolled-back-release-returns](../bugs/rolled-back-release-returns.md) | `orchestrator/test_release_history.py`: `old_disk_with_a_rolled_back_release_is_updated` | Not run |
| [delayed-uncordon](../bugs/delayed-uncordon.md) | `control/test_delayed_requests.py`: `abandoned_uncordon_does_not_commit` | Passes |
| [stale-node-connection](../bugs/stale-node-connection.md) | `server/test_side_tasks.py`: `read_is_repeated_once_after_the_reset_of_a_cached_connection` | Not run |
| [clock-jump-prunes-keys](../bugs/clock-jump-prunes-keys.md) | `control/test_clock_steps.py`: `key_is_pruned_by_elapsed_time_alone` | Not run |
| [clock-step-revives-host](../bugs/clock-step-revives-host.md) | `control/test_clock_steps.py`: `dead_member_does_not_become_reachable` | Passes |
| [isolated-control-node](../bugs/isolated-control-node.md) | `lab/test_isolated_control_node.py`: `node_leaves_the_load_balancer_only_while_another_serves` | Not run |
| [lost-commits-reuse-revisions](../bugs/lost-commits-reuse-revisions.md) | `control/test_lost_commits.py`: `agents_and_tenants_get_higher_revisions` | Not run |
| [rule-updates-starve-tenants](../bugs/rule-updates-starve-tenants.md) | `control/test_tenant_limits.py`: `rule_updates_that_wait_for_a_lock_leave_connections_to_other_tenants` | Passes |
| [stopped-postmaster](../bugs/stopped-postmaster.md) | `failover/test_members.py`: `case[primary_that_accepts_no_connections_is_replaced]` | Not run |

### The tenant API

| Bug | Test | Script |
|---|---|---|
| [patch-returns-stale-rules](../bugs/patch-returns-stale-rules.md) | `control/test_delayed_requests.py`: `update_returns_the_rules_that_committed_before_it` | Not run |
| [oversized-volume-accepted](../bugs/oversized-volume-accepted.md) | `control/test_tenant_limits.py`: `volume_beyond_the_storage_server_is_refused` | Not run |
| [large-pages](../bugs/large-pages.md) | `control/test_tenant_limits.py`: `pages_are_bounded_in_escaped_bytes` | Passes |
| [large-pages](../bugs/large-pages.md) | `control/test_many_rules.py`: `page_ends_early_when_its_servers_have_many_rules` | Passes |
| [host-state-overflow](../bugs/host-state-overflow.md) | `control/test_unfinished_migrations.py`: `exited_guest_adds_no_rules_or_user_data_to_its_host` | Passes |
| [refused-write-runs-later](../bugs/refused-write-runs-later.md) | `control/test_delayed_requests.py`: `refusal_is_final_for_its_key` | Passes |
| [clock-jump-prunes-keys](../bugs/clock-jump-prunes-keys.md) | `control/test_clock_steps.py`: `key_is_pruned_by_elapsed_time_alone` | Not run |
| [clock-step-revives-host](../bugs/clock-step-revives-host.md) | `control/test_clock_steps.py`: `dead_member_does_not_become_reachable` | Not run |
| [token-update-ignores-key](../bugs/token-update-ignores-key.md) | `control/test_delayed_requests.py`: `repeated_token_update_has_no_second_effect` | Not run |
| [deleted-server-still-referenced](../bugs/deleted-server-still-referenced.md) | `control/test_delayed_requests.py`: `reference_of_a_deleted_server_is_a_retryable_refusal`, `volumes_reflect_a_deletion_at_once` | Not run |
| [deleted-guest-in-migration](../bugs/deleted-guest-in-migration.md) | `control/test_unfinished_migrations.py`: `deletion_reaches_both_ends_in_every_phase` | Passes |
| [failed-start-stays-on-its-host](../bugs/failed-start-stays-on-its-host.md) | `control/test_tenant_limits.py`: `guest_that_its_host_does_not_start_moves_to_another` | Passes |
| [removed-host-anti-affinity](../bugs/removed-host-anti-affinity.md) | `control/test_unfinished_migrations.py`: `group_member_on_a_removed_host_keeps_its_rack` | Not run |
| [proxy-handshake-timeout](../bugs/proxy-handshake-timeout.md) | `security/test_listener_limits.py`: `proxy_closes_an_unfinished_handshake_after_5_s` | Not run |
| [pending-backlog](../bugs/pending-backlog.md) | `control/test_tenant_limits.py`: `pending_servers_are_limited_for_each_tenant` | Passes |
| [indirect-trigger-column](../bugs/indirect-trigger-column.md) | `control/test_contract.py`: `indirect_use_of_a_dropped_column_stops_the_commit` | Not run |
| [listener-limits](../design/listener-limits.md) | `security/test_listener_limits.py`: `unread_responses_do_not_exclude_tenants` | Passes |

### Guests

| Bug | Test | Script |
|---|---|---|
| [volume-read-in-migration](../bugs/volume-read-in-migration.md) | `migration/test_guest_state.py`: `volume_read_that_ends_during_the_copy_reaches_the_destination` | Passes (adapted) |
| [export-locks](../design/export-locks.md) | `hypervisor/test_storage_server.py`: `lock_of_a_client_without_power_ends` | 2 pass |
| [deleted-guest-in-migration](../bugs/deleted-guest-in-migration.md) | `control/test_unfinished_migrations.py`: `deleted_guest_waits_for_no_network_node` | Not run |
| [oversized-volume-accepted](../bugs/oversized-volume-accepted.md) | `control/test_tenant_limits.py`: `volume_beyond_the_storage_server_is_refused` | Not run |
| [stopped-node-agent](../bugs/stopped-node-agent.md) | `hypervisor/test_holder.py`: `guest_survives_a_crash_after_many_changes_that_a_stopped_node_agent_has_not_read` | Not run |
| [guest-keyrings](../bugs/guest-keyrings.md) | `hypervisor/test_isolation.py`: `guest_has_no_keyring` | Not run |
| [export-locks](../design/export-locks.md) | `hypervisor/test_storage_server.py`: `guest_continues_after_the_server_has_ended_its_connection` | Not run |
| [exited-guest-revived](../bugs/exited-guest-revived.md) | `control/test_delayed_requests.py`: `delayed_report_does_not_revive_an_exited_guest` | Not run |
| [export-locks](../design/export-locks.md) | `hypervisor/test_storage_server.py`: `export_without_a_lock_is_refused` | Not run |
| [loopback-sockets](../bugs/loopback-sockets.md) | `migration/test_guest_state.py`: `queues_of_loopback_sockets_move` | Not run |
| [migration-socket-limit](../bugs/migration-socket-limit.md) | `migration/test_guest_state.py`: `guest_with_too_many_sockets_is_refused_before_its_pause` | **fails** (open) |
| [exit-before-resume](../bugs/exit-before-resume.md) | `migration/test_guest_state.py`: `guest_that_dies_on_the_destination_before_it_resumes_is_reported_as_exited` | Passes |
| [hung-adopted-hypervisor](../bugs/hung-adopted-hypervisor.md) | `node/test_adoption.py`: `stopped_process_is_replaced_from_the_descriptors_of_the_holder` | Not run |

### The network

| Bug | Test | Script |
|---|---|---|
| [migration-reopens-port](../bugs/migration-reopens-port.md) | `control/test_unfinished_migrations.py`: `route_moves_only_when_the_destination_has_the_rules_of_the_source` | Passes |
| [rule-starvation](../bugs/rule-starvation.md) | `agents/test_rule_fairness.py`: `udp_rules_for_ephemeral_ports_add_no_anonymous_sets`, `removal_precedes_the_large_changes_of_other_guests` | Passes |
| [deleted-guest-in-migration](../bugs/deleted-guest-in-migration.md) | `control/test_unfinished_migrations.py`: `deleted_guest_waits_for_no_network_node` | Not run |
| [last-resort-network-node](../bugs/last-resort-network-node.md) | `agents/test_last_resort.py`: `cordoned_node_forwards_while_its_peer_is_dead` | Passes |
| [removed-network-node](../bugs/removed-network-node.md) | `agents/test_last_resort.py`: `removed_node_that_hears_no_conductor_stays_withdrawn` | Not run |
| [flushed-connection-state](../bugs/flushed-connection-state.md) | `agents/test_guest_sets.py`: `directions_of_connections_outlast_a_flushed_ruleset` | Not run |
| [lost-commits-reuse-revisions](../bugs/lost-commits-reuse-revisions.md) | `control/test_lost_commits.py`: `agents_and_tenants_get_higher_revisions` | Not run |
| [unrepaired-changes](../bugs/unrepaired-changes.md) | `agents/test_foreign_changes.py`: `query_reports_each_change_and_the_agent_repairs_it` | Not run |
| [omitted-routes](../bugs/omitted-routes.md) | `agents/test_omitted_guests.py`: `successors_keep_the_guests_that_their_view_omits` | Passes |
| [isolated-destination](../bugs/isolated-destination.md) | `agents/test_gateway_prober.py`: `host_that_reaches_no_network_node_refuses_incoming_guests` | Passes |
| [server-replies](../bugs/server-replies.md) | `agents/test_guest_sets.py`: `full_exceptions_lose_no_reply_and_reopen_no_port`, `acknowledgements_renew_a_half_closed_connection` | Not run |
| [reused-address-flows](../bugs/reused-address-flows.md) | `agents/test_guest_sets.py`: `flow_of_a_deleted_guest_admits_nothing_to_the_next_one` | Not run |
| [echo-replies-after-switch](../bugs/echo-replies-after-switch.md) | `agents/test_guest_sets.py`: `unrequested_echo_replies_end_after_the_switch_of_an_unfinished_migration` | Not run |
| [rule-starvation](../bugs/rule-starvation.md) | `agents/test_rule_fairness.py`: `udp_rules_for_ephemeral_ports_add_no_anonymous_sets` | Passes |
| [replaced-rules](../bugs/replaced-rules.md) | `agents/test_foreign_changes.py`: `replaced_rule_that_keeps_its_comment_is_repaired` | Not run |

### Assumptions about other software

| Bug | Test | Script |
|---|---|---|
| [standby-without-connections](../bugs/standby-without-connections.md) | `failover/test_members.py`: `case[standbys_that_accept_no_connections_elect_a_primary]` | Not run |
| [lock-timeout-at-commit](../bugs/lock-timeout-at-commit.md) | `database/test_client.py`: `lock_timeout_at_the_commit_can_be_retried` | Passes |
| [proxy-http2](../bugs/proxy-http2.md) | `security/test_listener_limits.py`: `proxy_refuses_http2` | Not run |
| [start-limit](../bugs/start-limit.md) | `deployment/test_generation.py`: `systemd_never_gives_up_on_a_unit` | Passes (adapted) |
| [cancelled-commit](../bugs/cancelled-commit.md) | `database/test_client.py`: `cancelled_commit_wait_is_noticed_although_warnings_are_disabled` | Not run |
| [replication-certificate](../bugs/replication-certificate.md) | `failover/test_replication_tls.py`: `password_goes_only_to_the_members_certificate` | Not run |
| [long-statement-terminated](../bugs/long-statement-terminated.md) | `failover/test_members.py`: `case[only_a_long_wait_for_a_standby_ends_a_session]` | Not run |
| [suspended-qemu-guest](../bugs/suspended-qemu-guest.md) | `hypervisor/test_qemu_suspend.py`: `suspended_machine_runs_after_a_migration_and_a_replacement` | Not run |

### Reports of other projects

| Bug | Test | Script |
|---|---|---|
| [exit-during-drain](../bugs/exit-during-drain.md) | `orchestrator/test_maintenance_exits.py`: `guest_that_exits_in_the_drain_does_not_fail_the_reboot` | Passes |
| [torn-node-state](../bugs/torn-node-state.md) | `node/test_torn_state.py`: `append_without_its_first_sector_is_ignored` | Passes |

### OpenStack

| Bug | Test | Script |
|---|---|---|
| [unrestorable-node](../bugs/unrestorable-node.md) | `orchestrator/test_maintenance_exits.py`: `no_node_is_restored_once_rollback_has_ended` | Not run |
| [openstack-lost-cordon](../bugs/openstack-lost-cordon.md) | `drivers/test_openstack_current_state.py`: `cordon_takes_over_a_service_that_nova_would_enable` | Not run |
| [openstack-stale-caches](../bugs/openstack-stale-caches.md) | `drivers/test_openstack_current_state.py`: `archived_server_leaves_its_host` | Not run |
| [openstack-stale-caches](../bugs/openstack-stale-caches.md) | `drivers/test_openstack_current_state.py`: `deleted_group_blocks_nothing` | Not run |
| [openstack-group-rules](../bugs/openstack-group-rules.md) | `drivers/test_openstack_current_state.py`: `host_of_another_pool_is_no_alternative_for_soft_anti_affinity` | Not run |
| [openstack-group-rules](../bugs/openstack-group-rules.md) | `drivers/test_openstack_current_state.py`: `drain_fills_each_host_up_to_max_server_per_host` | Not run |
| [openstack-task-fails-drain](../bugs/openstack-task-fails-drain.md) | `drivers/test_openstack_current_state.py`: `migration_waits_for_a_tenants_stop_and_then_moves_the_server_cold` | Not run |
| [openstack-restart-and-accepted-actions](../bugs/openstack-restart-and-accepted-actions.md) | `drivers/test_openstack_restarts.py`: `actions_reach_nova_only_after_the_switch` | Not run |
| [openstack-replica-stays-drained](../bugs/openstack-replica-stays-drained.md) | `node/test_systemd_pre_stop.py`: `unit_serves_again_after_its_pre_stop_command_has_failed` | Not run |
| [openstack-redeployed-host](../bugs/openstack-redeployed-host.md) | `drivers/test_openstack_current_state.py`: `host_that_is_deployed_again_is_managed_again` | Not run |
| [openstack-preflight-gaps](../bugs/openstack-preflight-gaps.md) | `drivers/test_openstack_node.py`: `preflight_names_each_dangerous_setting` | Not run |
| [openstack-tasks-after-the-reply](../bugs/openstack-tasks-after-the-reply.md) | `drivers/test_openstack_tasks.py`: `import_that_precedes_the_end_of_the_drain_is_named` | Not run |

### The dashboard

| Bug | Test | Script |
|---|---|---|
| [dashboard-stale-rollback-dialog](../bugs/dashboard-stale-rollback-dialog.md) | `dashboard/test_truthfulness.py`: `rollback_dialog_follows_the_upgrade_and_keeps_the_window` | None |
| [dashboard-chart-periods](../bugs/dashboard-chart-periods.md) | `dashboard/test_truthfulness.py`: `each_period_of_the_charts_has_its_own_upgrades` | None |
| [dashboard-resume-window](../bugs/dashboard-resume-window.md) | `dashboard/test_truthfulness.py`: `dialogs_refuse_a_dropped_comment_and_another_window` | None |
| [dashboard-rollback-window](../bugs/dashboard-rollback-window.md) | `dashboard/test_truthfulness.py`: `rollback_dialog_follows_the_upgrade_and_keeps_the_window` | None |
| [dashboard-deferred-count](../bugs/dashboard-deferred-count.md) | `dashboard/test_truthfulness.py`: `deferred_host_still_counts_as_done` | None |
| [dashboard-lost-comment](../bugs/dashboard-lost-comment.md) | `dashboard/test_truthfulness.py`: `dialogs_refuse_a_dropped_comment_and_another_window` | None |
| [expected-finish-in-the-past](../bugs/expected-finish-in-the-past.md) | `dashboard/test_truthfulness.py`: `expected_finish_moves_on_while_work_remains` | None |
| [dashboard-pending-command](../bugs/dashboard-pending-command.md) | `dashboard/test_truthfulness.py`: `dialog_says_that_its_command_was_sent` | None |
| [pause-in-last-step](../bugs/pause-in-last-step.md) | `dashboard/test_truthfulness.py`: `pause_during_the_last_contract_step_holds` | None |
| [dashboard-lost-in-maintenance](../bugs/dashboard-lost-in-maintenance.md) | `dashboard/test_truthfulness.py`: `node_that_is_lost_in_maintenance_is_listed` | None |
| [dashboard-search](../bugs/dashboard-search.md) | `dashboard/test_page.py`: `search_answers_an_ambiguous_or_impossible_name` | None |
