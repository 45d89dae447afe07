# A crash in a switchover could lose connections and packets

**Found by** reading (K6).

| Cause | Fix |
|---|---|
| Without io_uring, an accepted connection died with the hypervisor. | The migration waits until the guest has accepted each one. |
| The spool dropped packets beyond 3,071, also without a crash. | It continues in further files. An older successor reads the first. |
| A failed write deleted the rebuild log silently. | Its space is reserved first, or the migration aborts. A later failure is logged. |
| A spool that could not be mapped was only logged. | The migration or replacement does not start. |

No packet of a guest's interface exceeds a slot's 1,504 bytes. Duplicates after a crash remain: the source keeps a packet until the destination has
accepted it, and the alternative is to lose it.

**Cost.** Without io_uring, a guest that leaves a connection unaccepted for 15 s does not migrate.

**Tests.** `tests/migration/test_crash_protection.py` and `test_spool_keeps_the_order_of_more_packets_than_one_file_holds`. The model in
`test_reopened_spool_has_the_same_packets` used to drop the excess, and now expects every packet.
