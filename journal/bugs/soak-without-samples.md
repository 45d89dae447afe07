# A soak passed although a node had been unreachable for all of it

**Found by** a model-run check of the clients' record (record4/03).

**Symptom.** A host's link was cut during the soak of a defective canary. The soak ended as soon as the link returned, and the next
nodes were switched.

**Cause.** The samples of an unreachable canary do not count, nor do other roles' probes of guests while a host is unreachable. The time did.

**Fix.** A soak that an unreachable node or an outage has interrupted needs 60 s without either, or its whole length if that is less.
The parts add up, so a flapping node cannot restart the count.

**Cost.** Such a soak lasts up to 60 s longer than `status` has announced.

**Test.** `test_soak_does_not_count_the_time_in_which_a_host_is_unreachable`.
