# A migration removed MD5 keys, filters and most socket options

**Found by** a model-run test of live migration (core/03): afterwards a listener accepted clients without its key, and a filter was gone.

**Cause.** A list of 18 options moved, and nothing noticed the others.

**Fix.** `socket_options.py` moves the options that `getsockopt` returns, MD5 keys (from `tcp_diag`), classic filters, multicast memberships and
`shutdown(SHUT_RD)`. The lookups for keys, filters and memberships run only if the kernel charges the socket for option memory. If none explains that charge, or an option
has state that cannot be read (`SO_ZEROCOPY`, kernel TLS, eBPF, signals), the guest is `not_migratable`, with the option's name.
Keys and filters would reject a replayed handshake, so the switchover waits until such a listener has accepted its connections.
It also waits while a child process has sockets of its own, which were dropped (a lead of the same test).

The defaults are now read in the guest's namespace. The host's can differ, and an earlier destination would then refuse every guest.

**Cost.** With the other changes to sockets, the CPU time in the pause for an idle connection rose from 57–61 µs to 96–103 µs on the source, and from 49–56 µs to
64–71 µs on the destination (the best of five rounds of 300 connections, in each of three alternating runs on a busy machine). Fewer sockets therefore fit one pause.
An earlier destination refuses a guest with an option that it does not know, where it used to drop it. An earlier source still drops them.

**Tests.** `tests/migration/test_socket_state.py`, and `tests/upgrade/test_released_sockets.py` for both released builds. core/03 passes.
Kernel TLS is untested: the kernel at hand lacks it.
