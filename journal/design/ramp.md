# Three soaks and a ramp

**Problem.** A default upgrade of Morrow spent 35.5 of 39.6 minutes in seven serial soaks, and in a drain the end of each wave emptied
all slots. The target was 18 minutes, with each canary still alone for a whole soak. The old schedule is commit `2a2fc8fe`.

## What 18 minutes allow

The plan's order leaves four soaks in a row: expansion, control canary, host canaries, activation. With the baseline that is 20.5 minutes, so
two had to overlap. Only the first two can, because hosts follow all control nodes, and activation follows all hosts. That leaves 150 s
for all work and the ramp.

So the last host starts when the host canary is at most about 430 s old. **No ramp that fits 18 minutes can keep a defect that begins after 8
minutes from any host.** The shape of the ramp only matters for defects that are quick and rare.

| Change, simulated on Morrow's handoff | Serial time that it removes |
|---|---|
| No soaks at 5%, 25% and 50% of the hosts | 900 s |
| The expansion soaks beside the control canary | 300 s |
| The ramp | −75 s, of which about 60 hide the hosts' own work |

Simulated, from `apply` to the contract: Morrow 1,019 s; the region 1,373 s at one host, and 1,317 s at four.

Not built: host canaries beside the control canary. They would be 12 minutes old at the last host, in the same 18 minutes. But the manifest's `after`
forbids it, and it would put tenants on agents that are newer than their conductors. It is the only way found to get both the time and the old protection.

## The ramp's rule

| Option | Why not |
|---|---|
| A count that follows the clock | A pause or a takeover saves up a burst, unless an anchor is journaled |
| As TCP's slow start: each host that has been observed for a while admits two | A drain of 12 hosts needs four rounds of 10 minutes to fill its slots |
| A constant rate | In the 12 s that a test needs, 64 of 400 hosts change, even if only the second had the defect |
| **A least interval between two starts, which shrinks as 1/n** (chosen) | |

The interval needs no state but the journal's time of the latest start, so pauses, takeovers and jumps of the clock need no code.
A drain meets it only in its first minute. The first version never woke in the simulator: the rest of an interval fell below the resolution of a Unix time.

The ramp stops at the first suspicion, after about five worse blocks, and not at the proof after twelve. That also made an undecided test a wait
that can last for hours, so it now becomes a pause after 5 minutes.

The default grows with the fleet, because the region has 12 minutes to spare. `wave_ratios` keep their barriers: the canaries need that code anyway, and an
operation of 0.2.1 goes on as it was approved.

## Late and rare defects

The defects of `late.toml` were written without sight of the schedule. Simulated at real times on Morrow's 400 hosts, with `benchmarks.defects --simulate`.
A cell has the affected hosts that got the release, for the seeds 1 to 3 where they differ. A defect on 5% can reach 20. "Missed" ran to the contract.

| Defect | Old waves, 36.5 min computed | Default ramp, 17.0 min | `--ramp 15m`, 30.7 min computed |
|---|---|---|---|
| Total loss after 1 minute | 1 | 1 | Not run |
| 2% loss after 4 minutes | 1 | 1 | Not run |
| Total or 2% loss after 8 minutes | 20 | **400**, found in the activation's soak | 5 |
| 2% loss after 15 minutes | 100 | **400, missed** | 68 |
| Total loss on 5% | 1, 1, 1 | 2, 2, 2 | 1, 2, 1 |
| The same after 1 minute | 3, 3, 7 | 20, 20, 20 | 3, 6, 1 |
| 2% loss on 5% | 20 missed, 20, 20 missed | 5, 20, 3 | 1, 1, 1 |
| The same after 4 minutes | 20 missed, 20, 20 missed | 20, 20, 20 | 20, 20, 20 |

- Reached is not harmed. The canary shows the defect of 8 minutes 5 minutes before any other host does, and a rollback that began 12 s after the pause left 399 hosts unharmed.
  Without an operator, all are harmed.
- Late defects now surface in the activation's soak, which only lowered the cap. If a minority of the sampled hosts is affected, the harmed ones are restored too.
- `--ramp 15m` is quicker than the old waves, and as good or better in every row. The default is a choice of time over protection, which the docs state.
- A total loss on 5% reaches a second host because a failed gate is now retried while the others go on ([local failures](local-failures.md)).

**Rotation** alone explains the last two rows: the old schedule sampled the same ten hosts throughout, and missed four of six runs. A turn was first
15 s, always. Each turn boots a probe guest, which on OpenStack would have been hundreds of servers an hour, so turns are short only while a host waits for its first.

**Rechecks.** The waves' gates of all completed hosts became gates of some, at each doubling. With 16 hosts, the slow ramp let the delayed total loss reach 13, 13 and 1 hosts; with 64, it reached 3, 6 and 1.
The other cells were measured with 16. One gate in about 250 loses its pings on noisy machines, so a host that is no canary must fail twice, against the same baseline.
With a new baseline its silent guests would have been excused.

## The catalogue

With real processes and soaks of 60 s, 21 of the 41 defects were run again. Each stopped at one node of each role and class, or in the activation's soak, and was restored.
The old schedule's figures are in [canary analysis](canary-analysis.md), and were not repeated.

| Group | Run | Seconds to the pause |
|---|---|---|
| Schema | 3 of 3 | 14, 16, 59 |
| Control nodes | 11 of 13 | 6, 7, 12, 16, 19, 19, 20, 34, 34, 54, 169 |
| Hosts and network nodes | 5 of 21 | 14, 19, 22, 28, 30 |
| After activation | 2 of 4 | 16, 33 |

Six of those runs also had findings of other promises, mostly G8, on overloaded machines. Their causes were not examined.
Three good releases passed with no undecided interval: one on 24 hosts, and two on six hosts with busy loops or a flood. That is too few for `false_alarms.py`.

Void runs: eight labs on one kernel, three of them with 20 hosts, saturated it. Ten defects and a good release paused on missed heartbeats, and the output of the other runs was lost.
Three more defects paused likewise at a load average of 250, and two labs ended there without a report. Five small labs on an idle kernel work. The defects of `late.toml` have not run with real processes.

### A second round

Nobody had recorded which 21 defects ran, or kept the six reports, so **those six could not be examined**, and the two rounds overlap by an unknown number.
These 19 ran once each, two labs at a time on 8 CPUs, with the seed 1. Each paused its upgrade and was restored. None had a finding of G8 or O6.

| Defect | Nodes reached | Seconds to the pause | Checker |
|---|---|---|---|
| `api_fails_3_percent` | control 1 | 23.7 | pass |
| `hypervisor_leaks_2_mib_per_s` | first class 1, second class 1 | 32.8 | pass |
| `hypervisor_fails_1_percent_of_volume_requests` | first class 1, second class 1 | 39.4 | pass |
| `schema_fails_1_percent_of_updates` | control 1 | 107.0 | pass |
| `hypervisor_exits_every_20_s` | first class 1, second class 1 | 20.2 | fail O4 |
| `api_fails_1_percent_of_writes` | control 1 | 95.5 | pass |
| `hypervisor_drops_udp_after_activation` | first class 3, second class 2 | 18.1 | pass |
| `hypervisor_drops_everything_later` | first class 1, second class 1 | 9.0 | invalid |
| `hypervisor_drops_half_a_percent_on_one_class` | second class 1 | 26.6 | pass |
| `hypervisor_drops_2_percent` | first class 1, second class 1 | 12.2 | invalid |
| `drops_packets` | first class 1 | 7.1 | pass |
| `storage_agent_fails_attachments_on_one_class` | second class 1 | 38.8 | pass |
| `storage_agent_leaks_after_activation` | first class 3, second class 2 | 27.5 | pass |
| `compute_agent_spins` | first class 1, second class 1 | 19.7 | pass |
| `compute_agent_boots_nothing` | first class 1, second class 1 | 38.3 | pass |
| `fails_to_start` | none | 0.0 | pass |
| `host_admits_denied_traffic` | first class 1, second class 1 | 10.1 | pass |
| `host_drops_1_percent_of_new_connections` | first class 1, second class 1 | 31.8 | pass |
| `gateway_drops_full_size_packets` | network 1 | 8.3 | invalid |

- The three invalid runs had gaps of 0.3 to 0.8 s in a guest's disk reads, in which the checker cannot exclude a pause.
- The finding of O4 says that host-3 entered maintenance during the pause, in which it was being restored. Two further runs passed and were invalid. In both, the defect
  restarted another host's hypervisor about 1 s before its restore. Inferred: here such a restart fell within the restore, and `_is_restoration` then rejects the whole
  maintenance. The failed run's history was not kept, but a synthetic one with that restart gives the same finding, and **the checker was wrong**: the node agent must restart
  a hypervisor that exits. The rule now ignores a restart of the defect's own service on the defective release. It still requires a switch to the older release, and rejects any other
  restart or switch (`test_only_the_defective_service_may_restart_in_a_restore`). That this was the cause in the failed run remains inferred.
- **Four labs on 8 CPUs are too many.** At load averages over 200, `hypervisor_fails_1_percent_of_volume_requests` paused on noise before its defect, `hypervisor_leaks_2_mib_per_s`
  broke G4, and `hypervisor_exits_every_20_s` was invalid. The first two passed with two labs, so overload alone produces findings such as the six.
- Four more runs were stopped before their report. Those defects ran again, and are in the table.
- Two good releases passed, with the seeds 101 (stopped guests and denied traffic) and 102 (floods). `false_alarms.py` found no alarm in 1,000 resamples of only those two.

### The other 22 defects

These ran once each with the seed 1, on 4 CPUs that other tests saturated: the first nine on `66309da7`, and the rest on `b6f2c713`. Each paused its upgrade and was restored, with no finding of O6.
So **all 41 have now stopped with the ramp.** 28 of the 33 good releases remain to be run with it.

| Defect | Nodes reached | Seconds to the pause | Checker |
|---|---|---|---|
| `api_fails_every_request` | control 1 | 8.2 | pass |
| `api_adds_100_ms` | control 1 | 14.1 | pass |
| `api_fails_creates` | control 1 | 18.3 | pass |
| `api_fails_new_feature` | control 3 | 19.8 | pass |
| `api_fails_1_percent_after_activation` | control 3 | 43.0 | pass |
| `scheduler_places_nothing` | control 1 | 9.4 | pass |
| `scheduler_leaks_descriptors` | control 1 | 29.3 | pass |
| `conductor_fails_2_percent` | control 1 | 36.0 | pass |
| `conductor_misses_changes` | control 1 | 18.8 | pass |
| `conductor_leaks_memory` | control 1 | 29.6 | pass |
| `gateway_drops_everything` | network 1 | 7.4 | pass |
| `gateway_drops_half_a_percent` | network 1 | 19.0 | invalid |
| `schema_slows_updates` | control 1 | 13.8 | pass |
| `scheduler_ignores_groups` | control 1 | 9.5 | pass |
| `conductor_truncates_port_ranges_later` | control 1 | 6.8 | pass |
| `compute_agent_kills_old_guests_later` | first class 1, second class 1 | 22.8 | invalid |
| `host_drops_fragments_on_one_class` | second class 1 | 9.1 | pass |
| `gateway_drops_guest_to_guest` | network 1 | 24.9 | invalid |
| `storage_agent_fails_large_volumes` | first class 1, second class 1 | 42.7 | pass |
| `hypervisor_freezes_guests` | first class 1, second class 1 | 27.4 | fail G3 G5 G6 G8 |
| `schema_rejects_long_labels` | control 1 | 13.9 | pass |
| `api_omits_next_page` | control 1 | 14.7 | pass |

- The three invalid runs had gaps of 0.2 to 0.5 s in their probes.
- **In `hypervisor_freezes_guests`, the seven guests of one canary never answered again** after its restore. That defect stops the guests with SIGSTOP for 0.4 of every 4.6 s. Inferred: the restore ended
  the defective hypervisor between its SIGSTOP and its SIGCONT. The lab's directory was not kept, so the guests' state was not seen, and the run was not repeated. A restore replaces a defective release, and
  does not undo what it did to a guest. Whether a successor should continue a stopped guest that it adopts has not been examined.

## A false pause at full size

The first run with default soaks, on 39 machines, passed its canaries on time, and **paused a good release** at 121 hosts. A host in rotation had
43 ms against 6 on the unchanged hosts, on a machine that lost 41% of its CPU. It had no past of its own, and the worst past of ten other hosts stood for it.
Latency is now tested only against a node's own past, or on a canary. A slowdown on 5% of the hosts therefore passes, as it did before the rotation.
Unchanged hosts of the same rack would be a better reference, but the ramp soon leaves none.

The recording also showed why that ramp was slow: `conductor.descriptors` was undecided for 42 intervals, and `conductor.memory` for 10. The likely cause is that changed hosts reconnect,
which the waves did in bursts and the ramp does steadily. A changed node without a reference now has no test of growth until the activation.
Replayed, the recording has no undecided interval in the ramp. It ends before the pause, so only a unit test covers the first fix.

Still close: during the expansion's soak, hosts' packet latency reached a score of 0.76 against their own baseline.

## The expansion beside the control canary

The plan was to blame whichever differs: the canary if only it is worse, the expansion if all nodes are. That fails for a trigger that rejects 1% of the writes. Most intervals of the
other two nodes have no failure, so the canary would be the first to be rejected in about a third of the runs, and the harmful schema would stay through the pause. Harm therefore restores the
canary and then undoes the expansion, and only the report attributes it. A head start of 30 s for the expansion would have cost 40% of the ramp, and that defect took 59 s to find.

The price is that a defect of the schema now meets one control node of the new release, which is restored, instead of none.

## The time in which only the canaries work

While a canary reboots, the other slots drain hosts, which then wait. Simulated `morrow-drain.toml`, in seconds, for the seeds 1 to 3:

| Host limit | Without | With early drains |
|---|---|---|
| 12 | 22,155, 22,168, 22,229 | 21,896, 22,030, 21,966 |
| 48 | 9,327, 9,220, 8,968 | 9,692, 9,433, 8,703 |
| 48, with a later planner that knows which hosts are early | 8,255, 8,398, 8,202 | 7,839, 7,933, 7,691 |

At the higher limit, spare memory and the order of the large hosts decide, so the expected 500 s came only with the later planner.
They start only after a canary's own drain, which is on the critical path, and only before it returns, so that it receives no tenant before its migration check.

Not built: drains during the control canary's soak, for about 150 s. Tenants would migrate through an unproven conductor, and the load would count against the
expansion, whose only reference is the quiet baseline.
