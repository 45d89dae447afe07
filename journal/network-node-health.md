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

Powering off one of two nodes, with 40 guests pinged at about 100 Hz: the six guests examined lost
pings for 0.2 to 0.9 s (one run).

## Wrong guesses

- **A permanent health address.** With the agent stopped, the node kept its traffic but learned no
  routes, and a new guest's connection took 5.2 s. The address now has a lifetime of 6 s, and a new
  guest counts as running only once every node has its route or 8 s have passed.
- **Reporting a drain once the address was withdrawn.** The reboot followed in 0.3 s, hosts needed
  up to 1 s, and all guests lost 0.8 s of pings. The report now waits 2 s, as it does after a return.

## Left open

A node that is cut off from the conductors keeps its addresses. It cannot tell that from an outage of
the control plane, in which withdrawing would leave hosts with no way to detect a dead node. Hosts
could put their own conductor contact into the probes to tell the cases apart; this is not built.
