# The order of drains, and their admission

All figures are simulated with `benchmarks.drain_targets`, on `morrow-drain.toml` with default soaks unless stated. Seeds 1 to 3 were used for
development. [Full fleets](full-fleets.md) has the memory side, and [the targets](../measurements/drain-targets.md) the figures on fresh seeds and the ablations.

## Where the slots' time went

Seconds of one slot, seed 1, before this work. The first two rows are the bound.

| Use | Limit 12 | Limit 48 | 92%, limit 12 | Region without faults |
|---|---|---|---|---|
| Each guest's first copy | 9,973 | 2,493 | 10,802 | 3,320 |
| Reboots | 10,000 | 2,500 | 10,000 | 9,216 |
| Soaks before the first host | 644 | 644 | 644 | 649 |
| Empty beside the canary | 733 | 762 | 757 | 301 |
| Second moves, less deletes | 110 | 279 | 220 | 308 |
| Dirty pages sent again | 336 | 92 | 378 | 76 |
| A drain's link is idle | 237 | 414 | 870 | 296 |
| Empty later: waves, or no memory | 1,535 | 2,932 | 8,960 | 3,307 |
| Empty after the last start | 250 | 945 | 708 | 938 |
| Hours | 6.71 | 3.16 | 9.36 | 5.19 |

Without the waves' barriers and with the same planner, the first three took 6.25, 2.61 and 9.04 h. So at limit 12 the planner had about 470 s left to gain.
In the other two, all was decided by pool `db`: 20 hosts with room for three in maintenance, or for one. At 92% it did not start until the other pool had ended.

## Concurrent admission

The next selection had to wait until the ledger showed the previous reservation. That was eight requests in a row for each host, three of them for the whole fleet, and the
evictions too, which take minutes at real sizes.

| Option | Verdict |
|---|---|
| Select several hosts in one call | Not built. The ramp, the window and the rack limit admit one host at a time, and the protocol would change. |
| Let the cloud refuse the second of two equal plans | Not built. Best fit gives both the same hole, and only the planner checks the reserve for creates. |
| **The selection's plan is a claim in the planner's fleet** | Kept. It lasts until a read of the ledger shows it, and a guest counts once meanwhile. |

One round trip is now serial, and the host's baseline. With reservations of 2 s, six drains start within 1 s, and none is refused (`test_makespan.py`).
Only the pool of a drain that evicts is closed. The simulator's requests take 3 ms, so its makespans show no gain from this.

A switch can now cordon a host while a drain reserves, and in a very tight fleet that drain is abandoned and starts again. That exposed an old race: a selection
that had not seen the abandoned host paused the operation. The exact solver's test found it in 3 of 1,000 fleets.

## Chains

Pools had slots in proportion to their work. That suits a pool that could go faster, and not one whose memory allows three hosts. A pool or rack is now
*critical* if its chain exceeds 75% of the remaining time. Only a critical pool may start early or evict while another pool could use the slot.

- **Alone it gained nothing:** 6.20, 2.67 and 9.24 h against 6.25, 2.61 and 9.04. `db` had the priority, and lost it to [fragments and shared links](full-fleets.md).
- Until a host was upgraded, the shortest host of any pool went first, which also kept `db` out of the drains beside the canary. Limiting that to the canary took limit 48 from 2.37 to 2.16 h.
- With a failure budget, a chain is computed as if the pool lost one more host. Seed 1 of `morrow-drain-faults.toml` loses two `db` hosts, and two more are late. Paced to end
  with the other pool, `db` had no slack for that.
- The manifest has one reboot time, and the region's classes take 300 to 900 s. So the planner measures each class of pool, size and link rate, by the median of its last 15 hosts.
  A class without three samples counts as the slowest. Hosts that waited for a pause or for the canaries' soak give no sample.
- The window check uses the same medians. The selection now skips the hosts that would overrun. Before, the longest host was refused again and again, and the shorter ones waited behind it.

## The last rounds

Longest first ends with the 140 hosts of one class. With equal durations, the slots idle for half a host on average. Variants were compared in a model of list scheduling
with 8 s of noise. The figure is a slot's mean idle time at limits 12, 13, 24 and 48:

| Order | Seconds |
|---|---|
| Longest first | 399, 226, 351, 430 |
| Leave three hosts a slot for the end, with durations from the shortest to twice that | 315, 222, 280, 281 |
| For the last four hosts a slot, try 12 next hosts, each followed by longest first | 221, 105, 103, 233 |
| **Both** | **46, 30, 63, 77** |

In the simulator, both leave 38, 50 and 81 s on seeds 1 to 3. The second row alone had looked sufficient in a first model without stray hosts of other pools. In the simulator it left
109, 105 and 384 s, since one host too many starts a whole further round. Steering each slot toward a multiple of the mean duration gained nothing reliably.
Real reboots vary more than the simulator's, so expect less of this.

## Idle links

- Guests of one size that start together end together, so the link idled for their successors' set-up although they shared it. The sizes are now staggered.
- A drain whose link is under 75% used for 0.5 s exchanges the reservations that wait for another drain's destination.
- A drain counted its own backlog as a rival's, and so avoided the destination that it had to itself.
- A drain's last migrations divide its link among them, for a cloud that enforces the admitted rate.

About 95 s a slot remain at limit 12. By computation, 63 are the set-up of the fifth of the guests that need the whole link. Starting the next migration before the previous has ended would hide that,
but the admitted rates would then exceed the link whenever a prediction is wrong. It was not built.

## What stands in the way of 6.0 h

Seed 1 takes 21,760 s, and the target is 21,600. Soaks and the canary take 1,200 s, dirty pages 330, boots and gates 60. The planner's own losses are 200 s: second moves, idle links and the tail.
Draining the canary during the control nodes' soak would gain 155 s.
