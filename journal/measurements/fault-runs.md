# Fault runs

Every run of the independent promise check, failed ones too. Each ran alone on a virtual machine of
8 cores, except `machines`, which spanned ten. A seed fixes the faults and not the timing, so a seed
that passes after a fix is weak evidence for that fix; the tests named below are the strong one.

## Result

On commit `3fe1163`, `chaos-small.toml` passed seeds 1 to 30, and 14 other scenarios passed. The 29
reports that were kept (seed 4's was not copied; its run exited with 0) have 178,314 API requests and
3,665,336 pings. 13,911 pings were lost, all within a fault's recovery bound. The longest write outage
was 15.0 s, the longest leader takeover 3.6 s, and the longest handoff pause 15 ms.

**That was the second attempt.** The first, on `257caa0`, had 27 passes, one failure that led to a fix
(S12) and two invalid runs (U4); `majority-loss` failed there too (U5). Nothing was changed for U4 and
U5, so their later passes show only that they are intermittent, and `make chaos` can end with an
invalid seed on 8 cores.

`chaos.toml`, with 116 guests, has never passed on these machines (C1).

## Runs

Numbers are seeds of `chaos-small.toml`. Batches up to 7 ran on work in progress.

| Batch | Passed | Failed, invalid or stuck, with the cause |
|---|---|---|
| 1 | `smoke` twice | `chaos.toml` 1–30: 17 failed and 13 were stopped unfinished (C1) |
| 2 | 1, 3, 4, 6–8, 10, 12, 13, 15, 21, 23; `hold-rollback`, `leader-stopped`, both defective releases | 2, 20 (S1); 14 (S3); 22 (S4); 11, 17, 18 (C2); 5, 9, 16, 19 (C3); `reboot-control` (S4, S5); `majority-loss` (S7); `hold-finalize` (C4) |
| 3 | 2, 5, 9, 11, 14, 16–19, 25–30, 32–35; `failover`, `hold-finalize`, `leader-stopped`, `old-disk`, `reboot-all` | 20, 22 (S6); 24, 31 (S2); `majority-loss` (C5); `reboot-control` (U1) |
| 4 | 36–42, 44–46, 48, 49, 51–55 | 43 (S2); 47 (U2); 50 (C6); `machines` did not start (S10) |
| 5 | 20, 22, 24, 31, 56–62, 64, 66–68; `old-disk` | 43, 65 (C6); 63 (S8); `majority-loss` (S7); `machines` did not start (a wrong command) |
| 6 | | `machines` (U3) |
| 7 | 43, 47, 50, 63, 65, 69, 71–73, 75–78, 80, 81; `majority-loss` | 70 (S9); 74, 82 (C7); 79 (C8) |
| 8, `20617ef` | 70, 74, 79, 82–95; `machines` | |
| 9, `a058320` | 1–30, 101–115; `hold-rollback`, `hold-finalize`, `defective-release`, `defective-hypervisor`, `majority-loss`, `failover`, `old-disk`, `leader-stopped`, `reboot-all`, `crash`, `rollback`, `straggler`, the three `pause-*` | `chaos.toml` 1 and 2 lacked fast probes, and 3 had API timeouts; `handoff`, `drain` and `drain-limit-20` were stopped at 0% idle CPU (all C1) |
| 10, `1c2a4e2` | 201–230, which had never been run | |
| 11, `257caa0` | 1–10, 12–21, 23–29; `hold-rollback`, `hold-finalize`, `old-disk`, `reboot-all`, `failover`, `rollback`, `crash`, `straggler`, `network-agent-stopped`, the three `pause-*` | 30 (S12); 11 and 22 invalid (U4); `majority-loss` (U5) |
| 12, `3fe1163` | 1–30; the scenarios of batch 11, `majority-loss` included; `leader-stopped` | |
| 13, `07eaedc` | | `reboot-all` (S13); `majority-loss` (U5) |
| 14, work in progress | 301, 302; `network-node-partitioned` twice, `network-agent-stopped`, `majority-loss` twice, `reboot-all` ten times, and once at 75% | `reboot-all` once (S14) |
| 15, `952a2a4` | 303–309, 311, 312, 314; `failover`, `old-disk`, both `hold-*`, `crash`, `straggler`, `leader-stopped`, `rollback`, `defective-release` | 313 failed and 310 was invalid (U6) |
| 16, `a4cd0f6` | 315–326; the 17 named scenarios | |
| 17, `a1833d8` | 327–338; the 17 named scenarios | |
| 18, after `126bf7c` | 339; `crash`, `rollback`; 8 variants of `node-agent-killed` | |
| 19, `05dd8d5` | 340–347; 13 named scenarios; 16 variants of `node-agent-killed` | |
| 20, `c492171` | 348, 350–359; the 18 named scenarios | 349 (U7) |
| 21, `a58faba` | 360–371, 373–375 | 372 did not start: the machine's disk was full |
| 22, `5ea440b` | 376–387; 16 named scenarios | `reboot-all` (S16); `node-agent-killed` (S17) |
| 23, `4933e49` | 388–390; `crash`, `rollback`; 5 variants of `node-agent-killed` | 391 stuck (S18) |
| 24, `de7a29e` | 391, 392; `smoke`, `reboot-all`, `majority-loss`, `failover`, `rollback`, `node-agent-killed` and a variant | |

The named scenarios are those in `docs/guarantees.md` but for `chaos` and `machines`, with `rollback` and
the three `pause-*`. A variant of `node-agent-killed` draws other targets and delays for its 14 faults.

## Defects of the system

- **S1. Acknowledged commits were lost.** The primary's node booted with an old disk while its leader
  key still lived. Patroni "promoted self to leader because I had the session lock", and both standbys
  deleted their data to follow it. In seed 20 they never followed, and commits waited for ever. Now
  `start_patroni.sh` deletes the node's own key at boot and waits for another leader.
  Test: `old-disk.toml`.
- **S2. Such a node then never streamed.** Crash recovery wrote a checkpoint into the old timeline,
  before the fork point, where Patroni sees no divergence. A crashed primary's files are now moved
  aside once another node leads. That costs a full copy after each power loss of the primary.
- **S3. A member stayed registered for ever.** The node agent died between a handoff and the
  retirement of the predecessor. A restarted node agent now retires what exited (`node/retirements.py`).
- **S4. A switched host sent traffic to a drained or dead network node for 750 ms.** The idle
  successor's raw socket had collected its predecessor's ping replies. Test: `test_gateway_prober.py`.
- **S5. A control node's reboot reset client connections.** Its API was drained and its proxy was not.
  The proxy now answers the balancer with 404 and closes each connection after a response. The API also
  repeats a write whose commit a switchover left unconfirmed, under its key, for up to 3.5 s.
- **S6. A node that lost its disk in maintenance refused its switch for ever**, since an adopted step
  did not stage the bundle again. Only the seeds cover this.
- **S7. Refusals were slow in a long outage, and the retries then outlasted it by 35 s.** Each request
  waited 1.5 s for the silent nodes and held one of the proxy's connections. A wait of 0.1 s for each
  request was not enough: 16 connections then refuse only 160 a second. Callers now wait only in the
  first 0.1 s of each discovery.
- **S8. A rule change dropped a permitted packet**, once in about 100 runs. The lost ping was sent 7 ms
  after the change. The explanation that fits: a packet in flight at an nftables commit keeps the old
  rules but reads the new map, and finds the new chain empty. `test_rule_updates.py` fails with one
  transaction, and passes with the chain filled in an earlier one.
- **S9. A leader whose clock jumped back by 300 s soaked for that long.** Soaks and reboot timeouts now
  use the monotonic clock.
- **S10. No run could span machines**, because nothing started the evidence server.
- **S11. A guest created while a network node's agent was stopped had connections that stalled for 5.1
  and 7.1 s**, until that node's health addresses expired. C7 had hidden it. A host now sees a new
  guest only once every network node has confirmed its route, or after 8 s. The price: with a network
  node down, a guest boots 8 s later, where before only its status was late.
  `network-agent-stopped.toml` failed before the change and passed after it, one run each. Two
  variants then passed once each: a partition in place of the stop, and a power loss during a drain.
- **S12. A stopped leader kept the ledger's lock for as long as it was stopped**, 9.7 s in seed 30. Its
  successor won the lease after 3 s and could not fence, and no rule change was confirmed. The 2 s of
  `idle_in_transaction_session_timeout` were meant to bound this, but that timer starts only once the
  server reports that it is ready, and asyncpg prepares a statement without asking for that report.
  The logs show only the blocked locks; a client that stalls after a prepare reproduces them. Any
  service could stall there. After a lock timeout, a client now terminates the sessions of its user
  that have waited 1.5 s for their client inside a statement. Test: `test_stalled_clients.py`.
- **S13. A planned move of the primary left a write's outcome unknown**, and refused requests for 3.5 s.
  **S14. A rebooting node's etcd demoted the primary.** Both are in `switchover.md`.
- **S15. New guests' flows stalled in a network node that was cut from the management network**, which
  C7 had exempted. See `network-node-health.md`.
- **S16. The proxy refused 12 requests during a planned move of 1.5 s.** See `switchover.md`.
- **S17. A retirement and a restarted hypervisor's registration blocked each other** until the lock
  timeout: one held the old member's row and the other its heartbeat. The activation paused for 5.4 s.
  `retire_member` now deletes them in the registration's order. The first guess, a slow retry in the
  node agent, was wrong; PostgreSQL's log showed the two waits. Only the scenario covers this.
- **S18. A dead member stayed registered, and the upgrade paused for good.** A restarted hypervisor
  serves before it has registered, and was replaced 18 ms later. Its registration (transaction 4699) had
  passed the fence, and its retirement (4700) found no row to delete. Both now take a lock on the
  incarnation. Test: `test_retirement_removes_a_member_whose_registration_is_in_flight`.

## Changes to the checks

- **C1. A smaller scenario.** `chaos.toml` saturated 8 cores before any fault fired (seeds 2, 3, 8, 12,
  26): the 10 ms probes of 100 guests kept 24 hypervisors at up to 25% of a core each. It is unchanged.
  `chaos-small.toml` has the same hosts, API load, faults and limits, with 42 guests. **It is a lighter
  workload.** An overloaded machine also did not recover while the probes went on.
- **C2.** O1 and O2 took the old release on an old disk for a second switch. Each such return now
  permits exactly one more switch of that service, outside the order of roles.
- **C3.** A new leader acted before the observer's feed reconnected, so fast probes were missing. They
  now cover 100 guests through any fault of a control node. This only adds evidence.
- **C4.** `hold-finalize` called `finalize` 0.2 s after it stopped an agent, which still counted as
  reachable. It now waits 7 s.
- **C5.** The client gave up a create with an unknown outcome after 30 s, and its guest counted as one
  that nobody created. It now repeats such a write for 120 s; the 30 s limit of A1 is unchanged.
- **C6.** V2 chose the archived rows by `deleted_at`, which a skewed primary sets in the past. It now
  chooses the same rows by key.
- **C7.** A guest created while a network node was cut from the management network answered pings
  through the other node, and a connection through the first stalled for 11 s. Its time limits are now
  suspended until 5 s after that fault. **This was a new exemption**, until C9. The
  alternative, a node that withdraws when it hears no conductor, would withdraw every network node in
  a database outage.
- **C8.** A fault found its target powered off and never fired. Random faults now wait for it.
- **C9. Four allowances are removed.** C7's exemption is gone. A create's 60 s start late only when its
  host is stopped, off or partitioned, or half of the control nodes are down, and then at the fault's
  end. A fault of a network or storage node no longer excuses a late rule change. An unfinished create
  or migration at the end is excused only within a fault's recovery bound, not for 60 s more.
  `reboot-all` requires 99% again.
- **C10. G8 counted a deleted guest's 5 s until the end of the run**, which is 0.2 to 0.6 s after the
  rules are listed, and longer under load. They now end at the listing, so this check is more lenient
  by that time. One lab test had failed with the NAT entries of just-deleted guests. In eight short
  upgrades of eight, the network nodes still listed such entries, up to 2.1 s after the delete; in
  eight slow ones, none. That fits the predecessor's inactive generation, which stayed for up to 5 s
  and now stays for 3 s. **The failure itself was not reproduced**, with either delay.
- **C11. The client repeats a refused delete for 120 s.** See U5. `majority-loss` also got hosts of 64
  instead of 48 MiB. That was a lighter workload and not needed: the original passed 15 of 15 runs with
  the repeated deletes alone, and was restored.
- **C12. A low probe rate makes a run invalid.** Starved observers had probed at a quarter of the rate
  with no gap long enough to be reported. Two cores reach only 15 to 19 ms, so `tests/lab/test_runs.py`
  declares 20 ms below four cores. That is **a lighter load on such machines**.

The checker had no check of the 5 s takeover, and now has. Random faults had no full disk, clock skew,
storage power loss or one-way cut of a control node, rarely hit a control node, and never started
inside a handoff; that was changed before batch 1. Still unchecked are the items under "What is not
observed" in `docs/checker.md`, and that no step starts while a majority is gone, which follows only
from the commit before each effect.

## Second reading

A model that wrote none of these changes read every diff of the checker, the probes, the load and the
scenarios since the tag `baseline`, and the earlier ones for QEMU.

| Change | Finding |
|---|---|
| C1 | **Less strict**, and not restored: the heavier scenario has no passing run. `docs/guarantees.md` says so |
| C2 | Too wide: one lost disk also excused a second switch in every later operation, and took that service out of the order check for good. It now counts only in its own operation, with a test |
| C3 | Only adds probes; the stronger ones override it |
| C4 | The pause is still required. `finalize` within a heartbeat's lifetime of a stop is no longer tested |
| C5 | As strict. A1 still measures 30 s from the scheduled time, and A2 now knows the guest |
| C6 | As strict. The same rows are summed, and a lost or undeleted one changes the count |
| C7 | Too wide: it also covered a killed or stopped network agent, which the list above did not say, and faults of agents suspend nothing. That part is removed, and the defect behind it fixed (S11). **The rest was a loss of strictness**, for guests that start 7 s or more into the partition. The docs also claimed that such a guest stays `starting`; it is `running` after 8 s |
| C8 | As strict. A fault that never fires still makes the run invalid |
| U1 | **Less strict**: a failing scenario was relaxed and then removed. The miss was then listed in `docs/guarantees.md` |
| `morrow-mixed.toml` | **Lighter than first written**, with the same limits: 2 hosts in maintenance instead of 4, reboots of 1 s instead of 3 s, and its two faults moved apart |
| `example.toml` | Hosts of 320 instead of 256 MiB. It is an example, and with 256 MiB it correctly paused for capacity |
| The demo | **Lighter after two failures on 2 cores**: half the guests and load, and probes every 20 ms instead of 10 ms. Its limits are the same. It is no evidence for the promises; `smoke.toml` keeps the old load |
| O5 counts two QEMU processes of one guest on a host once | Right, as they map the same RAM. Process guests are counted as before |
| No fast probes are required of a migration that ends within 0.5 s of the guest's first reply | The skipped interval is empty, since probes start only then. Its stalls and work are still checked. A migration of a guest that has never answered goes unmeasured |
| The first connections open in batches | As strict. It precedes the warm-up, and every guest must still connect |
| The Nova test also waits for `BUILD` and `DELETED` to end | As strict: the same assertions and timeout, and a server stuck in either state fails the wait |
| The takeover check, the evidence of other machines, declared faults | Only add checks or evidence |

C7, U1 and the late start of A2's 60 s have since been undone (C9).

## Not fixed at the time

- **U1.** `reboot-control`, a copy of `reboot-all` with more load, first required 99% first-attempt
  success and then 95%, and reached 93.6%: a move of the primary refuses for up to 3.4 s, and it can
  move twice. The copy was removed, and `reboot-all` required 75% until S13 was fixed.
- **U2.** In seed 47 two rule changes took over 5 s, while two switches took 2.6 and 4.2 s instead of
  0.5 s. CPU starvation is likely, but was not recorded. The seed passed later, with no fix for this.
- **U3.** See below.
- **U4.** In seeds 11 and 22 the 10 ms probes came up to 140 and 80 ms apart during a network node's
  switch, with 1% and 8% of the CPU idle. The runs are invalid for missing evidence, and show no
  violation.
- **U5.** `majority-loss` paused for 12 s with `insufficient_capacity`, which it does not list. In the
  outage the client gave up five refused deletes, and ten retried creates then arrived together: guests
  held 232 MiB, and the five other hosts have 240, less the reserve. The pause was right, and nothing
  else was violated. The scenario had too little room for its own churn. It recurred in batch 13, again
  with five abandoned deletes, and led to C11.
- **U6.** In seed 313 two guests' pings took 275 and 332 ms while their host was in maintenance. No
  handoff was in progress: its node agent was stopped, and the switch was never sent. Seed 310 lacked
  fast probes. The machine had 42% and 31% of its CPU time stolen by its own host during those runs,
  against 2% idle at times. Neither seed was repeated.
- **U7.** In seed 349 a read was reset 21 ms after a control node's clock had jumped forward by 30 s. With
  60 such jumps at 400 requests/s, two of them failed three requests with `outcome_unknown`, within 5 ms;
  on `07eaedc`, three failed six. The explanation that fits: HAProxy 2.6 derives its timers from the wall
  clock, and misses a jump that comes while it is busy, so they all expire. It is not fixed, and the
  checker still reports it. It was [fixed later](../bugs/clock-steps.md).

## On ten machines

The lab's directory was on a file system that drops unsynced writes at a power loss. Neither run lost
an acknowledged API or disk write, or a ping.

| Faults | Disk writes | Requests | Result |
|---|---|---|---|
| Power loss of the primary, the leader, a node with both, and the storage node; then the last known primary and the storage node cut from all | 59,628 | 21,735 | G4 failed before the first fault: 289 ms on two guests. Guests of other hosts had the same round trips then, so the machines' link was congested by the probes |
| The primary and leader cut from the other control nodes and the storage node for 25 s; power loss of the storage node; then of all three control nodes at once | 61,624 | 20,130 | Pass |
