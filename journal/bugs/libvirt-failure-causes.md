# A failed libvirt migration had no cause, or an invented one

**Found by** model-run tests: `libvirt/11` and `libvirt/12`.

**How it showed.** A busy guest "dirties 0 MiB/s". A migration whose destination died had only the path of a log.

**Cause.** The blocker printed an unknown rate as 0. libvirt gives a migration's error only to its caller, which had exited.

**Fix.** Without a rate, the blocker has the cause of the abort. A child of `start` waits for the call, and stores its error in the domain's metadata for `observe`.

**Cost.** One idle Python process on the leader for each running migration.

**Left.** The remedy still offers `--throttle`, which the libvirt program ignores: libvirt's auto-converge has no upper limit.

**Tests.** `test_migration_without_a_measured_rate_is_blocked_by_its_cause`; `test_failure_during_the_copy_has_the_error_of_libvirt` on real libvirt.
