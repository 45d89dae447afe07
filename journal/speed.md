# Speed at Morrow's size

## Method

`benchmarks/upgrade.py`. "Alternated" means three runs of each commit in turn, on a 32-vCPU machine that
ran nothing else; its physical host did, and runs differ by up to 2×. "Quarter" is `morrow.toml` with
every count divided by four. Other figures are single runs beside other work.

## What each change gained

| Change | Measured | Before | After |
|---|---|---|---|
| Register, retire and journal in one round trip each (`ab2df7d`), and return the host from its cordon (`6400c8b`) | Alternated, 40 hosts: makespan | 6.2, 7.8, 8.3 s | 5.9, 6.0, 7.1 s |
| | Maintenance p50 | 72, 81, 99 ms | 64, 72, 88 ms |
| Those two, and warm-up at nice +10 with services at their node agent's priority (`46db440`) | Alternated, quarter: makespan | 19.5, 28.9, 39.1 s; none passed | 12.5, 13.3, 13.4 s; all passed |
| Members return to the same conductor (`0c3d3b6`) | Quarter, one run each: longest `register` of a hypervisor | 3,551 ms | 149 ms; the makespan did not improve |
| All after `baseline`: that, CPUs for control nodes (`11da328`), gradual close (`e469c94`) | Alternated, 40 hosts: makespan | 7.1, 7.3, 10.6 s; one failed G4 | 7.1, 7.6, 8.5 s; all passed |
| | Maintenance p50 | 77, 92, 102 ms | 67, 69, 74 ms |
| | Longest maintenance | 593, 874, 1,887 ms | 169, 172, 235 ms |

- `baseline` already contains the first three commits. Against it the makespan at 40 hosts is unchanged:
  the hosts are faster, and the gradual close adds about a second.
- The ranges of the first row overlap, and its six runs were `invalid`, so that gain is weak evidence.
  The priority was not timed by itself; the first row's 10 to 25% leaves it most of the second's gain.
  The two last commits were not timed apart either.
- An earlier comparison of `baseline` with `11da328` is unusable: the vCPUs waited 93 to 790 s for the
  physical host, and one run of each commit timed out.

## Where a host's time goes

Timers around each call, quarter, medians: 112 ms in all.

| Step | ms | Of which |
|---|---|---|
| Journal | 4 | |
| Cordon | 13 | 8 round trips and a commit |
| Switch | 52 | Agents: exit 13–16, then register and start. Hypervisor: register 8, exit 9, retire 7 |
| Gate | 25 | API health 17, agents' queries 9–14, concurrently |
| Uncordon | 10 | |

The largest item that the floor leaves out is the wait for a predecessor's exit. It stays: a member is
deregistered only after a confirmed exit. Not tried: the cordon as one SQL function, and a fork server
for successors, whose imports cost about half a CPU-second a host.

## 400 hosts

1. **Out of PIDs.** The guest used Linux AIO in order to add no thread. On FUSE the kernel then keeps a
   `kworker/R-dio/fuse` thread for each mount, so a guest was three tasks with nbdkit's, and 9,000
   exhausted a `pid_max` of 32,768. With a short-lived thread for each request the machine had 23,000.
2. **Reconnection collapsed.** After the conductors' switch, hundreds of members stayed unreachable
   for six minutes, until the run was stopped. The real-time hypervisors took 11.7 cores and the guests 4.5, which left each conductor a third of
   one. Members abandoned their handshakes after a timeout and started new ones. Before that, each moved
   to the *next* conductor, so a rolling switch herded all of them onto one.
3. **Own CPUs were not enough.** The three conductors then ran at 100% through a burst of 533
   handshakes each, and the first host failed its gate: its compute agent got no desired state. A
   stopping conductor now closes 150 connections a second, which costs 11 s at this size. A conductor
   that *dies*, and a database failover, still cause the burst; a limit on concurrent handshakes was
   not built.
4. **It finished** (`257caa0`, an otherwise idle machine) in 83.4 s, with no violation and two gaps in
   the probes. While hosts switched, the hypervisors used 7.6 to 11.5 cores, the guests 3 to 4, and the
   other agents with their successors 3 to 5. The rollback, Ansible and a control node's loss were not
   run at this size. Reaching 60 s needs both a control phase without the 11 s of paced reconnections
   and about 130 ms a host instead of 163, gaps included.

## Wrong guesses

- That the heartbeat statement was quadratic. It takes 4.5 ms for 300 members and 12 to 23 ms for
  1,600; the slow calls came from processes that had just started.
- That API stalls of 200 ms were TCP retransmissions. The backlog queues dropped nothing. The worst
  seconds are those in which new API processes and conductors, the backfill and the network nodes'
  switch all start. In the other seconds of the quarter's upgrade, p99 was mostly 30 to 70 ms, and 15
  to 25 ms in most seconds before it.
