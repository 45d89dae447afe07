# The baseline

Commit `5c70237ae977f47cd0ca9bec2342a982f2a9471c`, tag `baseline`, is the first on which
`hitless lab run scenarios/handoff.toml` passed: 40 hosts, 900 guests, 500 requests/s, 1→2→3.

One run, on 32 cores that other work kept at a load average of 47 to 78:

| Figure | Value |
|---|---|
| Makespan, 1→2 and 2→3 | 9.8 s and 10.4 s |
| Host in maintenance | p50 119 ms, max 1,952 ms |
| Handoff pause, from outside | p50 3.6 ms, p99 19.4 ms, max 44.6 ms |
| Pings lost | 0 of 303,910 |
| Requests refused | 0 of 15,359 |
| API p99, during and without the upgrade | 646 ms and 141 ms |

It was the fifth attempt. Three failed and one was invalid, and each led to a fix: the load
generator opened TLS connections without a bound, HAProxy purged its idle connections too quickly,
one probe process was saturated, and the services ran at a lower priority than the guests.
