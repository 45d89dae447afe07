# The OpenStack driver

## The release pair
33 and 34 both use compute RPC 6.5, so a pin between them proves nothing. 32.0.0 (6.4) and 33.0.0
(6.5) install from PyPI with the dependencies of their release dates. 6.5 moves live migration to a
second topic, `compute-alt`, so a tap on the broker shows whether the pin holds. The resolver first
chose a pyOpenSSL that did not import; the lock now asks for 25 or later.

## Where rollback ends
`Service._check_minimum_version` refuses to save a service whose version is below the minimum of its
binary, and a service saves its own version at start. Once the last conductor has started on N+1,
the minimum is N+1 and no old conductor can start. Nova wants control services first, so the boundary
is the last control node, long before any compute. The manifest says `rollback_ends_at =
"role:control"` and the planner puts its hold there, with no knowledge of Nova.

## The pin
| Option | Verdict |
|---|---|
| `upgrade_levels.compute = auto` and SIGHUP | Rejected: the minimum ignores forced-down services, so any restart could lift the pin past a straggler. |
| Write a pin file to every node first | Rejected: a node with an empty disk, or a new one, would start unpinned. |
| The new bundle is pinned unless a marker exists | Chosen. Losing the marker only pins again. |

The option is not mutable, so lifting it needs a restart.

## What did not fit, and how the abstraction changed
- Nothing could run a command on a node outside a schema step, or restart a service on the same
  release. The manifest got `[[commands]]` with `restart`, and the node API `run_command`.
- gunicorn resets its backlog when it stops, so the API must leave HAProxy first. Components got
  `pre_stop_command`.
- nova-compute builds outside its RPC handler, so a graceful stop does not wait for it. The cordon
  therefore waits for the host's tasks, and for builds that were not yet placed when it began.
- Nova's and Keystone's WSGI modules parse `sys.argv`, which under gunicorn is gunicorn's.

`orchestrator/` got no special case. The first run hung in a drain: the driver used a checksum as a host's
revision, and the planner ignores a revision that is lower than the one it knows. The contract now
says that revisions increase.

A run that killed the orchestrator in the first control node's switch found a bug in `orchestrator/`
itself: the new leader counted the adopted node as the one kept for rollback, and switched all the
others before the hold. It now always keeps one of the nodes that have not started.
