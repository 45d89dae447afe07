# How a node agent switches services

## Problem
Seven components need three switch methods, the node agent may know none of them by name, and any
of the three processes of a handoff (predecessor, successor, node agent) may die or stop in it.

## Decisions
**Services connect to the node agent; they do not inherit a socket.** An inherited socket dies with
the node agent, and then a restarted node agent has no way back to the hypervisor's descriptors.
With a named socket each service reconnects and sends its stored descriptors again. A
[third process](descriptor-holder.md) covers the death of both at once.

**Listeners are ordinary entries of the descriptor store.** The first idea was that the manifest
declares listeners and the node agent binds them, as systemd does. That put addresses into the node
agent's configuration and needed a second recovery path. Storing them made `socket_pass` differ from
`restart` only in order: start then stop, or stop then start.

**A handoff is decided by an eventfd token, not by the node agent.** The first design had the node
agent send "commit" or "abort". A node agent that died between export and commit would have left
every guest paused until its restart, and no fault of an agent may suspend G4. Now the successor
takes the token after its import, and the predecessor tries to take it after 80 ms or when the
successor's end closes. A read of an eventfd is atomic, so exactly one resumes. The node agent only
cleans up: at 110 ms it kills whichever process is late, and if that one had the token, the other
recovers from the descriptor store, by the same code as after a crash.

**The watchdog counts missed pings.** A plain timeout fires when the node agent itself was stopped,
and would kill a healthy hypervisor on waking. Agents get 120 s and the hypervisor 3 s: a stopped
agent must show up as a straggler and pause the upgrade, while a stopped hypervisor hurts guests.

**A switch pings every predecessor first.** Otherwise `restart` would kill a stopped straggler after
its stop timeout and carry on, which is "proceeding after a timeout" (O4).

**The epoch is not stored.** A node with an old or empty disk must learn the epoch first. Storing it
does not help such a node, and asking the servers needs a second connection in the other direction.
Instead every start of a node agent has a random session, and a leader must confirm its epoch with a
quorum commit after it has learned the session. A deposed leader cannot. This also rejects a delayed
request whose tombstone was lost with the disk.

**Bundles are stored whole and extracted into the runtime directory.** Syncing an extracted tree
costs one fsync for each file; the single file costs two. The signature is checked again after each
boot, and an emptied state directory is restored from the runtime copy.
