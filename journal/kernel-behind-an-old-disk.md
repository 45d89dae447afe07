# A rollback left the new kernel on a host with an old disk (partly open)

**Found by** the seeded model test, in seeds 32 and 36 of 50 that shuffle every kind of event.

**Symptom.** A rebooted host got the old release back from an old disk, and kept the new kernel. The journal was then restored.
The rollback skipped that host, and `status` did not report it.

**Cause.** A recovery infers each node's kernel from its release. Only for a rollback does it also run `verify` on the nodes with the
old release, and it omitted the deferred ones, and the kernels of replaced releases.

**Fix.** It includes both (seed 36).

**Still open.** A recovery of an upgrade runs no such `verify`. Doing so would make a later rollback undo and reboot every
untouched host whose `verify` passes already, which is worse than this triple fault.
`test_rollback_after_a_restore_undoes_the_kernel_of_a_host_with_an_old_disk` is expected to fail.

**Cost.** One request for each deferred host in such a recovery.

**Also seen.** In seed 39, a removed host returned with a replaced release that the restored journal no longer knew. The upgrade
pauses, names it and advises `node switch`, which the test's remedies lack.
