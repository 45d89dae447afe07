# A guest ran on two hosts, and nothing noticed

**Found by** model-run tests: `libvirt/03` and `public/16`.

**How it showed.** A reboot started a leftover definition of a migrated guest, and an aborted migration left a copy on a host whose listing was failing. Both upgrades reached `ready_to_finalize`.

**Cause.** Two hosts' listings were compared only once, at a migration's end, and stopped guests were not listed at all.

**Fix.** `GuestAudit` compares all listings in the health check, in each gate and before each reservation, and confirms a duplicate with new listings. Its blocker names no node, since a gate
would otherwise restore a host that is not at fault. `list` can name the stopped guests that a boot starts, and the reboot is refused while one runs elsewhere. The libvirt program
removes the definition that its own migration has left.

**Cost.** The reboot of a host with such a stopped guest lists the whole fleet first. Another tool's migration looks like a duplicate, and pauses an upgrade if it lasts 10 s.

**Tests.** `test_guest_on_two_hosts_blocks_the_checks_and_its_migration`, `test_reboot_that_would_start_a_second_copy_is_refused`, and
`test_definition_that_a_migration_leaves_is_listed_and_then_removed` on real libvirt.
