# The control plane at Morrow's size: reconnection and API latency

Unless stated, figures are from virtual machines with 8 vCPUs, whose speed varied up to 2× from
minute to minute. So variants were alternated: by run, three of each, or within one run by the clock.

## Reconnection

At 400 hosts the conductors' switch took 15 to 22 s, because each closed only 150 connections a second,
and one lab collapsed in that phase for minutes. `benchmarks/reconnection.py` reproduced both: 10.8 s,
and with the three conductors on one CPU, 298 of 1,600 members connected in 60 s.

The floor of a handshake is two X25519 or P-256 operations, a signature and two verifications: about
0.3 ms for each side by `openssl speed`. It took 3.3 ms, and a whole reconnection 5 ms. The profile showed
generic big-number code: the system's `openssl.cnf` prefers P-384, for which OpenSSL 3.0 has no fast
code. P-256 is on the same list and is the certificates' curve, so our contexts select it. A handshake
then takes about 0.7 ms; much of the rest is OpenSSL's decoding of certificates. The price: a newer
OpenSSL's post-quantum groups are not negotiated, as Python can name only one group.

Each change by itself, without pacing (the switch then takes 0.2 s). Time until every member's heartbeat
is stored, and the successors' CPU time:

| Variant | Three CPUs | CPU, s | One CPU for all three |
|---|---|---|---|
| No change | 3.2, 3.5, 3.2 s | 7.4, 8.3, 7.1 | Did not converge (one run, at the start) |
| P-256 | 1.6, 1.6, 1.6 s | 3.2, 3.0, 3.0 | 5.4, 6.3 s |
| Admission: two handshakes an iteration, newest first | 3.4, 2.8, 3.7 s | 7.5, 6.3, 8.2 | 8.9, 8.4 s |
| A shared receive buffer | 3.3, 3.3, 2.9 s | 6.8, 8.0, 6.2 | |
| All | 1.1, 1.5, 1.2 s | 2.5, 3.3, 2.5 | 4.3, 4.0 s |

On one CPU, the P-256 runs also had the buffer. The third round there overlapped another benchmark and is left out (4.4, 9.4 and 4.4 s).

- P-256 is the speed, and admission is what prevents the collapse. It limits the rate and not the
  concurrency, since a few silent clients could hold every slot.
- **Wrong guess:** that uvloop's 256 KiB read maps and unmaps memory for each message. A thousand such
  reads cost one page fault: glibc has raised its threshold by then. The buffer (`4cfe132`) was removed.
- Not sending the root certificate saved a further quarter, and needs a private pointer in Python.
  Trials of Ed25519 keys and of session resumption drowned in the noise, and a successor cannot have its
  predecessor's ticket key anyway. None was built.
- One connection for each host would divide the handshakes by four, and add a hop to every registration
  and a process on which all members depend. It was not needed.

**After a failover**, a discovery that began just before the promotion waited 1.5 s for the dead server.
It now polls the standbys meanwhile. An isolated conductor also answers after 1 s, not 1.5. Both together:
16 members were back 1.0 to 1.8 s after the database in six runs, and 1,600 in 3.1 s in one run at 400
hosts. An earlier run had needed 3.2 s for 160. The two were not timed apart.

## Idle cost

Heartbeats that are due within 20 ms now share a timer: three idle conductors use 0.25, 0.23 and
0.22 cores instead of 0.34, 0.37 and 0.36.

A member wakes once a second, which costs about a core for all 1,600 at 400 hosts. A 2 s interval would
halve that, for 2% of the machine. It was left: it either takes a second from the slack before a
member counts as unreachable, or delays that finding.

## API latency

At 400 hosts p99 was 618 ms during the upgrade and 139 ms before it. A timeline of the requests beside
each process's run and wait times (`/proc/PID/schedstat`) gave the causes.

| Change | Measured | Before | After |
|---|---|---|---|
| `wal_init_zero = off` | Requests over 50 ms in the backfill of a million rows, after the hosts | 289, 336, 316 | 0, 0, 0 |
| | p99 of those upgrades | 146, 157, 150 ms | 63, 32, 49 ms |
| A read commits its own barrier while the pool is idle | p50 of reads at 500/s, within each run | 7.1, 7.4, 5.3 ms | 5.8, 6.4, 4.3 ms |
| | The same at 2,000/s | 19.7, 9.2, 6.4 ms | 17.2, 7.1, 4.9 ms |
| A write's own commit is its barrier | p50 of updates, within each of six runs | 6.2 to 10.8 ms | 4.1 to 6.8 ms |
| Tokens are reloaded ahead | p99 of reads, 200 tenants; **no clear gain** | 14, 16, 9 ms | 17, 8, 9 ms |
| A report that changes nothing skips the ledger's lock | Maintenance p50, half the hosts of each run; **weak** | 72, 94, 95, 84 ms | 65, 98, 88, 84 ms |
| HAProxy's `minconn 8`, `fullconn 192` | p99 of an upgrade at 2,000/s | 273, 369, 332 ms | 82, 75, 77 ms |

Not timed by themselves: a successor prepares its statements ahead; control services open four
connections at a time, and only the API opens ten; the scheduler reads heartbeats before it takes the
ledger's lock; the backfill pauses after each batch instead of for a quarter second. The load generator also opens its connections ahead, which lowers the *baseline*: its
first second had been most of that p99.

- **The backfill's stalls** of 100 to 200 ms came twice a second, in its second half only, and no
  process waited for the disk. The recycled WAL segments had run out, and each new one was filled with
  zeros while commits waited. A sparse segment reserves no space, so a full disk can stop the server up
  to 16 MiB sooner. `wal_compression = lz4` on top gained nothing (35, 42, 50 ms).
- **Waiting for a CPU** was the largest cause at 400 hosts. The disk answered in 0.2 to 0.5 ms, and
  the control processes waited two to three times as long as they ran, behind probes on their CPUs. A
  request wakes about a dozen processes in turn. With the probes [elsewhere](../measurements/speed.md) and the changes
  above, but for HAProxy's, five runs had a p99 of 52, 179, 87, 56 and 103 ms, and 24, 85, 28, 19 and 28 ms
  before the upgrade. The lab's use of CPUs changed between them. What remains is the reconnection
  burst, the backfill and the activation, on eight CPUs that are 70 to 90% busy.
- **A nice value does not protect latency**: a process that wakes waits for the running one's time slice.
  With twelve busy processes beside the API, the settings alternating each second:

  | Busy processes | p50 | p99 |
  |---|---|---|
  | Nice 0; the request's path has -10 | 9.0 ms | 23 ms |
  | Nice 19 | 8.9 | 23 |
  | A time slice of 30 ms | 5.1 | 17 |
  | `SCHED_IDLE` | 3.9 | 17 |
  | Nice 0, and the path has a slice of 0.3 ms | 4.5 | 14 |

- **Handshakes prolong a stall.** HAProxy opened a connection for each request that waited. At 2,000
  requests/s, more than one request arrives during each handshake, so any stall grew to half a second.
  Its limit now follows the queue. Three runs just after the change had 318 to 577 ms; alternating
  showed the gain, so the machine was probably slow then. A fixed low limit would keep the API from holding a
  [planned switchover's](switchover.md) requests. `reboot-all.toml` still refuses none; at 200 requests/s it
  refused 149 and 123 without the change, and 206, 75, 185 and 98 with it, where 110 is the limit.
- **Wrong guess:** that a response's headers and body cost two packets. Joining them gained nothing
  (279, 268, 292 µs a request against 272, 288, 268).
- **Rejected:** running a read and its barrier concurrently. A demoted primary cancels its commit waits,
  which makes unreplicated rows visible, so the barrier must follow the read.

## 2,000 requests/s

- **The checker** was quadratic in a record's writes with an unknown outcome. A synthetic history with
  3,000 of them among 24,000 requests took 45 s, and now 0.1 s; both versions gave the same findings for
  20,000 random histories. The real history that took over 90 s was not kept, so this is its likely
  cause. Real ones of 100,000 requests take 2.5 s.
- **The load generator collapsed after a failover**: no write succeeded for 39 s, while the APIs were
  idle. It gave each free connection to the oldest request, which timed out at once and closed it.
  Serving the newest first cured that, and **broke A1 at 400 hosts**: 16 early requests starved in the
  generator's queue. It now keeps the order, and skips only requests that are about to expire.
- **The backlog of a failover** is the tight part of A1. At 400 hosts two APIs, limited by their CPU,
  answered about 2,300 requests/s, so the 11,000 that had waited at 500 requests/s took 6 s. A failover
  took 22.4 s there, and 24.1 to 25.1 s in six runs on a small machine. At 2,000 requests/s, 48,000
  wait, and A1 does not hold: 9,300 were late with the final code.

At 40 hosts on 32 otherwise idle vCPUs, `benchmarks.upgrade scenarios/handoff.toml --no-rollback
--requests-per-s 2000`, alternated. The commits differ in more than this page's changes. No request was refused.

| Commit | Result | Control nodes | p99 before the upgrade | p99 during it |
|---|---|---|---|---|
| `07eaedc` | pass, invalid, pass | 4.7, 4.3, 4.7 s | 512, 433, 542 ms | 447, 857, 1,344 ms |
| `c895dff`, before HAProxy's change | pass, pass, pass | 1.8, 1.9, 1.5 s | 39, 27, 34 ms | 549, 493, 442 ms |

## Reconnection, as recorded in `f913970`

`python -m benchmarks.reconnection` runs three conductors and 1,600 links on loopback. Three runs of
each column, on a virtual machine with 8 vCPUs:

| Measure | Three CPUs | `--conductor-cpus 1` |
|---|---|---|
| Switching all three conductors | 0.2 s | 0.3 to 0.4 s |
| Then, until every member's heartbeat is stored | 1.6 s | 3.7 to 4.3 s |
| The same after one conductor is killed | 0.7 to 1.2 s | 1.3 to 2.0 s |
| Three idle conductors | 0.27 to 0.30 cores | 0.22 to 0.23 cores |
