# Switching flow rules inside a 100 ms maintenance

**Problem.** Loading, reading back, switching and deleting one host's rules with `nft` took 64 ms in
the prototype, and a host has about 100 ms for all four components.

All figures are from one shared 32-core machine at a load average of 5 to 40, so they are noisy.

## What each change gained

| Change | Before | After | Method |
|---|---|---|---|
| libnftables by ctypes in place of an `nft` process | 20–28 ms | 0.2–0.6 ms | Four switches of one dispatch rule each way, 25 guests |
| Load and compare while the successor is idle | 3–7 ms load, 4–7 ms read-back | none in maintenance | Timers in a lab, 20 guests a host |
| Skip the read-back while the kernel's commit count is unchanged | 8–18 ms a listing of two generations | 0.8 ms for the whole query | Listing alone; timers in a lab |
| Keep parsed routes by their netlink bytes | switch 195 ms, query 266 ms | 94 ms, 41 ms | `benchmarks/flow_switch.py`, 9,000 guests, medians of 12 and 8, not alternated |

In a lab a host's `start` takes 3–4 ms: 1.1–1.5 ms for the transaction, 1 ms for two route dumps.
The floor is the single-rule transaction of 0.2 ms. The switch rewrites all base chains, so that
it also repairs them; the millisecond that this costs is small beside registration (6–12 ms).
The benchmark shows 7 ms, since its nodes share one interpreter.

The commit count (`NFT_MSG_GETGEN`) is evidence from the kernel: any transaction in the namespace
changes it and forces a full read-back.

## Decisions

- **One table, prefixed objects.** `goto` cannot cross tables, and a table for each generation would
  need its hooks registered and unregistered, which packets do not see as one step.
- **Ownership by an abstract socket.** The serving agent must delete a crashed successor's
  generation and spare an idle one's. The address is scoped to the network namespace, like the
  rules, and needs no cleanup.
- **Rules are compared by a digest in their comment**; elements, hooks and policies by value. nft
  prints rules differently from their source (`tcp flags & (ack | rst) != 0` comes back as `tcp flags
  rst,ack`), so a textual comparison would tie a release to one nft version. A rule that is replaced
  by hand with its comment kept goes unnoticed.
- **No concatenated interval set**, although it is compact: tenants' rules may overlap, and such a
  set rejects overlapping elements. It was not built.
- **Repair is a new generation.** It reuses the path that every upgrade tests.
- **No connection tracking.** After a migration the peer may send first, and the destination would
  drop that packet until the guest sent one. The price is the list of replies in `docs/cloud.md`.

## Failures

- With a 1,450-byte interface on the host, a 1,468-byte datagram from outside was lost: "fragmentation
  needed" quotes the translated header. Every hop behind the NAT now has an MTU of 1,500.
- A guest interface that was still down failed the whole route batch. Such a route is now skipped.

## A route change could drop a packet in flight

`test_network_node_switches_9000_guests` lost one probe in two CI-style runs, and in one of 260 repetitions.
Tracing `skb:kfree_skb` showed the drop in `vxlan_xmit`, with the reason `TUNNEL_TXINFO`, while the *predecessor*
was adding routes. The switch had nothing to do with it.

The tunnel address is a property of the route. A forwarded packet uses its next hop's cached route without a
reference until it is queued. Any route change in the namespace invalidates that cache, and a second packet on
another CPU then replaces the entry. The first one gets no reference, leaves without a route, and has no tunnel
address. So each create, delete or migration could lose another guest's packet (G5), more often at higher rates.

| Option | Outcome |
|---|---|
| A forwarding database instead of tunnel routes | Not built: a second table to keep equal in every release |
| A realm on the policy rule that the reverse lookup matches | Kept. The kernel then allocates a route for each packet |

`test_route_changes_drop_no_concurrent_packet` sends 200,000 packets from four processes during route changes. It
lost 141, 145 and 133 before. The kernel needs `CONFIG_IP_ROUTE_CLASSID`, or it ignores the realm.

## What a network node's work cost the API

In the lab, six network nodes share eight CPUs with the control nodes. A profile of those CPUs, cut at the API's slow
requests, had the network agents on top in each of the ten bursts of 25 s *without* an upgrade. The guess had been the shared disk;
a synced write beside the same load took 6 ms at p99.

| Cause | Change | Gain by itself |
|---|---|---|
| One transaction of 18,000 elements. The kernel does not preempt it | 200 elements for each transaction, while nothing refers to the map | Longest commit 268 and 343 ms before, and 6 ms with 250 elements; the whole load 149 ms. In whole operations, 18 stalls of a CPU for 86 to 151 ms in three before, and none over 65 ms in one after |
| Each create or delete made all six read their maps and routes back, 3 s later and together, for 85 ms each | Only while another generation remains or after someone else's transaction, and every 12 to 15 s | Not timed by itself. The same holds for the next row |
| Each also rebuilt and compared all elements, in 7 to 11 ms | Only the changed guests' elements | |

The first version audited after an activation instead of while another generation remains. A review found that an audit before the predecessor's exit then left
its maps for up to 15 s; a test now reproduces that with an abandoned successor.

Declaring the map's `size` avoids the rehashing, and took 90 to 139 ms in one transaction. It was not kept, as it is a hard limit. A dump of one
map is not flagged as interrupted by commits to another, so the predecessor can still read its own during the load; a test holds that.

## The exit that waited for RCU

Closing a netfilter socket flushes the work that frees a recent transaction's old rules, after an RCU grace period: 30 to 260 ms here.
The lab changes the rules of the hosts that are next, so one predecessor in 18 took 30 to 435 ms to exit, and the gate waits for the exit.
That was 10.8 ms of a mean maintenance of 97 ms. Closing the sockets in `stop` [only moved the wait](../measurements/cpu-scheduling.md#tried-without-a-gain).

Now each agent puts copies of its sockets into the node agent's descriptor store, where they replace the predecessor's. The node agent closes
those in a thread. The replacement waits for the audit's delay, since the activation is itself such a transaction.

## The cost of 2,000 rules, as recorded in `51c2355`

`python -m benchmarks.many_rules` gave these medians for a
host with 25 guests of 2,000 rules each, on a saturated virtual machine with 32 cores:

| | Release 1 | Release 4 |
|---|---|---|
| Replacing one guest's rules | 177 ms | 341 ms |
| Loading all rules, one run | 3.2 s | 5.7 s |
| CPU time of a packet that matches no rule, whole path (23 µs with 2 rules) | 146 µs | 26 µs |
