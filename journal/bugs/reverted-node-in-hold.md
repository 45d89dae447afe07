# `status` did not show a node that had reverted in the hold

**Found by** the seeded model test. Of its 19 seeds, only one had given a host an old disk with another release. Twelve more now
shuffle a correction, rollback, restore, deferral, removal, old disk and takeover, and together have each pair of them in both orders.

**Symptom.** `ready_to_finalize` without a blocker, although a host ran the old release.

**Cause.** The hold watches only for unreachable members. The built-in cloud refuses an old member, but the simulator and the
static driver admit it.

**Fix.** The scan's members that lack the target appear in `status`. As before, `finalize` switches them first.

**Cost.** None.

**Test.** Seed 2 of `shuffle_steps` in `tests/orchestrator/test_random_histories.py`.

**A bug of that fix** (fixes-8/03, from a model-run test of it). A manifest can put the hold before most nodes, which were all
reported. Now only a hold after every switch reports any. Test: `test_hold_before_the_last_components_has_no_blocker`.

That hid a reverted component whose step precedes an early hold (a lead of fixes-11). Such a hold now reports the components whose
switch the journal has. Test: `test_hold_before_the_last_components_reports_a_reverted_one`.
