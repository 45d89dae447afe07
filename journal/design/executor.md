# The executor: one recovery path

Its passes have since given way to [one state machine for each node](node-state-machine.md).

## Problem

The executor must continue after a crash at any point, pause with steps in flight, roll back from any
state, and cope with hosts that appear or revert. Each of these is a way to stop in the middle.

## Options

Only the chosen one was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| A saga over a fixed DAG with a node for each host, undone in reverse | The DAG is wrong once a host is added or reverted, and a rollback has to drain again, which is not the inverse of any step. |
| Tasks that wait in place during a pause, and retry | Resume would be a second recovery path beside crash recovery, and would trust what it observed before the pause. |
| **Passes**: cancel everything, then derive the work again from the journal and a survey | Chosen. It costs one survey of the fleet for each resume. |

Cancelling is only as safe as a crash if the cancelled requests cannot land later. Node steps have
IDs that the next pass repeats or tombstones, and `Driver.fence` waits for transactions in flight, so
every pass ends with it. `rollback` stops the pass and fences before it asks the cloud whether the
contract has committed; the journal alone cannot say, since the commit may lack its record.

## What went wrong

- **A silent host held the only slot.** The switch's intent shares a commit with the start of
  maintenance. If the node agent had stopped since its successors were prepared, the executor could
  not cancel that intent, so the host stayed in maintenance, and neither `defer` nor `rollback` could
  go on at a limit of 1. The pass that wrote an intent knows that it has not sent it: it now asks for
  the node's status first (1 ms), and abandons the host if that fails.
- **A release that exits after its start looked like a straggler.** The gate's query failed with
  `member_unreachable`, which ends by itself and restores nothing. The node agent's process list now
  decides: a component that is not serving is the release's fault.
- **Pauses would flap.** A stopped member counts as reachable for 5 s after its last heartbeat, so a
  pause lasts at least that long. A member that a pause names also loses its exemptions (being in
  maintenance, or on the release that is rolled back) until it returns.
- **A database failover silences every member.** Pausing on the first finding would turn each
  failover into a pause, and waiting for confirmation would start hosts while unsure. So the first
  finding stops admission, and only a confirmed one is journaled.
- **A drained canary has no guests**, so its soak proved nothing. Draining a second host onto it cost
  2.2% of the simulated 400-host drain. Creates prefer upgraded hosts, so the executor first waits up
  to 15 s for one.

## Time for one host

40 hosts, 900 guests, no tenant load, on 32 cores shared with other work (load average 13 to 29).
Medians over two upgrades and two rollbacks, timed around each call.

| In maintenance, in order | ms |
|---|---|
| Cordon | 8.0 |
| Read the host, for guests that arrived before the cordon | 5.2 |
| Node status | 1.0 |
| Switch of four components | 39.9 |
| Gate (its checks run concurrently) | 48.2 |
| Uncordon | 7.4 |
| Gap until the next host | 0.3 |

The journal adds one commit for each host: the previous host's outcome and end, and this host's start
and intent, go together. Starting the successors (419 ms) and the baseline (8 ms) happen ahead.

The guess for the slow gate was nftables. It was Nagle's algorithm: of three concurrent queries the
first took 2 ms and the others 47 ms, because asyncio sets `TCP_NODELAY` only on sockets created with
`IPPROTO_TCP`. Setting it on the node agent's listener, by itself, took gate and uncordon from 57-65 ms
to 24-42 ms (3 hosts, four operations each).

## Cost against the size of the fleet

Simulated handoff upgrades, process CPU time for each host with the simulator included, run
alternately: 1.24 and 1.76 ms at 400 hosts, 1.36 and 1.64 ms at 4,000. The health monitor asks only
for unreachable members; listing all of them every second would have made the total quadratic.
