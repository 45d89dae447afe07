# A shorter failover, and the commits that it could lose

**Problem.** The loss of the primary's node stopped writes for 22 to 25 s, against A1's 25 s. 20 s of that
is Patroni's lease, which `Config._validate_and_adjust_timeouts` raises to that minimum. Patroni's own
rule, `loop_wait + 2 * retry_timeout`, would allow 7 s here.

All runs are on virtual machines of 8 cores.

## First, a loss of acknowledged commits

Reading the election, to see what depends on the lease, showed a defect. The standbys compare WAL
positions while they still stream from the old primary. Patroni assumes that it has stopped by then,
but with no watchdog it has not if only its Patroni is stopped or dead. It then commits with the standby
that loses, and that standby is later rewound. The clients' barrier does not help: those commits have a
quorum.

| Experiment, with the primary's Patroni stopped | Commits lost |
|---|---|
| `patroni-stopped.toml`: three elections at 400 requests/s | None seen |
| 20 elections under steady inserts | 0 of 13,942 |
| No writes during the comparison, and one standby cut from etcd for 6 s | **256, 247 and 233** |
| The same with the fence | 0, 0 and 0 |

The first two hid it: under steady writes each standby sees the other ahead, so both detach from the
primary before the next round. The third is now `tests/lab/test_live_primary.py`, which fails without the hook.

| Option | Why not |
|---|---|
| A watchdog device | The lab's nodes share a kernel, so it could not be tested. It also reboots the API's node |
| The winner stops the old primary | It may be reachable only from the other standby |
| **The winner waits until a quorum has left the old primary, and has their WAL** | Chosen: `database/fence.py`, as `pre_promote` |

The hook takes 0.2 to 0.3 s, about half of it for Python's imports. A planned switchover pays that too: the p99 of
`reboot-all.toml` at 200 requests/s was 1.82, 1.56 and 1.74 s against 1.51, 1.31 and 1.35 s, with no refusal
in either. The proxies' queue timeout rose from 2 to 2.3 s to keep its margin. Skipping the hook when the
old primary reports that it has stopped was rejected: it may have stopped after the comparison.

The member that etcd records as the last primary is not fenced, so that a crashed PostgreSQL restarts
without waiting. At first that left one case: a successor whose Patroni stops in the second before it records
itself, and whose predecessor then wins the next election. The [closing check](../measurements/closing-check.md) lost 91 of 100
commits that way. So the hook now writes its own key, `promoted`, in a transaction that requires its term of the
leader key, and the exemption holds only while that key names no other member.

## The lease

| Option | Why not |
|---|---|
| Patching Patroni's minimum | A primary that is starved of CPU for 7 s would be deposed |
| Also revoking when PostgreSQL accepts connections and does not answer | That cannot be told from starvation. So a stopped PostgreSQL still took 22 to 24 s, [until later](#a-hung-primary). Alternated under a SIGSTOP, an SSLRequest with a timeout of 2 s shortened the write outage from 22.5, 22.7, 21.9 s to 9.1, 9.1, 8.7 s; it was not tested under starvation, and not kept |
| Deleting the dead member's key first, to save Patroni's 2 s wait for it | That wait is its check for a live primary |
| **Revoking a lease that is 7 s old if the port accepts no connection** | Chosen: `database/failure_detector.py`. The kernel completes a handshake however busy the node is |

Patroni was stopped for 15 s three times, with no failover and no refusal. A detector uses 25 MiB and 0.5%
of a core.

`failover.toml` with the node off for 45 s, alternated. "After" has all of this page's changes and those of
[leader-election.md](leader-election.md#45-s-without-a-leader); the fence only adds time.

| Requests/s | | Write outage, s | p99 with retries, s | A1 |
|---|---|---|---|---|
| 500 | Before | 23.7, 24.1, 21.9 | 27.3, 26.5, 23.6 | Holds |
| 500 | After | 9.0, 8.9, 8.8 | 9.8, 10.2, 9.7 | Holds |
| 2,000 | Before | 25.7, 21.8, 23.9 | 59.7, 36.2, 45.2 | Broken in all three |
| 2,000 | After | 9.0, 9.5, 11.1 | 13.2, 25.1, 20.9 | Holds |

An earlier pair at 500 requests/s took 22.4 and 11.0 s. A new etcd leader restarts the lease's age, which is the
likely cause of the runs of 11 s. At 2,000 requests/s this machine is nearly saturated, so the backlog
still takes most of the 30 s.

## A hung primary

Patroni's loop blocks on a stopped PostgreSQL and renews nothing, while the kernel still accepts connections. From
another node that looks like starvation. On the primary's own node the scheduler distinguishes them: a connection
makes a starved postmaster runnable, and leaves a stopped, frozen or blocked one as it was. So the primary's own
detector connects, and revokes a lease that is 7 s old if the postmaster is not runnable and has had no context
switch in 4 s. A detector that is starved itself only acts later.

To check that, a postmaster was pinned to one CPU at a session's nice value of 19, beside eight busy loops at -20.
It did not run for 30 s. The SSLRequest rejected above timed out in 5 of 5 checks, and the new check reported a hang
in none. An earlier attempt with one real-time loop did not starve it, so both checks passed.

SIGSTOP of all PostgreSQL processes for 30 s, at 500 requests/s, alternated. All six runs kept A1. Two more attempts,
one of each, ended when kept logs had filled the disk.

| | Write outage, s | p99 with retries, s |
|---|---|---|
| Before | 23.0, 22.9, 22.5 | 26.3, 26.1, 25.1 |
| After | 10.0, 9.5, 9.6 | 12.2, 11.7, 11.0 |

A postmaster that waits 4 s for one disk read also counts as hung, if Patroni has been silent for 7 s. That was not
tested. Backends that hang under a responsive postmaster are not detected.

## Both standbys stall

A backend that waits for a quorum does not notice that its client has gone. With both WAL receivers
stopped, such backends took all 393 free connection slots within 52 s. That blocks no recovery, because
WAL senders have their own slots, and the hook and the detector need none on the old primary. One run each:

| Then | The database answers |
|---|---|
| The standbys go on | After 0.5 s |
| The primary loses power after 52 s, and the standbys go on | After 9.4 s |
| The same after 80 or 94 s | Not while the primary is off; 21 s after its boot |

In the last case Patroni had dropped both standbys from the voters, at `wal_sender_timeout`, so it rightly
promotes neither.

## Runs under faults

Seeds 1 to 30 of `chaos-small.toml` ran once each, on three successive states of these changes, and all
passed. Their longest write outage was 13.7 s. So did `failover`, `old-disk`, `majority-loss`,
`leader-stopped`, `crash`, `reboot-all` and `patroni-stopped`. The same model wrote the changes and ran these.
