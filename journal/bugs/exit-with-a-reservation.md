# A guest that exited during a drain failed it as `guest_not_migratable`

**Found by** a model-run test of the core (core4/04), without any fault.

**Cause.** An exited guest keeps its claim while it has a migration, and only the migration's start cancelled its reservation. A planner that had seen the
exit never started it.

**Fix.** The transaction that records an exit cancels that guest's reservation.

**Test.** `test_exit_cancels_the_reservation_of_its_guest`.
