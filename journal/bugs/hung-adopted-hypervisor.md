# A hypervisor that hung before it had reconnected was never replaced

**Found by** reading (K4), and shown by a model-run test of the guests.

**Cause.** The watchdog spared a process that had not sent its descriptors to this node agent, although the holder had supplied them.

**Fix.** A store is marked complete once every process has sent its entries. The mark follows the entries to the holder, as an entry of a
pseudo-component, so a holder of any version keeps it. The watchdog replaces a process whose store is complete. Trusting any holder was rejected: one
that started while the hypervisor hung has nothing. A rollback used to kill such a process regardless, and now reports it as unresponsive.

**Cost.** None.

**Tests.** `test_stopped_process_is_replaced_from_the_descriptors_of_the_holder` and `test_holder_that_started_without_the_descriptors_is_no_copy`.
`test_stopped_process_with_the_only_descriptors_is_not_killed` asserted the bug, since its holder lived; it now kills the holder. The find's script passes.
