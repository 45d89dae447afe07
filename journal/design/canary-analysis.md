# Canary analysis

**Problem.** A soak only waited, and only hosts had one. Releases with 2% packet loss, a leak or a crash loop
reached `ready_to_finalize`.

## The test

Considered and not built: a test on single trials, which one stall of 300 packets would satisfy, and a rank test at the
soak's end, which cannot stop early. Chosen: one grade for each block, and an e-process over all change points.
A burst then counts by its duration. The price is that even total loss takes about 6 s to detect.

## False alarms

`benchmarks/good_release.py`: 6 hosts and 36 guests on 4 CPUs of a shared 8-core VM, so already saturated.
`benchmarks/false_alarms.py`: 1,000 resamples of 20 of each row's recordings.

| Latency after expansion and activation is compared with | Upgrades that paused | False alarms |
|---|---|---|
| The node's past | 1 of 30 | 120 of 1,000 |
| The past, scaled by the other roles' slowdown (new seeds and recordings) | 0 of 30 | 0 of 1,000 |

Three runs of the first row had soaks of 300 s, without the later waves; they passed. All others had 60 s.
Both rows predate the fix of the gauges below, which made those tests more sensitive.

All 120 were latencies without an unchanged node. The guess that twice the past is margin enough was wrong. On 204 resamples, the
median slowdown of the other roles left 9 alarms, and the upper quartile and the maximum none; the upper quartile was chosen.
With any of them, 100 ms added to the API at activation was found in the 4 recordings with a latency up to 40 ms,
and in none of the 13 with 62 ms or more.

## Mistakes

- A gauge was compared with the other nodes' level, not their growth, so every leak passed its canary. The unit tests' reference
  level was 0. The catalogue of defects found it.
- Requiring samples from every observed node paused the tutorial, whose cordoned host takes no probe guest.
- A database outage was reported as missing evidence.

## Restoring every canary

Each canary was restored on its own evidence, collected for 60 s after the harm. A second class's canary could thus keep an unproven
release through a pause of hours, unobserved. Now harm restores all canaries, also one whose maintenance is still running, and
other pauses keep the probes running. The price is that an innocent canary that was rebooted is drained twice.
A failed gate at a wave's end restored nothing; it is now harm too.

## A delay on a saturated machine

Twice a 90th percentile of 60 ms or more hides 100 ms. Eleven recordings with all deciles, each replayed with 80 ms added to writes from
the expansion on and with 100 ms added to all requests from the activation on:

| Tested | Found, of 22 |
|---|---|
| 90th percentile, factor 2 | 5 |
| 10th percentile, factor 2 | 20 |
| 10th percentile, factor 1.5 (chosen) | 22 |

The guess that the 10th percentile is free of queueing was wrong: it rose twentyfold under busy loops. On the 30 recordings below:

| The 10th percentile's past | Other roles' slowdown | Expansion, activation found | False alarms in 1,000 |
|---|---|---|---|
| Not tested | | 11, 4 (of 28) | |
| Lower quartile | Linear | 30, 30 | 27 |
| Median | Linear | 30, 29 | 14 |
| Upper quartile | Linear | 28, 25 (of 28) | 11 |
| Upper quartile (chosen) | Squared | 30, 27 | 1, with new seeds |

## Thirty good upgrades

Seeds 8001 to 8032 without 8007 and 8027, which were cancelled at their start to save machine time. Each had a 4-core VM.
Eight had busy loops, five a flood, three stopped guests, four default-deny rules, and ten several of these.

- 8028, one of three with soaks of 300 s, **paused** after the activation, on `volume.latency`. The host's past predated its change, and the
  control nodes' was the last two minutes, so their slowdown explained too little. All latencies now take their past from the same period.
- Only 8031 and 8032 ran with that fix. They and 8022 to 8026 had the first of the two changes to the CPU metric, and only they the second, the pagination probe and
  the flows from new guests. None ran with the squared 10th percentile or the longer soak for rare failures. All 30 recordings were replayed through the final analysis without an alarm.
- Of 16 shorter runs for tuning, 14 passed. Two of the six that were confined to three CPUs did not finish in time; the one that was examined had lost its database and its leader.

## Morrow with default settings

| Run | Machines | Outcome |
|---|---|---|
| 1 | 16, 74 cores | **False pause** 4 minutes in, on `conductor.latency`: 349 ms against 64 ms, while the other roles slowed twofold and CPU time was stolen. Every fifth probe waited for the ledger's lock. Those no longer count, and the slowdown is squared; the square alone clears that recording |
| 2 | 15, 62 cores | Finalized after 2,574 s, of which 859 s were paused and 1,469 s soaks |

Run 2 predates the probes of volume sizes, rule ranges, anti-affinity, fragments and lost guests, and the later changes above. Both of its pauses came from one machine with 100 hosts and much stolen CPU time, whose
guests really lost packets: 55,742 pings of the lab at the first, and about 1,200 at the second. The first failed the canary's gate, and ended `lab run`. The load was restarted without the
checker, so the rest of the run has no verdict; none of its 726,544 requests was refused. After the second pause the soaks were set to 60 s, for lack of machine time.

Left open: in the second pause the analysis named two network nodes, not the 23 silent members' machine, so the pause needed a `resume`.

## A false alarm from the pagination probe

`old-standby-and-lost-primary.toml` paused a good release with `api.resource_errors` at 50%, from one moment on. The driver deleted
unused probe guests and left their servers live. A list limits the servers before it joins the guests, so once such a server had one of the two
smallest IDs, the first page had no `next`. The driver now deletes both rows. No good-release run had included that probe.

## Good releases again, on shared kernels

| Seeds | Labs on a kernel | Outcome |
|---|---|---|
| 9001 to 9003, default soaks; 9004 to 9006 | 1 | No pause |
| 9011 to 9018 | 8 | **Five false pauses** on `guest.boot_failures` |
| 9021 to 9028 | 8, later 12 | **Five more.** The other three paused once the next row had started |
| With the changes below: 9111 to 9119 | 9 to 12 | Two paused, on missed heartbeats and failed boots; then all were stopped. A load average of 290, with 50 threads waiting for the RTNL |
| 9101 to 9103 | 1 | No pause |
| 9201 to 9227, without the later waves | 5 | No pause |

**A fixed timeout amplifies a small slowdown.** With eight labs, boots took 9 to 10 s before any change, against a timeout of 10 s. A few percent more
then read as 100% failures. The timeouts for boots, placements and deletions now follow three times the median of all nodes. The first guess, that an
installation beside the labs had blocked the disk, was wrong: the second batch had none. Agents that miss heartbeats are a true reason to pause.

**A denied probe seemed to pass** 15 times in 5,645 intervals of good releases. A reply was matched only by its address and the prober's port, and
a later fragment of another probe has its payload at that offset. Replies now need the protocol and the guest's port too, and none
passed in 8,416 intervals.

The last two rows' 30 recordings gave no alarm in 1,000 resamples. Three defects were run again, and stopped: no boots in 36 s,
denied traffic in 9 s, and the trigger that fails 1% of updates in 53 s.
