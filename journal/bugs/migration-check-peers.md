# The migration check used unfit peers, and stopped good releases

**Found by** a model-run test, `selection2/01`, `selection2/02` and `selection2/04`.

**Symptom.** An emergency patch for a migration defect paused at its canary with `precondition_failed`. So did a good
release beside an excluded host that was cordoned or had a broken link. As the only peer, that host had a canary restored.

**Cause.** [An earlier fix](skipped-migration-check.md) made every host that awaits its change a peer. That includes
hosts of the replaced release, and hosts that an operator has excluded for a fault.

**Fix.** `SoakChecks._select_peers` takes selected hosts, else soaked ones, and only then excluded ones, with the canary's
pool first. A patch in place has no check at its canary. `CheckPatchMigration` runs between patched hosts before its
first drain instead.

**Cost.** A patch with a migration defect of its own reaches all hosts in place before the check stops its drains. Until
then, nothing has tested it for a `host drain`. A check against a soaked peer does not test the previous release. If
a canary's pool has only excluded hosts, a fault of the first one still fails the check.

**Test.** The tests of patches and excluded hosts in `tests/orchestrator/test_migration_canary.py`.

**Rejected.** Skipping the check for a patch. The first drain would move tenants' guests through an untested release.
