# Limits break and packets are lost on saturated CPUs (open)

**Found by** model runs of `traffic.toml` and `dense.toml` (K2), and of the dashboard at 4,000 hosts (K37).

**Symptom.** On 8 cores `traffic.toml` passed 3 of 13 runs and `dense.toml` 0 of 9, with pauses of up to 2.3 s and lost
datagrams ([bulk-load.md](bulk-load.md)). At a load average of about 100, the dashboard took 2,080 ms to open a node
([dashboard.md](dashboard.md)).

**Cause.** Guests, probes and the packet path compete for CPUs with no idle time, and some datagrams overflowed the guest's
own socket. The other losses were not traced. No fix was tried since.

**Restored workloads.** Both scenarios had been made lighter after they failed. The first versions were never committed, so
`traffic-full.toml` and `dense-full.toml` follow the description in bulk-load.md: 100,000 small packets a second and a second
TCP guest, and full probes for all 1,200 guests. That guest's rate was not recorded, and is now that of the first.

**Tests.** `tests/lab/test_open_bugs.py`, `test_guests_keep_their_limits_on_8_cpus`. Its two `traffic` cases failed as expected, in one run
each on a shared machine. The two `dense` cases **have not been run**; their scenarios load. `tests/dashboard/test_large_fleet.py` limits each answer to 1 s again, beside the
CPU time.
