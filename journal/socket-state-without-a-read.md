# A migration drops socket state that the kernel does not return (open)

**Found by** reading the kernel's socket state for [socket-options-in-migration.md](socket-options-in-migration.md).

- **An urgent byte that the guest has sent, and its peer has not received,** arrives as ordinary data. Only a segment shows the send pointer. Probing each sending
  connection in the pause could detect it, and was not tried. Test: `test_unsent_urgent_byte_stays_urgent`.
- **A program of a `SO_REUSEPORT` group** is removed, so packets are distributed by hash. Only detaching it shows that it exists. Denying the option would
  break guests that never migrate. Test: `test_reuse_port_program_moves`.

Also not moved: `TCP_WINDOW_CLAMP` and `SO_INCOMING_CPU`, which the kernel itself changes; `shutdown(SHUT_WR)` alone on a UDP socket; and the timestamps, TTL and
other control messages of queued datagrams.
