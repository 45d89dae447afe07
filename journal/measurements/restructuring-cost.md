# What the fixes and the restructuring cost in makespan

`scenarios/handoff.toml` (two upgrades of 40 hosts), alternated four times on an idle 32-core machine. All runs passed.

| Source | Makespans | Median |
|---|---|---|
| `c6c4a59` | 7.47, 8.80, 7.17, 7.57 s | 7.52 s |
| `82217cd` | 8.96, 8.50, 8.84, 9.01 s | 8.90 s |

That misses "no slower" by 18%, or 0.7 s an upgrade. One candidate run also had an API p99 of 312 ms, against 21 to 32 ms in
the other seven; its cause is unknown.

One run's journal shows steps that did not exist before: the node checks take 0.11 to 0.14 s in the preflight, and run twice
more, and proving the contract takes 0.11 s. A host's maintenance is about 4 ms longer at the median, which matches the
network agent's wider audit. The decision function's share was not separated from these; in the simulator it adds under 1 ms a
host. Next: run the node checks once for `apply` and its preflight, and verify the backfill while the hosts switch.

`scenarios/morrow.toml` passed its one run on that source: 48.2 s, no lost ping, handoff pause at most 35 ms.

## With cached readiness checks, and the kernel's packet path

| Series | `c6c4a59` | New | Medians |
|---|---|---|---|
| `5b61dda` | 7.74, 7.06, 7.26 s | 9.78, 9.78, 8.46 s | +35% |
| `b3e8536` | 12.7, 8.7, 7.5 s | 11.5, 9.8, 10.7 s | +23% |

Four of the six new runs were [invalid](../design/lab.md#a-hosts-probes-on-several-shards). In the first series an upgrade spent 0.17 s more on the plan,
0.1 s on the preflight, about 0.4 s on the hosts and 0.15 s on the contract. The data path's share was not separated.
