# Scheduling the tests

## Problem

`make test` took 40 minutes, in four serial phases. By each test's duration at `a0dbd42`, on a busy machine:

| Tests | Count | Sum of durations | Workers |
|---|---|---|---|
| Untimed | 3,140 | 3,650 s | 16 |
| Untimed labs | 107 | 2,590 s | 4 |
| With limits in milliseconds | 336 | 720 s | 4 |
| Labs with such limits, without the upgrades from old releases | 22 | 1,080 s | 1 |

The last phase ran serially because two labs had once paused a guest for 221 and 230 ms while the machine's host withheld half of its CPU time
([flaky tests](../measurements/flaky-tests.md#two-labs-on-a-virtual-machine-with-cpu-time-for-one)). With the upgrades, it alone exceeded the aim of 20 minutes.

## Options

| Option | Result |
|---|---|
| Run lint, the untimed tests and the untimed labs side by side, labs on 4 CPUs each and the longest first | 5.8 minutes for all three. One test of 266 s is now its limit. |
| Keep the timed labs serial | 23 minutes for that phase, by the sum of their durations. Not chosen. |
| Hold an exclusive lock only while a lab is observed | Not built: a lab starts in 6 s, and the long ones mostly wait out soaks and outages under observation |
| Three timed labs at once, on 8 CPUs each, and serially after a shortage of CPU time | 7.9 minutes. Chosen. |

A shortage comes and goes, so the earlier measurement of 3 s before the labs never saw one. Now every test of 10 s or more is a measurement, from the first
phase on, which loads all CPUs. If over 2 CPUs and a quarter of the demanded time were stolen, each later timed test takes an exclusive lock. The
failed suite had 6 to 7.5 CPUs stolen, half of the demand; the first phase has about 8% on a sound host. A shortage that begins during the last phase can still
fail the labs that are running then. The serial path has not been exercised by a real shortage.

Timed tests never share the machine with untimed ones, and no limit, workload or seed has changed.

## Runs

| Commit | Minutes | Result |
|---|---|---|
| `c656efbf` | 16.0 | 3 of 3,950 failed, none on a limit in milliseconds |
| `60e15c16` | 14.8 | All passed |
| `28dbd0c4` | Stopped at 5.5 | A test copied `src` while another process wrote a temporary bytecode file there. `make test` now compiles it first. |

Two suites at once first shared their ports, since each worker's block followed from its index. That failed a test outside CI. A process now claims its block.
