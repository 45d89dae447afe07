# A network node stalls beside its successor

**Fixed.** An upgrade of 10,000 hollow hosts paused in staging, because the serving agent of a network node sent no heartbeat. The same stall outlasts its health
addresses' 6 s, so the node would also lose its traffic.

**Cause.** Any commit of another process made an agent dump both address maps, which takes quadratic time. With creates going on, the predecessor and its idle successor
each caused such commits for the other. An audit dumps in a thread, but on the event loop if the kernel has resized the map meanwhile. The switch always dumped on the loop.

**Fix.** A network node's agents follow the kernel's notifications all the time, as a host's idle successor already did. Only a foreign change that names the agent's own
generation, or an overflow, leads to a dump. An earlier entry had rejected this for the number of notifications. That concerns only a successor's load: the queue now
holds it, and a datagram without the generation's prefix is not parsed. A netlink dump also creates no object that the garbage collector tracks.

`python -m benchmarks.network_node` measures the stalls. The figures are in [the leader's speed](../design/leader-speed.md).
