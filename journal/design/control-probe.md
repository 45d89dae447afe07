# Probe machines and the control probe

## The problem

On 31 virtual machines the handoff had 1,324 findings of G4 and the drain 11,549 slow or unanswered requests, and none could
be attributed. All probes left one client, whose link dropped packets, and the machines lost up to 46% of their CPU time to
other tenants. The report listed eight findings of each promise, so one lost write could have hidden behind the slow ones.

## Where the probes run

| Option | Verdict |
|---|---|
| On the machine of each guest's host | Not built. A power loss or a slow rack would take the evidence with it, and real-time shards would share the hosts' CPUs. |
| On every machine, in turn | Not built, for the same reasons. |
| On machines that run nothing else (chosen) | Eight such machines sent 5,000 packets/s each at `morrow.toml`'s full rates, and dropped none. |

The API's load stays on the first machine, at 2,400 packets/s. Its check orders requests by real time. With several clients,
the error of their clocks (about 1 ms here) would have had to widen every request, which weakens the check.

Spreading the senders does not spread everything. Each probe passes a network node twice, and there are six. Their machines sent
16,000 packets/s each at the full rates. A first test suggested a capacity of 80,000 echoes a second for one link. That was a
wrong guess for forwarded traffic to many peers: queues grew from 22,000 to 33,000 packets/s, to seconds, with almost no drops. So
**a drop counter does not show an overloaded tunnel; only a round trip does.**

Pings between guests ignored `fast_interval_ms`. With 40 hosts draining, they put 25,000 packets/s on one rack's link, whose drains then
never ended, and so kept their probes. `probes.peer_interval_ms` now sets their rate. Its default is the old 10 ms.

## What the control measures

A guest's probe passes the prober's link, a network node's link, the host's link, and the CPU that the guest runs on. An echo along
every such path would need probers × network nodes × hosts' machines paths. The control probes the legs instead: each machine to each
network node's machine and to storage, and each CPU of each machine with a thread pinned to it. One mechanism then serves one machine and many.

It must not stall when the *cloud* takes the CPUs. Busy loops at the hypervisor's real-time priority held two CPUs for 250 ms, five times:

| The control's priority | Stalls that it recorded on each CPU |
|---|---|
| Normal, like a guest | Five of 237 to 256 ms: it would have shared the cloud's own pauses |
| Real-time, above the cloud (chosen) | None |

The price is that CPU contention that only the lab causes, such as 400 hosts on 32 cores, counts against the cloud.

`test_control_does_not_share_a_stall_of_250_ms_in_a_handoff` stops one guest for 250 ms at a time during its host's handoff, in a lab
on three namespaces. The run fails G4, and the control does not share that finding.

## When a finding is shared

The second run of [the first table](../measurements/time-table-1.md) had 298 timing findings. Each rule below shares all 298. The last
column is the share of 1,000 invented pauses of 250 ms, at random times and guests, that the rule also shares: how often it would hide a pause of the cloud.

| Rule | Random pauses shared |
|---|---|
| Any stall on the path at that moment | 62% |
| One probe on any path covers half, and the rest is within the limit | 41% |
| One probe on the path; the rest is within the limit | 40% |
| And it covers half | 21% |
| And it covers 80% | 12% |

The checker requires 75%, since a control that probes every 26 ms can miss 13% of a pause of 200 ms. Even that leaves a large
coincidence on such machines, because any of the six network nodes can be on the path. So the report states it as `coincidence_ratio`:
a pause that the cloud causes at every handoff still shows hundreds of times, but a single one can be hidden. Knowing each ping's
network node would divide that ratio by up to six.

The control changes no result. A shared finding fails the run, and a finding about data has no delay that could be shared.

## What the first runs found in the checker

- After a pause, open drains went on for longer than the 60 s that the lab waits. Records that were listed before the process
  table was final then gave 48 false findings of A2. That case is now missing evidence, and only in a paused run.
- "A rule is shown as applied, but has no effect" also came from a lost probe of an opened port. That is now a timing finding. A closed port that answers stays one about data.
- Likewise 114 ports seemed closed at the end of a run, on guests whose pings were lost too. Only then is that a timing finding.
- Attributing 6.5 million lost pings took 5 minutes, and the whole check now 1.5: each link's stalls have prefix sums, and the link that explained the last loss is tried first.
