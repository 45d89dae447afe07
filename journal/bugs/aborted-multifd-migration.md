# An aborted multifd migration froze or ended its guest

**Found by** model-run tests, `migration/03` (QEMU 10.0.2) and `migration/06` (7.2.22). A storage stall of a second during a drain was enough.

**Cause.** An abort, and the hypervisor's death, broke every channel. Both causes below were read in `migration/multifd.c` and `migration/migration.c` of those versions.

| QEMU | After one channel has failed |
|---|---|
| 10.0 | The other channels' threads exit without posting `sem_sync`. `multifd_send_sync_main` waits for it forever, in the final save with the global lock. |
| 7.2 | The channel's thread sets the state to `failed`. The final save still deactivates the disks, but reactivates them only in the state `active`. The guest's next write aborts QEMU. |

`yank` shuts the multifd channels down too, so the recovery was itself a trigger.

**Fix.** No multifd channel fails while QEMU migrates (`qemu/retained_channels.py`). An abort fails only the main channel, whose errors the migration thread handles itself, and discards the others' output
until QEMU reports the end. QEMU gets a copy of the listener and of the hypervisor's end of each multifd channel, with `getfd`. They then outlive the hypervisor, and a successor finds them among QEMU's descriptors by their address.

| Option | Why not |
|---|---|
| One stream | 4.6 s or more instead of 1.1 s for 2 GiB ([measured earlier](../design/qemu-runtime.md#guests-of-real-sizes)). |
| One multifd channel | Avoids the wait of 10.0, but not the abort of 7.2. |
| The node agent's descriptor store | 0.3.0 takes each further descriptor of a virtual machine for a pidfd, and a handoff would need to pass them. |

**Cost.** One monitor command for each channel before the copy. No format changes. A source of 0.3.0 still has the bug.

**What remains.** A hypervisor that dies between its `accept` and the `sendmsg` that follows resets that one channel. That is at the start of the first pass, where neither cause above applies unless the whole RAM fits the sockets' buffers.

**Tests.** `test_qemu_aborts.py`. Without the fix, its short form failed on both versions: 7.2 with the assertion above, and 10.0 with a guest that no longer answered.
With it, the long form passed with at least 200 aborts on each version, 414 in all, at a load average of 60 to 100 on 32 cores.
