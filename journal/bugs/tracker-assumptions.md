# Three assumptions of the memory tracker

**Found by** reading, in the model-run tests `migration` and `outside`.

| Assumption | If it failed | Fix | Test |
|---|---|---|---|
| The kernel has `CONFIG_PROC_CHILDREN`. | A guest seemed to have no child, so a migration would miss the writes and sockets of a long-lived one. | Without those files, `process_tree.py` reads each process's parent. It replaces three listings. | `test_child_that_predates_the_watch_is_a_cause_while_it_lives`, which hides those files; no such kernel was run |
| The RAM is one line of `/proc/PID/maps`. | After `madvise` or `mprotect` of a part, the next hypervisor found no mapping, and the guest was `not_migratable`. | The lines with one base address are added up. | `test_mapping_that_the_guest_has_split_is_tracked` |
| One thread measures a guest. | A migration's sample and the periodic one shared their windows and snapshots. | The later one waits for the earlier, and takes its result. | `test_guest_is_measured_by_one_thread_at_a_time` |

**Cost.** On a kernel without `CONFIG_PROC_CHILDREN`, each scan reads every process's status, also in the pause.
