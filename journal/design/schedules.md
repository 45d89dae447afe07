# Windows, blackouts and notices

## Problem

An operator's trial of 0.2.1 could not leave an upgrade alone for a night. A closed window needed `resume`, a hook that
refused one host paused all of them, no event named a tenant's guests, and a pinned guest needed a command.

## Windows

| Option | Verdict |
|---|---|
| A timer outside the orchestrator that calls `resume` | It would also end an operator's pause or accept a failure, and needs its own failover. |
| The window as a pure function of the policy and the clock | Not built. `resume --window`, `set --window` and `finalize` all set an end, so each would need an exception. |
| **`WindowOpened` moves the journaled end, and `window_closing` is a pause that ends by itself** | Chosen. Every existing check of the window stays, and a new leader needs nothing. |

The pause cannot last "as long as its blocker": in a pause no host is selected, so "needs 900 s, and the window ends in
600 s" disappears, and the operation would flap until the limit of eight automatic resumes. `is_window_closed` therefore holds from that
pause until the end moves, and no step advances meanwhile. The next window is the first that *starts* at or after the
current end. With "the first that ends later", `set --window 10m` in the night would have reopened it at once.

A period carries its own zone, instead of one zone in the policy: tenants' blackouts are in theirs, and a saved plan means the same everywhere.

Admission goes by estimates, so three checks back it up:

1. A margin of 10 s plus half of a reboot. It costs 160 s of each window at Morrow's size.
2. `NodeWithdrawn`, when a drain has used half of that margin.
3. A look at the calendar right before the switch or the reboot is sent. The first version lacked it. A random campaign with an oracle on
   the nodes' effects found that a host which was cut off after its intent was rebooted on its return, by day.

A rollback restores the nodes that it finds in maintenance without that look, since they may run the rejected release. In 4 of 700
campaigns such a host returned late, and was restored outside its window or in a blackout. The manual lists that exception.

The same review found that a host which fits no window paused silently every night. It now needs a resume.

Between windows, every poll is at least 15 s apart. A simulated day of 12 hosts took 115 s before and 30 s after, and
`morrow-nights.toml` 559 s before and 375 s after (one and two runs, on a shared machine).

## Tenants

A blackout, a hook's "later" and a missing notice are each a rule of `control/waits.py`. Only "later" is journaled, since no
state implies it. The drain planner does not see a blackout as `migratable = False`: it would report `guest_not_migratable`, and
the policy would postpone that reboot. It only does not evict such a guest.

| Notices | Verdict |
|---|---|
| When a host is selected, which then waits for the lead time | The planner selects the next host at once, so all are announced in one second, with no time in the notice. |
| A rolling set of announced hosts, from which the planner has to choose | Not built. A full pool often has only one host that can drain, so it would stall. |
| **Every remaining host, the lead time before each window** | Chosen. It costs no throughput. A tenant can get a notice for three nights: 1,380 events for 400 hosts, with the starts and ends. |

A wrong guess: the notice's rule also tested whether the maintenance fits the announced window. Near its end that set aside every
host but the one with the pinned guest, whose reboot was then postponed in the first night (two of three seeds).

## Guests that cannot migrate

The policy acts only on the planner's final blockers, so a busy guest has all the other hosts' time to become quiet.
"Notify, stop, reboot, start", as vSphere offers, is left out on purpose: nothing here stops a guest.

## The forecast

A second dry run keeps to the calendar. It skips the closed hours by moving its wall clock, since a sleep would run the planner's
timers all day. The steps before and after the hosts are laid over the open time arithmetically.

## Measurements

Simulated, `morrow-nights.toml`: windows of 3.5, 2.5 and 3.5 hours. The forecast knows no fault.

| Seed | Hosts in each night | End, into the third window | Forecast | Left: lost, waiting for a budget, reboot |
|---|---|---|---|---|
| 4 | 209, 179, 5 | 616 s | 1,271 s | 3, 4, 1 |
| 5 | 210, 174, 5 | 863 s | 1,776 s | 3, 8, 1 |
| 6 | 208, 177, 3 | 752 s | 1,772 s | 3, 9, 1 |
| 7 | 212, 174, 6 | 748 s | 1,372 s | 3, 5, 1 |
| 8 | 210, 183, 2 | 475 s | 1,761 s | 3, 2, 1 |

In each, the report's nodes were exactly those that the simulator had not booted, and each waiting host had a guest whose
group has a member on a dead host. The first draft of the scenario expected only the dead hosts to remain, and failed with seed 1:
a budget for every group makes two dead hosts hold back up to nine others. Seeds 2 and 3 passed before the notice's rule was corrected.

The second night ends 10 to 20 minutes early, since only the largest hosts remain.

200 random calendars with crashes, partitions and rollbacks gave one finding: a host that was cut off for 88 s in its reboot ended 45 s
after the window. That is the documented overrun.

`nights.toml` in the lab first came out `invalid`: the probes treated a host with a postponed reboot as one that drains, and missed its handoff.
