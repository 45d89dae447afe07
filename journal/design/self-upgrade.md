# hitless upgrades itself

**Problem.** Servers, node agents and database agents were replaced by hand, with no gate, no record
and no way back. A node agent that fails to start is also the only way to reach its node.

## Orchestration

| Option | Outcome |
|---|---|
| New step kinds and records | Rejected on paper. A second path through waves, pauses and rollback, and a new journal format in the one operation that two versions must both read. |
| A second orchestrator with its own journal table | Rejected on paper. The event feed, webhooks, history and the exclusion of cloud upgrades would each need a second version. |
| The same executor, with a driver and a node API that present the daemons as one component | Chosen. The executor changed in one line, and the operation needs no new record type. |

The previous version needs no bundle, because pip installed the first one. A node may return to an
unsigned directory only if it has run it.

The journal's format limit is itself journaled, by the leader that starts the operation: only the
previous version knows what it can read. The node state has one format, so no code limits it yet.

## The node

- **Who restores.** A detached process of the previous version. `exec` in the node agent, or a check in the
  new agent, would need the new code to work.
- **What counts as working.** A TLS handshake proves an event loop, and no more: an agent whose
  `get_status` raises passes it. So the leader must also reach the new agent, as in a router's confirmed commit.
- **Wrong guess: one port for each daemon.** The database agent also has one without TLS. The first probe gave up at
  a failed handshake, so it passed or failed with the order of `/proc/net/tcp`, which differs between namespaces.
- **Power loss in the trial.** Moving `current` first would leave a node with an agent that never
  starts, and nothing to move it back. During the trial `current` names a script that runs the new
  version only while the replacing process holds a lock.
- **No systemctl.** The daemons are found in the process table and killed; their service manager
  restarts them. The lab's init and systemd thus run the same code.
- **No pip on the node.** The new environment is a hard-linked clone of the running one, with the
  bundle's packages replaced. Nodes need no package index, and everything new is signed.

## The test from the released commit

The released lab code writes the nodes' files, and this checkout's supervisor and checker run them.
`deploy/leave-patroni.sh` and the blocks of its guide run unchanged, with a small `systemctl` for the
lab's init. The test with real systemd stays, since only it covers the unit files.

Wrong guess: starting that lab at release 2 to save time. The released lab seeds rows that only the
upgrade from release 1 converts, so its backfill failed. The test starts at release 1.

The checker took an operation on hitless for one on the cloud, and expected handoffs and new service
versions. It now skips such an operation's entries, so the cloud must behave as it does at rest.

## Figures

On 32 cores that other labs shared, with 50 API requests a second:

| Case | Result |
|---|---|
| Upgrade of hitless on 7 nodes, with a soak of 1 s | 9.5 and 9.7 s; 12.8 and 12.9 s with a killed leader. No ping lost and no request refused |
| A node agent that exits at its start | Paused and restored 9 to 12 s after `apply` |
| A node agent that answers only handshakes | Paused and restored after 66 s |
| From Patroni to the database agents | Writes stopped for 4.0 and 4.1 s |

## The outage when Patroni leaves

Those 4 s became 5.2 to 7.9 s on a busy machine, which breaks A1. The logs of one run showed 2.3 s between the primary's and the standbys'
stops, up to 2 s for Patroni's own exit, and a second for the agent's imports, all with the primary down.

| Design | Outage, on CPUs that other labs shared |
|---|---|
| A second rendezvous after the slow steps; Patroni is killed, so PostgreSQL serves until the agent stops it | 2.1 s under systemd, and 9.1 s in the lab. The agent's immediate stop made each start sync every file, for up to 2.5 s, and a race in the lab's `systemctl` restarted one script |
| That, with a clean stop by an agent that has no promise yet | 3.0 s in the lab, one run |

A PostgreSQL without any supervisor must not outlast Patroni's lease, or another node could be promoted beside it. So the script
stops it after 10 s if the agent has not.

Left alone after a review: if a node dies between the two rendezvous, the other two wait under Patroni without their failure detector,
and a Patroni that crashes then cannot restart. No commit is lost, and the first design had no database at all in that state.
