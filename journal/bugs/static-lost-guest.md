# A guest that died in its migration counted as cancelled

**Found by** model-run tests: `public/01` and `libvirt/04`.

**How it showed.** All 15 guests of a fleet were lost, and the upgrade reached `ready_to_finalize`.

**Cause.** "On neither host" was taken for a stop by the owner, which is no failure. The source was then empty, so its drain succeeded.

**Fix.** Such a guest is lost, unless `observe` says `stopped` or another host lists it. The driver stores that and returns a `LostMigration`. The planner journals a pause that
names the guest before the migration's end, so a new leader has either the pause or the unfinished migration. A manual drain fails. The source is listed before each start, so that a
guest which stops while it waits is not lost. The libvirt program reads the reason of the stop, and reports a migration as running while the destination's copy is still incoming. A guest that
its destination lists as crashed within ten minutes is a blocker too.

**Rejected.** A new `Migration.reason`: that type is part of the frozen stored state. A blocker that the driver keeps: it cannot see the `resume` that should end it.

**Cost.** One more listing for each migration. With commands written for 0.3.0, and for libvirt's transient guests, an owner's stop during the copy also pauses.

**Left.** The ten minutes are in the leader's memory. So is a loss that a new leader finds outside any operation, until it fails the next manual drain; after a second takeover it is only in the history.

**Tests.** `test_lost_guest_pauses_the_upgrade_until_a_resume` and the tests after it; `test_crash_in_a_migration_is_told_from_a_stop` on real libvirt.
