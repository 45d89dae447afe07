# After a crash in a storage outage, idle guests could not migrate

**Found by** a model-run test of the data path, by reading. A test reproduced it: the switchover timed out.

**Cause.** A recovering hypervisor fences each NBD connection, and the switchover waited for the server to end the fence.

**Fix.** It waits only for the guest's requests. A request of a fenced connection is answered only after the fence, so a parked guest has none there. Only a killed guest's volume still waits for the fence.
The server's lock on the export keeps the destination out until the old connection has ended.

This helps if only the source is cut off. A destination that cannot reach the storage node still refuses the guest.

**Cost.** None. **Test.** `test_idle_guest_migrates_after_a_crash_during_a_storage_outage`.
