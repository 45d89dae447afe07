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
  the map ends the lease. If 0.1.0 instead recovers from a crash, the lease runs for up to 4 s more. A migration that it
  started in that time would not hold packets; that relies on no drain starting within a failed switch, and is untested.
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
  lost 0, 4,236 and 0 there, so that change has no measured gain, and the cause is open. Either the guest was not scheduled
  for about 90 ms, or the last backlog overflowed it: that one is relayed unpaced once the source's stream ends.
- QEMU lost pings while the kernel forwarded frames that its log must count. They are relayed during a copy.
- An io_uring descriptor cannot cross a Unix socket, so a second process holds the ring that keeps an accepted connection.

Of the three runs of `benchmarks.packet_path`, the first offered its handoffs only 62% of the veth's packet rate,
with one paced sender. The other two used two senders and reached 80%.

The one run of `scenarios/qemu.toml` was `invalid`: 4 of 43 handoffs lacked fast pings. It lost none of 15,528 pings, and
paused guests for at most 103 ms in a handoff and 269 ms in a migration.
