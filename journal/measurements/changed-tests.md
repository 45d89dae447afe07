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
| G1, a changed PID | The guest's source ended after a delete was scheduled, and its later process, on another host, has exited. | Narrow. It did not ask whether the delete succeeded, and now does. |
| A2, final records | In a run that ends paused, a record that disagrees with the processes makes the run `invalid` instead of failed, if the guest migrated after the listing. | Such a run still does not pass. |
| G7, work; the coverage of peer probes | Not checked while `slow_host` slows the guest. | That fault is new, so no earlier scenario is affected. |
| Resident memory | The minimum is multiplied by `resident_ratio`. | Its default is 1. |

A violation that the control probe shared is labelled `shared_timing`, and still fails the run.

## Other weaker or doubtful changes

| Test | Change |
|---|---|
| `upgrade/test_released_cloud.py` | The kills of the database primary went with Patroni, so this test has no failover beside released services. One kill has since been restored, with the earlier test's limits. It no longer asserts the report's list of operations. |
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

# Tests that changed with the failure budget, the ramp and copy ahead

**Found by** a model's review of `git diff aa2cc6d2 b14ed2c1`, which wrote none of those changes. It read every hunk that removes a line from an existing test or scenario,
and every change to the checkers' existing files. It did not read most of the new tests.

No limit in `checker/limits.py` changed, and no expected failure was added. One was removed, because its bug is fixed. G1 became stricter: only a delete that succeeded excuses a changed PID.

## Promises that became weaker, with their tests

| Promise | Change | Test |
|---|---|---|
| O2 | A host that is deferred and lost gives up its slot. | Both checkers leave it out of the count, and report a slot that is released without a fault. |
| O6 | Harm that begins after one soak can reach every host. Earlier waves stopped some of it. | `test_planner.py` and `test_executor.py` now pass the earlier wave ratios explicitly. |
| The expansion's soak | A control canary changes beside it. | `test_canaries.py` asserted that no node changes. It now asserts one node, and its restore before the undo. |
| A failed `check_host` hook | The other hosts go on until its retry has failed. | `test_executor.py` asserted one changed host. It now asserts that only the failed host is unchanged. |

Each follows a documented change of the product, and asserts the new behaviour as exactly as the old one.

## Replacements that are less strict

| Where | Gap |
|---|---|
| The lab's O4 | Any deferral between a fault and its pause lifts the limit of 30 s, and nothing limits the deferral's own delay. |
| The lab's O2 | A host with an `extend_reboot` fault may release its slot at any time of the run. |
| The lab's O6 | It reports nothing for a defect that spares some hosts or begins after the soak. The catalogue's delays, at most 20 s, are below the soaks of 30 and 60 s that test them, but not below the 20 s of `canary-drain.toml`. |
| The lab's A2 | It ignores a deleted probe guest on a host whose fault never ends, and a silent copy whose source has lost power for good. Both are narrow. |
| The simulator's O5 | An early start that has reserved all destinations no longer counts as waiting if it loses one. Narrow. |
| `test_decisions.py` | `check_limits` omits hosts without a slot, and does not check `SlotAcquired`. With the rack limit removed from readmission, it and the tests of deferrals, the budget and failure domains all passed. `test_readmission_limits.py` now fails on that mutation. |
| `test_random_losses.py` | Seeds 210-219 and 320-329 gave way to 20-59 when its generator gained failures. They run again, with the new generator. |
| `scenarios/region-drain.toml` | It has faults and ends paused. The healthy region's run to the end is now only a case of `benchmarks/drain_targets.py`. |
| `upgrade/test_released_cloud.py` | One test accepts 50% of first attempts, since it gained a failover. The database scenarios have the same limit. |
| `openstack/test_canary.py` | The blockers may name computes beside the OVN node. It gained assertions of the restore. |

The simulator's checker has one false alarm: a host that is removed while it has no slot, and then rejoins, "continues without a slot".

## The independent test of these changes

Simulated, on 6 to 100 hosts. Four bugs were found by tests that aimed at the code, and each is fixed and has its test:

- A lost host that returned during a pause was switched, even to a release whose harm had caused the pause.
- In a full fleet, an early drain sent a tenant's guest to the canary before its migration check. The first fix deadlocked a resume during the restore of two canaries.
- A host that was drained early rebooted after the window's end.
- A defect whose loss outlasted the restore was taken for noise on 13 hosts in a row.

Random runs found nothing further. About 620 mixed lost hosts, failed gates, lost and late requests, killed leaders, copy ahead, racks and anti-affinity with rollbacks, corrected releases and
operators' commands. Another 290 put harm at random times of the overlapped soaks, and timed each class's canary from the nodes' own releases.

The lab runs have no verdict, because other tenants took up to 80% of the machine's CPU time. Three of them finalized with no violation of G1, G2, G3 or A3, and missed time limits.
Two lost the database's primary during copy ahead while both standbys lagged; the third killed a hypervisor and a compute agent, and cut a host off. In one of the first two, creates, deletes and rule changes
stalled from 30 s after the failover until the end, 80 s later (A2, G8). A fourth run's network agents stalled before any fault, while processes waited for the kernel's RTNL lock.
That is the likely cause of both, but it is unproven. Repeat the failover on an idle machine.

One repetition, with 8 CPUs stolen, finalized without that stall, and broke only time limits that its control shared.

After this review, `upgrade/test_released_hypervisor.py` and `upgrade/test_released_sockets.py` moved to the timed tests, where the other migration tests are. Each had
missed the engine's switchover deadline of 350 ms once, beside the untimed tests on saturated CPUs. No limit changed, but that is an easier condition.

`test_node_agent_and_hypervisor_are_killed_together` has six hosts in place of four, at the same density. It had one handoff without a fault, which now lasts about 45 ms. A gap of 30 ms in the
prober's pings then left the run without evidence of their rate, so it was invalid. That happened once in six runs on a machine that was not starved. The gap's cause is unknown.
A second model's review accepted these three changes, and named two ways in which the last is less strict. A defect that delays one handoff's probes within G4's limit now passes. And the
killed host probably receives fewer migrations, since the fleet has more spare memory.

## The less strict replacements, revisited

`tests/checker/test_deferrals.py` and `test_defect_harm.py` have a case on each side of each new rule. `lost-hosts.toml` and three further runs with deferrals pass under them.

| Where | Now |
|---|---|
| The lab's O4 | **As strict as before.** A deferral by the budget needs an outage of its host, and follows it within 30 s. For a rebooting host those count from the reboot's timeout. Only a deferral that is in force, and was in time, stands for a later pause. |
| The lab's O2 | **As strict as the promise.** A fault of a reboot permits a slot release only from that reboot until 10 s after the boot. That now covers `fail_reboot` too. |
| The lab's O6 | **As strict as before** for every defect that existed: a delay equal to the soak is checked again. A partial defect is checked whenever it hits a canary. The test of the removed `can_escape_canary` gave way to four cases of the checker. |
| The lab's A2 | Narrower: the host must be down or cut off, where any lasting fault sufficed. S1 has the same rule. The silent copy's exception stays, since only its dead source can decide. |
| The simulator's O5 | Unchanged. The checker cannot tell a tenant's delete from the planner's choice. |
| `test_decisions.py` | Unchanged. A check of `SlotAcquired` was added and removed again: the model produced none in 60 seeds. `test_readmission_limits.py` has that limit. |
| `test_random_losses.py` | Its seeds were already restored. |
| `scenarios/region-drain.toml` | Unchanged. The benchmark still runs the healthy region. |
| `upgrade/test_released_cloud.py` | Already as strict: outside the added failover, the checker requires 99%. |
| `openstack/test_canary.py` | Unchanged, and not run. It still asserts that no compute has changed. |

# Tests that changed with schedules, budgets and lost peers

**Found by** a model's review of each hunk that removes a line from a test between 78614a42 and 18c0f40f. It wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `drain/test_unavailable_hosts.py` | Its expected failure is gone, and its fixture ends the migration after 15 s. | Accepted. The simulator has since gained that behaviour itself. `control/test_lost_peers.py` and a lab test cover the cloud, and cap 4 keeps an expected failure. |
| `test_local_failures.py` | The expected failure for a lossy destination became two tests, on four racks. | Accepted. The earlier test passes unchanged. |
| `test_decisions.py` | `FindCordonedHosts`, `ListHosts` and `IssueNotices` may start while blocked. | Accepted. None changes a node. |
| `control/test_delayed_requests.py` | The reply is lost in another function. | Accepted. It is still after the change and before `COMMIT`. |
| `drivers/test_openstack_known_issues.py` | The forecast of 8 hours moved to a test that passes. | Accepted. It is stricter, since it allows no blocker. |
| `deployment/test_guide.py` | It also waits for the probe tenant's removal. | Accepted. No assertion changed. |
| `openstack/test_rollback.py`, `drivers/test_openstack_release.py` | They expect the new order of the steps. | Accepted, and as exact. Not run. |
| The simulator's checker | A removed host waits for no slot. | Accepted. It ends the false alarm above. |
| `lab/test_open_bugs.py` | Two expected failures became plain tests, on the same seeds. Another seed has a new one. | Accepted, and stricter. Not run. |
| `server/test_monitoring.py` | A viewer may also post to the dashboard's plan and report. | Accepted. Both only read. |
| `checker/calendar.py` (new) | | Its check of groups does not count a dead host before its deferral. `test_random_constraints.py` does. |

The other hunks follow renamed functions and messages.

# Tests and code that changed with the region of real processes

**Found by** a model's review of edd2a2f4, cf6b1b4a, c6b5f86b, e1560933, c26101e4 and 5f9f951f. It wrote none of them, and started no lab.

| Test | Change | Verdict |
|---|---|---|
| `deployment/test_guide.py` | It first waits for the probe tenant's removal. | **As strict as before.** No assertion changed, and a failed query does not end the wait. Not run. |
| `checker/test_observers.py` | It expects early probes on one to three hosts, instead of one or two. | **As strict as before.** It compares the exact list, and the selector only gives more guests their peer probes early. |
| `tests/node/`, `orchestrator/test_parts.py` | They run with the timed tests. | **The same assertions, under an easier condition.** `make test-timed` selects all 160, but no lab loads the machine beside them. Accepted: they inject no load themselves, and the two failures were handoffs abandoned at their 80 ms, as designed. |

The review found no wrong answer in [the changes to the code](../design/region-limits.md). Its scripts are not in the tree.

| Change | Check | Result |
|---|---|---|
| The SQL of routes and due migrations | Old and new on 400 seeded ledgers in each of releases 1 to 5, with NULLs, nodes without members or state, and routes without guests | Equal. In each release, a withdrawn node changed the revision in 49 ledgers, and 110 had a due migration. |
| The shared `refresh_fleet` | 300 seeded schedules with cancelled callers and failed refreshes | None of 6,023 returns had a view older than its call. |
| The gateway prober | 4,000 simulated failures and returns, while 14 other nodes lose 0 to 60% of their pings | Dropped within 1.2 s, and readmitted within 1 s |
| `is_unchanged_host` | Read only | A node counts as reverted only if it is in `soaks.changes`, which a new leader replays. No such node is exempt, and the soak's check reads the changed nodes' status itself. |
| The default of `max_connections` | Read only | It is unchanged up to three members, and never falls below the control file's value. With more, the standbys that still have a lower value restart once when a member with the new one leads, also under an agent of 0.2.1. Commits can stall meanwhile: [1.1 s with three members](database-check.md), not measured with five. |

`control/test_delayed_requests.py::test_abandoned_uncordon_does_not_commit` now cuts the connection in `notify_at_commit`, since the change shares the round trip of `BEGIN`. A model that did not write that read it:
the statement has executed by then and no `COMMIT` has been sent, so it is **as strict as before**.

# Tests that changed to survive a stalled machine

**Found by** a model's review of every commit since `22a18c9a` that changes a test, a scenario or the lab. It wrote none of them but the last two, and read them without running them.
No seed or workload of a fault test changed, and no test is retried or skipped.

| Commit | Change | Verdict |
|---|---|---|
| `6824e834` | The control probe reads its clock before it sends, and its test waits for the record. | **As strict.** It still requires a stall of over 200 ms on each CPU, and a shared finding still fails a run. |
| `4b0dfb4a` | A lab waits for its guests while any still connect. | **As strict.** It precedes the run, and each round must make progress. |
| `890b67ce`, `6624dff1` | The dashboard's fleet has no limit on its handoffs, and the browser waits for 120 s. The expected finish counts from the `resume`. | Accepted. None of them checks a pause. The finish is looser by the time of one status request. |
| `9fa4c365`, `8522d0d2`, `12b69fce` | Short timeouts use a clock that omits stalls. Property tests have fixed examples. | **The same numbers, under an easier condition**: that clock also omits a call that blocks the event loop. The case on uvloop keeps its ratio of transfer to timeout. |
| `cbf3a90a`, `a3bcf4ee`, `5604c81a`, `b012cea6` | More tests are timed, and labs wait while CPU time is short. The failover load waits for its connection. | **The same assertions, on a quieter machine.** |
| `dcb16835` | Sleeps became waits for the condition. A probe of `test_guest_traffic.py` has 1 s instead of 0.3 s. | **As strict**, with two exceptions. An answer now has G5's limit, which makes a denial stricter. `test_switchover_waits_for_a_half_open_connection` does not judge the wait if its set-up took over 0.5 s. |
| `8167a930` | A query that expects no problem has 5 s instead of 0.3 s. The echo test's patched timeout is 4 s. | **A looser bound, which equals the gate's.** A problem that the agent repairs within it goes unseen, unless the test also compares generations. |
| `f2f075ba` | The control plane's and the drivers' tests give database operations 60 s. Several patched timeouts are longer. | **Looser in time**: only the labs now notice an operation that exceeds 2 s on a healthy database. The two tests that stop a database keep the product's timeouts, and so does the one of starved tenants. A deadlock still fails. |
| `be8c2def`, `dd50807c`, `8e88ad75` | Fixes of the product, with tests | **Stricter.** |
| `299ee336`, `3c83448a` | They wait for a step of their set-up. | **As strict.** |
| `2e8623b8` | Two labs first stop a storage agent for 1.2 s, so that their fault precedes a switch. | **As strict.** A stopped agent suspends nothing for guests, and the required pauses are the same. |
| `6f060645` | `assert_no_loss` waits 30 s for a reply instead of 5 s. A test waits for a new leader's version. | **As strict** for loss and duplicates. It no longer noticed a delay of 5 to 30 s, so the fault tests have their 5 s again. Only the test of 40,000 rules, which has no fault, keeps 30 s. |
| `b85a7c1d`, `1691c4fa` | An expected failure of OpenStack stops libvirtd in the pause, instead of QEMU at intervals. | Another fault, with the same limit. Accepted: the earlier one could miss the pause. |
| `975cb055`, `26495cfa` | A network node pings the previous host before it reports a moved route. | New tests. Reading found no defect in the fix: a move is tied to its revision, a late reply cannot match, and a dead host costs 1 s. |
| `2bd1f7ce` | O4 ignores a restart of the defective service in its host's restore. | Read by another model. Five cases show that every other restart or switch is still reported. |
| `e15956a6` | After a killed node agent, a service that exits in a successful switch must restart within that maintenance to count as restarted. | Read by another model. A restart within it, or after a kill of the service, is still reported as V3. |
| `b6f2c713` | The slow link's proxy closes its other side after a reset. | **As strict.** It changes only the teardown. |
| The [adapted scripts](earlier-bugs-check.md#adapted-scripts) | They wait for their set-up, or use today's versions and files. | **As strict**, by their differences from the originals. `reused-bundle-name` now ends its trigger at the refusal, whose text it requires. |

# Checks that could not fail, and eased ones

| Check | Before | Now |
|---|---|---|
| `test_guide`: no service uses the previous installation | It searched for a version that the test no longer installs. | It searches for the two that it does. |
| `test_packet_path.py`: the hypervisor relays | Any error, or a late reply, passed. | The same connection attempt has to wait while the hypervisor is stopped, and to be refused afterwards. |
| `run_checked_load` | A reply after seconds counted. | One after G5's 1 s fails. |
| `test_first_machine_injects_host_faults_on_the_others` | It ignored the verdict. | It allows no finding about data. |
| `test_later_listings_fetch_only_the_changed_servers` | A slow machine waived an assertion. | The caches do not expire in it, and it always asserts. |
| G7's work under `slow_host` | Not checked. | Only the time that the fault withholds is excused. |
| `test_random_failures.py` | An undo was tried up to 40 times. | It is sent once, when its host is up. |
| `test_response_quota.py` | No test ran the changelog's SQL after an old dump. | This one does. |
| `test_control_does_not_share_a_stall_of_250_ms_in_a_handoff` | Its scans of `/proc` could miss the handoff. It also took a finding that named the guest as a prober for the guest's own. | The stops begin before the upgrade, and it matches the finding's subject. |

# Tests that changed with the fixes of 0.4.0

**Found by** models that wrote none of the changes, and read them.

| Change | Verdict |
|---|---|
| Handoff attempts, release 6, the tests from 0.3.0, the rollback's end, the static driver's guests, ECN and urgent bytes | As strict as before. The ECN test, which was an expected failure, covers only release 6. |
| The checks in the table above | Stricter |
| Two tests of the lab's lookahead turn the early probes off | Slightly narrower. A third covers those probes. |
| Two new tests of what a migration delivers, and the ECN test, have pause limits of 30 s | Less strict in time. They assert no pause. |
| Two exceptions in `test_random_restores.py` | Weaker, and removed again. One had excused a bug. |
| The adapted scripts of `libvirt/08` and `core/11` | The first allows 400 s in place of 85. The second can pass without a halted drain, which its unit test covers. |
