# A host that dies in a migration holds up its peer

**Fixed from cap 5 on,** as [the design](../design/lost-peers.md) describes. **Open below it.**

**How it showed.** A started migration of the built-in cloud ended only once both hosts had reported. If one died for good, the failure budget deferred it, but the
other host could not be emptied until the dead one returned or was removed. With real processes, a source that lost power at 40% of a copy left four partial copies on one destination.

**Why the cap.** A compute agent of 0.2.1 does not confirm an abort as a destination. After an outage it asks only about an incoming copy that is no longer listed, so it would never start a guest
whose migration had completed without it. An abort without its *destination* needs no more than that, and could be allowed at cap 4. That has not been tested beside 0.2.1.

The expected failure is `test_abort_finishes_without_its_destination_below_cap_5`.
