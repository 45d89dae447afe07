# The targets of 0.3.0, and what stands in the way of the missed ones

Each row is one target that was set before the work on 0.3.0. Every figure comes from [the manual](../../docs/performance.md) or from the
linked entry, which has the single runs. Nothing was measured for this page. A figure is from real processes unless it is marked
*simulated*, *hollow* (hosts that run no guests) or *forecast*.

Four causes explain many of the misses:

1. **One host's switch and gate take about 70 ms, against a limit of 11.** That decides every handoff upgrade at a host limit of one.
2. **The leader is one process, and uses a whole core** at high host limits.
3. **The test machines are virtual and shared.** Their hosts withhold CPU time, and no full-size run of this version on separate machines has passed the checker.
4. **Spare memory, and not the planner, bounds the drain of a full pool,** and a late host bounds that of a region.

## Runs at full size

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| `morrow.toml` on one idle machine: 6 of 6 runs pass | 3 of 6, as for 0.2.1. The others broke G4 for one to three guests, with pauses of up to 236 ms. | **Missed** | Those findings were **not traced**, and the control did not share them. Two runs failed as the first hosts switched, when the guests' 8 CPUs are nearly full, and one while CPU time was stolen ([the runs](morrow-one-machine.md#what-stands-in-the-way)). |
| Morrow's handoff on separate machines: 3 of 3 runs have no finding that the control probe does not share | Three runs in a row had none, and 32, 311 and 242 shared ones | Met as worded, but **no run passed** | A shared finding still fails a run. In each, one machine lost 15 to 41% of its CPU time ([the runs](time-table-5.md#what-ran)). |
| The scaled drain finalizes with no operator in 754 s | 553 s, one run | Met | |
| That drain has no unshared finding | 17 unshared findings | **Missed** | Most were [a bug](../bugs/late-packets-to-the-source.md), whose fix has run only in a small lab. The rest are late answers on one machine's full link ([the run](time-table-5.md#what-they-waited-for-and-why-the-last-were-last)). |
| The simulator is within 20% of that drain | Half and 90% of the hosts after 295 and 485 s [*simulated*](../design/simulator.md#against-the-drain-at-full-size), and after 306 and 515 s in that run | Met | |
| With a slow rack, 1% dead hosts and a lost primary, every eligible host is done with no operator, and nothing is lost | All 396 in 633 and 728 s. Two further runs paused, each before a fix. No run had a finding about data. | Met in the last run | |
| The region: a checked drain of at least 400 of its 2,000 hosts | 426 hosts in 6 minutes, **without load, probes or checker**. The largest checked run had 180 hosts. | **Missed** | The probes did not start while 16 machines lost 37 to 68% of their CPU time. The drain itself is limited by the database's primary, at 51 migrations a second ([the runs](time-table-4.md#what-ran)). |
| The region: a checked handoff | One checked run of 2,000 hosts paused after 29, and was invalid | **Missed** | Two of its 90 machines had failing links, and it had no failure budget ([the run](time-table-5.md#the-region)). |
| The whole `lab run` of `morrow.toml` takes 250 s | 403 to 448 s, [six runs](morrow-one-machine.md#the-whole-run); 0.2.1 took 475 to 545 s | **Missed** | Starting and stopping guests waits for the one kernel's lock for network configuration ([the stacks](lab-run-time.md#what-stands-in-the-way)). |
| The control probe does not share an injected stall of 250 ms | It does not, in [its test](../design/control-probe.md#what-the-control-measures) | Met | |
| The simulator takes 20 s for Morrow's drain, and 180 s for the region's | 46 to 47 s, and 242 to 249 s, [three runs each](morrow-one-machine.md#the-simulator) | **Missed** | The simulator's own code is under a fifth of the profile. The rest is the leader's decisions, polls and planner, with no single large part ([the profiles](../design/simulator.md#the-profile-after-the-redesigns)). |

## The orchestrator's redesign

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| A cloud of 0.2.1 upgrades hitless itself under load, also with a paused operation, and rolls that back | `tests/upgrade/test_released_cloud.py` does so | Met | |
| Deferring twenty of 400 hosts delays no other migration | 28, 4 and 23 migrations started in those 50 s, as without deferrals ([*simulated*](../design/node-state-machine.md#old-against-new)) | Met in simulation | |
| A takeover with a journal of a million entries takes under 5 s | 2.2 to 3.4 s, six runs | Met | |
| No new expected failure | The review of the redesign [found none added](changed-tests.md). Later runs found four bugs that are open, and [none is a regression](earlier-bugs-check.md#new-expected-failures). | Met by the redesign | |
| The reproductions of 0.2.1's bugs, or their equivalent tests, still pass | Each of 158 has a test. Of 146 scripts, 95 [ran](earlier-bugs-check.md), and only one fails, as on 0.2.1. | Met | |
| The orchestrator, the server and the drivers are 2,000 lines shorter before new features | The state machine and the fleet cache added about 1,070 lines, and the recovery about 340 | **Missed** | An effect as a value needs a class and a case, where a coroutine had a call. The special cases of replaced releases and restored journals are required behaviour ([machine](../design/node-state-machine.md#costs), [recovery](../design/recovery.md)). |
| Libraries replace the own HTTP client and netlink code, unless they are too slow | The product's probes use `http.client`. The lab's load and the routes keep their own code. | Met | |

## Drains

All rows but the last are *simulated* at real sizes, on seeds that were not used for development. Hours are medians.

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| Host limit 12: 6.0 h | 6.07 h; the bound is 5.55 | **Missed** by 1% | Soaks and the canary take 20 minutes. The canary's drain would have to overlap the control nodes' soak ([the losses](drain-targets.md#what-stands-in-the-way)). |
| With copy ahead: 3.6 h | 3.47 h | Met | |
| Host limit 48: 2.2 h | 2.20 h | **Missed** on six of ten seeds | One pool of 20 hosts has spare memory for three at a time, and needs 2.07 h by computation ([the pool](drain-targets.md#what-stands-in-the-way)). |
| 92% full: 7 h | 6.44 h | Met | |
| A higher limit is never worse | 5.09 h at 92% and a limit of 48 | Met at 92%; not run at 96% | |
| 96% full: 12 h | 16.9 h, and one seed unfinished after 24 | **Missed** | The reserve for creates is larger than all the memory that the drains have. Reserving at the last moment gained nothing. Half of the reserve gives 10.2 h, and refuses more creates ([the designs](../design/full-fleets.md#96-a-miss)). |
| No create is refused | None at 85 and 92%. At 96%, two of ten seeds refused 1 and 7. | **Missed** at 96% | The free memory is too fragmented for a large create, also without an upgrade ([the bug](../bugs/creates-in-a-full-fleet.md)). |
| At most 1.15 times the memory moves at 85% | 1.05 times; 1.27 with 16 hosts copied ahead | Met, **except with copy ahead** | A copy that waits for its host's turn keeps sending the pages that its guest writes, and those rounds add up ([the runs](../design/copy-ahead.md#results)). |
| Morrow with faults: 1.25 times the bound, plus soaks | 1.01 times, and at most 1.24 | Met on these seeds, and on about 85% of all draws | |
| The region with faults: the same | 1.28 times; 1.08 with 50 hosts copied ahead | **Missed** on six of ten seeds | A run ends with its last late host, and nothing identifies one before its reboot. A schedule without any loss has a median of 1.30 ([the floor](../design/late-hosts.md#how-much-no-planner-can-avoid)). |
| The forecast is within 10% without faults | 0.99 to 1.07 times the duration. At 92% with a limit of 48 up to 1.27, and at 96% 0.4 to 0.85. | **Missed** in full fleets | Churn moves as much memory as the drains have, and the dry run sees one snapshot ([the attempt](../design/forecast.md#full-fleets)). |
| A real drain of 16 hosts takes 1.5 times its bound | 1.8 and 2.0 times | **Missed** | With no idle link it would still take 1.65 times: the canary, the services' start and second moves are large beside a reboot of 4 s ([one slot's time](drain-links.md#sixteen-hosts-on-10-gbe)). |

## Migration

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| An encrypted guest of 16 GiB on 10 CPUs: 4.4 GiB/s, or twice QEMU | With 8 GiB, a median of 4.4 GiB/s out of huge pages and 2.5 to 3.4 out of small ones; QEMU reached 1.7. 16 GiB ran only before the last change, at up to 4.0. | Met out of huge pages, at 8 GiB | |
| 1.8 CPU-seconds for a GiB | A median of 1.82 out of huge pages, and 2.4 to 3.1 out of small ones | **Missed** | The network stack takes 0.4 of the source's 0.9 s, and small pages cost more to free. Decrypting into the RAM would save 0.09 s ([the runs](drain-links.md#five-hosts-on-25-gbe-and-one-large-guest)). |
| 85% of a 25 GbE link in a drain | 58 to 66% | **Missed** | A host of that scenario sends for only 1.8 s, so set-up and freeing memory weigh heavily. The simulator, with no CPU limit, gives 78% ([the runs](drain-links.md#five-hosts-on-25-gbe-and-one-large-guest)). |
| Untouched and zero pages are neither sent nor allocated | [They are not](../design/page-path.md#the-design) | Met | |
| A pause of 60 and 120 ms at 128 and 384 GiB, sparse | 49 to 56 ms, and 49 to 60 ms | Met | |
| Random writes converge at 80% of 10 GbE | They converged at 79%, and aborted at 87% | Shown up to 79% | The copy reaches 91% of the link, and the last round must fit the pause ([the runs](drain-links.md#the-prediction)). |
| The same at 80% of 25 GbE | They converged at 1,410 MiB/s, about half of the link | **Not measured** | The lab's guest is one thread that faults on each write, and writes no faster ([busy guests](../design/page-path.md#busy-guests)). |
| Writes of a few words converge at twice 10 GbE | One of two migrations converged at just above the link's rate, with four processes | **Not measured** at twice | A process encodes about 450 MiB/s of deltas, so that rate needs all eight. NumPy would be four times as fast, but does not fit a bundle that 0.2.1 accepts ([busy guests](../design/page-path.md#busy-guests)). |
| QEMU guests: 90% of plain QEMU's rate, within G5 and G7 at 2 GiB | 114 to 189%, with round trips of at most 272 ms; emulated | Met | |
| `qemu-large-guests.toml` passes | After a fix, two runs passed and one was invalid. None lost a ping or broke a pause limit. | Met in two of three runs | Each of its two emulated guests is the other's only prober ([the runs](../design/qemu-runtime.md#the-last-runs)). |
| 10,000 connections within G7 | 262 to 364 ms, nine migrations on 32 idle CPUs | Met on idle CPUs | |
| The predicted bytes are within 20% | 1.15 times the copied ones at 50% of the link, and 1.6 to 1.7 at 79% | **Missed** for fast random writers | The planner assumes a cyclic writer, and the hypervisor does not report the pattern. A model of random writes is within 13% ([the prediction](drain-links.md#the-prediction)). |
| The predicted pause is within 20% | Not compared | **Missed** | The planner predicts only the last round, and not the whole pause ([the prediction](drain-links.md#the-prediction)). |
| No migration starts that cannot converge | A sequential writer at 88% of the link was refused. A random one at 87% was admitted, and aborted. | **Missed** | Its dirty rate reads up to 7% low, and a lower limit would refuse guests that converge ([the bug](../bugs/random-writer-admitted.md)). |
| Reproduce and fix the pings that were answered after 115 s | The slowest answer under `slow_host` took 1.9 s | **Not reproduced** | That run left no trace, so **its cause is not known**. The waits without a bound that a reading found have one now ([the attempts](../design/slow-peers.md#what-did-not-reproduce-it)). |

## The control plane

Unless stated, each row has *hollow* hosts and one run.

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| An upgrade of 2,000, 4,000 and 10,000 hosts takes 20, 40 and 120 s | 20.0 to 20.6 s (three runs), 45.7 s and 132 s | **Missed** by up to 3, 14 and 10% | The leader uses a whole core, 7 to 9 ms for each host, and its profile is flat. Staging saturates the lab's one machine ([the profile](../design/leader-speed.md#what-stands-in-the-way)). |
| No host is unreachable after a control node's loss, at 10,000 | None | Met | |
| The slowest request then takes 5 s | A refusal after 4.0 s, and 5.02 s with its retry | **Missed** with the retry | HAProxy's timeout takes 4 s, and the client retries after 1 s. A shorter timeout would fail requests in every planned move of the primary ([the bug](../bugs/slow-answers-under-faults.md)). |
| A small migration takes 300 ms, with 100 in flight and round trips of 3 ms | 327 ms at the median, and 508 at p99 | **Missed** | Its path still has five waits for a quorum in a row, and its agents reload their state in each phase ([the trace](../design/migration-timeline.md#the-ledger)). |
| 500 migrations a second at 2,000 hosts | 346 with 100 in flight, and 441 with 400 | **Missed** | Each phase makes agents reload all of their host's state. With real hosts, that was half of the primary's running statements ([the region](time-table-4.md#what-they-waited-for-and-why-the-last-were-last)). Sending only changes was not tried. |
| Staging handles a bundle of 500 MiB | [It does](../design/slow-is-not-dead.md), on real control nodes under load | Met | |
| 1,000 creates in a second at 7,000 hosts run within 3 s | 1.3 s | Met | |
| At five times overload: 85% of the peak, refusals within 200 ms, recovery within 5 s | 98%, 6 ms at p99 and 1.1 s, with three threads in each HAProxy. With one, refusals took 461 ms. | Met | |
| The API's p99 in an upgrade is at most twice that before it | 1.9 to 2.1 times at 2,000 hosts (three runs), 1.9 at 4,000 and 1.2 at 10,000 | **Missed** in part at 2,000 | It is 23 to 28 ms in the upgrade at every size, so the ratio is worst where the p99 before is lowest. **The cause of that rise was not traced** ([the runs](../design/leader-speed.md#runs)). |

## The handoff upgrade

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| Morrow with default settings takes 18 minutes | 19.0 minutes, one run on 39 machines; 17.0 *simulated* | **Missed** | The ramp took 181 s where it allows 75, because a host took 290 ms on machines that lost 15% of their CPU time ([the run](time-table-3.md#what-they-waited-for-and-why-the-last-were-last)). |
| All 41 defects still stop at their canaries | All 41 paused their upgrade and were restored, [in two rounds](../design/ramp.md#the-other-22-defects). Six runs were invalid, and two failed the checker. | Met | |
| No good release pauses, as none of 33 did | None of five with the ramp. One paused at full size, before a fix. | **Not shown** for 33 | The other 28 have not run with the ramp ([the false pause](../design/ramp.md#a-false-pause-at-full-size)). |
| `morrow.toml` takes 20 s, or a third of 0.2.1's time | 38 to 56 s in [six runs](morrow-one-machine.md#runs), against 53 to 71 s: 0.64 times by the medians | **Missed** | A host takes 17.5 ms for the journal and its cordon, 33 for its switch and 18 for its gate. Even a lab of a quarter of the size needs 50 ms ([the split](../design/leader-speed.md#morrow-one-host-at-a-time)). |
| One host's maintenance takes 30 ms at p50, and 100 at p99 | 69 to 83 ms, and 138 to 246 ms, in [those runs](morrow-one-machine.md#what-stands-in-the-way) | **Missed** | The same work, on a machine whose CPUs the successors of 400 hosts share ([the serial path](../design/serial-path.md#what-stands-in-the-way)). |
| The region with default settings takes 30 minutes | 22.9 minutes, *simulated* | Met in simulation; not run | |
| Morrow's rollback is no slower than its upgrade | 36 and 43 s, each below the mean of its lab's upgrades | Met | |

## Other clouds

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| libvirt, QEMU and Ceph each go up a major version, with a killed leader and a lost host. No guest restarts, and no write is lost. | Five hosts went from libvirt 9.0 to 11.3 and QEMU 7.2 to 10.0 with both faults, and Ceph from 16 to 18 with a killed leader. No guest restarted or lost a write ([the runs](../design/libvirt-and-ceph.md#the-runs)). | Met | |
| Pauses and lost pings are reported beside a serial script | 48 to 74 lost pings and 0.32 s, against 124 to 151 and 0.46 s | Met | |
| OpenStack's 400 hosts reboot within 8 h at a limit of 12 | 7.89 h, *forecast* | Met | |
| OpenStack's overheads for each host and migration are removed | The serial unpin is gone, and migrations overlap their overhead. A host's overhead of about 25 s remains. | **Missed** for a host | 12 to 18 s are the start of nova-compute. Removing the driver's own 5 s would gain 0.05 h ([the phases](../design/openstack-window.md#a-hosts-overhead-not-removed)). |
| `make test-openstack` passes | Two of four runs passed, among them the last. One lost 975 of 328,718 pings on an overloaded machine, and one failed in the set-up of a known issue's test, which [has been replaced](../design/openstack-lab.md#the-last-runs). | Met, but **not on overloaded machines** | The userspace datapath stops while the machine stalls ovs-vswitchd ([the runs](../design/openstack-lab.md#runs-with-the-joined-steps)). |

## Tests and the manual

| Target | Measured | Result | What stands in the way |
|---|---|---|---|
| `make test` takes 20 minutes | [24 minutes](../design/test-schedule.md#runs) | **Missed** | It took 18 to 19 with the untimed labs beside the other tests, but their handoffs then ran while every CPU was busy. The timed labs alone take 9 minutes. |
| `make demo` passes in a fresh clone, and the main job runs from an installed package | The demo passed in 37 s. The [full-size runs](time-table-5.md) used a wheel. | Met | |
| An independent check of clients' records under faults | [No lost data or wrong answer](promise-check.md), which also lists the promises that it does not cover | Met | |
| No test fails now and then | Single tests have failed in whole runs | **Not shown** | The machine's host withholds CPU time, and each cause shows only in a rare run ([those found](flaky-tests.md)). |
| Each large change has an independent check | [The check](redesign-check.md) made nine findings, which are fixed | Met | |
| The README has under 700 words, and every option of `apply` is on a page | `tests/docs` checks both | Met | |
| Each figure in the manual has its method, limit and peer | Each has its method. Only the drains, the handoff, the data path, large guests, volumes, OpenStack and libvirt have a limit or a peer. | **Missed** in part | No peer was run for the database, the ledger or the soaks. |
