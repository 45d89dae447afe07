# A lost export was recreated as zeros under a running guest

**Found by** reading, in a model-run test of the assumptions about nbdkit, and then reproduced by the test below.

**Cause.** The `ondemand` plugin creates any missing file, and the hypervisor reconnects by itself.

**Fix.** The storage node records each export's name in a second directory, and refuses to create a recorded one. The guest waits until the file is
restored. This also protects the guests of older hypervisors. A new export is renamed into place, so a power loss leaves none of 0 bytes.

A reinstalled node has no records either. So each new export is one byte smaller for each second of its creation time, and the hypervisor refuses an export
that has shrunk since it last connected. It keeps that size in the runtime directory, which needs no new request or format. The largest volume fits until 2051.

**Cost.** One background `fsync` and one empty file for each volume. A back end that shrinks an export in use stalls it.

**Still open.** After a reinstallation, a guest's first connection on a host reads zeros: that of a new server, or the first after a migration. So does the next one of a guest that an older hypervisor connected. No frozen message has a
field for the size, NBD cannot open without creating, and listing the exports at each connection grows with every volume ever made.

**Tests.** `test_guest_of_a_lost_export_waits_until_it_is_restored` and `test_guest_reads_no_zeros_from_a_reinstalled_storage_node`, and for the open part
`test_new_guest_reads_no_zeros_from_a_reinstalled_storage_node`.
