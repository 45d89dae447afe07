# After lost commits, agents ignored later writes and addresses were reused

**Found by.** Model-run tests of the operator's tools, the network and the database (operator/01, network/07,
record/11, tools/09). After a lossy forced election, creates and rule changes had no effect, and one tenant's
address reached another's guest. After a restore, running guests read `exited`.

**Cause.** The counters went back with the database, agents accept only higher ones, and no agent reported a
guest that its state did not list.

**Fix.** `store/history.py` keeps the database's identity and timeline in a table that the services create. A
changed identity, a jump of 100 timelines, a counter that a conductor sees fall, or a network node's higher
revision starts a recovery. It raises every revision to the clock in microseconds plus 2^32, skips half the
addresses, and refuses creates, starts and volume deletions for 10 to 60 s. The API's statements test the
identity themselves, so nothing passes before the first check. Compute agents report unlisted guests with
their saved specs, inside an existing message that older conductors ignore, and `store/unlisted_guests.py`
gives them rows.

**Rejected.** `timeline // 100` also changes in ordinary failovers. A generation counter in the database
repeats when one backup is restored twice. Rebasing at every failover would resend all state at the worst
time. A host's higher revision could start the recovery too, but hosts are trusted only with their own guests,
so it raises only that host's revisions.

**Cost.** Each create reads the control file and the WAL position, and each control service polls once a
second. Compute agents keep one file for each guest in the runtime directory. Tenants see revisions jump.
After a recovery a host can claim a pending or exited guest whose ID it knows.

**Limits.** A physical restore is noticed only when an agent or a conductor has seen a higher revision, so it
may be a second late, and one that loses only PATCHes is not noticed. A host that stays unreachable for the 60
s, or has an older compute agent, does not protect its lost guests' volumes until it reports. A guest whose
migration was in progress in the lost commits is only logged.

**Open.** The silent host and the unnoticed restore each have a test that is expected to fail. No message tells
that a host has reported all its guests, and a physical restore leaves no trace in the database.

**Test.** `tests/control/test_lost_commits.py`, and two tests in `tests/agents/test_compute.py`.

**Reruns.** operator/01, network/07, record/11 and tools/09 pass.
