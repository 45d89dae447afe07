# Three guests that the libvirt commands still handle wrongly

**Found by** a model-run test, `libvirt/07`, and two leads. All three are open.

| Guest | What happens | Why it is not fixed |
|---|---|---|
| It has a local disk. | The plan names no blocker, and its migration then fails without harm. | libvirt checks the file system on the host, when a migration begins. A file on NFS has the same XML, and its pool may be of type `dir`. |
| Its owner pauses it during the copy. | It runs again on the destination. | libvirt decides that at the start, and gives such a pause the same reason as the switchover's. |
| It is emulated, on QEMU before 9.0. | The migration can miss writes, as the built-in cloud's did. That was not reproduced with libvirt. | The libvirt lab has only such guests, and would need another size of their memory before they can be refused. KVM is not affected. |

**Tests.** The three expected failures of `tests/libvirt/test_guest_commands.py`.
