# A canary for migration

**Problem.** No probe migrated. A drain moves guests toward changed hosts, so tenants' guests were the first to arrive on a new release. Hardly any
left it, so a release that cannot send a guest could reach every host, and could then not be rolled back.

| Option | Why not |
|---|---|
| A metric of the soak, with a probe that migrates continuously | A migration takes seconds, so the sequential test needs minutes, and its pauses would disturb the packet probes |
| The orchestrator moves a tenant's guest | That risks what the check should protect |
| **One check for each canary, in the driver** (chosen) | |

The check precedes the canaries' soak and every further admission, because with several hardware classes the next canary drains onto the previous one.

The first version held only admissions. A tester then showed that an early drain in a full fleet waits for the canary's memory, and
sent a tenant there during the check. No migration starts now from a canary's change to the end of its check.
That halted the drain of a canary's restore forever after an early `resume`, so restores are exempt.

- An abort leaves the guest intact, and a busy machine causes some, so one of the attempts may abort. Lost state is harm at once.
- After a failure the same probe migrates between two unchanged hosts. If that fails too, the canary is not blamed.
- The probe's migrations are hidden from `list_migrations`, where the drain planner would adopt and cancel them, and claim no memory.

It runs only if hosts are to be drained. A release that is handed off and breaks migration still passes.

## On OpenStack

A canary server boots on another host of the pool, and migrates outside the driver's reservations, so the planner never adopts it.

- Nova's conductor refuses a destination with an older QEMU (`DestinationHypervisorTooOld`), so the return trip runs only if the versions allow it.
  A rollback ends before the hosts anyway. A release that changes QEMU and cannot send a guest therefore passes.
- A refusal by the scheduler is no harm: the host may be full.
- One round trip instead of two, since each migration has about 30 s of Nova's overhead while every drain waits.
- The image is the operator's, so only a new connection is checked, and neither memory nor an open connection.

In the real lab, a check with a boot and one migration from QEMU 7.2 to 10.0 took 56 s. With the canary host's migration ports closed, it reported harm
after 157 s, which includes the round trip between two other hosts. Each ran once, on the driver alone: no lab test drains OpenStack's hosts with a soak.

## Runs

`benchmarks.defects --catalogue src/hitless_lab/defects/migration.toml --scenario scenarios/canary-drain.toml`, with five hosts. The author of the check wrote these defects.

| Defect | Hosts reached | Restored | Seconds to the pause |
|---|---|---|---|
| Sends no guest | 1 | Yes | 26 |
| Receives no guest | 1 | Yes | 26 |
| Resets the connections of an arriving guest | 1 | Yes | 21 |

The three labs shared 8 busy CPUs. A good release passed the same scenario. Without the check (`2a2fc8fe`), the first defect reached all five hosts and was finalized.
