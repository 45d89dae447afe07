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

The option is not mutable, so lifting it needs a restart. A compute took up to 45 s to restart,
because oslo.messaging polls for each reply every 0.5 s, and that can exceed `service_down_time`. The
driver therefore hides the restarting node from the health check, and waits for its heartbeats itself.

## A request lost in a graceful stop
A conductor got SIGTERM, one call from a compute timed out 60 s later, and an accepted delete ended
in ERROR. The only trace was `Received method (60, 30) during closing channel`, a Basic.Cancel.

oslo.messaging's `stop` stops reading but never cancels its consumers, so the broker keeps sending
while the running handlers finish. `Connection.close` then deletes the fanout queue, and waiting for
Queue.DeleteOk dispatches every buffered delivery: the listener acknowledges each and appends it to a
list that nobody reads any more. Without that deletion the channel closes first, deliveries are
ignored, and the broker requeues them. `tests/openstack/rpc_stop.py` sends 20 casts in that window:

| Option | Lost, in each of 3 runs on 17.1.0 and on 17.3.0 | Verdict |
|---|---|---|
| Defaults | 20 of 20 | |
| `use_queue_manager` | 0 of 20 | Chosen. Queue names then derive from the host and program, so the manifest sets `hostname` to the node's name, and the readiness ping opts out |
| `rabbit_stream_fanout` | Not run | Skips the deletion too, but changes the queue type for the whole cloud |

## When a migration is finished
The driver first took a server's new host and empty task state as the end. The source's log showed
its cleanup running for 4 s after the reboot command had been issued, and the last step of that
cleanup releases the source's allocation. The driver now waits for that release, and the test checks
that Placement holds allocations of live servers only. That check then found one leak: a server was
deleted after it had changed host, the driver cancelled the migration at once, and the reboot
interrupted the source's cleanup. A cancellation now waits for the release too.
Repeated once on a running cloud: the allocation existed at the delete, and was gone when the drain
returned.

A migration that Nova refuses because the
tenant deleted the server first (4 of 10 in one drain) is a cancellation: as a failure it made the
planner avoid a healthy destination.

## What did not fit, and how the abstraction changed
- Nothing could run a command on a node outside a schema step, or restart a service on the same
  release. The manifest got `[[commands]]` with `restart`, and the node API `run_command`.
- gunicorn resets its backlog when it stops, so the API must leave HAProxy first. Components got
  `pre_stop_command`.
- nova-compute builds outside its RPC handler, so a graceful stop does not wait for it. The cordon
  therefore waits for the host's tasks, and for builds that were not yet placed when it began.
  It first missed a delete's last seconds, which have no task state: a compute that the test stopped
  right after its cordon left that server in ERROR. The test's final wait had the same gap.
- Nova's and Keystone's WSGI modules parse `sys.argv`, which under gunicorn is gunicorn's.

`orchestrator/` got no special case. The first run hung in a drain: the driver used a checksum as a host's
revision, and the planner ignores a revision that is lower than the one it knows. The contract now
says that revisions increase.

A run that killed the orchestrator in the first control node's switch found a bug in `orchestrator/`
itself: the new leader counted the adopted node as the one kept for rollback, and switched all the
others before the hold. It now always keeps one of the nodes that have not started.

## The leak that came back
With both fixes above, the next complete run leaked three allocations. Four migrations left one
source together, and the tenant deleted one of the servers. Its cancellation made the planner look at
the source, which Nova showed as empty: a server changes host about 10 s before its source has cleaned
up. The reboot then interrupted the other three. Waiting inside each migration's state was the wrong
layer for the rule, since the planner also reads hosts. The source now lists a departing guest, with
`handoff = false`, until its migration has finished, so neither a reboot nor a restart in place can
begin. A full run hits that window only by chance (the run beside it passed without the fix), so a
test now stops in it on purpose.

## A build lost in a restart
One run ended with an accepted server in ERROR. The cordon's last list showed it on the
host with the status BUILD and no task state, which is how Nova leaves it between the claim and the
block device mapping. The cordon looked at task states only and returned, and the restart ended the
build. It now waits for the status too, and a test holds a server in that state.

## Aborting a migration
Nova accepts an abort only once the source has the request (`queued`, `preparing` or `running`), so
the driver remembers the cancellation and sends it at the first poll that can. A working abort made
the planner's stall timeout dangerous: Nova runs one migration per source by default and queues the
others, and the driver reported no progress, so healthy migrations would have been aborted.

| Option | Verdict |
|---|---|
| Report invented progress while queued | Rejected: `copied_mib` goes into the journal. |
| Ignore cancellations of queued migrations | Rejected: a rollback must be able to cancel them. |
| `Migration.is_waiting`, and Nova's byte counters as progress | Chosen. |

## Nova under systemd
The node agent read a unit's release from `/proc/PID/environ`. gunicorn sets its process title, which
overwrites that memory, so the API would have had no release, and a restarted node agent would have
restarted it without taking it out of HAProxy. The environment file now has a header with its release
and the unit's invocation ID that predates it. A unit that runs but is not known to be ready now gets
its `pre_stop_command` too.

One run paused in a reboot: the orchestrator polled the node's status while systemd was going down,
`systemctl` failed, and the node refused the whole request. The status now omits that unit's process.

## The test's duration
From 13:08 to 10:48 with one more test (one run each, overlapping on one 8-core machine). Two computes
in maintenance instead of one cut their phase from 4:37 to 2:58, and three computes in the unpin
instead of one cut the rest from 5:07 to 3:48. What remains is mostly oslo.messaging's sleep of 0.5 s
in each call from a compute, which is Nova as shipped.

## Why the preflight requires each setting

- Without `use_queue_manager`, a stopping service drops requests.
- An empty `live_migration_activation_strategy` trades lost packets for duplicates.
- Unless `api_workers` exceeds the real count, a stopped Neutron replica's port events are lost.
- Without `flow-limit=0`, each new tap drops tunnel packets in the userspace datapath.
- Without the libvirt hook, a migration's source can undo the destination's port binding.
