# A takeover takes over 5 s on saturated CPUs (open)

**Found by** model runs of `crash.toml` (K23, [leader-election.md](../design/leader-election.md)).

**Symptom.** With 40 busy loops on 8 cores, 1 of 30 takeovers took 6.3 s. With commits of 1.5 s a leader answered for 81 of
100 s. One run at 400 hosts had no leader for 45 s.

**Cause.** The 6.3 s: the next server was still starting after its own kill. With slow commits, the lease's renewal ends too
late. The logs of the 45 s are lost. leader-election.md lists what was tried; nothing was since.

**Test.** `tests/lab/test_open_bugs.py`, `test_standby_leads_within_5_s_on_saturated_cpus`. Its one run, on a shared machine, did not show the bug.
It does not cover slow commits.

**Why slow commits have no fix** (by reasoning, not measured). A takeover waits for the lease of 3 s, and then needs two commits in
sequence: the lease's and the driver's fence. With commits of over 1 s that exceeds 5 s. A shorter lease must still outlast two
renewals, so at that speed it would depose a live leader.
