# A migration that was in progress in the lost commits never ended

**Found by** model-run reviews of the recovery (the leads of record3 and fixes-9), by reading.

**How it showed.** The destination kept its incoming copy, which blocked its reboot for good. If the source had switched, the guest's row named the
source and its real host could not claim it, so that host's reboot was blocked too.

**Cause.** Only the conductor ends a migration at either host, and it had no row. The source reported `departed`, which counted for nothing.

**Fix.** A destination's compute agent asks its hypervisor every 5 s to discard an unlisted copy. The hypervisor does so only before it has
accepted the checkpoint, so the source aborts, and the guest stays where the database has it. A source that has switched repeats `departed` every 5 s. While
another host reports the guest's volume, that counts as a deferred exit, so that host adopts the guest. Otherwise it still counts for nothing, since beside
a host of 0.2.0 an exit would cut off a guest that works.

**A repeated drain** (core4/05) made the source drop its forwarding, while the destination, which ran the guest, never reported `listening`. The guest was cut off
until the planner's timeout, 25 s or more. Such a destination now aborts the new migration at once, and then reports it as switched. It also reports the
unlisted guest every 1.5 s, where the delay grew to 60 s. A drain that precedes the adoption still loses packets, for a few round trips to the conductor, or for
up to 2 s if it chooses another destination (by reading).

**The source kept the volume's attachment** after the adoption (fixes-13/01), so no later server of that volume could start there. An unlisted guest that has departed
now loses it.

**A guest that was returning to its recorded host** stayed cut off if that copy aborted (fixes-13/02): the copy hid its absence there. Such a copy is now discarded once
no source is connected. Discarding it at once would end the outage sooner, but a source of 0.2.0 cannot claim the guest, which would then read `exited`. So the guest is
still cut off for the rest of its copy; `test_returning_guest_is_reachable_through_its_recorded_host` is expected to fail.

**Cost.** The request is an `AdvanceMigration` without a source, which older hypervisors ignore.

**Open.** A copy that has its checkpoint stays if the source aborts after that, since the destination cannot rule out a switch. The blocker names this cause.
`test_complete_copy_of_an_aborted_migration_is_discarded` is expected to fail.
The source also keeps the departed guest's interface and forwarding until it reboots. It cannot tell an adoption from a database that has lost the guest, whose route
may still need it. `test_unlisted_departed_guest_is_deleted` is expected to fail.

**Tests.** `tests/migration/test_unlisted_copies.py`, `test_guest_whose_lost_migration_has_switched_moves_to_its_destination`, and six in `tests/agents/test_compute.py`.
