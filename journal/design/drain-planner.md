# Drain planner

All figures are simulated, on `scenarios/morrow-drain.toml` unless stated. Seeds 1 to 3 were used
for tuning (1 to 8 for the wave alignment); the figures in the last section use 101 to 110.

The alignment of waves and the choice by least waste have since been replaced: see [the order of drains](drain-order.md).

## Problem

The bound for seed 1 is 19,973 s, and the goal is 1.15 times that without soak. The first version
(longest host that fits on upgraded hosts, best-fit destinations, oldest drain first on each link)
reached 1.146 and 1.136 on seeds 1 and 2: a pass by luck. Seconds for each of the 12 slots, seed 1:

| Loss | First version | Tuned |
|---|---|---|
| First wave: one host at a time | 872 | 441 |
| Tails of the other four waves | 906 | 822 |
| Links idle: migration set-up, and waiting for a shared destination | 611 | 312 |
| Dirty pages sent again | 292 | 331 |
| Guests moved twice, and churn | 143 | 145 |
| Boot and gates | 85 | 85 |
| Ratio to the bound | 1.146 | 1.107 |

## Options, each by itself

| Change | Seed 1 | Seed 2 | Kept |
|---|---|---|---|
| First version | 1.146 | 1.136 | |
| Avoid any destination that another drain is filling | 1.136 | 1.117 | yes |
| Choose each guest's link share by least link time (before: shares only below 2 s of copying) | 1.151 | 1.139 | yes |
| Align the last three hosts of each slot | 1.153 | 1.139 | no |
| All three | 1.136 | 1.126 | |
| Wait up to 15 s for a create on the drained canary instead of draining a second one | −431 s | −427 s | yes |

- **Shared destinations** were the one real planning loss. The first version allowed sharing while
  the sum of both backlogs fitted in the drain's own time. That is right for a fluid, but a 64 GiB
  migration is not preempted and blocks the other drain for 55 s.
- **Link shares** gain nothing at these sizes: hiding the set-up costs as much in resent pages and
  conflicts. The rule stayed because it replaces two thresholds by one minimum, and MiB-sized guests
  need shares either way.
- **Wave alignment.** The guess was that more look-ahead packs a wave's tail better. The forecast's
  scheduler runs in 0.1 s, so the variants were compared there. Mean makespan over 8 seeds by the
  number of aligned rounds: none 23,577 s, one 23,258, two 23,225 (worst seed 23,494, against
  23,299), three 23,366, six 24,011. Looking further ahead uses up the mid-sized hosts. One round
  was kept. A variant that let a lagging pool start its 850 s host at a wave's end cost up to 3.7%
  (1.183); pools are now ordered by how far their shortest host overshoots.
- **Evictions only with nothing in maintenance** looked simple and safe. On 30 hosts at 83% with
  guests of a quarter host and a limit of 3, slots idled until an empty host returned: 373 to 398 s
  on six seeds. Evicting whenever that ends well before the next host returns gave 333 to 335 s, for
  2% more migrated memory. The forecast, which ignores fragmentation, had said 335 s.

What remains is mostly the canary waves (6% of the bound), which are policy, and pre-copy itself.
Moving guests before the cordon would beat the bound, but only by not counting that host as in
maintenance.

## Peers

Batches take 1.57 times the bound, so no planner can be twice as fast; 1.40 times was measured. The
sliding window is only 6% slower than the planner. It was given a capacity check and idle
destinations that the tools it imitates lack, so that it finishes at all, and it still overcommits
rack uplinks and reserves nothing ahead. The planner's gain over it is safety more than speed.

## Failures

- The reserve for creates first counted blocks of the 90th-percentile guest. A pool whose holes were
  all smaller than that lacked its reserve before the first drain, and paused with 17% free. It now
  uses the median.
- Evictions first moved only smaller guests. Of 400 random fleets, one paused because an 8 MiB
  guest's only permitted rack was full of larger ones. Any guest can now be evicted.
- Guests that were being created or deleted showed up as `guest_not_migratable` during a capacity
  pause. They now count only after 20 s.
- `hitless host drain` on a real cloud moved what fitted, filled the pool to 100% and then reported
  the shortage. A drain without a prior reservation is now all or nothing too.
- A real migration hung in its set-up, and the first timeout (120 s) hid that. It is now 25 s from
  the last progress, plus an allowance for size.
- Mixed plans first switched every other host, so that those became preferred destinations. In
  `scenarios/example.toml` churn then used up the spare memory before the two drains began, on six
  seeds of six. With drains first in the last wave, three seeds finish and one also refuses no
  create. That fleet has 83 MiB of slack and creates 8 MiB a second, so no order is safe in it: a real run paused for capacity.
- Still open: on pools of 6 to 30 small hosts, 2% of memory is a few guests, and 9 of those 400
  random runs found no host for a few creates. The reserve does not follow the create rate.

## Scale

Hosts are kept sorted by free memory and by drain time, so a selection plans at most 12 hosts of a
pool and looks at a few destinations for each guest. Only `Driver.list_hosts` compares every
revision, once for each selection. Bisecting the smallest host limit over all 4,000 values took 4.8
s; searching upward from work ÷ window takes 1.8 s. An exact solver was not tried: 1.10 leaves it
under 3% to gain outside the waves and pre-copy.

## Makespan and CPU time, as recorded in `8fe23c5`

All figures here are simulated. `scenarios/morrow-drain.toml` has 400 hosts of 256
to 768 GiB at 85%, 9,000 guests, 10 GbE, 5-minute reboots, 30 creates a minute with deletes, a limit
of 12 and the default soak. For the lower bound, each host sends its initial guests once and reboots, within the host
limit, its pool's spare memory and its rack's uplink.

`python benchmarks/drain_policies.py`, seeds 101 to 110, which were not used for tuning; median,
with the range in brackets:

| Policy | Makespan, hours | Without soak ÷ bound | Migrated ÷ drained memory | Refused creates |
|---|---|---|---|---|
| This planner | 6.70 (6.66–6.77) | 1.09 (1.08–1.10) | 1.014 (1.004–1.018) | 0 |
| Sliding window | 7.07 (7.04–7.12) | 1.15 (1.15–1.16) | 1.039 (1.033–1.042) | 0 |
| Batches that wait for their slowest host | 9.31 (9.23–9.35) | 1.56 (1.54–1.56) | 1.032 (1.027–1.040) | 0 |

The planner is 1.4 times as fast as batches; the bound allows less than 1.6. Both peers migrate one
guest a host at a time to the emptiest idle destination, and both overcommit rack uplinks. The
forecast was between 0.8% below and 1.3% above the makespan.

With `--limit 48 --soak 0 --policies planner`, seeds 201 to 210 take 2.20 hours (2.08–2.27), 1.58 times the bound, with no refused
create. That misses the target of 2 hours. The 380 general hosts end after 1.9 hours; the 20 hosts of pool `db` have spare memory
for only three at a time.

`python benchmarks/drain_scale.py --cases handoff drain` multiplies that fleet by ten. CPU time of
one core of a 32-core machine, the simulated cloud included:

| Measure | 400 hosts, 9,000 guests | 4,000 hosts, 90,000 guests |
|---|---|---|
| First plan with its forecast, every host rebooting | 0.07 s | 1.6 s |
| Selecting or reserving a host: p50, p99, maximum | 1.8, 12, 52 ms | 3.6, 12, 884 ms |
| CPU time for each host, drain at a limit of 12 | 96 ms | 88 ms |
| CPU time for each host, handoff | 2.3 ms | 2.1 ms |
| Peak memory | 50 MiB | 238 MiB |

Each poll reads every unfinished migration, so the cost for each host grows with the host limit.
