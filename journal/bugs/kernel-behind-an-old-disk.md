# A rollback left the new kernel on a host with an old disk

**Found by** the seeded model test, in seeds 32 and 36 of 50 that shuffle every kind of event.

**Symptom.** A rebooted host got the old release back from an old disk, and kept the new kernel. The journal was then restored.
The rollback skipped that host, and `status` did not report it.

**Cause.** A recovery infers each node's kernel from its release. Only for a rollback does it also run `verify` on the nodes with the
old release, and it omitted the deferred ones, and the kernels of replaced releases.

**Fix.** It includes both (seed 36).

A recovery of an upgrade ran no such `verify`. On every host it would do harm: a `verify` can pass before its install, and a rollback
would then undo and reboot all untouched hosts. So once a role has a node with the new release, it now runs on the nodes of that role
that lack the bundle, which the upgrade stages first
(`test_rollback_after_a_restore_undoes_the_kernel_of_a_host_with_an_old_disk`).

**Undone.** It also ran on a role's last host with the old release. A test of that (fixes-12/02) had such a `verify`, and the rollback
ran `undo` on an untouched host (`test_untouched_host_whose_verify_passes_is_not_undone_after_a_restore`).

**Open until 0.3.0.** An old disk that has the bundle looks like any host that waits
(`test_rollback_after_a_restore_undoes_the_kernels_of_old_disks_that_have_the_bundle`). So does a role's only node.

**Cost.** One request for each deferred host in such a recovery. If `verify` passes before the install, a rollback after a restore
also undoes and reboots a host that has yet to get the bundle, unless the backup shows that it has joined since.

**Also seen.** In seed 39, a removed host returned with a replaced release that the restored journal no longer knew. The upgrade
pauses, names it and advises `node switch`, which the test's remedies lack.

## Since 0.3.0

[Headers on the nodes](../design/recovery.md) replace the mechanisms above. An old disk loses the node's own header too, so each header
names the three nodes whose install started before it. No `verify` is needed. A rollback can still miss a kernel if the journal and the disks of
four consecutive nodes are lost together.
