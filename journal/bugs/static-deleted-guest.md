# A guest that its owner deleted during its migration counted as lost

**Found by** a model-run test, `guests2/02`.

**How it showed.** `virsh destroy` and `undefine` during the copy paused a healthy upgrade with `guest_probe_failed`.

**Cause.** `observe` reads the reason of a stop from the guest's definition. Without one, a deletion looked like the crash of a transient guest.

**Fix.** `list` says whether each guest is persistent, and the leader repeats that to `observe`. A crash leaves a persistent guest's definition on one of the two hosts, so one that neither defines was deleted.
The same flag keeps `observe` from taking the stop reason of an old definition on the destination for that of a transient guest.

**Cost.** One optional key in the listing. The flag is in the leader's memory, so a deletion after a takeover in the same migration still pauses.

**Tests.** `test_guest_that_no_host_defines_was_deleted_only_if_it_was_persistent`, `test_observe_gets_the_persistent_flag_only_if_it_was_listed`, and
`test_crash_of_a_transient_guest_is_no_stop_beside_an_old_definition` on real libvirt.
