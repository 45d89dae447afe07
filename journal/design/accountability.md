# Tickets, outstanding work, roles and node logs

## The problem

A model-run trial of 0.2.1 as an operator found four gaps. `apply` took no ticket. A report said "15 completed" while one host still had its old kernel. A night
shift's token could `finalize`, and a change of users restarted the servers. etcd's real error, "cluster cannot be downgraded", was only in a node's log.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the ticket? | Optional fields of `OperationStarted`, which older versions ignore | In `Policy`: 0.2.1 rejects unknown keys there, and a ticket would change a saved plan's fingerprint. |
| A repeated `apply` with another ticket | Refused | Accepting it would drop the ticket without a word. |
| What is outstanding? | A pure function of the replayed state, with one item for each node | Asking the fleet: a dead host cannot answer, and an earlier attempt's remainder could not be computed afterwards. The price is that a node which joins on an old release appears only once a pause names it. |
| Rights | Three ordered roles | A list of commands for each user: each new endpoint would need a decision in every configuration. |
| May `oncall` give `resume` a window or limits? | No | A new window can put reboots into business hours. |
| How do users change? | Each request compares the file's inode, ctime and size | SIGHUP needs a step that can be forgotten on one server. Users in the journal would be lost or revived by a restore, and unavailable with the database. |
| An invalid file | Keeps the previous users; `hitless user list` asks every server and fails | Locking everyone out would also stop a `pause`. |
| Where does a service's output go? | Where it went: the node agent's standard error | A pipe dies with the node agent, which services outlive. A file for each service needs rotation, and empties `journalctl -u hitless-node`. A relay adds a process to each switch. |

## Wrong guesses

- "Planned, and not completed" seemed to be all that is outstanding, and passed four scripted tests. Compared with the simulator's nodes every 0.25 s under random commands, it was wrong
  on 57 of 200 seeds: after `node switch`, for a host that a rollback restores, for removed hosts, and after a rollback that an upgrade replaces. The state now has each job's release,
  the absent nodes, and the parts that *this* operation has completed.
- The last lines of the log after a failed switch are the *restored* release's start-up. So the supervisor notes the file's offsets, or the PID, when the process fails, and
  reads them after the restore. A systemd unit's lines are read before its restore, since both releases write to one unit.
- The position has to be taken before the spawn. A shell can print and exit before its process record is written.
- The test machines had no journald: their units append to files. One test now starts it.
- The dashboard's resume kept a window's end by sending the remaining time as a policy change. With a schedule that is wrong, and the journal showed an on-call user as changing the policy.
- In a screenshot, the plan's preview and the Start button were below the dialog's edge, and examples in empty fields read like defaults.

## Limits

- A node that was removed before the upgrade began is not outstanding, whatever it runs.
- In the journal, a blocker's lines are selected by PID, so those of a wrapper's child are missing. `node logs` has them.
- A report replays the whole journal. The dashboard therefore lists attempts from its own follower, and loads a report only on request.
- The nodes' headers carry no ticket, so an operation that is adopted after a lost database has none.
- A server of 0.2.1 does not start with the role `oncall` or with `expires_at`. The changelog's upgrade steps say so; nothing refuses such a rollback beforehand.
