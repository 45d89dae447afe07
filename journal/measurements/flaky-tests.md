# Flaky tests

Each entry is a test that failed at random, with its cause. Counts are from 8-core VMs with
Python 3.11.2.

## The supervisor did not exit after its launcher was killed

`test_killed_launcher_takes_its_lab_with_it` timed out: the supervisor stayed in `epoll_wait` with
only its `upstream` child. This was a defect of the lab, not of the test.

A dump of the hung supervisor's tasks showed `power_on` requests in
`create_subprocess_exec` → `transport._wait()`, with return code -9 and `_pipes = {0: None, 1: None}`.
`asyncio.run` ends by cancelling every task, including the transport's private `_connect_pipes`
task. The cancelled caller kills the child and waits, but the transport wakes it only once every
pipe has been connected and disconnected. Cancelling the caller alone is safe.

| Option | Result |
|---|---|
| Cancel the requests first, or `os._exit`, in the supervisor | Not tried: `lab up` and `lab run` call `run_program` too |
| uvloop | No hang, but it would replace the event loop of every lab command |
| `Popen`, a pidfd, and memfds for input and output | Chosen: no background task or thread, so a cancellation has nothing to interrupt |

With the launcher killed 0 to 300 ms after a node's boot began, four labs at once, the supervisor
hung in 21 of 100 runs before and in 0 of 100 after.

Other programs were checked by returning from the main coroutine 0 to 9 loop iterations after a
spawn began:

| Spawn | Hangs with asyncio | With uvloop |
|---|---|---|
| Two pipes (the old `run_program`) | 5 of 10 | 0 |
| One pipe | 3 of 10 | 0 |
| No pipe (`run_command`, the old `Worker.start`) | 1 of 10 | 0 |

The server, the services and the observers run on uvloop. `Worker.start` now uses `Popen`. The node
agent reached that cancellation on SIGINT, which also killed a running command; SIGINT now has its
default action, as SIGTERM has. `tests/lab/test_subprocesses.py` is the regression test.

## No G5 finding in the broken cloud

`test_each_broken_promise_is_reported` kills the hypervisor of `host-2` and expects lost pings. In
the failed run the checker was right: the guest's pings were answered. The history showed that the
serving hypervisor (PID 32715) never exited, and that the prepared successor (PID 2149) did. The
test took the lowest PID, and the PIDs had wrapped at 32768 between the boot and the upgrade.

It now takes the oldest process, as the lab's fault injection does. No assertion changed. With the
wraparound forced through `ns_last_pid`, the test failed in 5 of 5 runs before and in 0 of 5 after.

## A fault that never fired

`test_orchestrator_is_killed_ten_times` was invalid with "fault during_backfill never fired". The
backfill was reported 2 ms before another fault killed the leader. Both had asked for the leader at
once; the second then found no process on that node, and its event does not recur. The lab now looks
up the leader for one fault at a time, and kills it before the next lookup starts.

In whole suites with two or four labs on 8 cores, the test failed in 2 of 3 runs before.
Alone it passed 14 of 14 after; it was not counted alone before. `tests/lab/test_fault_targets.py`
fails without the lock. This scenario's backfill is short, so the kill can come after its end.

## One lost ping when a hypervisor is killed

The loss has since been [fixed](../design/hypervisor-handoff.md#the-packet-in-a-killed-hypervisor), and the changes to the tests
below were reverted.

A hypervisor that died between a packet's read and its write lost that packet. Two tests in `test_handoff.py` allow no loss, but killed it
while its forwarder thread could be at that point. They still allow none, including for the pings
of the outage; the signal now arrives between pings.

| Test | Change | Ping interval for the count | Failures before | After |
|---|---|---|---|---|
| Successor fails in `dispatch_events` | The forwarder is stopped before the signal | 1 ms | 7 of 120 | 0 of 120 |
| `test_killed_hypervisor_recovers_from_the_store` | The pinger pauses for the kill | 4 ms | 1 of 180 | 0 of 180 |

That alone no longer tested a death with pings in flight. Each test therefore has a second case with
the original timing, which allows the documented loss: one ping for each kill.

At the tests' own 10 ms, each failed once under CPU contention. The second row is too rare to be
evidence by itself; it rests on the same mechanism, and on the loss being exactly one ping.

A first version polled for an instant without a ping in flight, and timed out in 5 of 60 runs at
1 ms. That rate also lost 27 to 164 pings in 3 of 120 runs of the second test, probably because a
queue overflowed during the restart (490 ms in one run), so it was counted at 4 ms.

## Smaller causes

| Symptom | Cause | Fix |
|---|---|---|
| `Address already in use` in a control plane fixture, once | The tests' ports went from 12000 upwards, and this kernel's ephemeral range began at 16384 | Ports outside `ip_local_port_range` come first |
| No handoff in the leader's metrics, when that test was the first of its module | The monitor polls the journal every 0.5 s, so it lags behind the status | The fixture waits until the monitor has read the pause |

## Overload, left alone

These failures are time limits that were exceeded with far less CPU than `make test` provides.

- With 16 workers and 16 busy loops on 8 cores, `test_ledger_stays_consistent_and_nothing_deadlocks`
  once reached the 1 s lock timeout. In 64 more runs with `deadlock_timeout=300ms` there was no
  deadlock, and waits for the ledger's lock reached 700 ms. A retry would hide real deadlocks.
- With six hosts under 1 ms pings on 8 cores, a predecessor once missed the handoff's 110 ms.
- Four copies of the `crash` lab on 8 cores failed in 11 of 12 runs, with late probes, missed fault
  events and slow elections, and still failed with the lock above.

## Two races with the election

- A self-upgrade kills the leader when it reaches the leader's node. If the next leader repeated the switch after a defective
  node agent had started, it reported that agent's refusal and not the step's outcome. `switch` and `cancel` now wait for the
  node's own restore.
- `test_control_reboots.py` assumed that the rebooted node is a standby afterwards. When it leads, the pause names its HAProxy's
  address in another sentence, which is as right. The test now accepts both.

## A closed connection that sent nothing

`test_closed_connection_survives_a_crash_while_it_is_rebuilt` failed once in a whole suite with "sent 0 of 395830 bytes", and in none of 144
repetitions. By reading, the hypervisor can take the guest's window probe for the reply to its own probe. That sequence number is one too low,
so the guest ignores every ACK that follows. The test migrates 200 ms after the window closes, which is the first probe's delay. Two replies
must now agree. `test_window_probe_of_a_closed_connection_is_not_taken_for_its_reply` injects such a reply, and fails without that check.

## Baselines taken too early

- `test_idle_successor_with_other_settings_changes_nothing` compared all routes, and the kernel adds one for each link-local IPv6
  address a second or two after its link comes up. Reproduced without any agent. The test now waits for that.
- `test_guide` listed a host's processes right after `finalize`, and one of them was gone later. By its PID it was a probe guest,
  which is deleted in the background. The test now requires their deletion first.
  It failed again: counting the guests' processes missed one that was still being created, judging by its PID again. The test now first waits until the database has no probe tenant.

## A control probe that missed its own stall

`test_control_records_its_own_stall_on_every_cpu` once found no stall on a CPU after it had stopped the probe for 250 ms. This was a defect of the probe. It read the clock for its next
round after it had sent the current one, so a stall between a probe's reply and that read left no trace. It now reads the clock first. Of 500 stops of 100 ms at random times, on eight busy CPUs,
the probe missed 11 on some CPU before, and none after. Earlier runs may therefore have attributed a few stalls of the machine to the cloud. The test also waits for the record now, and not for 200 ms.

## A test's proxy that outlived its standby

The fixture `slow_link` once timed out waiting for its replication slot to become inactive. A standby that stops with unread data resets its connection, and the proxy closed its other side only after
an orderly end. A forced reset left that side open before the fix, and closes it now. The runs [under stalls](stalled-tests-cloud.md) had not shown this race.

## Handoffs in untimed tests

The node agent's tests switch a small service by a real handoff, which its predecessor abandons after 80 ms. Two of them failed that way, once each, at low priority on an overloaded machine.
They now run with the timed tests, so no lab runs beside them. No limit, workload or seed has changed. It is an easier condition, not a change of the product, and costs about a minute, or four if the timed tests run serially.

## Two labs on a virtual machine with CPU time for one

In one whole suite, `test_defect_stops_at_its_canary[host_admits_denied_traffic]` and the scenario `gap-and-empty-primary` paused a guest
for 221 and 230 ms. The same commit had passed the hour before. Two labs ran at once, on 16 CPUs. The reports of that suite show the cause:

| Labs' reports | CPUs busy | CPUs stolen | Longest handoff pause, ms |
|---|---|---|---|
| The two that failed | 6.3, 6.6 | 7.5, 6.2, for up to 120 ms at once | 195, 230 |
| Eight others with handoffs and over 3 CPUs stolen | 5.4 to 8.8 | 3.5 to 8.7 | 5 to 38 |
| Six with under 2 stolen | 4.5 to 6.4 | 0.1 to 1.4 | 1 to 15 |

In those two the host gave the machine about 6.5 CPUs, and a ping needs several wake-ups, each of which can meet a stolen CPU. A measurement
of 3 s before the labs was meant to detect such a host. It read 0 to 2% in every recorded suite, since the shortage comes and goes.
On the otherwise idle machine, in 4 s each, timers on 8 CPUs had 0.03 CPUs stolen and were at most 4 ms late; on 16, 2.9 and 11 ms;
on 32, 5.4 and 36 ms. Busy loops at `SCHED_IDLE`, to keep the CPUs from halting, made it worse: 53 ms on 16.

These labs now always run one at a time, on 8 CPUs. No limit, workload or seed has changed. It costs about 12 minutes. The product
still misses its limit where CPUs are withheld for that long ([limits on busy CPUs](../bugs/limits-on-busy-cpus.md)).

## Saturated runs before 0.4.0

Other labs and tests were the load, on 32 CPUs.

| Run | Load average | Untimed tests | Untimed labs |
|---|---|---|---|
| 1 | 60 to 116 | 3 of 4,070 failed. They still used release 5 for copies ahead, and failed at any load. | 108 passed |
| 2 | 158 in the mean | 4,180 passed | 4 of 107 failed |
| 3 | 30 to 82 | 4,257 passed | 107 passed |

In run 2, PostgreSQL restarted in `test_guide`, two cases of `test_control_reboots.py` found no blocker after `apply` had returned for a
pause, and a guest got no reply on a UDP flow after its drain. The labs' logs were gone. Starved heartbeats, a pause that ended by itself
and the flow's timeout of 30 s would explain them, but that is unproven. All passed at lower loads, the reboots also on 4 CPUs for three labs.
The timed tests beside run 2 had 17 failures, most on the switchover's 350 ms.

`test_distant_clients_open_short_connections[0.3-100]` saw a reset once, beside two starting labs, and not in 40 repetitions. Every download
was complete. **The cause is unknown.** The test forgets a connection when its port is used again, so the answer to a late duplicate may
have counted for the next connection. It is unchanged.
