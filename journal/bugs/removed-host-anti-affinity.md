# Two members of a rack group shared a rack after `host remove`

**Found by.** Model-run tests of the tenant API (api/13).

**Cause.** A removed host was not loaded, so its guests, which may still run, occupied no rack.

**Fix.** Placements and reservations load the removed hosts of their groups, as cordoned. `--powered-off`
frees the rack.

**Failed attempt.** At first the reservation was refused without a cause. A model-run test of the fix showed
that the planner, which does not see removed hosts, repeated the move and then paused a feasible drain. The
driver now names the guest, the rack's hosts and the removed host.

**Test.** `test_group_member_on_a_removed_host_keeps_its_rack` in
`tests/control/test_unfinished_migrations.py`.

**Reruns.** api/13 passed with the first version. No script was run after the correction.
