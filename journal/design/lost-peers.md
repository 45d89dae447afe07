# Ending a migration without its lost host

**Problem.** A migration ended only when both hosts had reported, so [a dead host held up its peer](../bugs/lost-migration-peer.md). A copy ahead is open for minutes, and met this more often.

## What makes an outcome certain

No timeout decides where a guest runs. The timeout only chooses when the ledger stops waiting for a report that can no longer change the outcome.

| Lost | The reachable host knows | Outcome |
|---|---|---|
| Either, in "preparing" | The source was never told to copy. | Aborted |
| The destination, in a copy | The source has aborted, and the destination runs the guest only on its decision. | Aborted |
| The source, in a copy | The destination has destroyed a copy that had no checkpoint, and a source switches only after that is accepted. | Aborted |
| Either, after the switch | The guest's row names the destination. | Completed |

The third row is new. It reuses the request that discards the copy of a migration that the database has lost, so the hypervisor is unchanged. The compute agent sends it after 2 s in the
phase "aborting", and reports the abort once the hypervisor has no such guest. The first version did it in the hypervisor and at once. Every ordinary cancellation would then have raced with its source, which would have reported a broken connection.

A destination that has rebooted confirms too. If the source had switched to it, the guest is lost either way, and reads `exited` when the source returns.

## Where the late host learns it

| Option | Verdict |
|---|---|
| Keep the row open for the late host, with its claim | The guest's row has one `migration_id` and one `spare_host`. A second kind of claim would join every load of a host's state, and needs an index on a frozen table. |
| Release only the spare claim while the guest's own host is lost | It covers half of the cases, and the planner would need a migration that has ended for one host only. |
| **Finish the row. A host asks about each migration that its hypervisor has and its state does not list** | Chosen. Removed destinations already did that. Rows of migrations are never deleted. |

The price: a host that was only cut off holds its copy's memory without a claim, from its return until the answer. Each new state triggers the question, so that is a round trip and the freeing.

The schedulers look for such migrations every second. They skip one whose hosts are *both* unreachable, as all are after a failover of the database. Only the compute agent counts, since it sends the reports.

## What still waits

- **A source that is lost between its checkpoint and its decision.** It may have switched, and the destination then has the only copy. It may also have aborted and resumed the guest.
- **A lost destination that lacks a change of the rules.** `host remove` moves the route regardless, but here nobody has declared the host gone, and a confirmed rule would be undone.
- **A lost destination whose source has rebooted,** and so cannot rule out its own decision.

## Checks

`tests/control/test_lost_peers.py` has each row of the first table, and a property test that no order of reports and timeouts ends a copy without one of the two confirmations.
`tests/lab/test_lost_peers.py` stops all services of a destination and then of a source, with real processes.
