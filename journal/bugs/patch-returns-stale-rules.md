# PATCH returned a server state that never existed

**Found by.** Model-run tests of the tenant API and of the database (api/01, record/02).

**Cause.** PATCH locked only `servers` and read `guests` from its snapshot, so a PUT of rules could commit in
between.

**Fix.** It locks the guest `FOR SHARE`, which also rereads it. `rules_applied` takes the switchover from that
row and not from the snapshot's migration.

**Cost.** A report about that guest waits for the PATCH's commit.

**Test.** `test_update_returns_the_rules_that_committed_before_it` in
`tests/control/test_delayed_requests.py`.

**Reruns.** api/01 and record/02 pass.
