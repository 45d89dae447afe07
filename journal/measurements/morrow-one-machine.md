# Morrow on one machine, against 0.2.1

**Method.** `hitless lab run scenarios/morrow.toml --directory DIRECTORY --report FILE`, with the scenario unchanged and no warm-up run. The two versions alternated on virtual machines with 32 vCPUs
(AMD EPYC) and 128 GiB that ran nothing else: one for runs 1 to 6, and another for 7 to 12. Each version ran its own lab and checker. Every run is listed, in its order. Stolen time is from `/proc/stat`, over the whole run.
Beside runs 7 to 12, a script read `/proc/stat` once a second in the upgrade, and listed the blocked threads 50 and 100 s into the stop.

**Three of six runs passed, for each version.** By the medians, an upgrade takes 39.8 s against 62.4, and the whole run 422 s against 530. A host's p99 is a quarter of 0.2.1's, and its p50 is inside 0.2.1's range.

## Runs

| Run | Code | Verdict | Upgrade, s | Host p50; p99, ms | Longest handoff pause, ms | API p99, ms | Stolen CPU time, s |
|---|---|---|---|---|---|---|---|
| 1 | 0.2.1 (`a0dbd42`) | **Fail** | 62.1 | 76; 598 | 178 | 933 | 17 |
| 2 | `22a18c9a` | **Fail** | 40.6 | 70; 145 | 219 | 44 | 6 |
| 3 | 0.2.1 | Pass | 62.8 | 82; 641 | 174 | 83 | 9 |
| 4 | `22a18c9a` | Pass | 39.3 | 69; 138 | 45 | 33 | 26 |
| 5 | 0.2.1 | **Fail** | 70.7 | 109; 621 | 290 | 82 | 191 |
| 6 | `22a18c9a` | Pass | 39.6 | 70; 151 | 81 | 39 | 25 |
| 7 | 0.2.1 | **Fail** | 65.1 | 85; 589 | 555 | 1,066 | 47 |
| 8 | `2e8623b8` | Pass | 38.4 | 69; 142 | 117 | 39 | 25 |
| 9 | 0.2.1 | Pass | 54.3 | 71; 550 | 133 | 69 | 3 |
| 10 | `2e8623b8` | **Fail** | 40.0 | 71; 154 | 228 | 46 | 45 |
| 11 | 0.2.1 | Pass | 53.2 | 68; 551 | 38 | 107 | 181 |
| 12 | `2e8623b8` | **Fail** | 56.4 | 83; 246 | 236 | 84 | 189 |

Every run finalized. None lost a ping or refused a request. Until `6824e834`, and so in runs 2, 4 and 6, the control probe could miss a stall that began while it was sending.
A finding can exceed the longest handoff pause, which is the report's `handoff_pause_ms`.

| Run | Findings |
|---|---|
| 1 | 16 of G4, the longest listed of 321 ms. 25 gaps in the probes would also have made it invalid. |
| 2 | Three of G4, of 209 to 219 ms, at one moment on one host. **The control probe did not share them**: its longest stall was 34 ms. |
| 5 | Two of G4, of 223 and 290 ms, at one moment on one host. |
| 7 | 48 of G4, the longest listed of 542 ms, and one of G8 at the same moment: a rule change that was shown as applied had no effect. 23 gaps in the probes would also have made it invalid. |
| 10 | Three of G4, of 204 to 235 ms, at one moment on two hosts. **The control did not share them**: its longest stall was 67 ms. |
| 12 | One of G4, of 236 ms. **The control did not share it**: its longest stall was 105 ms. A mean of 1.5 CPUs was stolen in this upgrade, and at most 0.1 in the new code's other five. |

## The whole run

| Run | Boot, s | Create the guests | Connect and warm up | Upgrade | Check | Stop | Whole |
|---|---|---|---|---|---|---|---|
| 1 | 44 | 161 | 35 | 60 | 72 | 160 | 532 |
| 2 | 29 | 147 | 32 | 39 | 21 | 163 | 431 |
| 3 | 29 | 141 | 34 | 61 | 70 | 159 | 494 |
| 4 | 30 | 150 | 32 | 38 | 21 | 155 | 426 |
| 5 | 32 | 154 | 36 | 69 | 91 | 163 | 545 |
| 6 | 32 | 135 | 31 | 39 | 20 | 160 | 417 |
| 7 | 44 | 160 | 36 | 64 | 69 | 154 | 527 |
| 8 | 29 | 130 | 31 | 37 | 21 | 155 | 403 |
| 9 | 27 | 126 | 33 | 53 | 79 | 157 | 475 |
| 10 | 28 | 125 | 31 | 39 | 26 | 167 | 416 |
| 11 | 29 | 134 | 34 | 52 | 80 | 206 | 535 |
| 12 | 29 | 142 | 33 | 55 | 25 | 164 | 448 |

The stages are from the progress lines, which announce an upgrade about a second after its `apply`.

## The simulator

The wall time of `hitless lab simulate` at `2e8623b8`, on a third such machine. All six runs passed. 0.2.1 was not timed.

| Scenario | Wall time, s | User CPU time, s | Target |
|---|---|---|---|
| `morrow-drain.toml`, one run after another | 46.1, 46.3, 46.9 | 49 to 50 | 20 s |
| `region-drain.toml`, three runs at the same time | 242, 249, 242 | 297 to 307 | 180 s |

Both targets are missed. A simulation uses little more than one core, and [its profile is flat](../design/simulator.md#a-third-profile).

## What stands in the way

**6 of 6 runs pass: three did.** The seven findings were not traced, so their cause is not proven. The control shared none, so the product's own share is not excluded.

- Runs 2 and 10 both failed about 6 s into the upgrade, when the first hosts switch. The guests' 8 CPUs were then 7.6 to 7.7 busy in run 10, against 6.0 later, as means over a second.
  That fits [the earlier traces](../bugs/pauses-at-full-size.md#the-trace), in which guests waited for those CPUs. Run 8 passed with 7.5.
- Both had findings on `host-180`, which is unexplained. In run 10 `host-20` had them at the same moment, although only one host is in maintenance at a time. A trace should begin there.
- Run 12 failed in the middle of the hosts' step, while CPU time was stolen.
- **Memory compaction is not the cause here.** By `pgmigrate_success`, the kernel moved no page in the new code's six runs, and 32,000 to 208,000 in each of 0.2.1's.

**An upgrade takes 20 s, or a third of 0.2.1's time: it takes 0.64 times.** 400 hosts at a median of 70 ms take 28 s. Without run 12, half of the hosts were done after 21 to 22 s, 90% after 33 to 35 s,
and all after 35 to 37 s. So there is no long tail, and only a shorter switch and gate would help.

**A host takes 30 ms at p50 and 100 at p99: it takes 69 to 83, and 138 to 246 ms.** Without run 12:

| Phase | p50, ms | p99, ms |
|---|---|---|
| Preparation | 15 to 16 | 72 to 77 |
| Switch | 32 to 34 | 67 to 88 |
| Gate | 18 to 19 | 40 to 44 |

The machine then computes for 67 to 69% of its time, sends for 15 to 16%, waits for the disk for 2% and idles for 14 to 15%. In the hosts' step, 14.9 of the 16 CPUs of the hypervisors and probes are busy (runs 8 and 10).
More CPUs would not be enough: a host also takes [73 to 77 ms](time-table-5.md#what-ran) on separate machines that are three quarters idle, with round trips of 2 ms or more.

**The whole run takes 250 s: it takes 403 to 448.** Creating the guests and stopping the lab take 285 to 310 s of that, as in 0.2.1. The gain is in the check and the upgrade. In all twelve samples of the stop,
the most frequent waits included `tun_chr_close`, beside `rtnetlink_rcv_msg` or `rtnl_newlink`. That is [the one kernel's lock for network configuration](lab-run-time.md#what-stands-in-the-way), and the stop takes about 18 ms for each guest.
The verdict is known after 248 to 284 s, so even a stop that took no time would miss the target in four of the six runs.
