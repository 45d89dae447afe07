# A migration drops socket state that the kernel does not return (partly open)

**Found by** reading the kernel's socket state for [socket-options-in-migration.md](socket-options-in-migration.md).

**Fixed.** An urgent byte that the guest had queued, and not yet sent, arrived as ordinary data. No option returns the urgent pointer, but each ACK carries it. The pause now probes each connection
with a send queue, and the switchover waits up to 15 s for the byte to leave. With 1,000 such connections, three pauses took 266 to 288 ms, and 239 to 260 ms without the probes. Test: `test_migration_waits_for_an_unsent_urgent_byte`.

**Still open.**

- **An urgent byte** still becomes ordinary data on a loopback connection or one with MD5 keys, which no probe reaches, and if its segment was lost just before the pause.
  Test: `test_unsent_urgent_byte_of_a_loopback_connection_stays_urgent`.
- **A program of a `SO_REUSEPORT` group** is removed, so packets are distributed by hash. Only detaching it shows that it exists, and it cannot be read or attached again, so a check would
  destroy it on the source. Refusing every group would stop ordinary servers, and denying the option would break guests that never migrate. Test: `test_reuse_port_program_moves`.

Also not moved: `TCP_WINDOW_CLAMP` and `SO_INCOMING_CPU`, which the kernel itself changes; `shutdown(SHUT_WR)` alone on a UDP socket; and the timestamps, TTL and
other control messages of queued datagrams.
