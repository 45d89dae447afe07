# A failure budget for lost hosts

## The problem

Five of six [full-size](../measurements/time-table-1.md) [runs](../measurements/time-table-2.md) stopped for one host or one guest. In the simulator, with 1% of
hosts dead after their reboot, the drain stopped at 38 of 400. `--max-deferred-hosts` did not help: it covered only unchanged hosts, a deferred host with an
action kept its slot, nothing readmitted it, and any silent member stopped admission until it was confirmed.

## The design

A lost host has three records. `HostDeferred` without an actor is the budget's. `SlotReleased` follows when only the host's return can advance its
maintenance. `SlotAcquired` needs a free slot, and precedes new admissions. Between the two the node's state machine does not run, so a host that
returns cannot be rebooted beside a full limit. Afterwards it is an ordinary adoption, as by a new leader, which is why the machine needed no new path.

| Option | Why not |
|---|---|
| End the maintenance, and start another at the return | The pending intent is the only record of a reboot that may have happened. |
| Stop counting every deferred host | An operator can defer a healthy host in its reboot, and a returning host would finish outside the limit. |
| One record for the deferral and the slot | A host returns, and gives its budget back, before a slot is free. An operator's deferral outlasts the return. |

The first version continued a returned host in any pause, as a maintenance that has a slot does. But hours may have passed, and its intent may never have arrived: in a test it
switched guests to a release that the analysis had just condemned. A change now continues only inside the window, and not in a pause that needs `resume`.

The health check's findings are split when they are recorded: hosts that the budget would defer move to `suspect_hosts`, and the rest decides `may_start`.
The split is all or nothing. After a database failover every host is silent, which exceeds any budget, so that case halts as before and defers nobody.
Since nothing waits for it, the confirmation could grow from 2 s to 10 s, which covers the 6 s of missing heartbeats that paused run 6.

## Telling a defect from chance

A class has to stop within about one limit's worth of hosts, and 2% of independent failures among 2,000 must not stop it. Each row is the share of
20,000 random fleets of 2,000 hosts that a rule stops (2,000 fleets in the last row: limit 100, drains of 100 to 400 s, reboots of 300 s, timeout 1,800 s).

| Rule | 1% fail | 2% | 3% | 5% |
|---|---|---|---|---|
| **CUSUM of 2% against 50%, threshold 14, in the order of the changes** | 0.005% | 0.025% | 0.17% | 3.6% |
| Three in a row, in that order | 0.2% | 1.5% | 5.0% | 21% |
| The same CUSUM, in the order of the outcomes | 13% | 57% | 87% | 99.5% |

The last row is the natural implementation, and wrong. A failure shows only at its timeout, so the last failures of a run arrive with no success between them.
Each change therefore gets its index within its class when it begins, and a change with no outcome yet counts as a success.

| Share of a class that fails | 100% | 50% | 30% | 20% | 10% |
|---|---|---|---|---|---|
| Losses until the stop: median, 95th percentile of 500 fleets | 5, 5 | 6, 7 | 7.5, 13 | 12, 29 | 88, never |

Below 20%, the budget itself is the stop. The hosts that are rebooting when the fifth loss shows come on top, so a class that always fails loses at most the limit plus four.
A late host leaves the test when it returns: it has shown that the release boots.

**Canaries.** The first version paused for the canary of every class. With 1% of dead hosts and six classes, that stops 6% of all runs for nothing. A canary that is
lost in its reboot is empty, so a second one costs no guest anything. It gets one if another class has booted the release. The first canary of all still pauses,
which stops 1% of such runs, and so does any canary that is lost with guests on it.

## What stays blocked

A migration ends only when both hosts have reported, because only the source knows whether it has switched. With real processes, a source that lost
power at 40% of a copy left four partial copies on one destination, and that host could not be drained. All others were. So one death can block the
few hosts that it was copying with, until it returns or is removed, which activation needs anyway. From cap 5 on, the cloud now
[ends such a migration](lost-peers.md) by itself.

Lost memory is lost capacity. Two dead hosts in Morrow's pool of 20, at 85%, leave no room for a drain beside the reserve for creates: the simulated run
paused with `insufficient_capacity` at 389 of 400.

A role with `one_rack_at_a_time` gets no budget, since a lost host there is a rack that is still down.

## Checks

- **Simulated**, `scenarios/morrow-drain-scaled-faults.toml` completed its 396 eligible hosts with no command, in 737 s and, with a later planner, in 612 s. The bound of
  377 s ignores the faults. A dead host holds its slot for the reboot's timeout, 117 s there, and one of them is in the smallest pool.
- `tests/orchestrator/test_random_losses.py` silences hosts at random records, returns them at random stages, kills the leader at the records of a deferral, and
  rolls 30% of the runs back. The simulator's checker reports any effect on a host without a slot, and any slot released without an outage.
- `scenarios/lost-hosts.toml` has a dead and a late host with real processes.
- With real processes and 14 hosts: a source cut off in a copy for 45 s, a completed host cut off for 50 s and a lost database primary. The upgrade finalized with no command.
