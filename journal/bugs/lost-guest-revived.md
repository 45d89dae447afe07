# After any recovery, a `lost` guest could become `running` beside its volume's next server

**Found by** a model-run review of the adoption (fixes-9's leads), by reading; reproduced against PostgreSQL.

**How it showed.** Once a database had lost commits, at any time in its past, a host that was wrongly declared powered off could return and report
its guest. The server read `running` again, although its volume had another server, or was deleted. If the tenant had deleted the lost server, the
new row of `hitless:unlisted` took the volume from that other server.

**Cause.** [The adoption of a silent host's guests](lost-drain-of-silent-host.md) accepted every `lost` guest, and an unlisted one took any volume.

**Fix.** A `lost` guest is adopted only while the recovery holds its volume, and that volume has no other server. An unlisted guest is not recorded
if its volume is deleted, or is released and has a server. It then stays unlisted, as in a database that has lost nothing, and blocks its host's reboot.

**Tests.** `test_guest_whose_volume_was_released_stays_lost` and `test_unlisted_guest_takes_no_volume_that_was_released_and_reused`.
