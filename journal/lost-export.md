# A lost export was recreated as zeros under a running guest

**Found by** reading, in a model-run test of the assumptions about nbdkit, and then reproduced by the test below.

**Cause.** The `ondemand` plugin creates any missing file, and the hypervisor reconnects by itself.

**Fix.** The storage node records each export's name in a second directory, and refuses to create a recorded one. The guest waits until the file is
restored. This also protects the guests of older hypervisors. A new export is renamed into place, so a power loss leaves none of 0 bytes.

**Cost.** One background `fsync` and one empty file for each volume.

**Still open.** A node that has lost both directories presents zeros. The client would have to know that a volume has been used. No frozen format has
a field for that in a handoff or a migration, NBD cannot open without creating, and listing the exports at each connection grows with every volume ever made.

**Tests.** `test_guest_of_a_lost_export_waits_until_it_is_restored`, and for the open part `test_guest_reads_no_zeros_from_a_reinstalled_storage_node`.
