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

The hypothesis, from memory of a later upstream fix and not checked against the source: when a RAM block is
a multiple of 64 pages, QEMU clears its dirty bitmap without resetting the emulated TLB, so further writes
through that TLB entry are not recorded. With 8 KiB less RAM it takes the other path. No guest has crashed
in a migration since, and the checks of every page pass. That path is slower, so KVM guests keep their size.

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

## Every run of `scenarios/qemu.toml`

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

Translation alone takes half of the limit, so the rest is too little on shared cores. The next steps are a
run on an idle machine, and one under KVM.
