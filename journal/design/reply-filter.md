# Replies without a rule, and a filter that fails closed

## Problem

The layouts admit every TCP segment with ACK to an ephemeral port, so a connection to port 40000
[outlived its rule](../measurements/wrong-answers-check.md#not-fixed). Tests that were written first found the rest of the kind: a
guest's answer made a peer's UDP flow its own, any echo reply passed, and so did an ICMP error about another sender.

## Options

Only the last was built; the others failed on paper.

| Option | Finding |
|---|---|
| Connection tracking | Drops outbound connections that are idle since before it was enabled, or takes them for inbound ones |
| Record each inbound connection | Needs a limit and a timeout. A peer could end its own entry with a FIN outside the window, and keep the connection |
| Record each port that sends SYN+ACK, and delete it at a SYN | Bounded, and only the guest changes it. A program that listens and connects on one port loses its outbound connections, or reopens the port |
| **That, with the outbound connections of such ports as exceptions** | Ordinary outbound connections have no state. If the exceptions overflow, the port's record is deleted, so the guest loses no connection |

The rules replace the layouts' `replies` chain from outside, so releases 1 to 4 all have them and no fingerprint changed.

- UDP has no handshake, so the filter records a peer's flow when a rule admits it. Recording denied datagrams too was
  simpler, but would let a scan fill the set, and break hole punching.
- nft 1.0.6 refuses the echo identifier in a key of ports, so echoes are recorded by peer.
- After a rollback to 0.1.0 the records go stale: the guest may connect from a recorded port. The next upgrade deletes them.
- Nothing on the host knows the direction of a connection whose handshake 0.1.0 passed. It counts as outbound until the
  port's next handshake, because the opposite error breaks G6.

## `nft flush ruleset`

The audit needed up to 0.5 s, and an agent that is down repairs nothing.

| Option | Finding |
|---|---|
| The flag `owner` on the filter's table | Successors and the hypervisor write to that table too |
| A policy rule that requires the filter's mark | Outlasts a rollback to 0.1.0, whose repair would not restore the mark |
| **A second table with the flag `owner`, which requires the mark** | Ends with the socket that the node agent stores. An agent of 0.1.0 replaces that socket too |

The agent creates it one audit delay after its start, so a node that has just booted is without it for 1 s (3 s on a network node).

## What the first version got wrong

| Finding | Fix |
|---|---|
| The agent of 0.1.0 could not start in a rollback: libnftables 1.0.6 truncates the JSON of an owned table | The guard is in the family `ip`, which that agent does not list. So it does not cover IPv6 to the node's own sockets |
| In `drain.toml`, two UDP flows outlived their rules. A test reproduced that with a first datagram that the source forwards | The destination records the direction of forwarded datagrams |
| A successor for 200 guests took 0.91 s of CPU time instead of 0.19, in transactions of 90 ms | Only guests that ever had a rule for an ephemeral port get the direction rules: 0.37 s. One run each |

## The successor's start

With 23 guests a successor spent about 190 ms of CPU time on imports, 32 ms preparing, 8 ms in the switch and 60 ms in its later audits.
The switch no longer lists the table's chains and sets, the poll after a transaction lists no sets, and a host imports no gateway code.
The hypervisor imported the whole filter for eight names, about 13 ms; they are now in `names.py`.
