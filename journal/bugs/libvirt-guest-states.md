# The libvirt commands migrated a guest in any state

**Found by** model-run tests: `libvirt/01` and `outside/03`.

**How it showed.** QEMU 7.2 aborted in the second migration of a paused guest. The migration of a suspended one never ended, and a crashed one arrived as running.

**Cause.** `list` and `start` never read the domain's state.

**Fix.** Only a running guest is migratable, and `start` checks again. The plan names the others. Waking a suspended guest was rejected, since that changes what its owner chose.

**Cost.** Such a guest keeps its host from rebooting until it runs or stops.

**Left.** A guest that its owner pauses during the copy runs again on the destination: libvirt decides that at the start.

**Tests.** `test_guest_that_does_not_run_is_refused_by_its_state`; `test_paused_guest_does_not_migrate` on real libvirt.
