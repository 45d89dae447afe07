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

**Second fix: silent and older hosts.** The recovery ended after 60 s whether or not every host had reported, and
a tenant could then erase a volume that a lost guest used. Now the rebase lists the hosts and every volume that
such a guest could have (`store/unverified_volumes.py`). A volume is released when each host has reported the
volumes of its unlisted guests at a revision after the rebase, or is removed. The report travels in an existing
message, and only once revisions have jumped. Cost: one silent or older host blocks the attachment and deletion
of those volumes, and the start of the guests that were pending or starting.

**Second fix: a physical restore that loses only PATCHes.** Each control service commits a tick every second and
remembers it. A lower one starts the recovery, and a PATCH tests the tick itself, so none passes before the
check. Cost: one small commit a second for each service.

**Found on the way.** A compute agent repeated its reports only after a jump of 2^31. Two restores of one backup
within 35 minutes differ by less, so it now takes 2^16.

**From a model-run review of these fixes.** A held `starting` guest blocked the drain for the upgrade that its older
host needed in order to report. Such a guest now starts once every unreported host has been reachable for 15 s; if it
has migrated to one of them, only its export's lock protects the volume. A PUT of rules could reuse a revision in the
second before the rebase, and now gets 503. Deleting an unlisted guest detached a volume that a restored server also
had; it now returns to that server.

**Third fix, from a model-run review.** Each case was first reproduced in a test.

- A guest whose migration was lost read `exited`, a final state, until its real host had reported. `store/unverified_exits.py` now defers
  the exit of each guest from before the loss until every host has ruled it out. The first version deferred only reports with a new marker, which a
  migration's source and older agents do not send (fixes-9/01). Cost: beside a silent host, such a guest that has really ended reads `running`, and a
  batch of reports with an exit takes three more statements.
- A restored reservation kept its guest from the host that ran it, for the whole pause of the upgrade (fixes-9/02). The adoption now cancels it.
- Two recoveries each skipped half the addresses, and so returned to the lost ones. Each now skips 9/16.
- A PATCH tested only the tick, which a forced election need not lose, and a PUT of rules tested only the timeline. Both test both now.
  Cost: a PATCH reads the control file.
- A guest that was adopted on its own host lost its `applied_rules_revision`, which no agent reports twice. It now gets a new revision.
- A held server started a second time beside a host whose compute agent was stopped (core3/04), because any reachable member made that host
  count as an older one. Now each of its components must be reachable.

**Fourth fix, in 0.3.0.** Beside a reachable host of 0.2.0 or 0.1.0, which never reports, a held server started after 15 s and a moved one read `exited`. Those hosts are no
longer supported, so the 15 s are gone: both wait until every host has reported or is removed.

**Open.** If the control services restart with the restored database, as from snapshots of whole machines, and
no agent's revision has changed since the copy, nothing remembers the loss. The database is then byte for byte
what a power loss at the time of the copy would have left, so no test on the control nodes can tell the two apart.
Raising all revisions after every full restart would, but a checker of A1 counts each revision as one write.
A tick that network nodes witness would move routes' revisions every second. Neither was built.
`test_restore_of_whole_control_nodes_repeats_no_revision` is expected to fail.

**Limits.** A host that was added in the lost commits is unknown until it returns.

**Test.** `tests/control/test_lost_commits.py`, and two tests in `tests/agents/test_compute.py`.

**Reruns.** operator/01, network/07, record/11 and tools/09 passed after the first fix.
