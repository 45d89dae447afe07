# A rack whose link is slower than declared

## The problem

In [run 13](../measurements/time-table-3.md), one rack's machine could not carry its declared uplink together with its guests' traffic. While up to ten of its hosts
were in maintenance, it dropped 38,000 packets, and its guests' answers took up to 147 s. The planner kept admitting 16 migrations in each direction. Then the gate of
`host-295`, which had moved guests there, paused the operation at 386 of 400 hosts.

## Admission

The built-in engine does not pace a migration at its admitted rate. It sizes the send buffer by it, with a minimum of 128 KiB. So the queue on a slow link grows with the
admitted rates at real sizes, and with the number of streams at the lab's. Both have to fall.

| Option | Verdict |
|---|---|
| Divide each link's capacity by its factor, and keep the shares | Rejected. As many streams run as before, and a migration at its lower rate looks normal, which clears the rack. |
| Divide the capacity, and count each migration at its declared rate | Rejected. A rack of slow hosts with a sound uplink would send one migration in place of four. |
| **One migration takes a slow path whole. It is counted at the declared rate, and the cloud gets the measured one** | Kept. The streams fall to a quarter, the bytes in flight by the factor, and a sample still compares with the declared rate. |

One slow sample makes a healthy source a suspect too, and its other migrations are what clears it. So only a slow rack, or a host with three slow peers, lowers a rate.
A guest that cannot converge at the measured rate gets the declared one: the cloud would otherwise refuse it without a copy, and only a copy shows a recovery.

Guests can lose packets before migrations are three times slower. A rack that a gate names therefore admits one migration in each direction, and one drain, until 10 minutes after the loss.

## The gate

Load, a release that drops packets, and a migration that breaks guests all fail the same gate. Only load passes once the migrations yield.

| Option | Verdict |
|---|---|
| Pass the empty host, and suspect the destinations | Rejected. That gate is the only check of the moved guests, and a defect would free a slot with each failure. |
| Stop all migrations of the rack during the wait | Rejected. Its draining hosts would hold their slots with guests waiting, which in the lab is part of the load. |
| **Repeat the gate eight times, in the slot** | Kept. No gate passes without evidence, and a defect can fail no more gates than the host limit. |

A third rack pauses at once. One rack would be the stricter limit, but the full-size runs had a slow rack and a noisy machine at the same time.
The cost is that a defect which harms the guests of only one or two drains is reported 8 minutes later.

## Not covered

The simulator's links lose no guest packets, so its tests inject the gate's findings. A probe that leaves no trace at all counts against the host in maintenance, which then still pauses.
