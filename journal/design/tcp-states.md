# Moving connections that have no descriptor

## Problem
TCP_REPAIR needs a descriptor. The switchover held new SYNs and waited 150 ms for a moment without half-open,
unaccepted or closing connections. With 20 short connections a second at a round trip of 120 ms, or with one
client offline, no such moment came in 15 s. Connections in FIN_WAIT2, and half-open ones after two SYN-ACKs, were
left behind and reset.

## Options
| Option | Verdict |
|---|---|
| Hold SYNs for longer | Delays every new client, and does nothing for an offline one. Kept only for a flood |
| Serve the rest from the source | The source must reboot |
| Complete the handshake for the peer, so that the guest accepts it | A peer that lost the SYN-ACK never connects, and the guest sees spoofed SYNs |
| Force an orphan's retransmission with SACK or a smaller path MTU | By the kernel's rules neither covers every case; not built |
| **Log the outbound packets, and replay handshakes** | Chosen |

An orphan's data in flight comes from the log, once its older data has been acknowledged or retransmitted. ICMP
errors undo the backoff of an offline peer's connection (RFC 6069).

A listener's sequence number can be dictated through a TIME_WAIT socket, which the stream's format could already
express. Its timestamp offset cannot, so SYNs lose that option during a switchover.

## What failed
- **Replayed data was lost.** A queue of 224 KB fitted its buffer of 256 KB as it had arrived, and its replay stopped at
  197 KB. Segments of 16 KiB, with less overhead, only postponed this by one migration. The listener's buffer is now
  raised between the SYN, which fixes the window scale, and the ACK. A destination of 0.1.0 cannot do that, so it gets at most 1 KiB.
- **An orphan stalled after one segment** when the hypervisor acknowledged a retransmission with an open window. The likely
  cause is F-RTO, which sends new data first. The window now ends at the data in flight until that has arrived.
- The first test counted every RST, including the ordinary answer to a duplicate ACK after both FINs.

## Measurements
On 32 cores with a load average of 20 to 35. From parking the guest until the destination is ready:

| Guest | Before | After |
|---|---|---|
| 20 connections a second at 120 ms | no switchover | 8 to 21 ms |
| 100 a second at 300 ms | no switchover | 42 to 106 ms |
| 40 unaccepted connections, 8 with full windows | no switchover | 30 to 122 ms |
| 260 orphans with zero windows | no switchover | 100 ms |

With nearby clients, the median pause of 30 migrations was 12.6, 14.6 and 16.3 ms before. It was 14.8 and 16.9 ms after, without
the marking of UDP flows. That marking adds about 25 ms where it fails, as on these test hosts, which have no filter.

## Known costs
- The hypervisor accepts a pending connection to read it, and resets an orphan to rebuild it. If it is killed in between, that connection is lost.
- A replayed handshake has a round trip of microseconds, so that connection may repeat a segment early.
