# Placement from an index, by one scheduler

**Problem.** Each of three schedulers scanned every host for every guest, and two of the three results were discarded. At 7,000 hosts that was 63% of a
scheduler's samples, and 1,000 creates took 10.4 s. Each round also read every host's revision, every guest of the tenants, and every member.

## Decisions

- **One sorted list for each pool**, in the order of `rank_destination`. The best fit is a bisection, and then a walk past the hosts that a group, a tenant's
  limit or missing heartbeats exclude. Cordoned and full hosts are not in it. `bisect` on a list is enough: an insertion among 10,000 moves 40 KB on average.
- **Schedulers take turns**, and list the pending guests only once they have the lock. Dividing the guests among them was rejected: best fit sends all three to
  the same hosts, where they would refuse each other's proposals. The lock is 0.2.1's, so both versions take turns too.
- **Only changed hosts are read.** A row version that the last snapshot missed has a transaction ID from that snapshot's `xmin` on, so no column has to record the
  order. The driver's `list_hosts` uses the same class. PostgreSQL still passes every `node_state` row for that comparison, but sends none.
  - Notifications alone would not be linearizable, which the planner needs after a refused reservation.
  - Checksums of buckets need no `xmin`, but 100 changed hosts dirty a third of 256 buckets (computed).
  - An indexed column would end the table's HOT updates.
  - A release that provides `node_state` as a view has no `xmin`, and gets the full list.
- **Heartbeats are checked for the proposed hosts.** Only if one is unresponsive does the scheduler read all members, since its rack may be down.
- The search for slow starts read all guests once a second in each scheduler (7 ms at 22,500). Release 5 indexes the `starting` ones.

**Result.** 1,000 creates in a second at 2,000 hollow hosts under 2,000 requests/s, alternately on 32 CPUs. The last one ran after 3.6, 2.4 and 3.8 s before, and after 1.5,
1.7 and 2.5 s with this and the ledger's other changes. After an upgrade, which spreads the hosts over the conductors' workers, one run took 1.15 s. 7,000 hosts were not measured.

The cache only proposes. The transaction checks each proposal again under the host's and the group's lock ([ledger-locks.md](ledger-locks.md)).
