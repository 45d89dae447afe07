# The clients of a cut-off standby could not write for 5.3 to 5.6 s

**Found by.** A model-run check of clients' requests under faults.

**Cause.** The proxy needed three failed checks of its own database and two of each other API, a second apart.

**Fix.** After a first failure, both checks repeat in 200 ms. The other APIs have a backend of their own for this, so
that the routing of requests does not change. It costs two more health requests a second on each control node.

**Failed attempt.** With only the database's check faster, one of 27 clients still waited 5.2 s.

**Rerun.** The script passed once, on a busy machine: 4.1 to 4.5 s, and 5.0 s for one client. That leaves no slack for a
client that waits for `Retry-After` ([slow-answers-under-faults.md](slow-answers-under-faults.md)).

**Test.** `test_proxy_finds_out_within_4_s_that_it_is_cut_off` in `tests/deployment/test_generation.py` computes the time from
the configuration. `tests/lab/test_isolated_control_node.py` has the behaviour.
