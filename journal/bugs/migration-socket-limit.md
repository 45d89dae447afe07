# A guest with thousands of connections cannot migrate (open)

**Found by** a model-run test of the guests (guests/12). Three attempts each paused the guest for 360 ms, and the drain failed without a cause.

**Cause.** Every socket is read and restored inside the pause.

**Changed.** A guest with over 2,048 sockets is refused as `not_migratable` before the copy, with their number. A switchover that times out names its connections.
It costs a listing of the guest's descriptors. Test: `test_guest_with_too_many_sockets_is_refused_before_its_pause`.

**An attempt with 8,000 idle connections.** With the limits lifted the guest moved, after a pause of 1,798 ms. CPU time of its parts, in one run on a busy machine:

| Part | ms | Could leave the pause |
|---|---|---|
| Reading options | 406 | No call shows that they have not changed since. |
| Reading the rest | 584 | For idle connections |
| Restoring | 459 | For idle connections |
| Listing connections, and descriptors | 54 and 63 | No: they show what is still idle. |
| Creating the sockets, and passing them to the guest | 84 | In part. The guest's contract cannot take back a socket. |

| Design | Why it was not built |
|---|---|
| Copy idle connections before the pause | With the options read again, the estimate is about 600 ms. Without that, an option that the guest sets meanwhile is lost silently. |
| Share the work among processes | 201 ms are serial, so 350 ms needs ten idle cores on each host. |
| A longer pause for such guests | It breaks the promise of 500 ms, where a refusal lets the operator choose. |

**Since 0.3.0**, [processes share the established connections](../design/parallel-sockets.md) from cap 5 on.

**Still open.** Below that cap, for other kinds of socket and on hosts with few or slow CPUs, such a guest does not move. Test: `test_guest_with_thousands_of_sockets_migrates`.
