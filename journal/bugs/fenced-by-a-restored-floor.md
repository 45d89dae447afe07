# A repeated rollback left the agents fenced, and reported success

**Found by** a model-run test, `boundary2/08`, with `pg_restore` and with `force-election`.

**How it showed.** The cloud's database was restored to the hold of a rolled-back upgrade. The rollback repeated itself and read `rolled_back`, while agents stayed
unreachable and creates got 503. The earlier checks of that repetition had compared only the processes' releases.

**Cause.** An agent of the old release met the restored floor, and treated the refusal like a removal: it ended its heartbeats for good. The rollback skipped its node, which
already selected the old release, and tolerates unreachable members of the release that it leaves.

**Fix.** A refused agent stays fenced, but keeps its heartbeats and its relay, and registers again once a reply's range admits it. Only a removal is final. A control service
still exits. After any restore, a rollback's `verify` waits 15 s for the members of switched nodes to show the target release, and then pauses until they do.

**Cost.** A fenced agent keeps sending heartbeats. Agents of 0.3.0 do not return by themselves; the operator restarts them.

**Tests.** `test_member_fenced_by_a_restored_floor_returns_after_a_rollback`, `test_repeated_rollback_waits_for_members_of_the_other_release`.

The check of the members first ran in a rollback of hitless itself too, whose members come from no registry, and paused it.
`test_restore_adopts_the_self_upgrade` showed that.
