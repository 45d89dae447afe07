# A canary did not stand for its class

**Found by** model-run tests, `core/10` and `core/12`.

**Symptom.** A host with a postponed reboot was its class's canary, and a whole wave then booted a harmful kernel. A
correction reached two hosts of one class before its first soak.

**Cause.** Any change covered its hardware class, and admission prefers a host without a drain. The plan asked only the
surveyed nodes for their class, so one in maintenance had the class "".

**Fix.** Coverage is by canary class: the hardware class, and whether the change reboots. A reboot covers both, and goes
first. It is derived from each maintenance's strategy, since a reboot can be postponed after the plan. A node in
maintenance or deferred keeps its previous class, or is asked once.

**Cost.** In a class that reboots only in part, the first wave waits for a drain.

**Tests.** `test_canary_of_a_class_with_reboots_is_a_host_that_reboots`,
`test_chosen_canary_that_does_not_reboot_is_joined_by_one_that_does`,
`test_host_in_maintenance_is_the_only_canary_of_a_correction`.

**Limit.** After `apply --soak 0s` without a failure budget no class is fetched, so a later `set --soak` sees one class.
