# The QEMU runtime

QEMU 7.2.22 under software emulation, on a 32-core virtual machine whose load average was between 20 and
60 from other work. KVM there is PVM: a stock kernel printed one line and then spun for the 15 s observed.

## QEMU as a guest program

QEMU runs in the process guests' sandbox, on the same memfd and FUSE volume. So stalls and replay of disk
requests, the descriptor store and the migration's decision and forwarding are written once. QEMU's own NBD
client would have needed its own fencing at each replacement.

The replacement follows the hypervisor's handoff and is not part of it. A QEMU process takes over 100 ms to
start, which does not fit the handoff's 80 ms, and the new release should choose its arguments. The driver's
`guests` check waits for it, so the orchestrator did not change.

## Not losing packets

A stopped QEMU still reads one frame and keeps it. Holding the packets before the stop does not work for a
live migration, because QEMU chooses the moment. The hypervisor therefore logs the frames, reads the index
of the receive queue before and after, and delivers the difference again. In the comparison with stock QEMU
this is what removes the loss.

Failure: the first version required the socket to drain before it read the index. A guest that is still
booting reads nothing, so its migration failed three times and paused the upgrade. The hypervisor now sends
a padding frame, waits until the index moves, and goes on regardless after 8 s.

Wrong suspicion: a test lost pings when its cores were starved. The cause was the guest's own socket buffer,
which held about 180 pings. Stopping QEMU for 600 ms, with no handoff at all, lost 141; with a higher
`rmem_max` in the image it lost none.

## A guest that crashed after each migration

The first three live migrations each ended in an exit of the guest within 100 ms. The one with a console
showed a corrupted kernel list, which means stale pages. Handoffs, which copy no RAM, were fine.

The cause is in `cpu_physical_memory_sync_dirty_bitmap` (`include/exec/ram_addr.h`), read in Debian's source
of 7.2.22. If a RAM block is a multiple of 64 pages, it clears the dirty bitmap a word at a time and does
not reset the emulated TLB, so further writes through a TLB entry are not recorded. Otherwise it calls
`cpu_physical_memory_test_and_clear_dirty` for each page, which does. Nicholas Piggin's patch "physmem: Fix
migration dirty bitmap coherency with TCG memory access", posted for 9.0, describes the same defect; 7.2.22
lacks it. With 8 KiB less RAM QEMU takes the second path, and no guest has crashed in a migration since.
That path is slower, so KVM guests keep their size.

## The pause

The guest is stopped for 7 to 20 ms. Probes see 60 ms or more, and the same with stock QEMU. A profile of
the new process puts its virtual CPU in QEMU's own code, translating: about 100 ms of CPU until the guest has
served the network and the disk once. The goal of 25 ms at the median is out of reach under emulation.

| Tried | Result |
|---|---|
| `prealloc=on`, against page faults | 65 ms against 60 ms: no gain |
| `mitigations=off` and nine other kernel options, for less code to translate | 110 and 131 ms of CPU against 103 and 133 ms: no gain |
| `SCHED_RR` for both processes for 400 ms | `scenarios/qemu.toml` on the loaded machine, one run each: median 201 to 121 ms, maximum 638 to 206 ms. The load average also fell from about 60 to 45. Kept |
| The `microvm` machine, for less device state | The kernel could not calibrate its TSC under emulation and hung |

## The first runs of `scenarios/qemu.toml`

None had the machine to itself. Only run 7 lost pings. The pause is that of a handoff, as pings show it.

| Run | State of the code | Median, maximum | Result |
|---|---|---|---|
| 1 | First version | | Hung on a storage agent's defect, fixed separately |
| 2 | | 234, 778 ms | G4, G7 and V3, at load average 77 |
| 3 | | 109, 185 ms | Paused on a booting guest; G4 by disk reads; V3 |
| 4 | Waits for a booting guest | 201, 638 ms | G4 |
| 5 | Real-time priority for 400 ms | 121, 206 ms | G4 and G7 |
| 6 | Also for a migration's source | | Timed out at load average 1,260 |
| 7 | | 115, 2,724 ms | Many violations; the API stalled for 9 s too, during another lab's run |
| 8 | | 84, 384 ms | G4: one guest stalled for 300 ms before its replacement. Cause not found |
| 9 | | | Timed out beside a 400-host lab |
| 10 | | 91, 246 ms | G4, and gaps in the probes |
| 11 | | 125, 623 ms | G4: guests on every host answered slowly, with or without a handoff |
| 12 | QEMU's autogroup set to -10 from outside | 87, 139 ms | Pass |
| 13 | The launcher sets that priority | 109, 205 ms | G4 |
| 14 | | 97, 215 ms | G4 |

## On machines without other work

Two kinds of virtual machine, with 8 and with 32 cores. KVM did not boot the kernel on 8 cores either. The
machines' hosts have other tenants: on one 8-core machine the same code had a median of 255 to 687 ms.

### The floor

After a stock migration, a trace of `translate_block` shows about 4,500 blocks until the guest has answered a ping, and 9,000 or more
until it has also served TCP and the disk. In the first 60 ms, the virtual CPU spends 80% in QEMU's own
code and libraries, 11% in page faults and 6% in the guest's code. At about 9 µs a block, a ping needs 40 ms
after a stop of 7 to 10 ms. A cache cannot be warmed beforehand: `cpu_common_post_load` discards every
translation when the state arrives. So 25 ms needs KVM.

A probed guest also uses 40 to 55% of a core at 200 pings a second. A ping costs its virtual CPU 0.2 ms
back to back on a pinned core, and 1.6 ms at intervals of 10 ms, when the processor's caches are cold.
Sixteen guests and the cloud therefore saturate 8 cores: the median was 547 ms, and 395 ms with the shorter
guest paths below. Even 8 guests failed every run there.

### Changes

| Tried | Result |
|---|---|
| Shorter guest paths: kernel options, no transmit interrupts, queueing discipline or I/O scheduler | One guest, one run each: 55 to 45% of a core, longest round trip 72 to 58 ms. Another machine showed 43 to 40% and no shorter pause. Kept for the CPU |
| QEMU 10.0 from Debian's backports | Slower: longest round trip 71 ms against 48 ms |
| `thread=single`, `tb-size=16`, no HPET or SMM, an Intel CPU model, `nosmp`, no huge pages | Within the noise of about 20% |
| Touching the code buffer from outside, against 5 ms of page faults | Not measured: the prototype's writes corrupted a QEMU process |
| Nice -19 instead of `SCHED_RR` | 8 guests on 8 cores, medians of three runs on each of two machines: 128 to 179 ms against 117 to 208 ms, and 191 to 354 ms against 255 to 687 ms. Every run failed. Not tried on 32 cores |
| Every QEMU process at `SCHED_RR` permanently | 16 guests starved an 8-core machine |
| Fewer replacements at a time (`5ba82ae`) | Wrong guess, see below |
| Boosted processes confined to the idlest half of the CPUs (`920ffa6`) | Waiting guests still stalled, five times in one run against two or fewer without it. Removed |
| Stopping the guest only when its volume has no request | QEMU waits for those requests after the stop, and cannot be cancelled meanwhile. Not measured by itself. Kept |
| The guest program serves a backlog of datagrams first | It had changed to one for each event, so pings waited for the translation of the TCP and disk paths. 4 guests on 8 cores, alternating: medians of 79, 76 and 133 ms against 94, 102 and 206 ms; on a slower machine 334 and 204 ms against 378, 408 and 644 ms |

### Guests that wait for their turn

The checker adds up a guest's stalls from the hypervisor's handoff until its own replacement. A scheduler
trace on 8 cores, perhaps beside the end of another lab, attributed 58% of the QEMU threads' waits of over 10 ms to a boosted QEMU process on the
same CPU. On 32 cores, 85% idle, the worst pauses also belonged to guests that had stalled before their own
replacement. Replacing fewer at a time only makes more guests wait. Now up to eight are replaced at once,
and each is boosted from the start of its attempt, so the real-time scheduler gives each its own CPU.
The boost was shortened from 400 to 250 ms in the same commit, `346c019`.

### Every run on 32 cores

| Code | Median, maximum of the handoff pause | Result |
|---|---|---|
| `07eaedc`, before these changes | 62, 179 ms; 64, 326 ms; 68, 179 ms | Pass; G4; pass |
| `5ba82ae`: two at a time, one datagram for each event | 96, 250 ms; 93, 163 ms; 94, 179 ms | G4; pass; pass |
| `920ffa6` with the backlog served first | 122, 1,052 ms; 94, 1,125 ms; 73, 187 ms | G4 each. In the first two, the machine's CPUs waited 465 and 436 s for its host |
| The same, without the confinement | 78, 129 ms; 69, 248 ms | Pass; G4 |
| `8218c37`: up to eight at once, boosted from the start | 65, 133 ms; 64, 98 ms; 56, 85 ms; 50, 86 ms; 59, 100 ms | Five passes |

Only the first two rows alternated on one machine. The last also has other changes to the guest program,
such as a disk thread that is reused. In its 214 handoffs, one guest stalled before its replacement, for
29 ms.

On 8 cores, one run of `c492171` with 16 guests still failed G4: 112 ms at the median, and at most 727 ms.

## Three more runs on 32 cores

With the source of `de7a29e`, two passed and one was invalid: its probes came every 19.7 ms instead of
every 10, probably behind the real-time QEMU processes. No ping was lost. The handoff medians were 74, 64
and 56 ms, and the maxima 109, 117 and 114 ms. A fourth run, under the checker that
[requires each kind of probe](checker.md#requiring-each-kind-of-probe), passed with a median of 66.6 ms and a maximum of 98.0 ms.

## The pause by phase

One guest on four cores of an 8-core machine, pinged every 2 ms, with another lab on two other cores. The times
come from QEMU's trace events (`-msg timestamp=on -trace vm_state_notify` and others), and are medians of 12
handoffs. Without tracing, two such series had medians of 51 and 54 ms.

| From the stop until | Time | Spent on |
|---|---|---|
| Saving starts | 0.2 ms | Stopping the virtual CPU, flushing the disk |
| The state is saved | 3.5 ms | The devices' state; loading overlaps it from 1.2 ms |
| The state is loaded | 7.1 ms | Of that, about 1.3 ms for virtio-net and 0.8 ms for the power management device |
| The guest runs | 8.4 ms | The hypervisor's exchange of the processes, and `cont` |
| The first ping is answered | 49.9 ms | Translating about 4,000 blocks, at 10 µs each |

In one handoff without KASLR, the 3,403 blocks before the reply were all distinct, and belonged to about 400
kernel functions, none with over 60. By their order, about 1,400 served a timer tick, kernel threads and GRO.
The other 2,000 receive a datagram, wake the guest program and send the reply.

**The floor is about 29 ms**: the stop, and those 2,000 blocks, if the guest did nothing else first. With no stop
at all, an unmodified guest would still need 41 ms. Only the 8.4 ms would remain under KVM, which is not
measured. So the goal of 25 ms cannot be met under emulation, and the product was not changed.

| Tried | Result |
|---|---|
| `suppress-vmdesc=on` | 49.7 ms, with a range of 33 to 63 ms: within the noise |
| That, and no HPET, SMM, USB, VMware port, i8042 or legacy virtio | The guest runs after 7.8 instead of 8.4 ms; the pause is 49.0 instead of 49.4 ms. Not worth a different machine |
| `-overcommit mem-lock=on`, against the page faults that take 11% | Not measured: the machine does not permit a higher `RLIMIT_MEMLOCK` |

### `scenarios/qemu.toml` on 8 cores, again

One run each. No ping was lost. With 16 guests the machine had under 5% idle time and 20 to 50 runnable tasks
during the switches, and the guests were too slow to ping each other at 100 Hz.

| Guests | Probe shards | Handoff: median, maximum | Probe interval: median, maximum | Result |
|---|---|---|---|---|
| 16 | Normal priority | 110, 473 ms | 10.0, 12.2 ms | G4 |
| 16 | Real-time | 145, 764 ms | 9.9, 11.6 ms | G4 |
| 4 | Normal priority | 61, 104 ms | 10.0, 13.0 ms | Pass |
| 4 | Real-time | 63, 111 ms | 10.0, 12.6 ms | Pass |

The earlier interval of 19.7 ms did not recur, although the shards were below QEMU's real-time threads. Its
cause is not established.

On `9ccf8ca`, whose shards are real-time from 8 CPUs on, one run on 32 cores passed: handoff pause p50 55 ms and
at most 107 ms, migration pause at most 168 ms, and none of 21,507 pings lost.

## After the hypervisor's workers became real-time

The first run of `c364365` failed G4: one guest stalled for 243 ms, at the moment when another guest's QEMU on its host exited. The worker that then frees
the memory [delayed a thread on its CPU by at most 6 ms](../measurements/cpu-scheduling.md#priority-inversion-through-the-gil), but that trial had process guests, so the cause is unknown; 1.0 CPUs were stolen. Six runs
followed, alternated with the source before the change. The pauses follow the stolen time, so they neither show a regression nor exclude one.

| Source | CPUs stolen | Handoff pause: median, ms | Maximum, ms | Result |
|---|---|---|---|---|
| `94556f7` | 1.4, 2.4, 2.8 | 76, 88, 93 | 180, 133, 183 | pass, invalid, pass |
| `c364365` | 0.0, 3.4, 1.5 | 60, 108, 78 | 113, 319, 162 | pass, fail (G4, and G7 at 543 ms), pass |

## The boost stalled other guests

The exit was a coincidence of timing: an old QEMU exits just as its replacement starts to translate, at real-time priority and for
up to 250 ms. Scheduler traces (`perf record -e sched:sched_switch`, with the wake-ups and migrations) of `qemu.toml` with 4 guests on 2
hosts and 8 cores show other guests' threads queued behind that new process, for up to 54 ms. Other normal threads waited behind
a boosted process for 93 ms with almost four CPUs idle, and a `ksoftirqd` for 240 ms. Both suspects were wrong: no QEMU exited with a real-time
priority, and none of the longest waits of a QEMU thread was behind a worker. **The 243 ms itself was not reproduced**, and that run has no trace;
its length and its moment fit this cause.

| Boost | Waits of QEMU threads over 20 ms | The longest of a guest, ms | Handoff pause: median, ms | Maximum, ms |
|---|---|---|---|---|
| `SCHED_RR` | 7, 4, 6 | 54, 53, 44 | 84, 67, 64 | 122, 92, 121 |
| Nice -20 | 1, 1 | | 52, 58 | 108, 99 |
| Nice -15 | 1, 2 | | 55, 75 | 92, 109 |
| Alternated: `SCHED_RR` | 5, 1 | 32, 24 | 50, 38 | 81, 63 |
| Alternated: **nice -15** | 0, 0, 0 | | 69, 73, 30 | 111, 110, 42 |

The waits with a nice value were all of the QEMU that tries KVM while the lab boots, and none of a guest.
Nice -15 was kept, as it leaves a guest on the same CPU a quarter of it. The pauses drift too much to show a gain or a loss: in the two alternated pairs
`SCHED_RR` was ahead by 19 and 34 ms at the median, and the next run with nice -15 was the best of all. All runs passed but the second
with nice -15, which broke O4: with hosts of 1,024 MiB a drain paused for capacity. The alternated runs had 2,048 MiB.

With nice -15, `qemu.toml` then ran five times on 32 cores. On `4203fac` one run passed, with handoff pauses of 67 ms at the median and 106 at most. The other was `invalid` (70 and 114 ms): 5 of 42 handoffs lacked
100 Hz pings from another guest, as the probing guests sent only 2 to 7 in about 0.1 s; three of them were on the host in maintenance. The three runs of `af9df5b` are [below](#pauses-as-recorded-in-c787f48).

The five consecutive runs of `8218c37`, with the real-time boost, had migration pauses of 121 to 166 ms at the median and 284 ms at most.

## Pauses, as recorded in `c787f48`

All figures are for QEMU 7.2 under software emulation, on AMD EPYC virtual machines with no other work.

`hitless lab run scenarios/qemu.toml` upgrades 16 guests on 5 hosts, rolls back and upgrades again. A run has
42 or 43 handoffs and 10 or 11 migrations. A handoff's pause is the sum of the guest's stalls. These three
consecutive runs of commit `af9df5b` on 32 cores passed, and lost no connection, no write and none of 67,771 pings.

| Run | Handoff: median | Maximum (limit 200 ms) | Migration: median | Maximum (limit 500 ms) |
|---|---|---|---|---|
| 1 | 62 ms | 108 ms | 163 ms | 200 ms |
| 2 | 57 ms | 102 ms | 148 ms | 290 ms |
| 3 | 69 ms | 104 ms | 168 ms | 290 ms |

A run of `f9e24e1` passed too, with handoff pauses of 51 ms at the median and 74 ms at most. In all four, at most 0.1 CPUs were stolen by the physical host. A run can be `invalid` when an emulated guest is too slow to ping another at 100 Hz, and
[earlier builds](qemu-runtime.md) failed G4 with one CPU or more stolen.

`python -m benchmarks.qemu_pause --rounds 3 --runs 8` probes one guest of 128 MiB every millisecond, here on
8 cores. The variants alternate.

| Variant | Median of each round | Maximum | Pings lost |
|---|---|---|---|
| `hitless` handoff | 51, 56, 63 ms | 107 ms | 0 of 22,815 |
| Stock QEMU, shared RAM (`x-ignore-shared`) | 54, 63, 56 ms | 102 ms | 167 of 16,706 |
| `hitless` migration, TLS at 200 MiB/s | 79, 80, 73 ms | 265 ms | 0 of 37,042 |
| Stock QEMU, local copy of the RAM | 64, 67, 65 ms | 168 ms | 233 of 24,709 |

## A frame purged at the stop

`test_machine_survives_a_hypervisor_crash_during_its_replacement` once lost a ping on a loaded machine. The assumption that a stopped QEMU
keeps every frame was wrong. `do_vm_stop` changes the run state, and then releases the global lock until the virtual CPU has paused. The main loop
queues a frame that it reads meanwhile, and `net_vm_change_state_handler` purges that queue. A new process gets the frame from the log. A guest
that continued in its old process, after a crash, a cancelled replacement or an aborted migration, did not.

The frames now pass a `filter-buffer` during a copy. Its queue is not purged, and its timer stops with the guest. Not built: repeating the frame
after `cont`, which reorders it and needs a log that survives a crash; and holding the frames before the stop, whose time a live migration cannot know.

| Test, three runs each, with a ping every millisecond | Before | With the buffer |
|---|---|---|
| 40 cancelled replacements | None lost: the interval is too short | Not run |
| 20, each with a backlog delivered during the stop | 9, 6 and 13 of about 4,400 lost | None lost |

The buffer's timer has a period of 0.5 ms. From the source, not tested: if the guest's receive queue of 1,024 frames is full at the stop, the excess
is still purged, and is lost if the guest stays.

## A maintenance that ended inside the pause

Invalid runs of `qemu.toml` had been blamed on load, but run 1 below had 27 idle CPUs, and its pings were 10 ms apart during each maintenance.
The `guests` check returned at `cont`, before the guest answers. In all 40 handoffs the maintenance, and with it the fast probes, ended 43 to 137 ms before
the interval that the checker measures. The check now waits for the 250 ms of the new process's boost, which raised the median maintenance from 266 to about 500 ms.

Every run, on 32 cores with no stolen time. Runs 2 to 4 are consecutive and have the wait.

| Run | Handoff: median, maximum | Migration: median, maximum | Pings lost | Result |
|---|---|---|---|---|
| 1 | 51, 98 ms | 98, 154 ms | 0 of 14,282 | Invalid: 11 of 40 handoffs lacked fast pings |
| 2 | 50, 96 ms | 92, 155 ms | 0 of 22,564 | Pass |
| 3 | 74, 112 ms | 97, 132 ms | 0 of 23,092 | Pass |
| 4 | 55, 144 ms | 98, 152 ms | 0 of 22,792 | Pass |

## The buffer removes backpressure

A review showed on bare QEMU that with the `filter-buffer` it reads every frame, and keeps about 10,000 for a guest that does not receive.
More than 8,192 unreceived frames then made the switchover deliver none. It now delivers the logged ones. Frames that QEMU
dropped still count as unreceived, so such a guest can get duplicates. If 0.1.0 recovers from a crash during a copy, the filter stays until
that QEMU is replaced. Both are by reading.

## Guests of real sizes

**Problem.** A 2 GiB guest stalled for up to 3.6 s at the start of its migration, while the journal reported 31 ms, and it copied at 0.2 to 0.4 GiB/s.
The figures below are from 8 CPUs of a shared machine at a load of 25 to 60, unless they say otherwise.

**The stall is the workaround's.** With 8 KiB less RAM, QEMU resets the emulated TLB once for each dirty page, and at the start every page is dirty.
I had hoped that QEMU 10.0 was quicker on that path. It is not:

| Reduced RAM, QEMU 10.0 | Reported pause in two migrations | Longest round trip |
|---|---|---|
| 256 MiB | 818, 261 ms | 858, 299 ms |
| 512 MiB | 1,990, 407 ms | 2,060, 430 ms |
| 1 GiB | 2,685, 1,202 ms | 2,730, 1,251 ms |
| 2 GiB | One lost 3,466 pings, and one aborted in its last sync | |

So the setup takes QEMU 10.0 from Debian's backports, which has the fix of 9.0, and a guest there gets all of its RAM. `qemu-large-guests.toml` then
passed with a pause of 77 ms. QEMU is unpacked beside the system's, whose 7.2 the OpenStack tests need.

A guest's size cannot change, so the reduced ones remain. Above 128 MiB they are refused: the promise is that no guest notices, and an operator
can postpone a reboot. Both sizes now exist, and a destination launches QEMU before it hears from the source. It replaces that process if it
guessed wrong. Release 5 names the size in `MachineSetup`; below that cap the destination reads it from the first bytes of QEMU's stream.

**The report** takes the slowest answer to a `query-status` every 10 ms, which waits for the same lock as the guest's devices. The table shows it within 70 ms
of the pings. It also found a change in QEMU 10: it drains the disk before the STOP event, so a storage outage no longer started the pause's timeout.
A query that waits for 350 ms while the volume has requests now aborts. A stall of the virtual CPU alone would still be invisible.

**Multifd** connects only to an address, and QEMU has no network. Its channels end on the loopback of its namespace, and the copy processes of
[the page path](page-path.md) seal them with AES-GCM.

| Option | Why not |
|---|---|
| QEMU's own TLS, with the hypervisor splicing | It took 1.5 to 3.9 CPU seconds for a GiB at each end in the baseline, and needs a key file in the sandbox. Not built. |
| A listening socket of the host's namespace for QEMU | A compromised QEMU could connect from it. |
| Unix sockets | An abstract name needs QEMU 8.2, and a path needs a directory of the host in the sandbox. |

The loopback's buffers are limited to 1 MiB, since QEMU counts them as sent when it decides to stop the guest.

The first version worked on the shared machine, and then failed in each of three runs on an idle one. Twice the pause timed out. My explanation, by reading:
the machine type 7.2 names each zero page in the main channel with 8 bytes, so 1 MiB of buffer is half a GiB that the destination's one thread has yet to allocate.
Both ends now agree on `zero-page-detection=multifd`, which does not touch them. Once, 30 passes went by before QEMU had applied the last downtime
limit, which it does every 100 ms; the last passes now get 0.5 s.

| `benchmarks.qemu_migration`: 2 GiB, half of it zero, unshaped | Seconds | Longest round trip |
|---|---|---|
| One stream (cap 4), idle machine | 13.5, 5.0, 4.6 | 219, 130, 139 ms |
| Multifd (cap 5), 8 shared CPUs | 1.28, 1.05, 1.16 | 108, 114, 99 ms |
| Plain QEMU with TLS and 4 channels, alternated with that, guest stopped | 2.37, 2.35, 3.10 | |

On the idle machine `qemu-large-guests.toml` passed twice, and was invalid once for missing probes. Its longest pause was 141 ms, and it lost no ping.

**The dirty rate** comes from checksums of 1,024 to 4,096 pages of the memfd. A guest that rewrites pages with the same bytes is underestimated, and then
fails after QEMU's 30 passes instead of being refused. A pool's throttle becomes QEMU's auto-converge; the tests show only that such a guest migrates.

## The last runs

On 8 CPUs of a shared machine. During the first four, another lab raised its load average to as much as 370; during the others it was about 120.

| Run | Commit | Result |
|---|---|---|
| `make test-qemu` | 2e8623b8 | 37 tests passed, and [the known issue](../bugs/qemu-pauses.md) showed. |
| A drain of a process guest with 16 of 512 MiB resident | 2e8623b8 | 15 MiB were copied, and 15 MiB were resident on the destination. |
| `qemu-large-guests.toml` 1 | 2e8623b8 | **Failed** on an unexpected pause, [a bug](../bugs/drain-before-uncordon.md). The handoff paused its guest for 101 ms, and the migration for 136. |
| 2, with its fix | 8e88ad75 | Passed, with 107 and 123 ms |
| 3 | 8e88ad75 | Passed, with 44 and 124 ms |
| 4 | 8e88ad75 | **Invalid**, with 81 and 105 ms and no violation |

None of the four lost a ping. In the invalid one, both guests had clock gaps of 85 and 120 ms around the handoff. One then sent 21 pings to the other in 0.36 s,
and the other none in the next 0.28 s, where the checker requires a mean interval of 15 ms. With two guests there is no other prober. The rule is unchanged.

At 67515595, `benchmarks.qemu_migration` took 1.09, 1.07 and 1.01 s, with round trips of up to 126, 113 and 101 ms. Plain QEMU with 8 channels took 1.85, 1.93 and 1.92 s in between.
