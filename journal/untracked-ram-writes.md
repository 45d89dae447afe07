# A migration lost RAM writes that bypass the guest's mapping (partly open)

**Found by** reading, in a model-run test of the guests (`pwrite`, `madvise`), and shown by a second one, which added a forked child (core/06). A model-run review of the first fix found more ways (fixes-3/01, 04).

**Cause.** Write tracking reads one mapping's page tables. In an experiment on Linux 7.3, `pwrite`, `MADV_REMOVE` and a punched hole left no
mark there. `MADV_DONTNEED` of whole page tables was reported, also with `CONFIG_PT_RECLAIM`, so that suspicion did not show.

**Fix.** `untracked.py` notices that such a write may have happened, and the next round copies all RAM. A guest that keeps doing it migrates
if its RAM fits one pause, and is otherwise `not_migratable`, with the cause.

| Way | Sign |
|---|---|
| `pwrite`, AIO, `MADV_REMOVE`, `fallocate` | The kernel has cleared the file's set-user-ID bit. |
| A second mapping, however brief | The file has an access time, or `/proc/PID/maps` shows it. |
| A child, however it is reaped | A read-only anonymous page of the parent is no longer exclusive (`fork_canary.py`). A child that maps the RAM counts as long as it lives. |
| io_uring's registered buffers (no test) | `VmPin` |

**What failed.** The first fix used inotify, which reports nothing for AIO, or for the file that `memfd_create` opened, and so missed each guest of an earlier hypervisor. It found reaped children by
the PID namespace's last ID, which took threads for children and missed `SA_NOCLDWAIT`. The modification time also changes at tracked faults. `F_SEAL_FUTURE_WRITE` would break guests that never migrate.
Inherited perf counters could tell threads from children, but only while the guest is parked; they were not built.

**Cost.** A few reads of `/proc` in each scan, one of them in the pause. `pread` or `sendfile` of the RAM also sets the access time, so a large guest that keeps doing that is refused.

**Still open.** `mremap` with an old size of 0 duplicates a mapping without a call into the file system. If the duplicate ends before the next scan, its writes are lost. No trace of it was found, and
comparing all RAM in the pause would refuse every large guest. Denying the call would break such a guest on its destination, even if its duplicate lasts and is noticed. Test: `test_brief_duplicate_of_the_mapping_is_noticed`.

**Tests.** `test_untracked_writes.py`, `test_change_of_copied_memory_by_a_system_call_reaches_the_destination` and
`test_large_guest_is_refused_only_while_a_child_can_write_its_ram`.
