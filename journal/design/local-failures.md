# A failed change stays local

## The problem

Two of three handoffs of 400 hosts on separate machines needed an operator. In [run 1](../measurements/time-table-1.md) one handoff timed out after 99 ms and was
aborted safely. In [run 5](../measurements/time-table-2.md) one gate lost 43 of 240 pings. Both machines had lost over 20% of their CPU time to other tenants.

## The design

One observation cannot tell an overloaded machine from a defect that hits few hosts. A second one can: load passes, and a defect recurs. So the host is restored as
before, `RetryScheduled` replaces the pause, and the host is changed again. It stays stale in the fleet cache for the delay, which keeps it out of its backlog with no new queue.

| Choice | Reason |
|---|---|
| The retry comes after 10 s, not after the other hosts | At the end, a defect on 5% of the hosts would have reached all of them before its first retry. |
| With more than two hosts waiting, all are retried at once | A handoff takes under 0.1 s a host, so 10 s are over 100 hosts. In the simulator, a defect on every twentieth of 200 hosts then reaches at most three, each restored. |
| One retry after a failed gate, four after an aborted switch | A failed gate has exposed guests for 5 s. An aborted switch has left the previous release serving. |
| No admission while a host with guests is being restored | A release that kills guests also fails the restore's gate, and must not spread until that shows. |
| The restore is tried three times, and its gate gets 30 s more | The load that failed the change is likely to last. The guests are on the previous release by then. |
| A gate whose losses are all on another node gets 30 s more | No restore would help, so waiting exposes nobody further. |
| The gate of the change itself keeps its 5 s | A longer one would leave guests on a release that drops their packets. |

A canary's failure always pauses. So does a rebooted host whose gate fails for the guests that it has sent away: that is evidence against the migration, which no retry of that host repeats.
Evidence after a host has completed belongs to the [analysis](canary-analysis.md), whose false alarms are bounded for the whole upgrade.

## The wrong guess: that load passes

The first version relied on the retry alone, and paused the next handoff on 39 machines at 324 of 400. One rack's machine lost 10 to 15% of all packets, in bursts, for
the whole run. One of its hosts passed its retry. Another failed twice, 25 s apart, while 75 healthy hosts waited.

The restore's gate had passed both times, and that had looked like a control. It is none: a gate passes at its first good round, and a control has to look for a bad one.
So the restored host's guests are now probed ten times a second during the retry's delay, outside any slot. One failed round marks the host as noisy. A second failure
of a host that is not noisy stops admission, gets 20 s of control, and only then pauses. A defect is cured by the restore, so its controls are clean, and the pause is 20 s later with no further host exposed.
A later test had a defect whose loss outlasts the restore by one burst. Every host was marked noisy, noisy hosts were exempt from the test for correlation, and 13 hosts
failed 104 gates before the pause. So the control ignores the first 2 s, and noisy hosts count in that test. A defect on few hosts whose loss recurs later than that, on the previous
release, still passes for noise: it is stopped only when one host has used its ten retries.

A control ends when its host's retry begins, or it would take the defect for noise.

Unchanged hosts of the same rack were considered as the control. They miss noise of one host, and the last host of a rack has none.

## What it costs

A defect that fails a gate at random, and not on particular hosts, is found later than before. At a rate of 10% for each attempt, ten hosts fail on average
before one fails twice; each is restored within seconds. This figure is calculated, not measured.
