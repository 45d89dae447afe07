# OpenStack in eight hours, and through a lost host

## Problem
The reboot of 400 computes at a limit of 12 was forecast at 9.37 h, and at 12.54 h with the default unpin. Both figures assumed four
concurrent migrations from a host and 1,192 MiB/s. With the real defaults, Nova's one migration and 1,100 MiB/s, it was **19.33 h**.
The test of that known issue was too lenient as well: it had no control node and no overhead, and passed after the first change below.
It now calls `benchmarks/openstack/forecast.py`.

**The forecast is now 7.89 h.** The first round reached 8.27 h, which the sections up to [the last soaks](#the-last-soaks) describe.

## What each change gains
All are forecasts on one commit, which already has the ramp and the planner's changes. Those took 19.33 h to 18.35 h, with the
forecast's rewrite and the last change of this section.

| | Restart to unpin | Reload |
|---|---|---|
| One migration from a host | 18.35 h | 14.70 h |
| Four, with spaced starts | 11.92 h | **8.27 h** |

Of the smaller gains, the planner's came from this fleet: 22 equal guests at a quarter of the link each took six rounds, so a drain's last
migrations now share the spare rate (about 0.25 h). And a group's components restart concurrently, but were summed: five took 13 s in the lab,
and were forecast at 75 s (about 0.13 h). Together they took 8.66 h to 8.27 h. The second changes only the forecast.

## The unpin
| Option | 400 hosts | Verdict |
|---|---|---|
| Restart one host at a time | 3.7 h | The previous default. It remains for containers, for hosts with a Cinder service, and for bundles of 0.2.1. |
| Restart as many as the host limit | About 0.6 h, computed | The forecast would need the limit, and each restart holds tenants' requests. |
| Leave the hosts pinned until their next restart | 0 | Rejected: the API would allow features whose calls between computes fail. |
| `auto` on the hosts, and SIGHUP | 146 s, forecast | Chosen |

[The first design](openstack.md#the-pin) rejected `auto` because it ignores a forced-down service. That holds for the control services, which keep
their fixed pin. A compute calls another only in a move, a forced-down one takes part in none, and Nova refuses to start or to enable a service
that is older than all others. I first assumed that SIGHUP restarts the service inside its process. The sources of Nova 32 and 33 show otherwise:

- `nova.service.serve` passes `restart_method='mutate'`, with which oslo.service only calls `reset`. `ComputeManager.reset` drops the RPC client and the cache of Placement's providers.
- A compute asks a conductor for the oldest version, and a conductor caches it. So the control nodes go first.
- With native threads, the handler ends the process. So does SIGHUP before the handler exists, which systemd takes for a clean exit.
  The command therefore checks the process first, and the first host is cordoned and held as for a restart.

In the lab, a compute logged the version 6.4 while a deferred host was old, and the same process logged 6.5 after the reload. All five hosts were
unpinned within 10 s of the first signal, the last four within 40 ms of each other, with one cordon and no restart. One restart there takes 30 to 34 s.
The control nodes took about 100 s of the step's 118 s. No fleet of 400 was reloaded.

## A migration's overhead
It is Nova's: oslo.messaging 17.1 and 17.3 sleep for 0.5 s in each call from a compute, with no option. In the lab's logs, `pre_live_migration` took
6 to 10 s and the source's cleanup 11 to 28 s. Nova's limit of concurrent migrations covers both, so only concurrency hides them.

The earlier model, a closed queueing network, gave 1.8 s of idle link for each guest. It assumes random durations. Equal guests that start together
stay in step, and all wait at once. A small simulation of a shared link, with 22 copies of 15 s and 30 s of overhead, gave these idle times:

| Interval between starts | Exact overheads | Each half varies by 3 s |
|---|---|---|
| None | 180 s | 85 s |
| 7.5 s | 47 s | 54 s |
| 10 s, a third of the overhead (chosen) | 30 s | 36 s |
| The whole copy | 30 s | 34 s |

The shorter interval loses less if a guest's memory is mostly zero. `benchmarks/openstack/drain.py` then moved eight real guests over a link of
6 MiB/s, on which their copies take 128.5 s. The last two methods alternated, at load averages of 25 to 55:

| Method | Drain | Idle link | Forecast idle | Measured rate |
|---|---|---|---|---|
| One at a time | 404.8 s | 276.5 s | 240 s | 5.8 MiB/s |
| Four together | 169.9, 187.6, 185.2 s | 41.5, 59.1, 56.9 s | | 5.5, 5.0, 5.6 MiB/s |
| Four, spaced | 165.1, 166.1, 175.3 s | 36.5, 37.6, 46.8 s | 30 s | 5.1, 5.0, 5.2 MiB/s |

Spacing won each pair, by 5 to 22 s. Eight guests are only two rounds, so a host with 22 should gain more; that was not run. The serial run starts each
migration after the previous one, whereas Nova's own queue would overlap its scheduler's part.

## The measured rate
Nova saves a migration's byte counter about every 5 s, and never the last one. The driver divides a source's bytes by the union of the intervals, and
reports the median of the latest sources. It started from a wrong 9 MiB/s above. With concurrent migrations it is up to 13% below the link's goodput of
about 5.75 MiB/s, since the last seconds of one copy are missing while another's interval covers them. One rate serves all hosts, because the planner
finds slow ones itself, and a rate for each host would change its revision after every drain.

## A host's overhead: not removed
| Phase of a rebooted host, in the lab | |
|---|---|
| Selection | 1.5 to 2.5 s |
| Reservation and cordon | 2 to 3.5 s |
| From there to the first migration | 2 to 3.5 s |
| Baseline, and `verify` | 2 to 4 s |
| Gate, which is the start of nova-compute | 14 to 18 s |

That is about 25 s, where the forecast has 38.5 s, the duration of a restart in place. The idle link is about 10 s above its forecast. The errors
nearly cancel, so I changed neither: the first correction alone would have looked like a gain.

## What stands in the way
| Part of the 8.27 h | |
|---|---|
| Copies and reboots | 5.88 h |
| Twelve soaks, nine of them on control nodes | 1.01 h |
| Each host's start and checks | 0.36 h |
| Each drain's first preparation and last cleanup | 0.28 h |
| The control plane, the unpin, second moves, the ramp and the tail | 0.74 h |

Soaks of different services on one control node cannot overlap, since a node has one change to attribute and to undo. Moving cinder-backup and cinder-api
beside Nova's steps would save two soaks, but puts them after the hold, where they cannot roll back. `--soak 1m` gives 7.46 h.

## The last soaks
| Change, each on top of the previous one | Forecast | Gain |
|---|---|---|
| Later changes of the drain planner | 8.17 h | 0.10 h |
| cinder-api shares the step of nova-conductor | 8.07 h | 345 s |
| OVN's schemas are converted first, and its databases share the step of northd | 7.99 h | 300 s |
| The unpin's restarts on a node are concurrent, but were summed | **7.89 h** | 360 s, **only in the forecast** |

The earlier guess that cinder-api would then follow the hold was wrong for the conductor's step: only its last node does, after the canary's
soak. Hosts with a Cinder service follow the conductors and precede cinder-api, so such a cloud keeps both steps. The price of the OVN change is that the old
ovsdb-server does the conversion. In the lab, both joined steps ran in `test_rollback` and `test_upgrade`, which have no soaks: the saved soaks are
computed. `activate` took 40 s there, for two control nodes and five hosts. The old formula gives 236 s for that, and the new one 56 s.

| Rejected | Why |
|---|---|
| cinder-backup beside cinder-volume | Cinder's guide orders them |
| nova-scheduler beside the conductor | An old conductor has nobody to backport a new scheduler's objects, and rollback would need a last old scheduler too |
| nova-scheduler beside nova-api | Nova's guide puts the API last |
| OVN's databases before the hosts | `ovn-ctl` converts the schema at a database's start |

A host's and a migration's overheads remain. In that run, a rebooted host's gate took 12 to 15 s, which is the start of nova-compute and its first heartbeat,
and its preparation 2.4 s. Removing all of the driver's own share, about 5 s, would gain 0.05 h.

## The failure budget
The orchestrator needed no special case. A host that is lost in its reboot is drained and disabled, so it has no allocation, and its old service record
holds every pin. Three things changed in the driver:

- A removed host kept the upgrade's cordon in the driver's state, which would have disabled its next deployment. The test on the mock found it.
- The health check, every second, asked each down service's node agent for its release. It now waits for 0.5 s, and then uses the previous answer.
- The site file can set the reboot's timeout, after which the host is lost.

A host that dies in the middle of a migration was not tested.

## The real lab after the orchestrator's redesign
Other workloads shared the machine, at load averages of 25 to 165.

| Run | Result |
|---|---|
| `test_messaging`, `test_rollback`, `test_upgrade`, before any change | **Failed**, a bug: from the second part of a role on, its nodes changed in reverse order, because an attempt in an earlier part gave precedence. The upgrade never started. |
| `test_rollback`, after that fix | Passed: 0 of 136,831 pings lost, 0 of 5,233 requests failed |
| `test_upgrade`, with the lost host, in that lab | Finalized, with every assertion on the pins and the lost host, and 0 of 16,932 requests failed. **Failed** on 72 of 451,092 pings, so its last assertions did not run. |
| `test_driver`, `test_known_issues` | Passed, and the three known issues showed |
| `test_canary`, in that lab | **Failed**: the soak paused for lack of a sample, while the canaries were still booting after 62 s |
| `test_canary`, with `start_timeout_s` | **Failed**: it found the fault and restored northd, but the pause also named a host, since the conversion now soaks beside northd. The test now allows hosts, and requires the restore. |
| `test_canary`, after that | Passed |
| `test_messaging`, `test_rollback`, with the ramp | Passed: 0 of 190,846 pings lost, 0 of 6,748 requests failed |
| `test_upgrade`, in that lab | Every assertion held but the last. **Failed** on 2,148 of 531,956 pings, with round trips of up to 3,266 ms. No write or connection was lost, and 0 of 18,382 requests failed. |

Later runs are in [the lab's entry](openstack-lab.md#runs-with-the-joined-steps).

The 72 pings were those of two guests that did not migrate, in one second, with round trips of up to 1,568 ms. Their host's ovs-vswitchd was blocked for
1,256 ms with 7 ms of CPU time, as it added the tap of an arriving guest. On two idle hosts it later stalled for up to 21 s. Inferred: it waited for the RTNL lock,
which every lab on the machine shares. That is [the known issue](../bugs/openstack-unsafe-defaults.md), but four concurrent migrations do add taps faster than one.
In the second run, the ovs-vswitchd of four hosts logged over 20 stalls of 1 to 7.5 s, each with almost no CPU time. The first two losses coincide with stalls
of one host; the report lists no later times.

The slow canaries were the machine's fault, but the pause was the product's: a soak gave a probe 25 s, although a canary's own timeout is 180 s. A metric now
has a `start_timeout_s`. Two further labs were stopped early, to start again with newer tests.
