# After a rollback to 0.1.0, a network node could not delete routes

**Found by.** `test_released_cloud_moves_to_this_checkout_and_to_release_4`, which failed once in a whole suite

**How it showed.** The rollback from release 4 to 3 paused at a network node's check: "the route to 172.20.0.174/32 is …, expected None".
The test shows it only if a server that was routed under release 4 is deleted between that node's switch and its check.

**Cause.** Since 0.2.0 a route had one of 64 protocols, to [spread the kernel's hash](../design/scale.md). An agent of 0.1.0 names the protocol
`static` in each deletion, and the kernel then matches no other. Its own code left 200 of 200 such routes. So the route of every such
server outlived the server, and failed each later check of that node.

**Wrong guess.** A race between the old agent's writing thread and its successor.

**Fix.** Every route is static again. The scope varies instead: the same hash covers it, and every released agent deletes routes of any
scope. The code of 0.1.0 now leaves 0 of 200. No cost was measured: 90,000 routes to 4,000 hosts took 4.7 s before and 3.0 s after,
once each on a busy machine.

**Still open.** Routes that an agent of 0.2.0 wrote keep their protocol. Its code is released, and a later agent rewrites only routes that
differ. No fix was tried; it would need a release of 0.2.1 between that agent and the rollback.

**Tests.** `tests/agents/test_many_routes.py`. The deletion fails without the fix, and the open case is an expected failure.
The test that first showed it passed in its rerun. In three labs of a model-run test, rollbacks to both released versions then deleted 9 of 9 routes.

**Closed in 0.3.0,** which no longer runs beside 0.1.0 or takes a database from Patroni. The code and its test are gone.
