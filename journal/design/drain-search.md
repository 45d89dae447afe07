# Searching for a drain

All figures are simulated.

## Problem

`scenarios/constrained-guest.toml` paused with `insufficient_capacity` although a placement exists:
best fit gave the large guest the only host that the replica may use. On 1,000 seeded fleets of 3 to
6 hosts, the released planner left 181 hosts undrained that CP-SAT can drain. On 3,000 other
fleets, best fit with one level of evictions found 4,353 drains and missed 552. Only 24 of those
needed no more than another assignment; the others needed 1 to 14 moves first.

## Options

| Option | Result |
|---|---|
| Most constrained guest first | Not built: it could fix at most those 24 |
| A solver in the product | Not built: a large native dependency in the leader, for a path that a healthy fleet never takes |
| Best fit first, then an exhaustive search with a step limit | Chosen. On Morrow's seeds 101 to 110, each makespan is the same to the second with and without it |

The search first looks for any final placement, which proves most shortages and gives the search
over sequences of moves a target. Each row adds to the previous one:

| Version | Result |
|---|---|
| Backtracking with a memo of failed states | 5 of 1,253 drains inconclusive, nearly all in proving that no final placement exists |
| Count only free memory that some subset of the remaining guests fills; pin guests that can never move | At least 8 inconclusive in 3,000 fleets |
| The hosts that each guest can ever reach, instead of pinning | 1 inconclusive in 3,000 fleets, and that one infeasible |
| Moves of the source before its cordon always cost extra | 22 feasible partial drains missed in 3,000 fleets: guests must take the source's memory there |
| No extra cost if the target puts a guest on the source | 1 missed, of about 8,700 searches; partial drains make 25% more moves |

So the search is not exact within its step limit, and a pause says when the limit applied.

## The order of hosts

A migration between open hosts can be reversed, so whether a host can be drained does not depend on
the hosts drained before it, and no look-ahead is needed. The exception is a host that an operator
cordoned: it takes no guest back. It now goes last.

## Refused destinations

The planner sent the same reservation forever to a host that had memory and no vCPUs. An eviction
that kept failing was repeated forever as well. Both now exclude the pair of guest and host. A plain
expiry time was rejected: one failed migration can take longer than any reasonable expiry, and the
attempts would then cycle without a pause. A driver that only returns False gets three attempts at
the same plan, since a race with a create changes the plan.

## Wrong guesses

- Z3 looked sufficient for 18 guests, but did not prove one packing infeasible within 10 s. CP-SAT
  answers in about 3 ms on average.
- An oracle that visits every reachable placement needs no bound on the rounds, but the planner's
  own search showed that the infeasible cases have too many placements. The model has 8 rounds.
