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
