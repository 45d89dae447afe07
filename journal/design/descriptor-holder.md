# A third holder of the guests' descriptors

## Problem
Only the hypervisor and the node agent held the TUN, FUSE and control descriptors. When both were killed
together, every guest of the host read EOF on its control socket and exited.

## Options
| Option | Verdict |
|---|---|
| systemd's descriptor store | Absent in the lab and under any other init. It keeps no metadata, and only the node agent could update it |
| Descriptors in flight in a socket that a guest holds | The guest could receive them |
| The hypervisor also writes to a second process | Hypervisors that already run do not |
| A process that the node agent mirrors its store to | Stale as soon as the node agent dies first |
| **That process, which also reads the hypervisor while no node agent runs** | Chosen |

A stale copy is worse than it looks: a destination recovered in the stage "receiving" discards a guest that
already runs, and a guest created meanwhile is unknown. So the holder has a copy of the supervision socket and of
each hypervisor's connection. The node agent peeks at a message, mirrors it and only then consumes it. Nothing
changes for a service, so the hypervisors of 0.1.0 are covered too.

## Details that were wrong at first
- The holder was to live until the reboot. The deployment test showed that it then keeps the previous
  installation in use. A node agent of another installation now replaces it.
- Dropping the entries that a reconnected hypervisor does not send again would lose guests: after a handoff
  it stores them 250 ms later. They are dropped after four answered watchdog pings.
- A node agent of 0.1.0 binds a new supervision socket, and would never hear from a hypervisor that is connected to
  the holder. The holder exits when the socket's inode changes.

## Cost
One Python process for each host, of 12 MB (PSS) with 25 guests. With both processes killed and the node agent
started again at once, the longest round trips of five runs were 389 to 520 ms, and none of 13,100 pings was lost.
The machine had 32 cores and a load average of 34.
