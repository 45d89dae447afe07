# No state without a way out

## Problem

Several states of 0.1.0 had no command that left them. The first three were reproduced in the lab, and the others on the
simulator's fleet.

| State | Why |
|---|---|
| A node on the old release after `finalize` | Only a pass switches nodes, and no pass runs without an operation. A removed or new node was not even listed. `host defer --undo` printed success. |
| An exited guest | The compute agent's check reported it after every switch of its host, and the ledger made it a guest that cannot migrate. |
| Conductors that fail after activation | Agents learn and acknowledge the lower cap only through a conductor, and conductors were restored last. |
| A pinned guest on a host that reboots | `defer` blocks activation, and `defer --undo` returns to the pause. |
| A rollback whose old release fails its gate | `apply` was refused until the rollback had finished. |

## Returning nodes: a job, not an operation

Only the chosen option was built.

| Option | Why not |
|---|---|
| A third kind of operation, with the usual plan and pauses | It cannot run inside another operation, and a node on release 1 can return during the upgrade from 2 to 3. A paused one would block the next `apply`, and `status` would leave `finalized` by itself. |
| Reopen the finished operation | The same, and it knows only its own two releases. |
| Call the node agent without a journal record | That is how `node switch` worked: it ignored the host limit, and a superseded leader could send it after its successor's rollback. |
| **A maintenance that belongs to no operation** | Chosen. It reuses the records of a maintenance, so it holds a slot and is adopted after a failover. `node switch` and `host reboot` are the same thing. |

A job excludes the operation's own work while it runs. Sharing the drain planner would allow more concurrency, but jobs are rare,
and the planner lives for one pass.

The order is switch, then drain and reboot, the reverse of an upgrade's. A hypervisor below the floor cannot send the cap's
formats, so it cannot migrate anything. The reboot is pending in between. The release's verify command decides whether it is needed,
since a node with an old state directory may have the new kernel.

A first version inferred a missed reboot only when the node returned. Random sequences of commands showed that this loses it: a host
that was removed in one rollback and returned after the next upgrade kept the wrong kernel, with nothing shown (4 of 600 seeds).
Now the end of every operation gives each node that lacks the target's platform a pending reboot. 3,000 seeds pass.

A node is updated only if its release is a known predecessor of the cloud's. "Anything but the current release" was the first idea.
With a journal restored from a backup in mid-upgrade, it would have downgraded every upgraded node.

A node two formats behind cannot go through the release in between, which can no longer register. Its hypervisor restarts from the
descriptor store instead, whose format all releases share.

The registry's schema is frozen, so a refused node is stored as a removed one. Such a row takes no guests and holds no cap.

## Failing conductors

| Option | Why not |
|---|---|
| Lower the floor without the agents' acknowledgements | An agent that still has the higher cap could send its format to a restored conductor. |
| Restart the agents, since a confirmed exit counts | It restarts every hypervisor. |
| **Deliver the cap through the node agent** | Chosen. The query and its reply use existing formats. A bundle of 0.1.0 does not answer it. |

Hosts still cannot switch, because a successor registers through a conductor. Always restoring control nodes first would run old
conductors under new agents in every rollback, which other clouds forbid. So the order changes only on evidence: most dependent nodes
are silent for 10 s. The first version overlooked a host that was in maintenance when the conductors failed. Its restore ran at once,
failed, and paused the rollback. It now waits for the control nodes too.

## The rollback's gate

Earlier failures were matched by reason and subject, which also hid "release 1 is not serving". Matching the whole blocker alone would
stop a rollback for good at a hook whose output has a timestamp. So a changed detail pauses once, and `resume` accepts that kind
of failure for all nodes. The version check is never excused.

## The rollback command

It now journals its intent before it reads the cloud. A first version paused as soon as a new leader found that intent. The random
schedules reported pauses without a cause, since the client repeats the command within a second. The upgrade now only stands still,
and pauses after 20 s.

## Exited guests

Ignoring all exited guests in the gate would pass a release that kills guests which answer no ping. The baseline lists those that
had exited before, and for a host whose compute agent is silent, all of them, because the ledger cannot know. Their memory is released:
otherwise a host that lost power would keep its claims until every tenant had deleted a guest.

## Format version 2

Writing every entry as version 2 would end each standby of 0.1.0 at the first entry of a new leader. Each entry has the oldest version that
can express it instead, so an ordinary upgrade and rollback stay readable while servers are replaced one at a time.

## An empty disk during activation

A control node that lost its disk 10 to 30 ms after `all_members_upgraded` returned on the old release, which could no longer
register, and the upgrade stayed paused for it. The health check looked for reverted nodes only once the journal had the end of
the activation, while the cloud refuses the old release from its own commit on. It now looks from the step's start, so the pause
ends and the plan switches the node again. `empty-primary-in-activation.toml` has the sequence.

The first diagnosis blamed `needs_update`, and let a job update the node during the pause. That finalized, and broke O4.
