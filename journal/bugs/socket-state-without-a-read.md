# A migration drops socket state that the kernel does not return (partly open)

**Found by** reading the kernel's socket state for [socket-options-in-migration.md](socket-options-in-migration.md).

## Urgent bytes
An urgent byte that the peer had not received arrived as ordinary data. No option returns the urgent pointer, but segments carry it. The pause makes each connection with a send queue emit one (`urgent.py`),
and the switchover waits up to 15 s for the byte to be acknowledged.

The first fix provoked an ACK with a forged segment. That missed loopback connections, MD5 keys, and a byte in a lost segment, which precedes the ACK's sequence number. Now the kernel sends its own window probe,
which precedes the data in flight, and a raw socket captures it on loopback. The forged segment remains for connections that are half closed or have 64 KiB in flight.

**Cost.** One probe in the pause for each connection with a send queue. With 1,300 stalled senders that took 45 and 52 ms of CPU time in two runs,
against 31 and 51 ms for the first fix. A separate capture for each connection took 81 ms, and made drains fail that had just passed, so the probes are batched.

The probes and the clamp still made fixes-4/03 fail more often, whose pause is just below the limit of 350 ms. They now share the checkpoint's listing of the descriptors, which took 9 ms,
and the destination skips the tables of options that a socket does not have. In alternating labs at a load of about 19, 9 of 9 drains passed before the probes and the clamp, 5 of 9 with them, and 8 of 9 now.
Timing single migrations showed no difference beyond their noise. No test shows this, since it would depend on the machine's speed.

**Tests.** The three `test_migration_waits_for_an_*urgent_byte*`.

**After lost segments** that still missed a byte on a half-closed connection, which sends no window probe, and one between the first 64 KiB in flight and their end. Waiting for every such connection would let one dead peer block a drain.
The kernel sends an ACK at the end of the peer's window if that precedes the data sent, and `TCP_REPAIR_WINDOW` sets that window, even to a negative size. So the pause now provokes one ACK for each 64 KiB in flight, and discards them.
Each costs a forged segment and about twelve system calls, only on such connections. If the hypervisor dies in between, the connection's next retransmission should correct the window; that is by reading. Test: `test_lost_urgent_byte_stays_urgent`.

## ECN
`connect` skips its negotiation in repair mode, and `TCP_REPAIR_OPTIONS` has no code for it, so a copy neither sent ECT nor echoed a mark. A forged handshake was thought to be the only way.
But a socket enables ECN when it sends a SYN that requests it, and a disconnection does not clear that. The destination now connects such a socket once to a closed loopback port, whose route requests ECN, before it restores it (`tcp_ecn.py`).

**Cost.** A route in each incoming guest's namespace, before the copy; one system call for each connection at the source, and three for each that has ECN at the destination.
The flag is the option `TCP_ECN` of a socket's state, from cap 6 on, since 0.3.0 refuses unknown options. Test: `test_connection_keeps_ecn`.

## `TCP_WINDOW_CLAMP`
It was left out because the kernel changes it too. It now moves, whoever set it, for two more system calls a socket. An older destination does not get it, since it would then refuse every connection.
Test: `test_window_clamps_move_with_a_longer_accept_queue`.

## Still open
**A program of a `SO_REUSEPORT` group** is removed, so packets are distributed by hash. Test: `test_reuse_port_program_moves`.

| Idea | Why not |
|---|---|
| Detach it, to see whether it exists | It cannot be read or attached again, so the refused guest would have lost it too. |
| Look at the socket's option memory | The kernel charges none for it. |
| Compare a lookup, which uses the hash, with a probe's delivery | The guest would see the probes, and a program that reads the payload can leave them to the hash. |
| Read `sk_reuseport_cb` in an eBPF iterator | The kernel permits that only to a program that declares a GPL-compatible licence. |
| Deny the option with seccomp, or refuse every group | Breaks guests that never migrate and misses older ones, or stops ordinary servers. |

**An urgent byte** is still missed, after lost segments, on a connection with MD5 keys that is half closed or has over 64 KiB in flight. It drops the forged segments.

Also not moved: ECN below cap 6, on a closed or unaccepted connection, and AccECN; a connection's `SO_INCOMING_CPU`, which the kernel overwrites; `shutdown(SHUT_WR)` alone on a UDP socket; and the timestamps, TTL and other control messages of queued datagrams.
