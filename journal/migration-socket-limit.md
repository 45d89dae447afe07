# A guest with thousands of connections cannot migrate (open)

**Found by** a model-run test of the guests (guests/12). Three attempts each paused the guest for 360 ms, and the drain failed without a cause.

**Cause.** Every socket is read and restored inside the pause. On a busy machine that took 93 to 117 µs of CPU time on the source, and 65 µs on the destination.

**Changed.** A guest with over 2,048 sockets is refused as `not_migratable` before the copy, with their number. A switchover that times out names its connections.
It costs a listing of the guest's descriptors. Test: `test_guest_with_too_many_sockets_is_refused_before_its_pause`.

**Still open.** Such a guest does not move, so guests/12 fails. Idle connections would have to be copied before the pause, with a new stream message, and nothing cheap shows
that a socket's options have changed since. Test: `test_guest_with_thousands_of_sockets_migrates`.
