# A migration that was journaled as aborted ran later

**Found by** a model-run test, `libvirt/10`.

**How it showed.** A guest with a backup job moved after its drain had failed, without a reservation.

**Cause.** libvirtd queues a migration behind another job for 30 s. The timeout killed `start`, but not its request, and the driver took the kill for an exit.

**Fix.** The libvirt program refuses a guest that has a job. For a job that begins just after that check, and for other hypervisors, a killed `start` keeps its reservation for another `timeout_s`
from the first answer of `observe`. libvirt offers no way to withdraw a queued request, so that second defence needs `timeout_s` of at least 15 s.

**Cost.** A `start` that hangs takes twice as long to abort.

**Tests.** `test_killed_start_keeps_its_reservation_for_another_timeout`; `test_migration_is_not_queued_behind_a_backup` on real libvirt.
