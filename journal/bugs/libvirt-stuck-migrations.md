# A libvirt migration could stall without a blocker, or never end after its abort

**Found by** following two leads of model-run tests.

**A stalled copy** was named only at the planner's timeout, which computes to 19 minutes for 16 GiB. The static driver now names it after 25 s without growth.
Test: `test_copy_without_progress_is_a_blocker`.

**An abort in the switchover.** The suspicion was that QEMU 7.2 resumes the guest with inactive disks. With libvirt 9.0, slow storage and an abort up to 1.5 s after the guest's pause, that did not show: a write
succeeded after each of 20 aborts by `cancel` (11 came too late) and 3 by `virsh domjobabort`. After the last of those, QEMU had cancelled and the guest ran, but libvirt's job still waited 107 s later, so the guest could not have
migrated again. `cancel` now leaves a switchover 5 s to end before it aborts. That narrows the race, and cannot close it. Test: `test_only_a_stuck_switchover_is_aborted`.

**Cost.** A guest whose switchover is stuck stays paused 5 s longer.

**Not fixed.** Emulated guests on QEMU before 9.0 can miss writes in a migration. The libvirt lab has only such guests, so they are not refused, and `docs/libvirt.md` says so.
