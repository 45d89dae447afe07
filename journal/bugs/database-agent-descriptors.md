# Refused tenants could use up the database agent's descriptors

**Found by.** a model-run test of what the code assumes about outside software, as a lead

**How it showed.** With systemd's soft limit of 1,024, connections to the refusal port ended in EMFILE, in the
process that runs the election.

**Cause.** HAProxy may open 8,000 of them. `select()` would also have failed for a descriptor above 1,023.

**Fix.** The agent raises its soft limit, which reaches nodes without a new unit, and uses `poll()`.

**Test.** `tests/failover/cases.py`, `refused_clients_do_not_exhaust_the_descriptors`.
