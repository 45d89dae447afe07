# Limits break and packets are lost on saturated CPUs (open)

**Found by** model runs of `traffic.toml` and `dense.toml` (K2), and of the dashboard at 4,000 hosts (K37).

**Symptom.** On 8 cores `traffic.toml` passed 3 of 13 runs and `dense.toml` 0 of 9, with pauses of up to 2.3 s and lost
datagrams ([bulk-load.md](../design/bulk-load.md)). At a load average of about 100, the dashboard took 2,080 ms to open a node
([dashboard.md](../design/dashboard.md)).

**Cause.** Guests, probes and the packet path compete for CPUs with no idle time. `bpftrace` counted the kernel's drops of the bulk datagrams in `traffic-full.toml`, by
their place and reason. **Every lost datagram was dropped by the guest's own full socket**, and none by a queue of the host. The losses began before the upgrade. In the first run the lost
pings from outside were all answered, but after up to 5.9 s, by the two guests that also echo 1 Gbit/s. The lab's senders run at nice -10 on the same CPUs, and the guests at -4.

**Attempt.** The hypervisor gave each guest's session nice -15. All runs, alternated on 8 CPUs of a shared machine with 3 to 5 of its 32 CPUs stolen:

| The guests' nice value | Datagrams lost | Dropped by a guest's socket | Datagrams reordered | Pings over 1 s | Longest handoff pause, ms |
|---|---|---|---|---|---|
| -4 | 244,064; 163,187; 298,114 | The same | 55,537; 48,080; 33,075 | 3,453; 1,865; 2,243 | 5,973; 3,430; 4,225 |
| -15 | 0; 0; 0 | 0; 0; 0 | 0; 32,590; 83,385 | 0; 0; 0 | 73; 129; 22 |

No run passed. **Not kept**: it only lets guests take CPU time from the lab's senders, which do not run on a real host. Where guests fill the CPUs, a weight that all of them have changes nothing
among them, and leaves the agents' heartbeats a 28th of a guest's share. A guest that reads more slowly than datagrams arrive overflows any buffer: the one that lost most fell behind by
4,000 datagrams a second. So no fix is possible without CPU time for that guest. The reordering, in the first run during migrations, fits the gate's mode for a nearly full queue, which prefers it to loss.

**Restored workloads.** Both scenarios had been made lighter after they failed. The first versions were never committed, so
`traffic-full.toml` and `dense-full.toml` follow the description in bulk-load.md: 100,000 small packets a second and a second
TCP guest, and full probes for all 1,200 guests. That guest's rate was not recorded, and is now that of the first.

**Tests.** `tests/lab/test_open_bugs.py`, `test_guests_keep_their_limits_on_8_cpus`. Its two `traffic` cases failed as expected, in one run
each on a shared machine. So did `dense` on 8 CPUs of an idle machine, where it lost 144,442 of 1.4 million pings
and paused before the first handoff. `dense-full` **has not been run**; its scenario loads. `tests/dashboard/test_large_fleet.py` limits each answer to 1 s again, beside the
CPU time.
