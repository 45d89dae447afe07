# What a fault may excuse

## Problem

The checker granted a 25 s outage for any control node, dropped every limit of an outage or a retry that
touched a lost majority, and let one failed step exempt a node from O1 for the rest of the run. A scenario's
lowered success ratio applied to the whole run. `test_durability.py` and `test_exemptions.py` have a history
for each case, which the earlier checker passed.

## The quorum

The injected faults say which nodes are connected, and PostgreSQL says which was the primary and which has
caught up. The database agent's own status was rejected as evidence, since it would judge itself.

- A node counts as caught up after 1 s of evidence. With none, it counts once all nodes have been connected for
  10 s plus replay and clone time. Otherwise a node that never catches up would suspend the limits for good.
- Replay and clone time extend a limit only after a lost quorum. Beside two healthy nodes they are irrelevant.
- The promise gives no figure for a prompt refusal. The limit is 2 s, from 10 s after the last fault began.

## Success ratios

Applying the scenario's ratio to the fault's interval alone was rejected: at 30 creates a minute that interval
has five, and the result would be noise. The scenario's ratio still covers the whole run, and 99% is also
required outside faults. Neither counts requests without a quorum, so `majority-loss.toml` now has 99%.

## Further exemptions that were too wide

| Exemption | Now |
|---|---|
| Any fault of a node, even a clock step, excused its services' restarts | Only faults that end processes |
| A database fault excused a request without a response | Only a fault of the serving process |
| Any fault of an API or a standby excused a late takeover | Only the loss of the primary or of the quorum |
| One create with an unknown outcome excused any number of unknown servers | One, with its label |
| Removing one member exempted its whole node, also before the removal | That member, from then on |
| Any `drain_host` excused every cordon at the end | Its own, while it lasts |
| A pause with several blockers could be reported late, and any fault excused its late end | Neither |
| An outage began at a failed write that was sent after the last success. At 2,000 requests/s, over 2 s were reported as 0.042 s | It begins when any write is outstanding |
| The capture stopped silently at 256 MiB, and covered 4 nodes | The run is invalid. Up to 32 hosts, it covers all |

## What became wider

- A killed PostgreSQL on the primary permits 10 s instead of 5 s. It is a loss of the primary.
- A service that starts without a quorum may be restarted.
- Records that could not be listed, and a stale last sample of the schema, are missing evidence and no violation.

## Left as it was

Migration streams are sampled, since a whole capture would copy every guest. Handoff state is not decoded: a Unix socket has no
passive capture, tracing would lengthen the pause that is being measured, and unreadable state aborts the handoff and pauses the run. Above 32 hosts, messages are still sampled. Whether
Morrow's size reaches the capture's limit was not measured.

## Evidence of the database's state

The checker polls each PostgreSQL server every 100 ms.

| State | Evidence |
|---|---|
| Primary | `pg_is_in_recovery()` is false |
| Caught up | While every node is up, it is the primary for 1 s, or streams for 1 s with a lag below 0.5 s. At the latest, when all have been connected for as long as writes may take to resume. A deposed primary must catch up too |
| WAL replay | The server refuses connections with SQLSTATE 57P03 |
| Clone | `pg_basebackup` or `pg_rewind` runs on the node. Not observed on other machines |
