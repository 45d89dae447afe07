# Slow hosts and racks in a drain

Figures are simulated unless stated: `morrow-drain.toml` at a limit of 24 without soaks, whose bound is 2.77 h.

## Problem

The planner knew only each link's declared rate. In the first real drain of 400 hosts, one rack lost 46% of its CPU time,
and 29 more migrations started towards it after the first pause. In a small lab, a guest was sent ten times to a host
whose path carried 4 of 100 MiB/s, and the pause blamed the guest.

## Decision

A migration's *slowdown* is its time over the time at its admitted rate, with the set-up. It is compared with the median
slowdown on links of the same rate, since an engine that cannot fill 100 GbE must not make every host slow. One formula
serves running and finished migrations, so a 60 GiB guest gives a verdict after 2 s and a 16 MiB guest when it ends.

A sample does not say which end is slow. Both become suspects, and a normal migration clears both. A host that is slow
with three peers explains their samples. Two unexplained hosts of one rack stand for it, which spares its other 18 hosts
a slow migration each.

A wrong suspicion of a destination costs little: it is passed over for ten minutes. A wrong verdict on a source costs its
drain, so that also needs 30 s of slow samples. A database failover delays every running migration once, and so gives a
healthy source four slow peers at the same moment.

## Options

Makespan in hours, seeds 1 and 2 (and 3 where it ran). *Rack*: 20 hosts at a tenth of their speed for an hour. *Hosts*: one
host slows as it drains and another as it reboots, both for good.

| Design | Rack | Hosts |
|---|---|---|
| Declared rates only | 3.27, 3.28, 3.34 | 3.31, 3.20 |
| Avoid slow destinations; slow sources wait until no other host is left | 3.10, 3.11, 3.15 | **3.80, 3.84** |
| The same, but a slow source starts once waiting would make it the last host (kept) | 3.14, 3.15 | 3.16, 3.18 |

The wrong guess was that a slow host should simply go last. If it never recovers, it is the longest chain, and 23 slots
then idle for 50 minutes. Waiting only as long as its drain at the measured speed still ends with the others costs the
rack's case 1%, and removes that tail. Destinations and sources were not measured apart.

With seed 3, *Hosts* ends paused under the first two designs, after 3.25 and 3.10 h of work. It was not traced; a guest that dirties
memory faster than a tenth of the link cannot leave a host that stays slow.

## What failed

A guest that did not converge on a slow path was treated as a busy guest, and its drain was given up. The next planner had no
samples, chose the same host, and so on for ever. The first two retries after a slow copy now go elsewhere at once. With real
processes, the lab above takes one attempt at the slow host and one at the healthy one (one run).

## What a run of 400 real hosts showed

With a rack at a tenth of its speed, two of its hosts kept their slots for 215 s with 11 and 12 aborts each, and 78 cancellations blamed healthy destinations.
Its journal was not examined, so these causes come from reading the code, and no such run has confirmed the changes:

- A slow source gave up its slot only if 600 s more remained than it needed, and that run had 400 s left. The margin is now one mean maintenance.
- A small guest that took up to 2 s too long counted as normal, and cleared the suspects. Now only one within 1.5 times the typical time does.
- Two slow sources that had sent to two hosts of one rack made that rack slow. A rack that is slow with two racks now explains their samples.
- One restart of a guest gives a source with few guests only two peers, and three convict it. A guest is now restarted at most twice.
- A guest that did not converge went to the same destination again, and its host waited 20 s even for a retry that was due later.

In the simulated region, the hosts of a rack that became slow near the end started one by one over 870 s, in the order of their nominal times. A slow host that cannot wait now goes first.

The next run of 400 real hosts, with those changes, showed what that rule costs. The rack's factor was its latest sample, which jumped between 3 and 10, so hosts were admitted at a high one and gave up at a low one:
27 abandoned maintenances, and five attempts of one host. They also ignored the uplink, so a dozen held slots while four could copy. The factor is now a median of 16 samples, a host that starts because it cannot wait
keeps its slot, and none starts while its rack's drains fill the uplink. Only the simulator has confirmed that. Four cancellations in that run blamed healthy hosts long after the fault; they were not traced.

## Open

- A move is cancelled and then reserved again, so a create can take the other host's memory in between. The drain then waits, as after
  any abort. An atomic exchange would close that.
- Samples are not journaled, so a new leader learns them again.
- A driver that reports no `copied_mib` gives no sample.

## A guest whose migrations fail

One guest's third failure paused every drain until a `resume`, and that ended full-size drains with real processes. Its host is now set aside and tried
again after 30, 60 and 120 s. A release that breaks migration must still stop early, so the failure of a leader's first drain, and those of three hosts in a row, pause at once.

With 10% of all attempts failing, on seeds 11 to 13, which were not used before:

| | Pauses that need an operator | Hours |
|---|---|---|
| Pause at the third failure; the simulated operator resumes within seconds | At least 2 in each run; 30, 50 and 35 s in all | 3.24, 3.24, 3.24 |
| Set the host aside | None | 3.26, 3.24, 3.24 |

The count of attempts is not journaled, so a new leader pauses for the first such guest that precedes its first completed drain.
