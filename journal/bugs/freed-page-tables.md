# A migration lost the writes that preceded MADV_DONTNEED

**Found by** a model-run test, `outside/02`, on Debian's Linux 6.18.15: 4 MiB held their old bytes after a migration.

**Cause.** With `CONFIG_PT_RECLAIM`, from Linux 6.14 on, `MADV_DONTNEED` frees empty page tables. Until a fix of July 2026, `PAGEMAP_SCAN` gives a range without a page table no category, so the tracker took it for clean.
[An earlier experiment](untracked-ram-writes.md) dismissed this, because it ran on a kernel that has that fix.

**Fix.** A page is clean only if it has a protected entry or a marker. The hypervisor asks the kernel once whether it reports a registered range without a page table as written. If not, each scan is followed by a second one,
for the pages that are neither present nor swapped; a marker counts as swapped. That scan also protects them again. A table that is freed between the two scans is found by the next, and the guest is parked during the last.

Counting each `madvise` as a write to all RAM was rejected: it needs the tracepoint, and would refuse each large guest that keeps calling it.

**Cost.** The second scan, on each kernel without that fix. Forced on Linux 7.3, it raised the CPU time for a clean GiB from 0.3–0.5 ms to 1.3 ms. This includes 6.9 to 6.13, which free no tables: a probe that depended on the freeing could miss it.

**Tests.** `test_stale_memory.py` runs on the real kernel, and with scans that omit every page without an entry. Its property test mixes stores, `MADV_DONTNEED`, `MADV_REMOVE`, punched holes and repeated switchovers, and compares every byte.
On Debian's 6.18.15, under emulation, its five cases for the real kernel failed before the fix and passed with it.
`test_memory_that_is_freed_while_its_copy_idles_arrives_unchanged` does so for a copy ahead.
