# The page path of a migration

## The problem

[The first engine](migration.md) was tuned on guests of a few MiB. At real sizes, on 10 CPUs:

- It copied 1.1 to 1.4 GiB/s, half of 25 GbE, for 4 CPU-seconds a GiB. Python's `ssl` makes a system call and a copy for every
  16 KiB, and a guest had at most two streams.
- It sent and allocated untouched pages.
- The last scan walked every page table in one thread of the pause: 190 to 375 ms at 128 and 384 GiB, or an abort.
- The last round took one stream, and the planner knew none of these limits. It sampled a working set for 0.64 s.
- Each copy process was a new interpreter: 0.3 s for every migration of 64 MiB or more.

"Alone" below is a virtual machine with 32 cores (AMD EPYC, Linux 7.3) that ran nothing else. "Shared" is a slot of 8 CPUs on a
like machine at a load of 30 to 60. Both hosts share the CPUs, and links are veth pairs. `benchmarks.migration_pages` verified all
memory after every migration, and found no wrong page.

## The design

**Stripes.** Each 4 MiB of the RAM belongs to one stream for the whole migration. So versions of a page cannot overtake each other,
and one process knows what the destination has of it: a byte that says "may be nonzero", and perhaps a cached copy. Omitted zero pages,
holes and deltas all rest on that, and need no shared state. The cost is no work stealing, and a hot set under 4 MiB has one stream.

**One sender, two encoders.** `sender.py` reads, finds zero pages and batches. `pages.py` encodes `Pages` messages in TLS, for small
guests and for caps below 5. `frames.py` encodes AES-GCM records. One `MemoryWriter` serves both.

**Keys.** A frame stream does the ordinary TLS handshake and authorization in the hypervisor, sends two new keys, and then leaves TLS.
A table of one-time tokens on plain connections would have saved a 3 ms handshake, and added a second way to be authorized.
Headers and offsets are records of their own, not associated data. That hides the guest's access pattern, as TLS did, and nothing
is allocated before its size is authenticated.

**`pread`, not a mapping, on the source.** Reading a hole through a mapping allocates it. `mincore` takes swapped pages for holes,
and `SEEK_HOLE` walks to the end of the data under the file's lock, 18 ms for each GiB. The copy is free in effect: read and encrypt ran at
3.8 GiB/s, against 3.5 for map, encrypt and unmap. For scattered pages a mapping won only once it was populated (4.8 GiB/s, and 1.2 before; `pread` 1.7).

**Slices.** Write protection fills in page tables, 768 MiB of them for 384 GiB, and a scan then walks them. So a slice of 128 MiB is tracked only
once `SEEK_DATA` finds data in it. A guest with one page in every slice costs as much as a resident one, and has the scan's 8 threads.

**A fork server.** It starts in the phase "preparing", and exits 30 s after its last use, so an idle host has no process and the
hypervisor never loads `cryptography`. Threads in one process were rejected: three that encrypted reached 13.4 GiB/s, and one 11.6.

**No NumPy.** The prototypes used it, but its wheel exceeds the 15 MiB that a node of 0.2.1 accepts in an upgrade of hitless itself,
and it adds 0.1 s to the fork server. Slices, `bytes.find` and `struct` do the same work, except for deltas, which are about four times slower.

## Huge pages and write tracking

The destination collapses each whole 2 MiB. The first test, with 64 writes to 1 GiB:

| The guest's mapping is protected by | Pages that each later scan reported |
|---|---|
| `PAGEMAP_SCAN`, after the guest has touched the pages | **32,768**, in every round |
| `PAGEMAP_SCAN`, before | 64 |
| `UFFDIO_WRITEPROTECT`, after | 64 |

A write to a protected huge mapping unmaps it, and the fault maps it whole again. That is safe, but no random writer would converge.
`UFFDIO_WRITEPROTECT` splits the mapping for good, at 5 ms for each GiB, so a slice's tracking starts with it. The pages stay huge,
which makes the next migration's reads and the final release cheaper too.

In a virtual machine that returns free memory to its host, huge pages are exactly those that the host must supply again. On the shared machine that
was 42% of all CPU time in a profile, and 4 GiB took 2.1 to 4.5 s with huge pages and 1.6 to 2.2 s without. They were kept for the table below, in which memory is warm, as on a physical host.

## The destination's writes

Five pairs of processes on loopback, without hypervisors. Each cell has two runs: GiB/s, then CPU-seconds a GiB at the source and the destination.

| Variant | Alone, 10 CPUs | Shared |
|---|---|---|
| **A ring of 4 MiB buffers, huge pages** | 4.4, 4.3; 0.9 + 1.1 | 4.6, 4.4; 0.7 + 0.8 |
| That, with small pages | 3.1, 3.1; 0.9 + 2.2 | 2.7, 2.8; 0.7 + 2.2 |
| That, with two pairs | 2.8, 2.6; 0.7 + 0.9 | 3.0, 3.2; 0.6 + 0.6 |
| A ring of 2 MiB buffers | 2.6, 4.1; 0.9 + 1.2 to 2.2 | 3.2, 3.4; 0.6 + 1.0 to 1.3 |
| Allocate 2 MiB, then decrypt into the RAM | 4.4, 4.9; 0.9 + 0.8 | 2.6, 3.9; 0.6 + 0.5 to 1.0 |
| That, with send buffers of 256 KiB | 4.8, 5.5; 0.8 + 0.7 | 2.1, 2.1; 0.8 + 0.6 to 1.5 |
| That, with eight pairs and default buffers | 4.5, 4.5; 0.9 + 0.9 | 2.5, 2.8; 0.6 + 0.7 to 0.9 |

Decrypting into the RAM saves a copy and about 0.3 CPU-seconds a GiB, but the stream then waits for each allocation, which lost on the busy machine.
It exists only as this experiment, and is the next thing to try for the CPU target. Each process gets slower as more run, so the limit is probably memory bandwidth.

The first engine allocated 64 MiB ahead of its stream, which also allocated holes. Now threads allocate and fill behind it, from a ring of four buffers.

## Results

Alone. The first rows confine both hosts to 10 CPUs. Times run from the phase "preparing" to the decision, and CPU time includes freeing the source's RAM.
The first engine and the bold row were alternated three times at 8 GiB, where one run of the new one was lost to the benchmark's time limit. The other rows ran once.

| Guest | Engine | MiB/s | CPU-s a GiB, both ends | A neighbour's longest disk read, ms |
|---|---|---|---|---|
| 8 GiB, 6 migrations | The first | 1,089 to 1,411 | 3.9 to 4.6; once 7.9 | 12 to 16 |
| 8 GiB, 2 | New, cap 4: TLS, 2 processes, huge pages | 1,147, 1,381 | 3.5, 2.9 | 6, 7 |
| 8 GiB, 2 | Frames, 2 processes, huge pages | 2,064, 2,274 | 2.2, 1.8 | 8, 7 |
| 8 GiB, 2 | Frames, 5 processes, small pages | 2,537, 2,870 | 3.7, 3.5 | 10, 9 |
| 8 GiB, 4 | **Frames, 5 processes, huge pages** | 3,132 to 3,583 | 2.3 to 2.7 | 6 to 9 |
| 16 GiB, 3 | The same | 1,564, 4,109, 3,950 | 5.3, 2.1, 2.3 | 29, 24, 8 |
| 4 GiB, stopped | QEMU 10.0, TLS, multifd 4; 8 | 1,260; 1,782 | 5.2; 5.2 | |

So frames gain 1.7 times, five processes 1.6 and huge pages 1.3. The slow run of 16 GiB was the first to touch that memory of the virtual machine.

| Measure | The first engine | Now |
|---|---|---|
| 256 MiB, a host's first migration; later ones | 0.62 to 0.77 s; 0.48 to 0.57 | 0.29 to 0.32 s; 0.16 to 0.20 |
| 8 MiB, likewise | 0.14 to 0.16 s; 0.08 to 0.10 | 0.16 to 0.20 s; 0.07 to 0.10 |
| Longest round trip of those guests, ms | 31 to 50 | 33 to 53 |
| The same with 1 GiB resident of 128 GiB; of 384 GiB | Not run: it allocates all | 49 to 56; 49 to 60 |
| Scan of 128 GiB of page tables in one thread; in 8 | | 77 to 78 ms; 19 to 38 |
| Of 384 GiB | | 231 to 241 ms; 74 to 101 |

Eight threads that scanned 128 MiB in each call were only twice as fast as one, since they waited for the GIL. They now scan up to 1 GiB. The last round on all
streams was not timed by itself.

**A drain does not fill 25 GbE.** Five hosts with guests of 256 MiB to 2 GiB moved 27 GiB in 28.7 s of migrations at cap 1 and 21.0 s at cap 5: 32% and 43% of the link, one run each.
The second rate is close to that of the migration into untouched memory above, so the virtual machine's host may be the limit. That was not tested: touch the memory first, and compare.

## Busy guests

- **The first rule gave up too early.** It aborted after three rounds that shrank by under 10%. At 78% of 10 GbE the rounds were 152, 139 and 132 MiB,
  and 107 would have fitted. It now aborts after three that are not 2% below the smallest.
- **The link idled during each scan.** Alone, random writes of 949 MiB/s, 80% of 10 GbE, then stalled twice at 139 and 154 MiB, with rounds at 1,076 to 1,095 MiB/s.
  A short round now overlaps the next scan. Shared, at 926 to 944 MiB/s, none of three migrations of 4 GiB converged before (219 to 342 MiB remained), and two of three after,
  with pauses of 168 and 174 ms (117 MiB remained in the third). Those runs were not alternated. Guests of 2 GiB converged twice before and twice after.
  That round rate is 91% of the link. The planner assumed 95%, and now assumes 91%. The rate of random writes still reads 6 to 9% low, so it admits guests at 80 to 90% whose migration may abort.
- **On 25 GbE** the lab's guest, one thread that faults on each write, reached only 1,410 MiB/s. That converged twice, with pauses of 100 and 117 ms.
- **Two processes did not fill 10 GbE with scattered pages**: 970 to 1,070 MiB/s, shared. A page costs the source 5 to 5.8 µs and the destination 2.5.
  So a guest that writes over a quarter of its link gets a process for every 300 MiB/s, and any other for every 600.
- **Deltas** compare lines of 128 bytes, for 8.4 to 9 µs a page in all. Four scattered words become 544 bytes. The cache keeps the pages of
  this round and the last, since plain LRU misses on every pass of a cyclic writer. The first round does not fill it, because most of those pages are never written again.
  At 1,240 to 1,280 MiB/s, above the link's rate, one of two migrations converged with four processes, shared. Twice the link needs all eight, and was not measured.
- **The planner must know about deltas**, or it refuses such a guest. The monitor compares 128 written pages with their next version,
  and reports the rate and working set of whole pages that would take as long to copy. That needs no new field in five formats.
  Choosing those pages by range was wrong: it missed one hot range of 16 MiB among 1,300 single pages.
- **The rate read 5 times too high** after a first change: 4,983 MiB/s for 940. A reset of 4 GiB takes far longer than the window of 10 ms.
  The rate is now the slope between two windows.
- **The working set** is what 1,024 probe pages show as written in the last 30 s, unless it saturates within one sample. Until a second sample,
  a set that is still growing counts as all resident memory.

The planner assumes that every write dirties a clean page. That is exact for a cyclic writer, and an upper bound for a random one. Reporting a smaller,
"equivalent" working set would fit the bytes at one link rate, and make a slower share look convergent. It needs the write pattern and the resident size as fields.
Predicted over copied bytes were 0.95 and 1.04 for the random writes on 25 GbE, and 0.96 to 1.55 on 10 GbE.

## Copy ahead

`CopyAhead` is `AdvanceMigration` without the permission to switch. The copy then sends a round every 5 s, or less often so that it is busy for at most 5% of the
time, with no throttle and no cache. A separate "hold" request would be lost in a restart; this one can be repeated like a phase. A handoff still aborts the copy.
