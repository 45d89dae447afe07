# Which scheduler tuning stays

## Problem

Six mechanisms in the product seemed to serve only a machine that runs hundreds of hosts, or had no
[measured gain](../measurements/ablations.md#conclusions). The condition for deleting one was that `handoff.toml` is no slower.

## Measurement

`hitless lab run scenarios/handoff.toml` (40 hosts, two upgrades), alternated on a separate machine with 32 cores.
A: unchanged. B: without the guests' time slice and the server's import trick. C: B without the switch's boost.

| Series | Variant | Makespan, s | Maintenance p50, ms | Handoff pause p99, ms | CPUs stolen |
|---|---|---|---|---|---|
| 1 | A | 21.1\*, 8.3, 10.7, 9.0, 9.1 | 80\*, 37, 49, 44, 42 | 1,506\*, 14, 24, 17, 15 | 7.0, 0.0, 1.1, 0.2, 0.3 |
| 1 | C | 9.8, 12.1, 9.2, 9.7, 9.4 | 46, 57, 46, 47, 47 | 17, 20, 17, 18, 15 | 0.5, 3.1, 0.2, 0.5, 0.1 |
| 2 | B | 9.5, 7.9, 7.9, 7.8, 8.2, 9.7 | 39, 36, 36, 36, 39, 44 | 17, 15, 13, 16, 14, 20 | 0.1, 0.0, 0.0, 0.0, 0.0, 0.4 |
| 2 | C | 9.2, 8.8, 9.0, 8.4, 9.1, 10.0 | 44, 42, 44, 38, 45, 47 | 17, 15, 15, 13, 17, 15 | 0.3, 0.1, 0.2, 0.0, 0.1, 0.3 |

\* Failed G4, with 7 CPUs stolen. Every other run passed.

B and A were not alternated with each other. Against C, the median makespan of A's passing runs is 7% shorter and B's
11%, so B shows no loss. Nothing was run at 400 hosts.

## Decisions

| Mechanism | Decision | Reason |
|---|---|---|
| The guests' 0.3 ms time slice | **Deleted**; the lab keeps the call for its nodes and probes | No gain here or [before](../measurements/cpu-scheduling.md#the-guests-time-slice). It changed every tenant's scheduling, and failed on a third architecture |
| No `rich` and no garbage collection during the server's imports | **Deleted** | It saved [about 0.2 s of CPU](leader-election.md) in a server's restart, while two other servers can lead |
| Real-time for 100 ms of a switch | Kept | **The guess that it gains nothing was wrong.** The earlier runs had 8 cores and more noise. Maintenance was 3 to 8 ms shorter in all six pairs, and the makespan in five, although the ranges overlap. The guests' pause was not longer with it. Its gain on a host with its own CPUs is not measured |
| The pre-fork launcher | Kept | Half the CPU time of a `prepare`, and 28% of the makespan at 60 hosts. At 400 hosts CPU time limits the warm-ups. It needs the node agent, so it cannot move to the lab |
| `SCHED_IDLE` during a warm-up | Kept, not measured again | It [removed a delay of API requests](../measurements/speed.md#later-wrong-guesses) beside a starting successor, which a real control node has too |
| `hypervisor.cpus` and `guest_cpus` | Kept, not measured again | At 400 hosts they lowered the round trip's p99 [from about 100 to 10 ms](../measurements/cpu-scheduling.md#second-design-separate-cpus). Outside the hypervisor, the lab could pin a guest only after it has started. They are documented and off by default |

## Other code that only the lab uses

- `SSLKEYLOGFILE` is documented, and stays.
- The `ActionObserved` notice stays. A server of 0.1.0 sends it and the client decodes the feed strictly, so the type
  is needed while such a server can lead. The lab also triggers faults on it for the actions other than a switch.
