# The leader trusted a journal whose end a forced election had lost

**Found by** a model-run check of the clients' record, with commits that were really lost.

**Symptom.** One standby lagged during a rollback, and `force-election` then made it the primary. `status` said
`ready_to_finalize` while every node ran the old release, and the API was down, because the lost floor kept its services from
registering. In another run the leader adopted a finished maintenance, and rebooted its host again. In a third, a rollback
ended in `rolled_back` with the rejected kernel on every host. The scripts of all three pass with the fix, once each.

**Cause.** The leader recognized only logical restores, from `restore_marker`.

**Fix.** Each renewal of the lease saves the timeline in the new table `journal_timeline`. A jump of 100, which a forced election
makes, counts as a restore: it ends the term, and the next leader compares the cloud with the journal.

That alone gave a true pause, but the API stayed down until a second `rollback`, and `resume` ended in `api_unhealthy`: the registry
still listed the new release's members. If the floor is raised, most node agents answer, and all of those report only the old
release, the leader now continues the rollback. A first version required every node, and so never applied: a forced election has a
silent node.

**Cost.** A forced election that lost nothing also pauses an unfinished upgrade with `journal_restored`. So would over 33
elections without a renewal by a server of this version.

A forced election under a leader of 0.2.0 is noticed only by the next leader of this version, which then pauses, also in a self-upgrade.

The adopted upgrade restores no harmed canary, since the journal may be outdated, and its pause did not show the harm (a lead of fixes-8). It
now names the first cause of the latest recorded pause (`test_pause_after_a_restore_names_the_harm`).

**Wrong guess.** A model-run test of this fix saw a window of 2 hours become one of 8. Keeping the window's end in the adopted upgrade changed
nothing, and was undone: every `resume` without `--window` opens a new window, as documented.

**Open until 0.3.0.** A host that was in maintenance is installed and rebooted again, while it is empty, even if no entry was lost. The
leader cannot tell an intact journal from one that lacks a later `undo` of that host, and a repeat is safe in both.

**Attempt.** Recording the reboot as done if the host runs the new release, and repeating only `install` and `verify`, saved the second
reboot in the simulator, and passed the recovery and model tests. It was not kept. By reading, a lost rollback may have started a reboot
that has yet to take the host down, which a node's status does not show. The host would then pass its gate, get guests, and lose them.

**Tests.** `test_forced_election_counts_as_a_restore` and `test_ordinary_elections_never_add_up_to_a_restore` in
`tests/server/test_store.py`, and `test_rollback_that_the_registry_has_lost_too_ends_by_itself` in
`tests/orchestrator/test_recovery.py`.

## Since 0.3.0

[Headers on the nodes](../design/recovery.md) replace the mechanisms above. A host stores each reboot step before it runs, so the adopted
maintenance joins the same step, and a lost `undo` would show.
