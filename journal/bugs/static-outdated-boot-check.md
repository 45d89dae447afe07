# An outdated listing permitted a boot that duplicated a guest

**Found by** a model-run test, `guests2/01`.

**How it showed.** An owner moved an autostart guest and left its definition. The new host's `list` then failed, and the host was deferred. The old host rebooted, and started a second copy on the same disk.

**Cause.** The check before a reboot asked whether each host had ever been listed, not whether its new listing had succeeded. It did not list hosts in maintenance at all.

**Fix.** Every host is listed again, and one that fails may have the guest. The only exception is a host whose own reboot this leader has permitted in the current maintenance: it was empty, so it
runs only what its boot starts. That record also refuses the second of two concurrent reboots that would start the same guest.

**Rejected.** No exception: concurrent reboots would then pause each other whenever a host has a stopped autostart guest.

**Cost.** While a host cannot be listed, even a deferred one, no host with a stopped autostart guest reboots. The record is in the leader's memory, so a new leader refuses such a reboot while another host is down for its own.

**Tests.** `test_outdated_listing_permits_no_boot_of_a_guest`, `test_rebooting_host_blocks_only_the_guests_that_its_boot_starts`.
