# A migration lost RAM writes that bypass the guest's mapping

**Found by** reading, in a model-run test of the guests (`pwrite`, `madvise`), and shown by a second one, which added a forked child (core/06). A model-run review of the first fix found more ways (fixes-3/01, 04).

**Cause.** Write tracking reads one mapping's page tables. In an experiment on Linux 7.3, `pwrite`, `MADV_REMOVE` and a punched hole left no
mark there. `MADV_DONTNEED` of whole page tables was reported, also with `CONFIG_PT_RECLAIM`, so that suspicion did not show; [earlier kernels do lose such writes](freed-page-tables.md).

**Fix.** `untracked.py` notices that such a write may have happened, and the next round copies all RAM. A guest that keeps doing it migrates
if its RAM fits one pause, and is otherwise `not_migratable`, with the cause.

| Way | Sign |
|---|---|
| `pwrite`, AIO, `MADV_REMOVE`, `fallocate` | The kernel has cleared the file's set-user-ID bit. |
| A second mapping, however brief | The file has an access time, or `/proc/PID/maps` shows it. |
| A duplicate made by `mremap`, however brief | A perf event on the call's tracepoint, filtered by the RAM's addresses (`syscall_counter.py`) |
| A child, however it is reaped | A read-only anonymous page of the parent is no longer exclusive (`fork_canary.py`). A child that maps the RAM counts as long as it lives. |
| A store to a page that is then unmapped, which discards its mark | `/proc/PID/maps` shows less than the whole RAM. |
| io_uring's registered buffers (no test) | `VmPin` |

**What failed.** The first fix used inotify, which reports nothing for AIO, or for the file that `memfd_create` opened, and so missed each guest of an earlier hypervisor. It found reaped children by
the PID namespace's last ID, which took threads for children and missed `SA_NOCLDWAIT`. The modification time also changes at tracked faults. `F_SEAL_FUTURE_WRITE` would break guests that never migrate.
Inherited perf counters could tell threads from children, but only while the guest is parked; they were not built.

**Cost.** A few reads of `/proc` in each scan, one of them in the pause. `pread` or `sendfile` of the RAM also sets the access time, so a large guest that keeps doing that is refused.
While a migration copies, each system call of its host takes the kernel's tracing path. Opening a host's first event took 1 to 82 ms, before the copy. Closing its last took 81 to 187 ms, in a thread;
the exit of a hypervisor that is killed during a migration takes that much longer.

**`mremap`** with an old size of 0 calls no file system, and leaves no trace in `/proc`. Rejected for it:

- A seccomp filter cannot reach the guests that an older release started, which are those of an upgrade. It does not know the RAM's address, so it would also break programs that duplicate other memory.
- `UFFD_FEATURE_EVENT_REMAP` cannot be added to a registered descriptor, and blocks the guest while no hypervisor reads it.
- Comparing all RAM in the pause would refuse every large guest.

The tracepoint omits 32-bit programs. A kernel without it still migrates, with a warning, as it did before.

**"All RAM" omitted a slice** (also shown by a model-run test, `migration/01`) that held data only during a last round which was then cancelled. That scan resets nothing, so the slice stayed untracked. If `MADV_REMOVE`
made it a hole again, no later scan returned it, and the destination kept the old bytes. The tracker now returns such a slice until a reset tracks it.

**Tests.** `test_untracked_writes.py`, `test_stale_memory.py`, `test_change_of_copied_memory_by_a_system_call_reaches_the_destination` and
`test_large_guest_is_refused_only_while_a_child_can_write_its_ram`.
