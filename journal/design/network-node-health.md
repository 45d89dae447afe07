# Moving traffic away from a network node

**Problem.** Traffic must leave a dead or draining network node within about a second, and must not
move when only its agent restarts.

**Choice.** Hosts ping an address that the node's kernel answers. A reply from the agent would make
each restart look like a failure; a signal through the conductor would stop working during a database
failover, which takes up to 25 s.

One timer reads the previous round's replies and sends the next, so a host wakes four times a second
whatever the number of nodes. With six nodes an idle host's network agent uses 3.0 ms of CPU a
second, against 0.6–0.8 ms for the other agents (30 s of `schedstat`, loaded machine). That is about
one core for 400 hosts on one machine.

At 400 hosts on one machine that was 1.4 to 1.5 cores, so the interval is now 500 ms, and 100 ms after
a miss: detection takes at most 1.2 s instead of 1.0 s. The figures in this entry are for 250 ms.

Powering off one of two nodes, with 40 guests pinged at about 100 Hz: the six guests examined lost
pings for 0.2 to 0.9 s (one run).

## On a lossy link

One miss used to shorten the interval for all network nodes, so a congested link got up to five times the pings. With 16 nodes, a
rack of 20 hosts then sent 3,200 a second. A confirmation now pings only the nodes that missed, and the others keep their 500 ms, so detection takes as long as before.
Pings relative to a clean link, simulated with 16 nodes and independent losses for 1,000 s:

| Loss | All nodes in each round | Only the suspects |
|---|---|---|
| 1% | 1.13 | 1.01 |
| 10% | 2.83 | 1.11 |
| 30% | 4.89 | 1.37 |

It was found in the logs of 60 hosts on a machine that dropped packets, which changed their uplinks 2,400 times in 11 minutes. How much of that congestion the pings caused was not measured.

## Wrong guesses

- **A permanent health address.** With the agent stopped, the node kept its traffic but learned no
  routes, and a new guest's connection took 5.2 s. The address now has a lifetime of 6 s, and a new
  guest counts as running only once every node has its route or 8 s have passed.
- **Reporting a drain once the address was withdrawn.** The reboot followed in 0.3 s, hosts needed
  up to 1 s, and all guests lost 0.8 s of pings. The report now waits 2 s, as it does after a return.

## A node that is cut off from the conductors

It kept its addresses and learned no routes, so a guest created meanwhile answered through the other
nodes and stalled through this one. The checker exempted such guests, which the promises do not.

| Option | Finding |
|---|---|
| Withdraw without a conductor | In an outage of the control plane every node withdraws, and hosts can no longer detect a dead one |
| Pass unknown guests' traffic to a peer | Changes three rule layouts, needs loop prevention, and misses an address that was reused |
| Hosts put their conductor contact into the probes | A withdrawn node no longer receives them, and all nodes could withdraw together |
| Compare route revisions with the peers (chosen) | The healthy node with the highest revision cannot be superseded, and nothing moves while no route changes |

Only the last was built. `network-node-partitioned.toml`, under the checker without the exemption,
passed two runs of two. With the withdrawal disabled, three new connections took 6.1 to 11.2 s (one run).

A peer's announcement is valid for 3 s, so if it dies the stale node is back within the 5 s recovery
bound. Pinging its health address would also cover a peer whose agent is stopped, and was left out.
When a peer returns from a reboot, the stale node withdraws at once only if it already knew that it
lagged; otherwise new guests' flows through it stall for 4 s.

## When a node withdraws

Every 250 ms a network node pings `public_gateway`, its peers and three hosts. It withdraws when one side has
missed four rounds, if that side has answered since the boot. For the public side it does so only while a peer is healthy.

Network nodes send each other their route revisions every 250 ms, on UDP port 4791 of the tenant
network. A node withdraws while it has lagged for 3 s and a peer with newer routes holds its health
addresses. It returns when it catches up, or 3 s after it last heard such a peer. A node reports its drain
only while a peer is healthy.

Hosts send their guests' addresses to the same port. A node that has heard no conductor for 2.5 s routes unknown
guests to those hosts, until a conductor answers again. While no forwarding node hears a conductor, each create takes the 8 s, and an
agent that restarts learns no route.
