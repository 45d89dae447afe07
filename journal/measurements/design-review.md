# Design review

A model that wrote none of the code reviewed it. It read `node`, `protocol`, `rpc`, `database`,
`compat`, `drivers` and `server` in full; `orchestrator` but for half of `drain/`; the agents, store
and conductor of `cloud`, and most of its API and hypervisor; release 2; and parts of `cli`, the
launcher and the checker. The QEMU runtime, TCP repair, `linux`, the simulator, the probes and the
fault injectors were only scanned, by scripts for duplicates, dead names, sizes and vocabulary.

## Bugs

Each has a test. The first seven tests were seen to fail before their fix. The last three bugs were
found by reading, and their tests were written with the fix.

| Condition | Effect | Fix |
|---|---|---|
| Both processes of a handoff are late | The successor resumed, then received `start`, and so adopted every guest and NBD connection twice | A serving process ignores `start` |
| A process exits while no node agent runs | It stayed registered, which blocks activation or rollback | Pending retirements are files in the runtime directory |
| The node agent restarts while a service is stopped or slow in its start | It counted as serving and never started. An idle successor also changed the node's release | Its `Hello` decides; until then the selected release stays |
| The node agent restarts while the hypervisor is stopped | The watchdog killed the only holder of the guests' descriptors | It spares a handoff service that has not sent its store |
| A switch to a service with a readiness command, beside a successor of another release | That successor was activated, and the switch reported success | It is discarded |
| The node agent dies during an install | The retry or the undo ran beside the first command | The next command waits for it, until its own deadline |
| The node agent dies between a reboot's intent and its command | The step stayed running through every resume and rollback | Without a marker of the command's start the step is unknown, and is sent again |
| A host starts the old release after activation, and a rollback follows | Its agents had been refused once, and never registered | They retry with each new version state |
| A remote database has no `authority` | Clear text, with no warning | Refused |
| A database connection times out | The message had no cause | It names the timeout |

Seven of the ten are in the node agent or its protocol, and five of those need its restart at a
particular point. The simulator has its own model of the node agent, so its schedules cannot find
them. A wrong guess: the first test of the lost retirement passed without the fix, because the killed
process was still a zombie, which the new agent adopts and then retires.

## Layering

No violation was found: `orchestrator` and `node` name no component and no release, shared code
compares no version with a constant, and no fault branch is outside `lab`. Three rules had no check:

- The checker imports neither the cloud, the placement rules, the drain planner nor the journal's
  transition function. import-linter now enforces it.
- Services on hosts import no large library, and `orchestrator` and `node` quote no component name:
  `tests/protocol/test_layering.py`.
- Two tests fingerprinted formats, each with its own hash, and covered messages, rows, attachments
  and the handoff. `tests/formats/` now covers flow layouts, base chains, migration, the journal,
  node state, the manifest, the node API and supervision too, and opens stored files of version 1.

## Duplication, dead code and sizes

A text comparison found 52 similar pairs. Nearly all are imports, record definitions, command
declarations, or the formats of two releases, which must stay separate. Reading found the real ones:

| Duplicate | Now |
|---|---|
| Three unused queries for probed guests in the store, and untested copies in the driver | `cloud/store/probes.py` |
| The NBD wire format, in the hypervisor and the storage agent | `cloud/nbd_protocol.py` |
| Three waits for a descriptor | `rpc.tasks.wait_for_descriptor` |
| Two Internet checksums | `linux.packets.compute_checksum` |
| Two blocking waits in tests | `tests.support.waiting.block_until` |

Three constants and one counter were unused. No file exceeded 500 lines and no function 70. About
thirty names that were metaphors or bare verbs were replaced.

## Left as it is

- A node never deletes a bundle, so each release adds its size to the disk, and its size plus the
  extracted files to the runtime directory. A rollback needs both manifests, so pruning needs a rule.
- A component that a release removes is stopped but stays registered, until `hitless member remove`.
  No release of the built-in cloud removes one.
- If a hypervisor dies while no node agent runs, or the node agent dies while it restarts one,
  nothing holds the guests' descriptors. systemd's descriptor store could be a third holder.
- A hypervisor that hangs before it has reconnected to a new node agent is not replaced, since that
  would end its guests.
- Each conductor remembers one epoch for every incarnation until its next restart.
- The OpenStack driver cannot cancel a running migration, and waits for Nova's own timeout.
- The retry loops of agents, the orchestrator and the operator's client stay separate: they differ in
  what they catch, in their bound and in what they raise.
- `scenarios/reboot-all.toml` passes with a first-attempt success ratio of 0.75. In one run on a
  loaded machine 451 of 2,072 requests were refused, so planned reboots of control nodes are far
  from the default of 0.99.

## Second review: the changes from `1182a64` to `8107682`

Again a model that wrote none of the code read the source of those changes, and then every page of the
manual. It ran none of that code for the review, and found no wrong result. No source file exceeded 400 lines and no
function 70, and the only new textual duplicate was in a test.

| Finding | Outcome |
|---|---|
| `lab.scenario` and `lab.faults` imported each other | The fault tables are `lab/scenario_faults.py` |
| The lab installs only `hitless.database` beside Patroni, so one import from outside it would have refused every promotion there | import-linter enforces it |
| Metaphors and vague names, such as `objections`, `describe_lapse` and `follower_state` | Renamed, but for `silent` in `database/primary.py` |
| HAProxy preloaded the value of every variable of the clock's environment | Only `LD_PRELOAD` |
| The second reachability check after a slow cordon had no test | Added |
| PyYAML came only through Patroni | Declared |
| A deployment takes `monotonic_time.c` and the two start scripts from `lab/launcher/` | Left then; they are now in `control_node/` |
| The manual lacked the `promoted` key, two kernel requirements and the defaults of the hypervisor's new keys | Added |

It missed three defects that were found otherwise: the fence's [exemption of the last primary](../design/failover.md),
a map's dump during the resizing of its hash table, and a single network node's maintenance without fast pings.

## Third review: the changes from `8107682` to `f031c13`

A model that wrote none of the code read the source of those changes, and then every page of the manual. It ran
none of that code, and found no wrong result or loss of data. No source file exceeded 400 lines, no changed function
70, and there was no new textual duplicate. Scripts compared the manual's links, anchors, options and identifiers with
the tree.

| Finding | Outcome |
|---|---|
| After five inconsistent dumps of a map the last one was returned, so a gate would report existing elements as missing | An error that names the cause |
| Each change of leader restarts the operator client's timeout, so a request's total duration has no limit | **Left**, and documented: each period without a leader has one |
| The launcher kept the event loop's real-time priority until its parent lowered it. On one CPU the parent, which holds the GIL, could not preempt it. Reasoned, not measured | It lowers its own through `chrt`, which hosts now require |
| A docstring said that all the hypervisor's threads are real-time, but a migration's are not | Corrected |
| `split_range` also slept, and `start_worker` returned an executor | `iterate_throttled_chunks`, `start_real_time_executor` |
| The probes imported `wait_for_exit` from the lab's launcher | Moved to `rpc.tasks` |
| Undocumented: the shards' real-time executor, the further roles of `select_cpus`, and the host to which `stalls.py` assigns a migrated guest | Comments |
| The changelog lacked two removed keys and the moved files; the manual, `plan --finalize` and the watcher's limits | Added |

It missed that a successor which dies after taking the token can lose a packet, which the manual stated only for other deaths.
