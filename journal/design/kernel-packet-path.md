# The guests' packets stay in the kernel

One Python thread relayed a host's packets between two TUNs for each guest: 0.4 to 0.6 Gbit/s in, where a veth
carried 7. Eight TCP streams lost packets and stalled a neighbour for up to 976 ms.

## Three designs

`benchmarks/packet_designs.py` (commit `838a0dd`) has all three as prototypes between two namespaces. Only the
third was built into the hypervisor. 8 cores, alternated, three rounds:

| Design | TCP in, Gbit/s | TCP out | 64 B packets/s, one sender | Start or end of a hold, max |
|---|---|---|---|---|
| Python relay, TUN offloads | 14.6, 7.4, 12.5 | 15.4, 8.6, 11.4 | 309,000, 212,000, 198,000 | 0.26 ms |
| veth, TBF as the queue | 16.4, 14.3, 14.3 | 17.1, 14.2, 15.2 | 208,000, 193,000, 196,000 | 1.2 ms |
| eBPF beside the TUNs, gate in shared memory | 15.2, 14.4, 13.0 | 15.6, 14.1, 13.6 | 183,000, 178,000, 175,000 | 0.1 ms |

The guess that the relay would lose on packet rate was wrong with one sender: in the kernel designs the sender's
core does all the work, and the relay adds a second one. In this run a mistake left the RTNL uncontended.
A run with two senders gave no figures: iperf3 could not set up its second stream through the flooded relay.

The gate won, although the veth is up to 12% faster:

- The relay is one core for all guests of a host, and stops in each handoff and crash.
- Changing a qdisc takes the RTNL inside a pause.
- A veth in place of the TUNs needs a new handoff format, and 0.1.0 could not take such a guest back. The programs
  leave both TUNs and their descriptors, so releases 1 to 3 get them too.

## Decisions

- **A lease.** 0.1.0 holds packets by not reading, which programs that always forward would defeat. Links that end with
  the process would cost an RCU grace period each at its exit, and stop traffic in a crash. A handoff to a successor without
  the map ends the lease. If 0.1.0 instead recovers from a crash, [the node agent ends it](../bugs/forwarding-lease-after-crash.md).
- **cls_bpf for new guests**: one set of programs for a host, and `tc_classid` names the gate.
- **Order at a route change** comes from the lengths of `Forward` batches, so it needs no new message.
- **QEMU's TAP** has a packet socket in the place of the former datagram socket, which 0.1.0 uses unchanged.

## What failed

- Adding clsact to a TUN with traffic drops packets, since the kernel deactivates the interface meanwhile. The upgrade from
  0.1.0 lost 2 of 3,719 pings; a test then failed 3 of 3 times. Running guests now get tcx attachments: 0 of 3.
- A queue of 65,536 packets: the kernel refuses over 32,767.
- The first runs at 1 Gbit/s reordered 33,532, 30,145 and 29,739 of 1.4 million datagrams. The conductor started the guest
  before the first `Forward`, with its direct packets released. Holding them there too: 0, 0, 0.
- Those runs lost 2,793, 0 and 0 datagrams in the guest's socket. The backlog now waits for room in it. The next runs
  lost 0, 4,236 and 0 there, so that change has no measured gain, and it was [replaced](#a-backlog-and-the-guests-sockets).
- QEMU lost pings while the kernel forwarded frames that its log must count. They are relayed during a copy.
- An io_uring descriptor cannot cross a Unix socket, so a second process holds the ring that keeps an accepted connection.

Of the three runs of `benchmarks.packet_path`, the first offered its handoffs only 62% of the veth's packet rate,
with one paced sender. The other two used two senders and reached 80%.

The one run of `scenarios/qemu.toml` was `invalid`: 4 of 43 handoffs lacked fast pings. It lost none of 15,528 pings, and
paused guests for at most 103 ms in a handoff and 269 ms in a migration.

## A backlog and the guest's sockets

Pacing by the sockets' free space had three holes. It covered only the merger, not the release at the end of the source's stream
or after an abort. It gave up after 100 ms, since one unread socket would otherwise hold every packet of the guest. And it
filled a buffer completely, just before the live traffic resumed. Which of them caused the measured losses was not determined.

Now every delivery of over 32 queued packets first enlarges the guest's UDP buffers, so nothing waits and the guest's scheduling does not
matter. A test stops the guest while 10,000 datagrams are forwarded to a buffer for about 3,600. The costs: the guest can
read the larger size, and a switchover first waits up to 2 s for it to read an earlier backlog.

The original sizes were only in the hypervisor's memory, so its crash within those seconds left the sockets enlarged. The guess that a handoff was safe
was wrong: the node agent kills the predecessor before it has closed its guests. The sizes now go into a file of the runtime directory first, and the successor
adopts it. Encoding them in the enlarged size needs no file, but every successor would scan every guest's sockets. Before a handoff to 0.1.0 the predecessor
restores them. If 0.1.0 recovers from a crash instead, they stay enlarged until the next upgrade.

`benchmarks.migration_traffic` then ran only on an overloaded machine, where its sender reached 0.58 to 0.72 Gbit/s. Three runs, with 40 migrations,
lost and reordered none of 3.2 million datagrams. Two more ended early: one switchover exceeded 0.35 s, and one had no outcome in 30 s. Both
preceded the wait for an earlier backlog and the limit on a checkpoint's datagrams; their cause was not established. [Two later runs](bulk-load.md#on-a-quiet-machine-of-32-cores) at 1 Gbit/s lost and reordered nothing.

## A counted packet overtaken

`test_packets_stay_in_order_across_holds_under_load` once found two packets exchanged. The program counts a packet before the TUN queues it. The relay
took any difference at an empty queue for a drop and aligned its count, so the gate could open ahead of that packet. A difference now counts
as a drop only after an overflow, at the first use, or after 200 ms.

## 9,000 guests in one kernel

The first runs of `morrow.toml` on this path had not created their guests after 250 s, three times; `c6c4a59` needed 61 s.
`perf` showed `flow_indr_dev_setup_offload`. The kernel keeps every filter block in one list for all namespaces, and scans it under
the RTNL for each new one. A guest added eight. CPU time to connect one guest, in ms, on a busy machine:

| Variant | Guests 1-400 | 401-800 | 801-1,200 | Expedited grace periods |
|---|---|---|---|---|
| Private blocks | 4.7 | 9.3 | 16.3 | |
| Shared blocks, bound to a spare interface and unbound, which removes them from the list | 4.1 | 4.1 | 4.1 | 13 |
| The same before the filters are attached, with the veth as one spare | 2.8 | 3.0 | | |

Not built: tcx holds the RTNL for a full grace period for each attachment, and one block for several hooks only divides the cost.
A real host has too few guests to notice any of this.

## On 8 cores

Process guests on a virtual machine with 8 cores, with no overlay and no filter. Three runs each.

| `python -m benchmarks.packet_path` | Result | Target |
|---|---|---|
| TCP in | 9.8–11.9 Gbit/s: 98–99% of a veth pair | 80% |
| TCP out | 9.1–13.1 Gbit/s: 97–101% | 80% |
| 64 B datagrams from one sender | 112,000–136,000 a second: 82–89% | 80% |
| 314 handoffs under 100,000 datagrams a second | None of 18 million lost; pause p99 3.7–6.7 ms | 0; 10 ms |
| Round trip to a flooded guest's neighbour | At most 7.6 ms | 20 ms |

## Without the lease

The lease only served 0.1.0, and it stopped every packet 4 s after a hypervisor's death. 0.3.0 runs only beside 0.2.1, which knows the gates.

- New programs read no clock, which saves a helper call for each packet. Those that 0.2.1 attached stay, so `start` writes the largest time
  into their word. A new layout version would have been cleaner, but each guest's packets would pause in that handoff and in its rollback.
- One case still needs the kernel to stop: a successor that cannot open the map, as without permission for eBPF. It holds packets by not reading.
  In a handoff the predecessor closes every gate. After a crash the successor does, through the map's descriptor in the store, which `mmap` accepts
  without `bpf(2)`. So the node agent no longer knows anything about the packet path.
