# The live migration engine

Figures are from one 32-core virtual machine that other work kept at the load averages given.

## Who decides, and what must be durable

A database call in the pause would tie the pause to a failover, so the source decides alone. Its
decision is an overwrite of 11 bytes, with `O_DSYNC`, in a file created before the copy: a full disk
then aborts early, and the sync touches no metadata. In a drain of 479 migrations it took 1.6 ms at
the median and 12.5 ms at most. Every other stage is saved with the guest in the descriptor store.

The sync has since [left the pause](../bugs/waits-in-a-pause.md). The earlier reasoning: a slow sync cannot be abandoned. If the source resumed the guest and then lost power, the file might
say "switched", and the destination would continue from stale memory against a newer disk. So once
the write has begun, the guest leaves, even after an error or a cancellation.

## Threads

Each stream has a thread with a blocking TLS socket. OpenSSL and every copy release the GIL, so the
relay of other guests waits only for Python code. The same connection carries the decision and the
forwarded packets, as it is idle by then.

Packets must not wait behind bulk data. Pacing each stream at its admitted share would do that, but
wastes the link while the others are idle. Instead the send buffer holds a few milliseconds of the
share, and the host's other copies wait while one guest is paused.

### Priority inversion during a migration

These threads had the normal priority, and take the GIL for each TLS record. `benchmarks/migration_neighbour.py` pings
another guest every millisecond while busy loops share two CPUs with both hypervisors. One run of 6 s each, on 8 cores:

| Migration threads | Longest round trip with 4 loops, ms | With 64 |
|---|---|---|
| Normal | 83 | 215 |
| A time slice of 0.3 ms | 86 | 88 |
| That, with nice -10 for the threads and their autogroup | 39 | 78 |
| That, with nice -20 | 25 | 156 |
| Nice -20 alone | 32 | 38 |
| `SCHED_RR` 1 | 10 | 7 |
| **`SCHED_RR` 1 within a CPU budget** | 3.9 | 4.6 |

Wrong guess: a high weight would bound the wait. A process for each copy would have its own GIL, but costs an interpreter's
start at both ends, and a TLS session cannot be passed to it; it was not built.

An unlimited real-time thread [stops the normal ones on its CPU](qemu-runtime.md#the-boost-stalled-other-guests). So each
sleeps after about a millisecond to stay under 75% of a CPU, and all share a token bucket of half the hypervisor's CPUs, which is
what G7 leaves. A stream that waits for its link rarely sleeps. A new thread inherits its creator's priority, since the event
loop waits for it to start. The workers now use the same throttle. Alternated, three times each:

| Measure | Before | After |
|---|---|---|
| Longest round trip with 4 loops, ms | 71, 79, 48 | 3.4, 4.1, 4.3 |
| With 64 | 149, 253, 121 | 5.3, 3.9, 5.3 |
| Unshaped link, two migrations a run, MiB/s | 1,114 to 1,245 | 839 to 1,038 |
| As a share of plain TLS | 116 to 157% | 84 to 122% |
| Link of 100 MiB/s | 98% | 98% |
| Pause of the migrating guest without busy loops: median, ms | 8.8, 6.4, 8.3 | 11.7, 12.3, 11.4 |
| Its maximum, ms | 27, 31, 17 | 16, 18, 18 |
| Another guest's longest round trip in those migrations: median, ms | 3.1, 2.0, 2.3 | 4.8, 4.3, 3.7 |

So an idle host pays a fifth of its unshaped throughput and about 4 ms of the pause. Normal threads pay too. In one run each, a busy loop on each of
the two CPUs kept 55 to 58% of it before, with gaps of up to 10 ms, and 30 to 32% after, with gaps of up to 20 ms. There, two hypervisors
each had a budget of half of the same CPUs.

The first version did not throttle while it read or restored sockets, so a guest with many could hold a CPU for most of its pause. It now does after
each socket. With 300 connections the transfer took 39, 38 and 38 ms, against 37, 30 and 26 ms with normal threads, alternated.

Of the seeds 1 to 6 of `chaos-small.toml`, seed 5 was `invalid` twice, and passed once on the earlier source. Each time a migration began 3 or 11 ms
before its guest's first fast ping, so the checker counted the gap before it. Whether these changes make that race likelier is not known.
In the history that was kept, the host's maintenance began 9 ms before the destination's process, whose start time the kernel rounds down to 10 ms, and the first
fast ping waited for its phase. It is now sent at once. The checker is unchanged.

### Real-time threads broke a whole drain

That design had passed its tests, the chaos seeds and every named scenario, all on 8 cores. Nobody had run `scenarios/drain.toml`, with 40 hosts of which
four drain at once, for many commits. On 32 cores, two thirds of them idle, in this order:

| Source | CPUs stolen | Migration pause p50, p99, max, ms | Pings lost | Result |
|---|---|---|---|---|
| `af9df5b`, real-time threads | 1.1 | 46, 1,366, 1,729 | 15,688 | G4, G5, G7 and G8: two newly permitted ports missed a probe's 1 s while those guests' pings took 0.7 to 2 s |
| That, with the normal priority | 0.3 | 15, 199, 269 | 0 | G4 |
| `f3e38d8`, before any of this | 0.6 | 19, 448, 643 | 0 | G4, and over G7's limit |
| `71312c3`, the revert | 0.2 | 15, 257, 377 | 0 | G4, at 398 ms |
| `29f6a51`: the forwarder keeps the GIL for a burst | 4.7 | 50, 334, 688 | 0 | G4, and over G7's limit |

So the real-time threads were **reverted**, on one run each; `d089627` has them, with `benchmarks/migration_neighbour.py`. The older failure was new to us: the manual's figures
for this scenario (p99 63 ms, no violation) came from a much earlier commit. Which commit ended that is not known.

In the run of the revert, a sampler at a high priority read the hypervisors' thread states every 20 ms. No forwarder or event loop waited for over 60 ms without running, and no CPU stalled for over 91 ms. The round trips
of a host's guests rise and fall together, as a queue's do. The hypothesis is that the forwarder, which regains the GIL twice for each packet, falls behind while the migrations' threads compete for it.

`29f6a51`, which is `8c1a724` on the main branch, acts on that: from 16 ready devices on, instead of 32, it copies each burst through `ctypes.PyDLL`, which keeps the GIL. Its run above says nothing, given the stolen time. It was then
alternated with the revert on a separate machine, where under 0.5 CPUs were stolen, and **kept**. The two parts were not timed apart.

| Source | Result | Migration pause p99, ms | Maximum, ms | Makespan, s |
|---|---|---|---|---|
| `71312c3` | fail (G4, G7), pass, fail (G4) | 321, 69, 97 | 704, 124, 231 | 102, 102, 98 |
| `29f6a51` | pass, pass, pass | 82, 86, 81 | 100, 118, 101 | 102, 103, 99 |

With it, `benchmarks.handoff_pause` had longest pauses of 4.4 ms for 25 guests, 58 ms for 200 and 9.4 ms beside busy loops, and lost no ping. `morrow.toml` failed G4 once, with 1.9 CPUs stolen,
and then passed with none stolen and 25.4 CPUs busy, against 24.6 to 25.0 in earlier such runs. Its pings arrive in bursts of about 22, so it takes this path too; a cost there is **not excluded**.

Keeping the GIL for every packet was not tried: the event loop and the copies would then wait for each of the forwarder's rounds.

## Throughput on an unshaped link

MiB/s, each beside plain TLS from a Python sender to a Python receiver that discards the data.

| Change | Load | Plain TLS | Migration |
|---|---|---|---|
| First version, with the machine's default of BBR | 13–27 | 246–330 | 225–384 |
| CUBIC at both | 13–27 | 581–620 | 310–409 |
| A second thread writes the destination's RAM | 30–50 | 644–806 | 410–535 |
| `TCP_CORK` during a round | 20 | 762–774 | 430–551 |
| Rejected: 4 streams, `pwrite` (a variant of the next) | 54 | 525–693 | 299–344 |
| Rejected: 4 streams into a mapping (commit 60161d2) | 60 | 497–676 | 192–206 |
| Rejected: 1 stream into a mapping | 39 | 528–785 | 334–406 |
| Rejected: the source maps each range instead of reading it | 55–85 | 291–828 | 190–475 |
| Rejected: no socket timeout, so no `poll` for each record | 40–55 | 383–790 | 257–434 |
| Rejected: that, and a second thread reads the source's RAM | 41–59 | 345–814 | 209–643 |
| The kept version, alternately with the last two | 43–45 | 467–749 | 231–502 |

- With BBR the migration beat plain TLS, and that would have met the target. The baseline was slow
  for a reason that the migration shared, so both were changed.
- Alone, `pwrite` into new memfd pages runs at 1,200 MiB/s and `pread` at 4,400. That is the work
  that a migration does and plain TLS does not.
- `TCP_CORK` lowered the sender's CPU time from 1.7–2.1 to 1.6–1.9 s a GiB, which is within the noise.
- Several streams did not scale here, as QEMU's do. With `pwrite` the receiving threads used up to
  10 CPU-seconds a GiB, probably spinning on the memfd's lock.
- The same code varied by a factor of two, more than any of the last three variants could gain, so
  they are unproven rather than disproven. A likely cause is the first touch of memory in this
  virtual machine, which only the migration pays. Repeat them on an idle machine.
- That left the migration at 20 to 44% of plain TLS.

### The floor, and reaching it

These figures are from an idle virtual machine with 8 cores, which both hosts share. Plain TLS ran
at 690 to 1,090 MiB/s beside every row.

| Cost of one GiB | CPU-seconds |
|---|---|
| AES-256-GCM, at each end | 0.5 |
| Plain TLS in Python, at each end | 1.0–1.2 |
| `pread` from a memfd | 0.1–0.2 |
| `pwrite` to existing pages | 0.2 |
| `pwrite` to new pages that were freed a moment ago | 0.5 |
| `pwrite` or `fallocate` of new pages, 5 s later | 3.3–3.4 |
| `MADV_POPULATE_WRITE` of such pages from 2, 4, 6, 8 threads | 6–8, at 310, 620, 800, 950 MiB/s |

The machine reports free pages to its host after 2 s, and the host must supply each again at its
first use. That was the limit of 300 MiB/s, and the factor of two between runs. `pwrite` allocates
under the file's lock, so no number of streams could help. With about 9 CPU-seconds for each GiB in
all, eight cores allow 900 to 1,000 MiB/s.

The benchmark now waits 4 s before each repetition, so that no migration reuses the pages of the
previous one, and corks plain TLS as a migration does (which changed it by 3%). Allocating before
the copy would have moved the cost out of the measurement without saving time, so it starts with
the first page.

| Design | MiB/s |
|---|---|
| Before: one stream, one thread for `pwrite` | 153–328 |
| Rejected: one stream; 6 threads allocate and write batches of 256 KiB (commit 7ab3f3a) | 229–383 |
| Rejected: the same with 1 MiB; with 8 threads | 495–520; 417–597 |
| One stream; 6 threads allocate ahead, and the stream uses `pwrite` | 528–588 |
| One stream; 4 to 8 threads allocate ahead, and the stream decrypts into a mapping | 565–744 |
| The same on recently used pages | 605–635 |
| Rejected: 6 streams that each allocate their own pages | 471–473 |
| Rejected: 3 streams, 5 threads ahead | 790–993 |
| Rejected: 2 streams, 5 threads ahead, huge pages by `MADV_COLLAPSE` | 866–887 |
| 2 streams, each with 3 threads ahead in chunks of 2 MiB | 633–1,011 |
| **The same in chunks of 8 MiB**, alternately with the last row | 756–1,164 |

- Writers behind the stream left 38% of the machine idle. Allocation needs no data, so it can run
  ahead and never wait.
- With allocation hidden, each end of one stream used 1.3 to 1.5 CPU-seconds a GiB, so the second
  stream was needed after all. Neither change meets the target alone.
- Chunks of 8 MiB gained 22 to 31% in two series of four. A longer lookahead with 2 MiB gained at
  most 10%, and splitting each 8 MiB into several calls lost nothing. The cause was not found.
- Four threads for each stream, `SCHED_BATCH` and nice 19 gained nothing. Huge pages took a quarter
  off the allocation alone and nothing measurable off a migration, and would coarsen write tracking.
- A feared cost did not appear: the worst ping of another guest on the destination, sent every 5 ms
  during these copies, took 0.8 to 4.9 ms.

The whole benchmark, alternately three times with two migrations each:

| | Unshaped, MiB/s | Of plain TLS | Shaped | Pause p50; max, ms | Another guest's p50; max, ms |
|---|---|---|---|---|---|
| Before (346c019) | 457–639 | 49–74% | 98–99% | 16–22; 37–55 | 6.4–8.6; 13–46 |
| After (2e30736) | 853–1,032 | 107–133% | 97–98% | 14–23; 41–51 | 5.5–8.2; 16–42 |

The old code was faster here than half an hour earlier on the same machine, probably because its
host then supplied pages faster. A series of six just before gave 794 to 937 MiB/s, or 100 to 131%.

## TCP

- **Zero windows.** The prototype's EINVAL and stall both point at `snd_wl1`. The copy sets it to one
  less than the next expected sequence number, which is always valid and lets the peer's next window
  update count. A stress test migrates a connection with both windows full 45 times.
- **Nothing may leave the source after the snapshot.** The peer would acknowledge data that the copy
  has not sent, and the copy would discard those ACKs. The outbound path is drained and held first.
- **Closed with unsent data.** Waiting works only while the peer reads. Leaving the connection on the
  source would block its reboot. Holding duplicates of the guest's sockets would suppress their FINs
  and miss those closed earlier. So the hypervisor acknowledges the data in the peer's place and
  builds a socket with a descriptor. It does so before the pause, because the orphan's pacing decides
  how long it takes.
- **Half-open and unaccepted connections** cannot be put into another listener's queue. New SYNs are
  held until the existing handshakes finish, with the guest running.
- **Finding such sockets** through `/proc/net/tcp` walks the whole machine's hash table. In the pause
  the source only compares the namespace's socket count with the descriptors that it found.
- **Connecting sockets.** The first version connected again with a new sequence number. One test run
  failed: a number chosen within 4 ms lies in the peer's window, and the peer resets the connection.
  The copy now repeats the original number, and the test forces that timing.

## Dirty rates

One sample saturates at the working set divided by the interval, so a guest at twice the link's rate
would look harmless. Guests that wrote over 1 MiB since the last sample are therefore counted again
after 10, 40, 160 and 640 ms, and the rate comes from the longest window that is under half of the
working set. At 400 hosts a scan of every idle guest every 3 s took about a core, so a guest that
writes under 1 MiB in 15 s is now scanned every 15 s. With 30 s, the planner could learn of a newly
busy guest too late for the 30 s in which it must pause. A migration measures again if its sample is old.

## Wrong guesses elsewhere

- The destination's first volume request failed for some milliseconds, because nbdkit admits one
  client for each export. The source now disconnects before it sends the checkpoint.
- Reads on the destination returned EIO: asynchronous FUSE I/O ends at the cached file size, which
  is 0 until something calls `fstat`.

## The lab's guest

Each volume request runs in a short-lived thread. Blocking calls would stop its network probes during
a storage stall, and io_uring or AIO would add a thread to each of 9,000 guests (see `speed.md`). A background write would hide a stale
page from the next full check, so each write first compares both ends of the page.

## Pauses and throughput, as recorded in `f9e24e1`

The first row is from a virtual machine with 32 cores, the others from
an idle one with 8 cores. The guests are processes of 8 to 64 MiB (1 GiB on the unshaped link) and the
links are veth pairs, so these figures say nothing about a real network's round trip.

| Measure | Result | Command |
|---|---|---|
| Pause on 40 hosts at 85%, 3 runs | p50 13–16 ms, p99 81–86 ms, max 118 ms; no ping lost | `hitless lab run scenarios/drain.toml` |
| Pause of a guest with a bulk stream and new connections, 4 runs of 40 migrations | p50 14–23 ms, max 51 ms | `python -m benchmarks.migration_throughput` |
| Another guest's worst round trip during each of those | p50 5.5–8.2 ms, max 47 ms | the same |
| Throughput on a link shaped to 100 MiB/s, 12 migrations | 93–94 MiB/s: 97–98% of plain TLS | the same |
| Throughput on an unshaped link, 12 migrations | 794–1,032 MiB/s: 100–133% of plain TLS | the same |

Those three drains passed, with at most 0.1 CPUs stolen by the physical host. [One with 4.7 stolen](migration.md#real-time-threads-broke-a-whole-drain) broke the time limits.

A pause is the longest round trip of a ping. The lab pings every 10 ms, so it can understate a pause
by that much; the benchmark pings every millisecond.

Throughput is timed from the request to copy until the switchover, and includes the handshakes, the
allocation of the destination's RAM and the pause. Plain TLS is one connection with the same cipher
and congestion control, from a fixed buffer to a receiver that discards it; it ran at 653–912 MiB/s.
On the unshaped link the migration uses two connections and nearly all eight cores, most of them
because this virtual machine is slow to supply new memory. Expect less on a host with fewer idle cores.

## No post-copy

Post-copy would make every migration converge, but the failure of either host would then lose the guest. A pool can
opt in to throttling instead, which stops the guest for at most 40% of every 50 ms.
