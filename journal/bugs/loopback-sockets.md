# A migration dropped what a guest had sent to itself

**Found by** a model-run test of the guests (guests/11): queued loopback datagrams vanished. It also suspected duplicated descriptors.

**Cause.** The restore injected packets through the guest's TUN, which drops a local source address. The same lost the EOF of a loopback
connection, and destroyed an unaccepted one. Each descriptor was restored as a socket of its own.

**Fix.**
- Such packets go through a raw socket in the guest's namespace, and the restore fails unless each datagram was queued.
- Every connection exists before any of them sends, or a local peer would answer with RST.
- The switchover waits for an unaccepted loopback connection, and repeats if data passed between the reads of a connection's two ends.
- A duplicate names its original in `options`, so no format changes, and an older destination refuses the checkpoint.

`accept_local` on the TUN was rejected: it would admit spoofed packets during the restore.

**Cost.** A guest that never accepts its own connection could not migrate, until [a later fix](unaccepted-loopback-connection.md). The first two changes need a fixed destination.

**Tests.** `test_queues_of_loopback_sockets_move`, `test_migration_waits_while_the_client_has_unsent_data` and
`test_duplicated_descriptors_stay_one_socket`. guests/11 passes.
