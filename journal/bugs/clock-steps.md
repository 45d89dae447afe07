# A step of the wall clock ended requests in HAProxy

**Problem.** A forward step of a control node's clock sometimes ended the requests in flight there (U7 in
[fault-runs.md](../measurements/fault-runs.md)), which breaks A1.

**Cause.** HAProxy 2.6 derives its timers from `gettimeofday()`. In `src/clock.c`, `clock_update_date`
detects a step by comparing the time after `poll()` with `before_poll`. A step that occurs while it
processes tasks is already in `before_poll`, so it passes as elapsed time and every timer expires. The
chance is thus the share of time for which HAProxy is busy. Upstream bounded such a step to 2 s in
`ef8d8215d`, and changed to `CLOCK_MONOTONIC` in `4150851ce`, which is in 3.1.

**The injection was right.** The lab shifts the clock with a preloaded library. Real steps, made with
`clock_settime` on a virtual machine, do the same: 100 steps of 30 s forward and back, with HAProxy alone
between 16 clients and a server that answers in 5 ms.

| Option | Result |
|---|---|
| HAProxy 3.1 or later | Debian 12's default sources have only 2.6.12 |
| Timeouts longer than any step | Not tried. A1 needs them to be a few seconds |
| Only slewing the clock | That is advice, and the fault model has steps |
| **A preloaded `gettimeofday()` that follows `CLOCK_MONOTONIC`** | Chosen: `monotonic_time.c`. `time()` is untouched, so certificates still expire by the wall clock |

Alternated, on 8 cores:

| Requests that failed | Without the library | With it |
|---|---|---|
| Real steps, of about 14,500 requests | 30, 65, 67 | 0, 0, 0 |
| `scenarios/clock-steps.toml`: 300 steps, about 18,500 requests | 6, 63, 73; all fail A1 | 0, 0, 0; all pass |

In the lab the library hides the injected step from HAProxy's timers by construction, so the real steps
are the evidence for the fix. The scenario still covers PostgreSQL, Patroni and the services. It also
passed once with steps of 300 s, and once with the primary's clock 300 s back for 50 s.
