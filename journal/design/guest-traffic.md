# State and errors on the guests' packet path

Figures are from a shared 32-core machine at a load average of 17 to 28, so they are high and noisy.
The flow layouts of releases 1 to 3, the base chains and the migration stream were frozen. Each fix
but the search tree is outside them, so those releases have it too.

## UDP flows and migration

**Problem.** A guest sent one datagram and migrated, and 0 of 20 replies arrived: the flow was in the
source's set. The destination's only remedy was to admit any datagram to an ephemeral port during
the migration, which also admitted denied ones.

| Option | Finding |
|---|---|
| The destination learns flows from the replies | Admits denied traffic, and misses a silent flow |
| The network agents exchange flows | A flow from just before the pause races with the route change. Needs a new port, and the switch must wait for it |
| A field in `Checkpoint` | Only from release 4's activation on, so not in the upgrade that installs it |
| A message before the decision, negotiated by ALPN (built) | Exact, as the guest is paused. An older build never receives it |

Moving no flow takes 1.4 ms. Moving 16,384 took 342 ms with the general attribute parser and both sets
written, and 147 ms (198 at most) with one regular expression and one set.

Two more faults of the kind appeared:

- **The opposite direction.** Until the routes change, replies on a flow that the guest opens on its
  destination reach the source, which dropped them. Now the source's filter marks such datagrams and
  the destination looks them up. The first mark was the IP header's reserved bit, and the rule that
  set it passed no packet on this kernel. A TTL of 0 works, and no sender can forge it.
- **One set for all guests.** A guest with 16,384 flows cut off its neighbours' replies, and could
  have filled a destination. Each guest has a set now. It gets its size in a second command, since a
  size at creation also sizes the hash table.

A packet's CPU time through the whole path did not change: 23 to 25 µs for a reply, and 24 to 25 before.

## ICMP errors

**Problem.** Behind an MTU of 1,400 a download received nothing.

Connection tracking would translate the quoted packet, but ties a flow to one network node. Rules in
each layout would have missed the errors that the node itself sends after it has translated. So one
table at `postrouting` swaps the network part of the quoted address. A build that does not know the
table leaves it in place, where it keeps working.

- nft's syntax writes raw payload without a checksum update, so the rules are netlink expressions.
- The wrong guess was that the kernel updates a checksum at any offset. It accepts only the transport
  protocol's own, so the rule moves the quoted checksum there and back.
- The node's own errors to a guest had no route. They now return through the upstream router, and
  were then dropped as martians until the public interface got `accept_local`.
- The quoted TCP or UDP checksum stays as the NAT left it. It covers bytes that are usually cut off.

## Auditing

**Problem.** Deleted policy rules stayed deleted and passed `node check`. An idle successor applied
its own settings on all network nodes before any canary.

Polling everything twice a second would have cost 400 idle hosts about a millisecond each time, so
the agent subscribes to rtnetlink. It polls only nftables' commit count, because a subscriber makes
each transaction send a message for every element. Rules have the protocol `kernel`, which
systemd-networkd leaves alone. Routes keep `static`: an older agent deletes only those.

The test that damages each setting in turn found that the old audit could not remove a route of
another protocol, or one in front of its own, and did not notice a dormant table. A query also hid
foreign commits from the first version of the new audit.

It costs a host 2 to 4 ms in the switch (4.9 to 5.7 before, 7.4 to 8.8 after) and 2 ms in the gate's
query, in three alternating runs of `benchmarks/flow_switch.py`. A network node's switch took 35 to
41 ms before, and 42, 42 and 105 after.

## 2,000 rules

With 25 guests of 2,000 rules (`benchmarks/many_rules.py`):

| Change | Before | After |
|---|---|---|
| Read back through netlink, and not libnftables' JSON | 2.5 to 6.3 s | 0.7 s |
| Read back only changed objects, unless another process committed | 0.7 s | 34 to 107 ms |
| Build each port's rules once | 0.2 s for each change | only the changed port's |
| Load in steps of 0.1 s | the event loop blocked for 1.6 to 3.3 s | one step at a time |
| A search tree (release 4) | 139 to 146 µs for a packet that matches nothing | 26 µs; 24 with 2 rules |

The tree loads more slowly (5.7 s against 3.5 s, and 341 ms against 190 ms for a change), because
libnftables reads every chain before each transaction. An interval set would need disjoint rules,
and splitting overlapping ones can square their number. A conductor still sends a host all its rules
for each change, but reads only the changed ones from the database.

## Which node drops the pings

Hosts and network nodes are switched together, and each gate blamed its own node. Comparing with
other guests is ambiguous in a small cloud, and cannot tell which network node it is. Switching the
roles in turn costs time and leaves the soak ambiguous. So each node on the path captures the last
round of probes and counts those that enter and leave. Without evidence against another node, as with
older agents, the gate still blames its own.

## A network node with one link, or without a conductor

Hosts ping the tunnel address and the router the public one, so a cut of either link left the other
side sending for the whole cut. Both cuts broke G5 in the lab. The node now pings both sides. It
withdraws for a silent router only while a peer is healthy, so that guests still reach each other
when the router itself fails.

A node without a conductor could have fetched routes from its peers, but that does not help when all
are cut off. Hosts always know their guests, so they send the addresses. Relaying the conductor's
connection through hosts would have bridged the tenant and management networks.

No way was found to keep a cached tunnel route safe without `CONFIG_IP_ROUTE_CLASSID`, other than a
different VXLAN mode, which cannot share its port with the released one. Such a node now fails its check.
