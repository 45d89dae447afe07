# Server groups refused drains that Nova permits

**Found by** a model-run test of the OpenStack driver (openstack/05, openstack/06).

**Symptom.** `insufficient_capacity` for a soft anti-affinity group in a cloud with two pools, and for a group with
`max_server_per_host = 3`.

**Cause.** A destination was refused for the soft policy if any open host had no member, even one that the planner
cannot use. `rules` was not read.

**Fix.** Alternatives are of the guest's pool, and have not failed for it. Since the driver cannot know the planner's
other rules, such as deferred hosts, its refusal is a preference: the planner drops it before it reports a shortage,
and the driver accepts a destination that it is asked for again. A limit above 1 is checked at the reservation.

**Cost.** The forecast does not know a limit above 1, so a shortage from it shows only in the drain.

**Test.** `tests/drivers/test_openstack_current_state.py`.

**Reruns.** None on the real lab.
