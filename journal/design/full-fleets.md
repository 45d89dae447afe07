# Draining full fleets

All figures are simulated with `benchmarks.drain_targets`, on seed 1 of `morrow-drain.toml` unless stated.

## Fragments

At 92%, pool `db` has 1,088 GiB free. A drain holds 768, and the reserve for creates is two blocks of the median guest, 128 GiB. Most of the free memory was
one hole of 64 GiB on each host, so the reserve was missing although every guest had a destination. Best fit evicted only for a guest without one, and the exhaustive search
sees 17 of the 20 hosts. The pool waited for deletes.

- Where the next host would not fit, a guest smaller than a block first goes where it costs no block, also to a host that is not upgraded.
- Evictions join fragments until the reserve is whole.
- A critical pool with no host in maintenance is searched at once. Before, that needed the whole fleet to be idle.

With the exchange of reservations and the overlap of two soaks (300 s), that took 92% from 9.24 to 6.59 h, and 96% from 19.1 to 14.1 h. The [ablations](../measurements/drain-targets.md#ablations) separate some of them.

## Three hosts' worth of memory

At 85%, `db` has exactly three hosts free, and limit 48 takes as long as that pool. Its hosts started every 410 s, where three at a time allow 327 s.

The reserve lay in two holes on hosts that were drained last. So only 2⅔ hosts circulated, each drain took the rest of one returned host and the start of the next, and two drains
shared each link. If an early start first fills those holes, the reserve moves to the host that has returned last, and each drain has one host to itself: **2.61 to 2.30 h**. It costs
the second move of one reserve. In a large pool that is 3% of its memory for no gain, so the rule applies only if the reserve is smaller than a host.

The wrong guess was that drains must start at even intervals. They space themselves.

## 96%: a miss

The target is 12 h. Short-lived guests add 1,700 GiB to the fleet, so pool `general` has 1,200 to 2,400 GiB beside its reserve of 2,970, or about 1,900 over the run.
By computation its hosts need 100 million GiB·s with all destinations reserved at the cordon, and 73 million with each reserved at the last moment. That is 14.6 and 10.7 h.
The bound of 5.9 h has neither the reserve nor churn.

Samples showed 27% of the spare memory reserved and not yet copied. So reservations just in time were built (`8ecfb1d3`): several drains wait at once, each reserves 10 s ahead, and a projection of the returns admits the next.
It is safe while all that they lack would fit into half of the reserve.

| Design | Hours | GiB reserved and unsent | GiB unused | Idle links, s a slot | Second moves, s a slot |
|---|---|---|---|---|---|
| One drain waits, and reserves all it can (kept) | 14.10 | 340 to 700 | about −100 | 1,589 | 62 |
| Just in time; a new drain may overdraw by a quarter of its host | 14.30 | 140 to 220 | about +100 | 2,709 | 448 |
| The same, by 60% | 14.73 | 120 to 200 | about +50 | 4,831 | 451 |

The last two rows also filled the old hosts' holes, which explains their second moves and about 0.4 h; they were not run without. With three to six hosts in maintenance, the memory that it freed was
seldom enough for one more, and drains stalled instead. The negative figure is memory that creates have taken from the reserve. The gain would be at most 3%, for a weaker rule in the checker, so it was removed.

What remains is the operator's choice: the reserve is larger than all the memory that the drains have. With `--create-reserve 0.01`, three fresh seeds took 8.2 to 10.9 h in place of 11.3 to 22.3, and refused 47 to 117 creates each. A reserve that follows the measured creates
would do that by itself, but it would no longer cover a burst, so the default stays.

## Large blocks

Seed 103 refused two creates of 32 GiB at 96%, with 2,622 GiB free. The reserve counts blocks of 8 GiB, and drains had taken the large holes. So a drain now also leaves half of the reserve in blocks of the
pool's 90th percentile guest, and its smaller guests go to the fragments of such blocks first. That needs no further memory. It only moves the reserve from many old hosts to a few upgraded ones.

| Reserve; share in large blocks | Seed 103: hours, refused creates | Seed 101 |
|---|---|---|
| 2%; none | 18.21, 2 | |
| 2%; 30% | 18.20, 0 | |
| **2%; half** | 18.43, 0 | |
| 1%; none | 10.30, 47 | 10.87, 117 |
| 1%; half | 10.51, 0 | 10.87, 0 |

Those two seeds suggested that a reserve of 1% now suffices. That was wrong: seven of ten fresh seeds refused 1 to 67 creates with it, and [two refused some](../bugs/creates-in-a-full-fleet.md) at 2%.
Those that were traced came in the first hour, before the returning hosts had made enough large blocks. The default stays at 2%.

The rule holds only while a host of the pool is about to return, so it can cause no pause. Those runs had a version that also stopped drains which took no large block. In a pool of 30 hosts without any, the
forecast then drained one host at a time, 2.3 times slower. A drain now only has to leave as many as it found.

## Lost hosts in a small pool

Two lost hosts leave `db` 768 GiB, which is one host without the reserve. No order helps. The operation pauses with `insufficient_capacity`, and continues by itself after deletes.
With 4 lost hosts of 400, about 1.4% of the seeds are such, and seed 1 is one.
