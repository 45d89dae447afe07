# A migration lost RAM writes that bypass the guest's mapping

**Found by** reading, in a model-run test of the guests (`pwrite`, `madvise`), and shown by a second one, which added a forked child (core/06).

**Cause.** Write tracking reads one mapping's page tables. In an experiment on Linux 7.3, `pwrite`, `MADV_REMOVE` and a punched hole left no
mark there. `MADV_DONTNEED` of whole page tables was reported, also with `CONFIG_PT_RECLAIM`, so that suspicion did not show.

**Fix.** `untracked.py` notices that such a write may have happened, and the next round copies all RAM. A guest that keeps doing it migrates
if its RAM fits one pause, and is otherwise `not_migratable`, with the cause.

| Way | Sign |
|---|---|
| `pwrite`, `MADV_REMOVE`, `fallocate` | inotify |
| A child | A new descendant, one that maps the RAM, or a change of `cminflt` |
| A child while SIGCHLD is ignored | The PID namespace has allocated an ID, also for a thread |
| A second mapping, also a read-only one or one inside the first; an AIO context | `/proc/PID/maps` |
| io_uring's registered buffers (no test) | `VmPin` |

**What failed.** inotify reports nothing for the file that `memfd_create` opened, so a guest now gets a reopened one. The file's times also change
at tracked faults. `F_SEAL_FUTURE_WRITE` would break guests that never migrate, and the hypervisor's own writes.

**Cost.** A few reads of `/proc` in each scan, one of them in the pause. A guest that ignores SIGCHLD adds the start of `nsenter`.

**Still open.** `pwrite` and `MADV_REMOVE` go unnoticed in a process that an earlier hypervisor launched, until it has migrated once. So do a
mapping that exists only between two scans, and a child that `SA_NOCLDWAIT` reaps between them. A guest that ignores SIGCHLD and keeps starting threads
is taken for one that forks, so a large one is refused although it moved before; the alternative is to lose its children's writes.

A model-run review of the first fix found that refusal, and that it missed AIO and those two kinds of mapping. `test_untracked_writes.py` has their tests.

**Tests.** `test_change_of_copied_memory_by_a_system_call_reaches_the_destination`, whose last case is the open bug, and
`test_large_guest_is_refused_only_while_a_child_can_write_its_ram`.
