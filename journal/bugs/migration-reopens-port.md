# A migration reopened a port whose closure was confirmed

**Found by.** A model-run test of the network (network/01), which cut the destination's management link during
the copy.

**Cause.** The route moved at the switch, whatever rules the destination had.

**Fix.** The route stays on the source, which filters and forwards, until the destination has reported at
least the source's revision. Meanwhile `route_revision` is a value that no network node confirms, so older
conductors wait too. Schedulers move the route if such a conductor took the report.

**Rejected.** Counting the destination in `rules_applied` from the start is honest, but the port would still
reopen, and the flag would fall at each migration.

**Cost.** Such a migration lasts until the destination's network agent works, or that host is removed. If
every control node is rolled back meanwhile, it waits for the next upgrade.

**Test.** `test_route_moves_only_when_the_destination_has_the_rules_of_the_source` in
`tests/control/test_unfinished_migrations.py`.

**Reruns.** network/01 passes.
