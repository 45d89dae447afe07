# Socket options that no table lists

**Problem.** A migration read only the options in its tables, so any other was dropped without a word. A review found three by setting them:
`TCP_FASTOPEN_KEY`, `SO_TXREHASH`, and `IP_MULTICAST_IF` by index, whose copy then failed with `ENETUNREACH`. Each kernel release adds more.

**Rule.** Once for each protocol, the hypervisor probes every option number of a new socket in a guest's namespace (1.2 ms). An option that
`getsockopt` returns and `setsockopt` accepts back is a setting. A setting that differs from the new socket's is carried if it has a name in the
table, and refused otherwise. On Linux 7.3 that gives 84 settings for TCP and 67 for UDP, of which 10 each have no name.

| Option | Why not |
|---|---|
| Refuse on any readable option that differs | Reading `SO_ERROR` or `TCP_SAVED_SYN` destroys it, and counters such as `SO_COOKIE` always differ. An accepted TCP socket even has its peer's TTL in `IP_MULTICAST_TTL`. |
| Carry unknown settings by number | A value can name an index or a counter of the source's kernel, as `SO_ZEROCOPY` does. |
| Trace the guest's `setsockopt` calls | It misses guests that an earlier hypervisor started. |

Options that do nothing on a protocol, such as `SO_KEEPALIVE` on UDP, are common in libraries. Refusing them would have stopped guests that
migrated before, so both protocols now share one table. The cost is 25 more `getsockopt` calls for each connection.

**State that `getsockopt` hides** needs its own probe. `IP_MULTICAST_IF` returns only the address. `sendmsg` with `MSG_CONFIRM | MSG_PROBE` and no
data does the route lookup and nothing else, and two lookups tell the three cases apart: with a foreign source address the lookup fails only if no
interface is selected, and with 127.0.0.1 only if it is not the loopback. The value then travels as an `ip_mreqn`, which 0.2.1 sets unchanged.
The lookup binds an unbound socket, and `connect(AF_UNSPEC)` undoes that. A crash between the two leaves that socket on an ephemeral port.

**Wrong guess.** I expected a socket without a Fast Open key to return its namespace's, and wrote a comparison for that. It returns nothing, so
the key is an ordinary option. It refuses that empty value, though, so the rule alone would have missed it, and would miss a later one like it.

Still invisible: [a group's program, ECN, some urgent bytes](../bugs/socket-state-without-a-read.md).
