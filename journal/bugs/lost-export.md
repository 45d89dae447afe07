# A lost export was recreated as zeros under a running guest

**Found by** reading, in a model-run test of the assumptions about nbdkit, and then reproduced by the tests below.

**Cause.** The `ondemand` plugin creates any missing file, and the hypervisor reconnects by itself.

**Fix.** The storage node records each export's name in a second directory, and refuses to create a recorded one. The guest waits until the file is
restored. This also protects the guests of older hypervisors. A new export is renamed into place, so a power loss leaves none of 0 bytes.

A reinstalled node has no records either, and cannot tell that it is not new. So it creates no export until a marker says that its records are complete. `hitless deploy install` writes the marker, after
it has recorded each volume that a majority of the cloud's databases lists for that node. A running node of an earlier version gets only the marker.
The first playbook took any running node without the directory for one, also one that had lost it. A model's reading found that, and the node's unit now decides
(`tests/deployment/test_volume_records.py`).

**What was not enough.** Each new export is one byte smaller for each second of its creation time, and a hypervisor refuses one that has shrunk since it last connected. That missed a guest's first connection on a
host, and the guests of older hypervisors (fixes-3/07). It remains for records that are outdated. No frozen message has a field for the size, and NBD cannot open without creating.

**Cost.** One `fsync` of the file and its directory before the first open (4 ms here, for which nbdkit opens no other export; in the background, an acknowledged write could precede it), and one empty file for each volume. A back end that shrinks an export in use stalls it. The largest volume fits until 2051. After a reinstallation, a volume that was never attached
counts as lost too. A playbook of your own must write the marker.

**Tests.** `test_guest_of_a_lost_export_waits_until_it_is_restored`, `test_guest_reads_no_zeros_from_a_reinstalled_storage_node`,
`test_new_guest_reads_no_zeros_from_a_reinstalled_storage_node`, and `reinstall_storage_node` in the test of the deployment guide.
