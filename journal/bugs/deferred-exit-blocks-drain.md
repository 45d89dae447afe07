# After lost commits, a guest that had really exited blocked its host's drain (partly open)

**Found by** a model-run test of the core (core4/03), with another host down.

**Cause.** Every exit of a guest from before the loss was deferred until all hosts had reported. The guest read `running`, and its migration aborted.

**Fix.** After lost commits, a compute agent marks the exit of a guest that its hypervisor still has, and so has seen end. No other host can run that guest,
so the exit counts at once. An older conductor ignores the marker.

**Cost.** After lost commits, two more requests to the hypervisor for each exited guest, whenever an agent compares it.

**Open.** A guest that its host has lost in a power failure cannot be told from one that has moved to the silent host. It reads `running`, and blocks a
drain, until that host reports or is removed. Draining without it would need the claim's SQL to read a table that older releases lack, and was not tried.
`test_guest_that_its_host_has_lost_blocks_no_drain` is expected to fail.

**Tests.** `test_exit_that_a_hypervisor_has_seen_is_not_deferred` and `test_reports_are_repeated_after_the_database_has_lost_commits`.
