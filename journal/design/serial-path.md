# What one host's maintenance waits for

**Problem.** With a limit of one host, `morrow.toml` took 56 to 60 s against a limit of about 6. A host's maintenance took 70 ms at the
median and 600 at p99. The [first trace](../measurements/handoff-tail.md) ended at the network agent.

**Method.** Temporary timers around each effect of the leader, each command of the node agent, and each step of the network agent's `start`, with its
thread's CPU time. The fleet is `python -m benchmarks.upgrade scenarios/morrow.toml --hosts N`, which upgrades, rolls back and upgrades again.

## The tail

RTNL was a wrong guess: the slow steps make only nftables calls. So was the state after idling: `start` has 11 page faults at the median. The lab deletes guests and changes the
rules of the hosts that are next, and each had a cost in `start` (20 hosts on a busy machine, 60 switches):

| Cause | Switches | Cost | Remedy |
|---|---|---|---|
| The successor deleted a removed guest's sets, to which the predecessor's rules still referred. The kernel waits for an RCU grace period when it aborts a transaction | Under 10% | Up to 192 ms, of which 15 are CPU time | Beside another generation, only an audit deletes sets |
| The predecessor's commit made the idle successor read every rule back before the activation | About 20% | 11 to 25 ms of CPU time, up to 74 ms in all | The successor follows the kernel's notifications |

Each also exhausts the switch's 10 ms of [real-time priority](scheduler-tuning.md). Which commit introduced the first was not bisected.

## The network agent

CPU times for 25 guests, as medians of ten switches on a busy machine. Each change concerns only its row.

| Step | Before, ms | After, ms | Change |
|---|---|---|---|
| Comparison after a foreign commit | 13.5 | 4.4 | A notification names each changed object. Without the generation's prefix in any, only the list of objects is read. An overflow or a gap falls back to the whole comparison |
| `start` | 12.7 | 8.9 | The guard's tables share the activation's transaction. libnftables reads all chains and sets for each one |
| The gate's query | 3.8 | 2.4 | The comparison at the same commit count has already listed the hooks |

Not built: one dump of all rules in place of one for each chain, which is quadratic in the kernel on a large host; and a dormant guard that the
idle successor loads, which would leave tables of a process that never served.

## Commits

A host waited for five quorum commits in a row: the journal, the cordon, the registrations, the old hypervisor's retirement and the uncordon.

- **The uncordon shares the next host's cordon, beside the journal's commit.** The price is that a crash can leave a cordon without its record, so each run
  first lists the hosts and removes those. Only a driver that guarantees `exchanges_cordons` takes this path. The cordon of the others runs commands or ends requests.
- **The network agent starts while its registration commits.** A sole agent started after a refusal or a timeout anyway. Its reply still waits for the registration.
- **The old hypervisor is retired while it exits.** It has lost the handoff's token and been killed, and a restarted agent's successor already relied on that much.

Quarter size, alternated on an idle machine, three runs each, with the deletion of sets and these three changes. Each cell has the three runs' medians, in ms. The
second run of the old version lost 3.5 CPUs to other tenants.

| Step | Before | After |
|---|---|---|
| Journal, cordon and uncordon together | 19, 28, 19 | 12, 12, 12 |
| From the switch's request to the end of the network agent's start | 21, 28, 19 | 16, 17, 18 |
| The same, to the end of the retirement | 25, 37, 24 | 20, 20, 22 |
| The switch's p99 | 208, 102, 101 | 105, 83, 95 |
| The gate's p99 | 147, 57, 39 | 49, 37, 51 |
| First upgrade, s | 12.4, 13.4, 9.9 | 9.3, 9.8, 9.6 |
| Rollback, s | 10.3, 14.2, 9.1 | 8.2, 8.8, 8.9 |
| Second upgrade, s | 10.2, 13.3, 10.1 | 9.6, 9.7, 9.8 |

| Rejected | Reason |
|---|---|
| Cordoning the next host during this one's switch | It would save about 7 ms more, and keep twice the limit's hosts cordoned. A small pool then takes no guest for as long as a gate stalls |
| Hooks ahead of a host's turn | `before_host` takes the host out of service, so it counts against the limit |
| Replying before the outcome's sync | 1 ms, and a power loss would undo a confirmed switch |
| A cached plan for the cordoned host's query | 2.5 against 3.0 ms on a busy machine, alternated in one run |

A switch writes no header, since its node's part does not change. Baselines were already ahead of their turn, but by three hosts, while one with a silent guest takes 0.5 s.
They now run 16 ahead while that keeps them under a second old.

## The node agent and the leader

These came from profiles, and none was timed by itself.

| Finding | Share of the profile | Change |
|---|---|---|
| The node agent gave each of a successor's 36 stored entries to its thread, before it read the handoff's reply | 9% of a switch, and that thread's turns at the GIL | One batch, 100 ms later |
| httpcore tried to import the missing `sniffio` 14 times for each host | 8% of the leader, at a limit of one | It is a dependency |
| Each node's first step confirmed the epoch with its own quorum read, and each baseline had two | About 10%, at a limit of 40 | Batches |
| Each call to a node started a task for its watchdog | 3% | A timer starts it after a second |
| Copies and TLS of the bundle | 10%, and most of the time in the kernel | [Shared staging](shared-staging.md) |

## At full size

The network agent's, the node agent's and the leader's later changes have no timing on an idle machine.

| Run, one each | Makespan | Host: p50, p99 | Result |
|---|---|---|---|
| `morrow-handoff.toml` on 39 machines, [before](../measurements/time-table-1.md) | 49.0 s | 78, 435 ms | fail |
| The same at `198e4add`, which also has the ramp, and no shared staging | 39.2 s | 66, 148 ms | invalid: 1.9% of the guests lacked peer pings |
| `morrow.toml` on one machine that lost 4.6 CPUs on average | 167.2 s | 145, 3,817 ms | A time limit ended it before the rollback's end |

The lab began a host's peer pings one maintenance ahead, which had become too short. They now begin one host earlier while maintenances are short. That has only a unit test.

## What stands in the way

- **On one machine, the successors' CPU time.** A host's four successors need about 0.4 s for their imports alone, on a busy machine. For 400 hosts in 20 s, that
  is 8 CPUs beside the lab's own load. Real hosts warm up on their own CPUs.
- **The leader's messages.** By the code, a host costs about 26 calls, each with a system call for its request and one for its reply. Eight belong to its maintenance.
- httpx is still a fifth of the leader's CPU time at a limit of one, beside the gate's other checks.
- **The lab's run time is unchanged.** Guest starts hold the one kernel's RTNL for [several expedited grace periods](kernel-packet-path.md) each, and no cheap remedy was
  found. `benchmarks.upgrade --rollbacks N` starts the fleet once for several operations.
