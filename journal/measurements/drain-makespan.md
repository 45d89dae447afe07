# Draining Morrow at a limit of 48

All figures are simulated: `morrow-drain.toml` without soak, median of seeds 1 to 4. The target is 2 hours.

A trace of each pool showed three causes of the 3.40 hours. Pool `db` has 2,304 GiB free, exactly three hosts, and the reserve for
creates left room for two. Every wave's end waited for the longest drain, although nothing was soaking. Host classes are
contiguous in racks, so "longest first" put 17 drains behind one uplink.

| Design | Hours |
|---|---|
| All destinations reserved at the cordon | 3.40 |
| Early starts, racks spread, and no wave ends without a soak | 2.15 |
| That, with pools weighted by their remaining time instead of their host count | 2.16 |
| That, with headroom everywhere and the early start that waits least | 2.55 |

The three changes of the second row were not measured apart. The forecast, which has no uplinks, gave 3.2 hours with wave ends
and 2.74 without. Weighting starts the third `db` host at once, but that host then waits for the same return.

Ten fresh seeds took 2.20 hours, so the target is missed.

## The limit

The bound is 1.39 hours from the host limit; that of `db`'s memory over time is lower. It uses a host's average claim, but the peak
counts. With four `db` hosts in maintenance and guests of 64 to 384 GiB, the peak exceeds the spare memory unless they start
about 360 s apart, which is no faster than three hosts 340 s apart. Three at a time need about 19,800 host-seconds ÷ 3, plus 480 s for the
canary: 1.97 hours by hand, with no stall at all. The rest is stalls, as two drains share the link of the one host that has returned.

## Headroom

Spreading guests fragments the spare memory that parallel drains need, so it applies only while maintenance occupies less than half of it.
At a limit of 12 it costs no time, and ends with 153 hosts above 97% and 28 nearly empty. At 48 there are still about 340 and 40: the last
hosts come back empty whatever the order. Only a rebalance afterwards fixes that.

`host rebalance` reuses the planner's evictions, with one batch for each destination. After one simulated drain at 48, it moved 518 guests
in 23 minutes. Pool `general` went from 314 hosts above 97% and 45 below 10% to between 66% and 90%. Pool `db` kept 4 of 17 full hosts,
since its guests are too large for the room below the tolerance. A job of its own for each migration was rejected: the command is
idempotent, so a repeat is enough after a leader's loss, and the scan releases what that leader had only reserved.

## The checker

The simulator's checker required a destination for every guest at the cordon. It now accepts the rest if it fits on a host of the pool that
is empty or fully reserved, and if no other drain waits for that memory.
