# After lost commits, a guest that had really exited blocked its host's drain

**Found by** a model-run test of the core (core4/03), with another host down.

**Cause.** Every exit of a guest from before the loss was deferred until all hosts had reported. The guest read `running`, and its migration aborted.

**Fix.** After lost commits, a compute agent marks the exit of a guest that its hypervisor still has, and so has seen end. No other host can run that guest,
so the exit counts at once. An older conductor ignores the marker.

**Cost.** After lost commits, two more requests to the hypervisor for each exited guest, whenever an agent compares it.

**Second fix.** A guest that its host has lost in a power failure cannot be told from one that has moved to the silent host, so it reads `running` until that host
reports or is removed. Either way it is not on its recorded host. Since every supported release has `unverified_exits`, the claim's SQL and the gate now read it, and
treat such a guest like an exited one. Cost: a lookup in that nearly always empty table for each statement that lists claims.

**Tests.** `test_guest_that_its_host_has_lost_blocks_no_drain`, `test_exit_that_a_hypervisor_has_seen_is_not_deferred` and `test_reports_are_repeated_after_the_database_has_lost_commits`.
