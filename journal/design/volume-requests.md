# Large and parallel volume requests

A volume carried 9 to 19% of its server's sequential rate, and 16 writers were no faster than one. The kernel split each
request into serial pieces of 128 KiB, and locked the file for each write. [The manual](../../docs/performance.md#volumes) has the results.

| Change | Gain |
|---|---|
| Reads of 1 MiB, received without intermediate copies (not measured apart) | From 9% to 52-64% |
| Writes of 1 MiB | From 23-28% to 66-81%; two earlier runs had 54% and 81% |
| `FOPEN_PARALLEL_DIRECT_WRITES` | 76-92% with `O_DSYNC`; serialized writers have 13-15% |
| At most 4 MiB in flight for a volume, and 2 MiB in a handoff's snapshot; the rest is fenced and queued again | Bounds the pause; not timed |

Large writes wait for the contract of release 4. A mount's `max_write` is permanent, and the kernel refuses a reader with a
smaller buffer, so a rollback to 0.1.0 could not serve such a guest.

## Wrong guesses and misses

- The flag for parallel writes had no effect at first. The kernel took the file's size as 0 until a `stat`, and serializes
  writes that extend a file. The launcher now calls `fstat`.
- Writers that call `fsync` stayed serial, because `fuse_fsync` locks the inode exclusively even when it sends no request. A loop device
  in front would change the guest's contract. A seccomp filter now returns 0 for descriptor 5, and QEMU has `cache.no-flush`. Both are
  correct because a write is durable when it returns. fio opens its own descriptors, so the benchmark gives it that filter for all of them.
  One run on an overloaded machine, 16 writers with `fsync`: 10.9, 15.3 and 9.9 MB/s, against 16.9, 6.0 and 5.3 directly. Its sequential ratios were 54% and 41%.
- Unsynced writes stay at the synced rate. A write-back cache would break the promise that a returned write is durable.
- QEMU still uses the FUSE file. [A direct NBD connection](qemu-direct-nbd.md) was built, and is not safe.

## On 8 cores

`python -m benchmarks.volume_throughput`: fio on a process guest's volume, as a share of fio on its nbdkit directly.
Each figure is the ratio of the medians of three alternated runs, on one of two virtual machines with 8 cores. The target is 50%;
bold figures miss it.

| Workload | Release 4 | `--release 3` | Limit |
|---|---|---|---|
| Sequential 1 MiB writes, each synced | 66%, 81% | **28%, 23%** | Before release 4, eight durable requests in turn |
| Sequential 1 MiB reads | 52%, 64% | 54%, 63% | |
| 16 writers of 4 KiB with `O_DSYNC` | 92%, 90% | 82%, 76% | |
| The same with `fsync` | 182%, in one noisy run on busy CPUs | Not measured | fio has the guest's [seccomp filter](../../docs/hypervisor.md#volumes) |
| Sequential writes, one sync at the end | **31%, 36%** | **14%, 10%** | Every write to a volume is durable |
