# Closing check

A model that had written none of the code reviewed the changes since `f3e38d8`, and ran the promise check on
`1c8e54e` and on `af9df5b`, which changes only one of the lab's faults. The promises are those of
[guarantees.md](../../docs/guarantees.md), and the eight-hour window (S2). **None of those runs violated a promise, and both runs at
Morrow's size passed. Two runs were invalid**, each through a defect of the lab, of which one is open.

Neither commit is the final source. `scenarios/drain.toml`, which this check did not run,
[then failed](../design/migration.md#real-time-threads-broke-a-whole-drain), and `71312c3` reverted the real-time migration threads.
[After the revert](#after-the-revert-61-of-62-passed-and-one-failed-a1), **31 of 31 runs passed on `71312c3`, and one of 31 failed A1 on `29f6a51`**, a
change on top of it that was adopted as `8c1a724`. The final source is that of `f9e24e1`, whose `src/` differs from `29f6a51`'s only by
`3d55e10`, which changes how libnftables' socket is found.

**The one run of `scenarios/morrow.toml` on `f9e24e1` failed G4**, alone on the 32-vCPU machine with 1.9 CPUs stolen: the checker found 109 pauses over 200 ms in the
handoffs of 6 of the 400 hosts, and 73 reasons to call the run invalid (72 probe gaps, and 99 of 8,997 guests without fast pings, against a limit of 1%).
The makespan was 70.6 s, the maintenance p50 104 ms, the handoff pause p50, p99 and max 8.4, 221 and 676 ms, and the API p99 120 ms against 14 ms before the upgrade;
none of 1,636,294 pings was lost, none of 46,575 requests was refused, and the separate script found no mismatch in 9,047 guests, 194,889 block reads and 117,315 returned records.
Steal time was 5 to 20% around those six handoffs, but one run cannot separate its effect from that of the changes since `af9df5b`, which passed twice with at most 0.4 CPUs stolen.

No run was repeated on the same source. The [third](#the-third-round), the [second](#the-second-round) and the
[first](#the-first-round) round follow this one, and earlier runs are in [fault-runs.md](fault-runs.md).

## After the revert: 61 of 62 passed, and one failed A1

Seeds 1 to 30 of `chaos-small.toml`, and `reboot-all.toml`, ran once on each commit, each alone on a virtual machine of 8 cores.
`29f6a51` adds `_forward_burst`, which keeps the GIL. No run's mean steal time was over 10%. The two commits ran
on different machines, so the pauses do not compare them.

| | `71312c3` | `29f6a51` |
|---|---|---|
| Passed; failed; invalid | 31; 0; 0 | 30; **1** (seed 9, F17); 0 |
| API requests | 183,900 | 183,693 |
| Pings; those lost, all within a fault's recovery bound | 4,570,802; 29,887 | 4,688,361; 27,763 |
| Longest handoff pause; migration pause | 57 ms; 78 ms | 21 ms; 104 ms |
| Longest write outage; leader takeover | 12.4 s; 3.7 s | 11.4 s; 3.5 s |
| Required probes that were missing | 0 of 8,127 | 0 of 8,095 |
| The separate script: guests; block reads; returned records | 2,143; 174,296; 193,968 | 2,142; 174,237; 192,688 |
| Its mismatches | 0 | 0 |

Not run on either commit: the other named scenarios and `morrow.toml`. These runs do not contradict `drain.toml`'s failure of G4:
the same seeds and `reboot-all` also passed with the real-time threads.

- **F17, open. On saturated CPUs, the restart of a killed primary can exceed A1's 5 s.** In seed 9 no write succeeded for 5.02 s after
  the postmaster's SIGKILL. Patroni noticed after 0.7 s, and took 2.0 s more to start the process. PostgreSQL logged its first line 1.0 s later
  and recovered in 0.7 s, and the first write succeeded after another 0.6 s. Meanwhile 2 to 6% of the CPU was idle, 2 to 4% was stolen, and 30 to 52 tasks
  were runnable. Clients that searched for the primary added load, with 170 rejected write probes on one standby; their share was not measured.
  The forwarder is not on this path, so `71312c3` is presumably as exposed. The 11 other runs that killed PostgreSQL had outages of 1.9 to 3.3 s.
- **The revert is complete.** Only QEMU's separate change distinguishes its files from those before `d089627`. The three deleted tests covered only
  the removed code. No remaining test, scenario or check changed in either commit.
- **`_forward_burst` neither lost nor duplicated a packet.** It keeps the order of the read, the write and the slot's single store. A forwarder with 20 backlogged
  paths between real TUNs was killed 1,000 times, and `recover_packet` ran after each kill. At least 920 kills were within a burst, 448 of them after a read and 469 after
  an unrecorded write. All 2,560,000 packets arrived once and in order. As controls, 200 kills without the recovery lost 94 packets, and 200 that ignored the write count duplicated 118.
- No test in the repository kills the hypervisor within `_forward_burst`: the tests' hooks wrap `os.readv` and `os.write`, which it does not call.
  A failed write drops its packet as before, but is no longer logged.

## Under faults: 79 of 81 passed, and two were invalid

Seeds 1 to 30 of `chaos-small.toml`, which is `make chaos`, the third round's 20 named scenarios, and
`drain-mixed.toml`. Each run was alone on a virtual machine of 8 cores. No run's mean steal time was over 10%.

| | Seeds, `1c8e54e` | Named scenarios, `1c8e54e` | `drain-mixed`, `1c8e54e` | Seeds, `af9df5b` |
|---|---|---|---|---|
| Passed; failed; invalid | 29; 0; **1** (seed 17, F13) | 20; 0; 0 | 0; 0; **1** (F14) | 30; 0; 0 |
| API requests | 185,012 | 116,195 | 2,736 | 178,055 |
| Pings; those lost, all within a fault's recovery bound | 4,669,550; 30,694 | 1,148,213; 15,726 | 113,874; 0 | 4,418,122; 32,166 |
| Longest handoff pause | 74 ms | 20 ms | 8 ms | 28 ms |
| Longest migration pause | 97 ms | 105 ms | 162 ms | 114 ms |
| Longest write outage | 12.1 s | 43.3 s, with two control nodes off for 40 s | None | 12.6 s |
| Longest leader takeover | 3.5 s | 3.2 s | None | 3.5 s |
| Required probes that were missing, in handoffs and network nodes' maintenance | 0 of 7,974 | 16 of 5,496 | 6 | 1 of 7,961 |

The second round's separate script, which uses none of the checks, read all 81 histories. The counts are those of the
80 without `drain-mixed`.

| Promise | Evidence | Mismatches |
|---|---|---|
| G1, G6 | The nonces, counters and connections of 4,990 guests | 0 |
| G2 | 89,109 page reads, and 6,467 checks of all pages | 0 |
| G3 | 411,444 block reads, after 177,926 acknowledged writes | 0 |
| G8 | 811,657 probes of a denied port | 0 |
| A2, A3 | 65,988 updates; 514,351 returned records, each against every earlier reply | 0 |

The V and O promises and the time limits under faults rest on the checker alone. Not run: `chaos.toml`,
`machines.toml`, `handoff.toml`, QEMU, OpenStack, the upgrades that reboot 400 hosts, and the named scenarios on `af9df5b`.

## At Morrow's size: two of two passed

`hitless lab run scenarios/morrow.toml` ran twice in a row on `af9df5b`, alone on the 32-vCPU machine.
`python -m benchmarks.cpu_stalls --limit-ms 120` ran beside each.

| Run | 1 | 2 |
|---|---|---|
| Result | Pass | Pass |
| Makespan, s | 39.4 | 43.3 |
| Handoff pause p50, p99, max, ms | 5.0, 18.7, 35.8 | 5.7, 21.7, 60.0 |
| Host in maintenance p50, p99, max, ms | 65, 170, 823 | 76, 176, 305 |
| Pings; lost | 1,046,888; 0 | 1,110,759; 0 |
| Requests; refused | 30,585; 0 | 32,678; 0 |
| API p99; before the upgrade, ms | 46; 17 | 58; 14 |
| Guests in a handoff; those that lacked clock samples; disk reads | 9,002; 18; 1 | 9,001; 6; 0 |
| CPUs busy, idle, stolen | 25.0, 6.9, 0.1 | 24.9, 6.7, 0.4 |
| Stalls of a CPU | 0 | One of 314 ms, while the lab stopped |

The separate script found no mismatch in 18,061 guests, 277,104 block reads, 126,135 page reads and 163,431 returned
records. Each run ended with all 1,615 services on release 2. One ping in each took over 200 ms (214 and 256 ms), 2 s
after the upgrade had ended, during the final checks of every guest's memory and disk.

No CPU stalled during either upgrade, and little time was stolen. So these runs do not show that the third round's failures, which came with
stalls and stolen time, cannot recur.

## The new promises

These runs were on `1c8e54e`, on 8 cores. All but `crash` and `smoke` used scenarios written for this review. Every `lab run` passed,
and the separate script found no mismatch in its history.

| The documents now promise | Test from outside | Result |
|---|---|---|
| A killed hypervisor loses no packet, unless the guest is moving | 30 guests on 3 hosts, a ping to each every 5 ms, and 90 kills in each run. Seeds 901 to 903 | **0 of 3,798,810 pings lost in 270 kills.** The longest took 463 ms |
| | The same on `f3e38d8`, seeds 901 and 902, to show that the test detects the loss | 4 of 2,527,468 lost in 180 kills, each sent within 0.2 ms of a kill |
| Nor does a killed successor | The new hypervisor was killed 0 to 40 ms after each of 16 switches began. Seeds 901 and 902 | 0 of 23,034 lost in 32 kills, 11 of them while the predecessor still ran. The longest took 164 ms. So few pings are weak evidence |
| A hung primary fails over as quickly as a lost one | PostgreSQL was stopped three times for 30 s, at 500 requests/s. Seed 901 | The primary's own detector revoked each lease. The longest write outage was 10.8 s, and none of 80,200 requests broke A1 |
| A prepared standby takes over within 5 s | `crash`, seeds 901 and 902 | At most 1.6 s, but no standby took over (F15). In the 80 runs above, 11 had a takeover of at least 2.5 s, as after a lease's expiry, and the longest took 3.5 s |
| A network node audits within 15 s, though no longer after each change | `smoke` without load. Both network nodes' guest routes were deleted four times, and their inbound maps flushed four times | Pings stopped each time. Both nodes were repaired after 8.0 to 13.0 s, and pings passed again |

Not tested: duplicates of a packet, which the lab does not count; packets of QEMU guests; a starved primary, which
must keep its lease; a takeover on a saturated machine; the CLI's total of 300 s; the migrations' CPU budget, and QEMU's nice value.

## Review of the changes

The changes to the product were read for a wrong result, a lost write, a hang and a leak, and none was found.

- **F13. A fault's injection could delay the fast probes.** In seed 17 they began 177 ms after a host's maintenance was
  announced, when the migration of its 4 MiB guest had ended. Meanwhile the lab searched `/proc` for the database's connections,
  in the event loop that also starts the probes. Other pings and the API load were on time; no trace was taken.
  Since `af9df5b` that search is in a thread, but the search for a fault's process is not. A seed does not fix the timing, so
  seed 17's later pass is weak evidence.
- **F14, open. The network sample can include guests that are too new for a peer's pings.** In `drain-mixed`, 3 of the 100 were under 3 s old and got
  no prober, while the checker expected 100, since the cloud had that many older guests. It needs over 100 guests, and
  can only make a run invalid.
- **F15, open. With idle CPUs, `crash` does not test a standby.** In all 20 takeovers of seeds 901 and 902, the killed server restarted and took
  its own lease back. `leader-stopped` and the seeds' faults do make a standby take over.
- **F16, open. The checker does not enforce the promise of no lost packet.** It still excuses a host's pings for 5 s after its hypervisor is
  killed, so the two runs of `f3e38d8` passed. The tests in `tests/hypervisor` do enforce it.
- `GuestRecord` has a new required field under the same version, so an earlier build's hypervisor cannot hand off to
  this one. The changelog says to deploy again.

No test, probe or check became less strict. The scenarios and the checker's rules and limits did not change.

| Change | Finding |
|---|---|
| The tests of a hypervisor's and a successor's death | Stricter: they allow no loss, and no longer pause the pings or the forwarder. New ones kill after each of an echo's four system calls |
| A guest's first fast ping is sent at once | As strict: one more real ping |
| The search for connections to reset is in a thread | As strict: the same connections are reset |
| The tests of the election, the client and the failure detector | As strict. Their assertions follow the new interfaces, and the others are new |
| The test that a starved postmaster is not hung | Its samples are scripted. Real starvation was only [tried by the change's author](../design/failover.md#a-hung-primary) |
| A network node's audit | A weaker product promise, and documented: a damaged route can now remain for 15 s, where any change used to cause an audit within 3 s |

## The third round

A model that had written none of the code reviewed the changes since `bd9681b`, and ran the promise check on
`c364365`, that round's final source. The promises are those of [guarantees.md](../../docs/guarantees.md), and the
eight-hour window (S2). No run had a wrong result or a lost write. **Time limits were broken in 1 of the 50
runs under faults, and in 3 of the 6 runs at Morrow's size.** No failed run was repeated. The
[second](#the-second-round) and the [first](#the-first-round) round follow this one, and earlier runs are in
[fault-runs.md](fault-runs.md).

### Under faults: `crash` failed O1

Seeds 1 to 30 of `chaos-small.toml`, which is `make chaos`, and the second round's 20 named scenarios. Each ran
once, alone on a virtual machine of 8 cores. No run's mean steal time was over 9%.

| | Seeds | Named scenarios |
|---|---|---|
| Passed; failed; invalid | 30; 0; 0 | 19; **1**; 0 |
| API requests | 188,474 | 118,537 |
| Pings; those lost, all within a fault's recovery bound | 4,588,731; 31,844 | 1,385,282; 13,521 |
| Longest handoff pause | 59 ms | 68 ms |
| Longest migration pause | 80 ms | 73 ms |
| Longest write outage | 18.4 s | 44.2 s, with two control nodes off for 40 s |
| Longest leader takeover | 3.5 s | **5.3 s** |
| Required probes that were missing | 0 of 8,027 | 9 of 5,491 |

In `crash`, no leader answered for 5.3 s after the fourth of ten kills; O1 allows 5 s. Another server took the
lease after 3.0 s, and its first answer came 2.4 s later. Meanwhile 1 to 4% of the CPU was idle, none was stolen,
and 42 to 88 tasks were runnable. The upgrade took 39 s, against 13 to 20 s in four earlier runs on other machines.

The changes did not cause it: two runs of `bd9681b` on the same machine also failed O1, with 5.04 and 5.11 s.
The lease leaves 2 s to load the journal, fence and answer, which a saturated machine can exceed. That was
[shortened later](../design/leader-election.md#takeovers-on-a-saturated-machine).

The second round's separate script, which uses none of the checks, read all 50 histories:

| Promise | Evidence | Mismatches |
|---|---|---|
| G1, G6 | The nonces, counters and connections of 2,943 guests | 0 |
| G2 | 52,756 page reads, and 3,814 checks of all pages | 0 |
| G3 | 254,942 block reads, after 104,661 acknowledged writes | 0 |
| G8 | 459,751 probes of a denied port | 0 |
| A2, A3 | 42,719 updates; 334,432 returned records, each against every earlier reply | 0 |

The V and O promises and the time limits under faults rest on the checker alone. Not run: `chaos.toml`,
`machines.toml`, `handoff.toml`, QEMU, OpenStack, and the upgrades that reboot 400 hosts.

### At Morrow's size: three of six passed

`hitless lab run scenarios/morrow.toml` ran six times in a row on a separate machine of 32 vCPUs. The odd runs
were on `5405b9f`, which has the same source. `python -m benchmarks.cpu_stalls --limit-ms 120` ran beside each.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Result | **Fail**: A1, G4, G5 | Pass | **Fail**: G4 | **Fail**: G4 | Pass | Pass |
| Makespan, s | 111.1 | 30.3 | 32.9 | 35.8 | 34.9 | 34.2 |
| Handoff pause p50, p99, max, ms | 13, 141, 1,904 | 5, 17, 24 | 4, 17, 120 | 5, 21, 642 | 5, 16, 22 | 5, 17, 31 |
| Host in maintenance p50, p99, ms | 148, 629 | 57, 177 | 55, 245 | 60, 332 | 63, 205 | 61, 202 |
| Pings | 2,298,896 | 869,745 | 908,246 | 961,598 | 967,653 | 973,274 |
| Pings lost, with those between guests | 6,206 | 0 | 0 | 0 | 0 | 0 |
| Longest ping from outside, any guest, ms | 2,432 | 168 | 462 | 548 | 236 | 213 |
| Requests; refused | 67,416; 13 | 25,667; 0 | 26,988; 0 | 28,511; 0 | 28,271; 0 | 27,607; 0 |
| API p99; before the upgrade, ms | 3,680; 159 | 38; 12 | 347; 32 | 350; 12 | 40; 19 | 36; 20 |
| CPUs busy, idle, stolen | 23.3, 4.5, 3.9 | 23.0, 7.4, 0.1 | 22.3, 8.1, 0.1 | 23.0, 7.3, 0.2 | 23.8, 6.5, 0.2 | 23.7, 6.6, 0.1 |
| Stalls of a CPU; the longest, ms | 109; 1,075 | 0 | 34; 202 | 64; 257 | 0 | 1; 140 |

- **Run 1** lost 12% of its CPU time to the physical host. Its first lost ping was at 41.6 s, with no stall of a CPU
  within 2 s. An update of 110.3 s ended with `outcome_unknown`, and at 112 s at least nine CPUs stalled together
  for 1.06 s.
- **Runs 3 and 4** each failed within a second of a stall of at least 13 CPUs together, of about 190 and 225 ms. A
  thread of the highest priority did not run on them, so no priority of the product's could help. In run 3 another
  guest's pings waited 464 ms, which the row of handoff pauses does not show. In run 4 the first finding is
  dated 0.5 s before the stall.
- **The cause of those stalls is not known.** Almost no time was stolen. They can be the physical host's or this
  kernel's, and the upgrade's own system calls are not ruled out as their trigger. The longest pauses were over twice
  as long as the stalls.
- Runs 1 and 4 also lacked required probes, such as the fast pings of 176 of 9,003 guests in run 4.
- Runs 5 and 6 had three pings and one ping of over 200 ms, which the checker attributes to no handoff.

So G4 still does not hold reliably with 400 hosts on one machine. A shortened form of the separate script found no
mismatch in the six runs' 54,186 guests, 871,600 block reads, 409,235 page reads and 528,683 returned records. Each run
ended with all 1,615 services on release 2.

### Review of the changes

The changes can touch G4 and G5 (the hypervisor's threads and its launcher), G2 and G7 (the throttled scan of dirty
pages), A2 (deletes), O1 (the operator's client, and SIGINT in the node agent), and the evidence for G1, V3 and S1 (the
process watcher). They were read for a wrong result, a lost write, a hang and a leak, and none was found. A migration's
threads are not real-time, so its scans do not sleep.

- **F9. The launcher delayed the guests of a hypervisor with one CPU.** It kept the event loop's priority until the
  event loop lowered it, and the event loop could not preempt it. Since `8f45b73` it starts through `chrt`. The longest
  ping of another guest during each of three creates was 41, 23 and 44 ms before, and 3, 5 and 4 ms after. With two CPUs
  it was 2 ms in both cases.
- **F10. Two fault tests had become less strict** in `42d5e36`. They killed a hypervisor only between packets, so nothing
  checked the documented loss of at most one. `aa6ce2a` adds the original timing with that bound. In 24 more kills at
  random instants, under a ping every 2 ms to each of four guests, none was lost.
- **F11. A successor that dies after taking the token can lose one ping**, which the old test had shown in 7 of 120 runs.
  That breaks G5 for a successor's fault. It was documented at first, and has been [fixed](../design/hypervisor-handoff.md#the-packet-in-a-killed-hypervisor) since; the tests allow no loss again.
- **F12.** The tests' port blocks divided by zero if the ephemeral range began at 1024. Fixed in `aa6ce2a`.
- The operator's client has no overall timeout while leaders keep changing, as its docstring says.

The scenarios and the checker's rules and limits did not change.

| Change | Finding |
|---|---|
| The two tests of a hypervisor's death | **Less strict** in `42d5e36` (F10). Now as strict as the documented bound. With pings in flight they allow one loss for each kill, where they allowed none |
| The watcher compares inodes, and has no timeout | Stricter: it finds reused PIDs and slow starts. **Less sensitive** for a process that executes its program at an age of up to 5 s, which it can now see 10% of that age later |
| The watcher is real-time, on the probes' CPUs | Stricter, as its longest delay is added to the checker's tolerance. That delay was at most 0.5 s, and 1.1 s in run 1 |
| Network nodes have the control nodes' CPUs | The same limits, load and probes. **An easier placement** for those nodes, chosen after the second round's failure of O4, and a harder one for the API. It is justified, since they are separate machines in production |
| The launcher has the guests' CPUs | As strict: the guests get more competition |
| The probes' parent sets their priority, and their volume reads use one real-time thread | As strict. The probes and their priority are the same |
| `test_broken_cloud.py` takes the oldest process | As strict. No assertion changed, and the kill now hits the serving process |
| One fault at a time looks up the leader | As strict, and a fault that used to miss now fires |
| The monitoring fixture waits for the monitor; the tests' ports; `run_program` | As strict. No assertion changed |

## The second round

A model that had written none of the product ran the promise check after the last fixes, and reviewed the
changes since `1182a64`. The promises are those of [guarantees.md](../../docs/guarantees.md), and the
eight-hour window (S2). The review found one loss of acknowledged commits and one weakened check; both
are fixed. The runs under faults then passed. **The run at Morrow's size kept every guest and API promise,
and failed O4** by one pause without a fault. The [first round](#the-first-round) follows this one.

### Runs under faults

Seeds 1 to 30 of `chaos-small.toml`, which is `make chaos`, and 20 named scenarios: the first round's 18,
`clock-steps` and `patroni-stopped`. Each ran once on each source, alone on a virtual machine of 8 cores. No
run's mean steal time was over 10%.

| Source | Runs | Attempted | Passed | Failed | Invalid |
|---|---|---|---|---|---|
| `8107682` | Seeds | 30 | 26 | 0 | 4 (seeds 11, 16, 22 and 26; F7) |
| `8107682` | Named scenarios | 20 | 20 | 0 | 0 |
| `f649c12` with real-time probes, as an experiment | Seeds | 30 | 30 | 0 | 0, but see F8 |
| `e7c4474`, after the fixes of F4 to F8 | Seeds | 30 | 30 | 0 | 0 |
| `e7c4474` | Named scenarios | 20 | 20 | 0 | 0 |
| **`9ccf8ca`, that round's final source** | Seeds | 30 | 30 | 0 | 0 |
| **`9ccf8ca`** | Named scenarios | 20 | 20 | 0 | 0 |

| On `9ccf8ca` | Seeds | Named scenarios |
|---|---|---|
| API requests | 175,000 | 114,402 |
| Pings; those lost, all within a fault's recovery bound | 4,313,566; 28,722 | 1,146,992; 16,306 |
| Longest handoff pause | 18 ms | 173 ms ([below](#what-remains)) |
| Longest migration pause | 92 ms | 39 ms |
| Longest write outage | 13.5 s | 44.5 s, with two control nodes off for 40 s |
| Longest leader takeover | 3.4 s | 3.5 s |
| Required probes that were missing | 0 of 8,011 | 16 of 5,597 |

A separate script, which uses none of the checks, compared those 50 histories with the promises that no fault
suspends. It reports a stale block and stale API reads that are inserted into a history.

| Promise | Evidence | Mismatches |
|---|---|---|
| G1, G6 | The nonces, counters and connections of 2,873 guests | 0 |
| G2 | 49,002 page reads, and 3,734 checks of all pages | 0 |
| G3 | 226,427 block reads, after 97,242 acknowledged writes | 0 |
| G8 | 430,078 probes of a denied port | 0 |
| A2, A3 | 40,460 updates; 315,174 returned records, each against every earlier reply | 0 |

The V and O promises and the time limits under faults rest on the checker alone. Not run: `chaos.toml`,
`machines.toml`, `handoff.toml`, QEMU, OpenStack, and the upgrades that reboot 400 hosts.

### At Morrow's size: failed O4

`hitless lab run scenarios/morrow.toml` ran once on `f1ad69c`, which has the source of `9ccf8ca`, alone on the
32-vCPU machine. **It failed O4**, which permits no pause in a run without faults, and was not repeated. It
had no other violation, and enough evidence.

23 s into the upgrade, network-2's agent did not answer its node agent's ping in 2 s. The upgrade paused for
5.9 s, resumed by itself, and switched that node at the second attempt. The agent was neither restarted nor
dead. The switches of network-1 and network-5 took 11.7 and 5.9 s, and the network nodes' phase 34 s.

The explanation that fits is a lack of CPU; no scheduler trace was taken. In that phase about 5% of the CPU was
idle, 3 to 7% was stolen, and 80 to 700 tasks were runnable. Network nodes have normal priority, and may
run on the 16 CPUs of the real-time hypervisors and probes, where guests [used to wait](cpu-scheduling.md).
The pause is the right reaction to a silent agent, but a run with 400 hosts on one machine does not pass reliably.

| Measure | Result |
|---|---|
| Makespan | 109.1 s |
| Host in maintenance | p50 152 ms, p99 711 ms |
| Handoff pause | p50 12 ms, p99 75 ms, max 154 ms |
| Pings lost | 0 of 2,983,247 |
| Requests refused | 0 of 66,134 |
| API p99 | 110 ms; 54 ms before the upgrade |
| Of 8,994 guests in a handoff, those that lacked fast pings; a peer; clock samples | 22; 5; 19 |

The separate scripts found:

| Evidence | Recorded |
|---|---|
| API load during the upgrade | 501.5 requests a second, and 27.5 creates a minute |
| Longest delays in a guest's own host's maintenance | A ping 96 ms, a disk read 135 ms, a write 35 ms, and 77 ms between two pings |
| Longest delays at other times | A ping 362 ms, against 53 ms before the upgrade, and a disk read 259 ms |
| Mismatches in 263,329 block reads, 130,414 page reads, 9,063 memory checks and 166,134 returned records | 0 |
| Second nonces, broken connections and answered denied probes, of 9,064 guests | 0 |
| Hosts in maintenance; services at the end | 1; all 1,615 on release 2 |

507 pings of 64 guests took over 200 ms, all in the network nodes' phase. G4 holds only because none of those
guests' hosts was in maintenance at that moment, so it has little margin on this machine.

### Defects found

- **F4. Acknowledged commits were lost** (A2). The fence exempted the member that etcd recorded as the last
  primary. After a switchover, the successor's Patroni was stopped before it had recorded itself, and the
  other standby was cut from etcd during the next election. The predecessor won it and was promoted
  unfenced, and 91 of 100 commits were lost, at the first attempt. [Fixed](../design/failover.md) in `9f8ed1d`. Test:
  the second in `tests/lab/test_live_primary.py`.
- **F5. The check of the network sample had become weaker** in `64e2bb4`. One maintenance may lack probes
  if it has at most half of the guests, so a network node's whole maintenance could pass without a fast
  ping. The earlier checker called that invalid. Fixed in `fb098c5`: each needs half of its sample.
- **F6. A map that was read back right after a large commit could differ from the kernel's.** 16 of 160
  dumps of 9,000 or 18,000 elements had duplicates, and 15 of them lacked as many elements. libnftables gave
  wrong contents in 4 of 30. The explanation that fits is a resizing of the hash table during the dump. The
  effect was a false mismatch, and a retry. With `75b05bf`, 0 of 160 reads were wrong.
- **F7. The probes lacked CPU on 8 cores.** During the handoffs they missed ticks, with gaps of up to 40 ms
  and mean intervals of up to 23 ms, and the stricter checker rightly voided four seeds. Since `e7c4474`
  they are real-time from 8 CPUs on. No limit changed.
- **F8. One network node's maintenance had almost no fast pings** in seeds 2, 9 and 18, which F5 had hidden.
  It was a second upgrade, which no step announces. Since `e7c4474` the sample is probed from the moment
  that a network node loses its disk, and no seed lacks a probe.

The fixes of F7 and F8 were written by this review. They add probes and change no check.

### Changes to the checks

| Change | Finding |
|---|---|
| `morrow.toml` with real-time guests | **Less strict, and withdrawn.** No work of the upgrade at normal priority could delay such a guest, and the setting was only for trusted guests, which Morrow's are not |
| A crowded lab's guests have [other CPUs](cpu-scheduling.md) than its hypervisors and probes | As strict in its limits, load, seed and probes: the scenario's file is that of `1182a64`. Guests still compete with agents and warm-ups. The earlier layout broke 200 ms with no upgrade running, by its author's measurements, which this review did not repeat. **It no longer shows** a guest that waits behind its own hypervisor, which is the default, or storage that lacks CPU |
| What shows that default | Every lab with under four hosts for each CPU, and `handoff_pause --busy`. Two upgrades of 3 hosts with 22 guests each passed on 8 cores, once on `8107682` and three times on `e7c4474`, with pauses of at most 25 ms. Nothing shows it at 400 hosts |
| The probes' priority is the forwarders', not above them | As strict. A late probe leaves a gap, which is charged to the guest |
| Gaps are charged to the guest, and each kind of probe is required | Stricter, but for F5. One host's maintenance may still lack a kind of probe, and a mean interval of 15 ms counts as 100 Hz |
| No peer is required for a new guest, or for 0.15 s after its prober's delete; a prober's own pause is excluded | Right. The pings from outside still bound each pause |
| The work counter | Stricter: it never credits more than before. Stalls that are too short to count as one are still credited |
| A network node reads its maps through netlink | The same comparison. It skips only the elements of other generations, which it deletes by name |

### What remains

`database/`, `server/election.py`, `server/store.py` and the realm of the overlay's rule were read for a wrong
result or a lost write, and only F4 was found. Of these, the first two were observed.

- In `node-agent-killed`, a successor was killed just after it had taken over. That is a hypervisor's
  restart, and paused two guests for 173 ms. Such a restart has taken 207 ms,
  so that timing can break G4.
- In the same scenario, on `e7c4474` and on `9ccf8ca`, 8 guests in one maintenance lacked a peer and clock
  samples. On the former, their host came right after one whose switch had been repeated.
- A disk write that stalls in a handoff is no violation, and no read is sent behind it. Only the reads of the
  host's other guests would show the stall.
- The fence verifies the host name in a member's certificate, and Patroni's `verify-ca` does not. A certificate
  without the node's address would block each failover. Those of the deployment guide have it.
- The operator's client renews its 45 s only after a request that lasted as long. So it gives up at once on
  a second failover that comes 45 s after the first, but less than that after the repeated request.

## The first round

A model that had written none of the product ran the promise check after the last fixes, and reviewed the
changes since `07eaedc`. The runs under faults passed, and the run at Morrow's size failed G4.
Earlier runs are in [fault-runs.md](fault-runs.md). The promises are those of
[guarantees.md](../../docs/guarantees.md), and the eight-hour window (S2).

### Runs under faults

The runs of `make chaos`, which are seeds 1 to 30 of `chaos-small.toml`, and the 18 named scenarios.
Each ran once on each commit, alone on a virtual machine of 8 cores. No run's mean steal time was over 8%.

| Commit | Runs | Attempted | Passed | Failed | Invalid |
|---|---|---|---|---|---|
| `4933e49` | Seeds 1 to 30 | 30 | 29 | 1 (seed 12, F1) | 0 |
| `4933e49` | Named scenarios | 18 | 18 | 0 | 0 |
| `a64c610`, after the fixes of F1, F2, S17 and S18 | Seeds 1 to 30 | 30 | 30 | 0 | 0 |
| `a64c610` | Named scenarios | 18 | 18 | 0 | 0 |
| `a64c610` | `majority-loss` with hosts of 48 MiB (F3) | 15 | 15 | 0 | 0 |

The 30 seeds on `a64c610` fired 240 faults under 174,413 API requests, 74,779 disk writes and 3,575,445
pings. 22,123 pings were lost, all within a fault's recovery bound. The longest handoff pause was 18 ms,
migration pause 70 ms, write outage 13.8 s and leader takeover 3.6 s.

A seed does not fix the timing, so seed 12's later pass is weak evidence; its test is the strong one.
Not run: `chaos.toml`, `machines.toml`, QEMU, OpenStack, and the upgrades that reboot 400 hosts. The
forward clock jump that can break A1 (U7) is still open, and did not show in these runs.

### At Morrow's size: failed

`hitless lab run scenarios/morrow.toml` ran once on `809e68b`, which has the source of `a64c610`, alone on
the 32-vCPU machine. **It failed G4**, and was not repeated. It had no other violation and no missing
evidence.

70 guests on 12 of the 400 hosts were paused for 200 to 383 ms: 55 by their pings, 9 by a disk read and 6
by another guest's pings. All were between 13 and 34 s into the upgrade, after the network nodes' phase.
The explanation that fits is the machine's saturation. At that time 4 to 10% of the CPU was idle, 6 to
10% was stolen, and 127 to 489 tasks were runnable. Guests of the other hosts had pings of up to 265 ms
and disk reads of up to 335 ms, against 31 and 25 ms before the upgrade. The node agents timed those 12
handoffs at 5 to 40 ms, which is no evidence of a pass. The upgrade's own warm-ups are part of that
load. So G4 does not hold reliably with 400 hosts on one machine.

| Measure | Result |
|---|---|
| Makespan | 81.5 s |
| Host in maintenance | p50 144 ms, p99 558 ms |
| Handoff pause | p50 16 ms, p99 178 ms, max 383 ms |
| Pings lost | 0 of 1,953,173 |
| Requests refused | 0 of 51,769 |
| API p99 | 167 ms; 29 ms before the upgrade |

A separate script, which uses none of the checks, compared the record with the scenario:

| Evidence | Expected | Recorded |
|---|---|---|
| API load during the upgrade | 500 a second, 30 creates a minute | 499.6, and 27.4 (37 creates) |
| Disk writes of a guest | 0.1 a second | 0.0999 |
| Pings of each guest | Every 1 s | The longest gap of 9,053 guests is 1.3 s |
| Pings in a host's maintenance | Every 10 ms | Of 8,996 guests, the mean interval is 9.9 ms at the median and 14.5 ms at most. 332 had a gap over 25 ms, the longest 155 ms |
| Other probes in that maintenance | For each guest | All had a peer's pings and disk reads; 88 lacked clock samples for some or all of it |
| Guests at 80 Hz or more in each network node's maintenance | 100 | 100 to 123, on 5 or 6 hosts, each with a peer |
| Nonces and processes of a guest | One each | One each, and a memory check without a wrong page |
| Blocks read through the guest or from storage | The last acknowledged write | No mismatch in 214,283 reads |
| Rule changes | Applied within 5 s | 187, each in effect, within 0.9 s |
| Hosts in maintenance; services at the end | 1; release 2 | 1; all 1,615 on release 2 |

### Defects found

- **F1. The API showed a rule change as applied while packets still passed the old rules** (G8). In seed
  12, with 1% steal time, a migration's source was cut from the management network from 17.5 to 20.3 s.
  The rules changed at 17.8 s, and the guest switched over at 21.10 s. At 21.16 s the API showed them as
  applied, and a probe was dropped. At the switchover the destination's revision became the applied one,
  but packets enter through the source until every network node has the new route. A removed rule would
  likewise have admitted denied traffic. The defect dates from `88a21a0`, and a test asserted it. Fixed
  in `4d30746`. Test: `test_rules_are_not_applied_while_an_outdated_source_forwards`, which fails
  without the fix.
- **F2. G7's work counter had become less strict** in `337aaa7`. It credited the running time and a whole
  interval for each stall, so a guest that ran 38% of the time passed the limit of 50%. Fixed in
  `2da628e`. The table has a busy guest that was stopped once in each 50 ms, as the throttle does, for
  1.5 s each. The counter still overstates by up to one interval for each stall, as it always did. That
  was [fixed and tested later](../design/checker.md#the-work-counter).

  | Time running | Counted on `07eaedc` | On `4933e49` | With the fix |
  |---|---|---|---|
  | 60% | 60% | 78% | 62% |
  | 48% | 59% | 67% | 59% |
  | 38% | 40% | 56% | 40% |
  | 28% | 39% | 46% | 40% |

- **F3. `majority-loss` had been lightened without need** (C11). Its failure was the client's, which
  abandoned deletes. With those repeated, the original hosts suffice.

The fixes of F1 and F2 were written by this review, so their test and the table are their only
evidence.

### Changes to the checks

| Change | Finding |
|---|---|
| A host's probes share a phase | **Less sensitive**, and within G5: each guest still gets 1 Hz. A host's short outage outside maintenance can go unseen, as `docs/checker.md` says |
| Hosts ahead get pings every 50 ms, not 10 ms | **Less strict** when an announcement is late. A gap that could hide 200 ms still makes the run invalid, but the rate is judged by the median, so up to half of the handoffs may be below 100 Hz. Nothing requires clock samples or another guest's pings in a handoff. Both were [changed later](../design/checker.md#requiring-each-kind-of-probe) |
| Fast probes end with the maintenance, not 100 ms later | Within G4 and G5 |
| The network sample is whole hosts | **Less sensitive**, and within G5: 100 guests, but on about 5 hosts instead of about 90. Another host that is late to leave a draining network node is seen only at 1 Hz. Pings within a host do pass a network node |
| Pings serve as clock samples | As strict for gaps, since the timer still fires without a ping. Not so for work (F2) |
| The client skips a request that has waited for 85% of its timeout | As strict. It ends as `not_connected`, which A1 treats like a timeout, and latency counts from the scheduled time |
| `fsync` sends no request | As strict. Every write has FUA and bypasses the cache, and a server without FUA is refused |
| The test of a pending `fsync` has a pending write instead | As strict, as `fsync` can no longer wait for storage |
| Two tests wait until the storage server has stopped | As strict; it removes a race in their set-up |
| A handoff test waits 5 s for the predecessor's exit | Looser, since the switch returns earlier. The gate still rejects a node with an old process |
| C9 | Stricter. It still counts the loss of a majority as isolating every host |
| C10 | Right: G8 allows 5 s, and the listing is the observation |
| C11 | See F3. The repeated delete is as strict, as A1 still measures 30 s |
| C12 | Adds a check. The declared 20 ms is a lighter load, in lab tests below four cores only |
| The linearizability check's index | The same conditions, with less search |

### Product code

`node/`, `protocol/launcher.py`, `drivers/builtin/driver.py` and `rpc/` were read for a wrong result or a
lost write, and none was found. These remain; only the first was reproduced.

- A server that allows only P-384, such as PostgreSQL with `ssl_ecdh_curve = secp384r1`, now fails the
  handshake. The changelog states the restriction.
- A handoff checks the node agent's reachability at the start of the cordon, which can wait out a
  failover. A host that is cut off meanwhile is sent the switch and holds its slot, where it used to be
  released. The upgrade pauses in both cases.
- `send_kill` and `set_priority` act on a PID. Init reaps a launcher's child, so a PID that is reused
  before the node agent sees the exit could be made real-time.
- `set_priority` restores threads, not child processes. A helper that a service forks while it warms up
  would stay at SCHED_IDLE. No built-in service does that.

On structure: `boost_for_switch` is scheduling, and lives in `protocol/supervised.py`. The four real-time
levels are defined in three modules, each with its own system call. `ServiceProcess` has `stop`, `halt`,
`kill` and `send_kill`, whose names do not say which waits for the exit. `lab/scenario.py` (483 lines) and
`database/client.py` (412) are over 400 lines. The former was split later.
