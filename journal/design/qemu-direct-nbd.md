# QEMU's own NBD connection

A virtual machine's disk requests pass FUSE and the hypervisor's event loop. A direct connection was built in commit `032d35c`, on the
branch `qemu-direct-nbd`. It doubles the read rate, but can lose a flushed write, so **it is not in the tree**.

## Design

After the contract of release 4, the hypervisor closes its idle connection, stores a new one, passes it to QEMU with `getfd`, and switches the disk
to an NBD node. Before a replacement or a migration, and after an error, it switches back to the FUSE file and fences the connection. So there is one writer,
and outages are handled as for any guest. With `werror=stop` a failed request stops the guest until that switch, and is then repeated.
With `write-cache=off` each write has FUA.

Eight tests passed in the last run, each with verified writes and no lost ping: migrations with a server that admits one client, a stopped and restarted server,
error replies, a stopped and killed hypervisor, a handoff with a replacement, and a crash at three points of the switch. The scenario and the
tests with the released hypervisor were not run on it.

## Gain

`python -m benchmarks.qemu_volume` of that commit: `dd` with `O_DIRECT` in an emulated guest, and nbdkit with one thread. MiB/s in three alternated runs on 32 cores:

| Workload | FUSE | Direct | Ratio of the medians |
|---|---|---|---|
| 1 MiB reads | 395, 452, 565 | 988, 948, 972 | 2.2 |
| 4 KiB reads | 4.3, 4.6, 5.5 | 11.9, 9.3, 7.3 | 2.0 |
| 1 MiB writes | 207, 237, 239 | 273, 260, 243 | 1.1 |
| 4 KiB writes | 2.2, 2.6, 3.8 | 4.8, 5.8, 4.0 | 1.8 |
| 16 writers of 4 KiB | 16.1, 10.4, 15.8 | 16.8, 13.5, 12.6 | 0.9 |

## Why it is not safe

- **The guest can turn FUA off**, by writing `write back` to its disk's `cache_type`. The hypervisor checks each second and switches back, but the ninth test
  still fails: 74 of 892 writes reached the server without FUA. If the server then loses power, the guest's flush is repeated on the FUSE file and
  succeeds without them. `config-wce=off` would prevent it, but running guests have negotiated that feature, and a migration's destination does not
  learn which devices its source has.
- **QEMU does the handshake**, on a socket of the host's network namespace. NBD has no authentication, so the sandbox would no longer confine a
  compromised QEMU to its own volume. Not tested.
- **QEMU sends a write's header and data separately.** A kill between them ends the stream inside a request, and the server's FIN is then no fence. Not tested.

## What failed

- `blockdev-reopen` flushes the previous node, so it cannot leave a node whose connection has ended. `qom-set` of the device's `drive` can.
- `qom-set` to the current node aborts QEMU 7.2, which killed the guest in two of the crash tests. The hypervisor now queries the node first.
- The switch waits for FUSE requests that have no connection, so they fail and QEMU repeats them. Failing `open` too kept a replacement from starting.
