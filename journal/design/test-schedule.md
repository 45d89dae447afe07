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
| Run lint, the untimed tests and the untimed labs side by side, labs on 4 CPUs each and the longest first | 5.8 minutes for all three. One test of 266 s was its limit. Given up, [see below](#a-shortage-of-cpu-time). |
| Keep the timed labs serial | 23 minutes for that phase, by the sum of their durations. Not chosen. |
| Hold an exclusive lock only while a lab is observed | Not built: a lab starts in 6 s, and the long ones mostly wait out soaks and outages under observation |
| Three timed labs at once, on 8 CPUs each, and serially after a shortage of CPU time | 7.9 minutes. Chosen. |

Timed tests never share the machine with untimed ones, and no limit, workload or seed has changed.

## A shortage of CPU time

A shortage comes and goes, so a measurement of 3 s before the labs never saw one. The failed suite had 6 to 7.5 CPUs stolen, half of the demand; with all CPUs
loaded, a sound host takes about 8%. The fewer CPUs are busy, the shorter the stalls.

| Option | Result |
|---|---|
| Each test of 10 s or more measures the stolen time, and after a shortage all timed tests run serially | Replaced. It noticed a shortage only at a test's end, and about 5 of the 634 short timed tests last that long. It never covered the untimed labs, whose handoffs have 80 ms too. |
| Always serially | Not chosen: about 90 minutes, by the sum of the durations |
| Sample continuously, and start no lab or timed test during a shortage | Chosen (`tests/support/cpu_sharing.py`) |

A sample of 3 s shows a shortage if over 1 CPU and a tenth of the demand were stolen. The next test then waits until it is alone, and until 4 busy CPUs have had
9 s without one, since an idle machine has no stolen time. Tests run serially for the minute after it. A phase waits for at most 5 minutes of shortage, and
`--max-serial-minutes` ends both measures, so that the suite fits its 90 minutes. A timed phase begins with the same 9 s of load.

The untimed labs now run after the untimed tests, where they had made their handoffs with all 32 CPUs busy. Four labs with limits below a second became timed, and the
short timed tests have 4 workers, not 6. **This gives up the aim of 20 minutes** for a lower chance of a failure.

A shortage still fails the tests that are running when it begins, and a single stall is no shortage. Only written samples have exercised the wait, never a real
shortage. [Runs with injected stalls](../measurements/stalled-tests-labs.md) show what fails.

## Runs

| Commit | Minutes | Result |
|---|---|---|
| `c656efbf` | 16.0 | 3 of 3,950 failed, none on a limit in milliseconds |
| `60e15c16` | 14.8 | All passed |
| `28dbd0c4` | Stopped at 5.5 | A test copied `src` while another process wrote a temporary bytecode file there. `make test` now compiles it first. |
| `10b75c80`, `22a18c9a` | 17.8, 19.0 | All 4,800 passed. On another machine, `22a18c9a` [failed one](../measurements/flaky-tests.md#a-control-probe-that-missed-its-own-stall). |
| `e6acf9e0`, with the labs after the other tests | 23.8 | One [race in a fixture](../measurements/flaky-tests.md#a-tests-proxy-that-outlived-its-standby) failed two tests. The four phases took 3.8, 6.3, 4.5 and 9.0 minutes, with no shortage. |

Two suites at once first shared their ports, since each worker's block followed from its index. That failed a test outside CI. A process now claims its block.

## Which tests are timed

A list of paths decided that, and missed limits inside the product. `tests/support/timed_tests.py` now follows the calls of a test and
its fixtures to the six functions that have such a limit. That added 25 tests, most of them switches of systemd units, and dropped none: a test with a limit of its own has the mark in its file.
