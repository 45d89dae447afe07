# The lab's launcher and faults

## Routed links instead of bridges

400 hosts have 1,600 links. The neighbour table's limit (1,024) is shared by all namespaces, a bridge
takes 1,024 ports, and each ARP broadcast would be copied 400 times. So every link is a veth pair to
one router, with fixed MAC addresses and permanent neighbour entries, which are exempt from the limit.
A rack is one more namespace, so that two tbf qdiscs shape its uplink. Bridges were not built.

An `onlink` route fails with "Nexthop has invalid gateway" until the namespace's loopback is up.

## Namespaces are held by processes, not by bind mounts

Each guest copies its host's mount namespace. With `ip netns`, each copy would hold 400 mounts and
keep rebooted nodes' namespaces alive. A node is instead reached through a symbolic link to its init
process in the lab's /proc. That also gives each node's own process table, so a fault finds its
victim by reading about 30 processes rather than 12,000.

The supervisor is PID 1 of the lab and stops it when the launcher's socket closes, so a killed
`lab run` leaves nothing behind.

## Database start

`initdb` and the schema run once in single-user mode, and the result is copied to the three nodes with
Patroni's settings file. No node has a `bootstrap` section, so one with an empty disk can only copy
from the primary, and never creates a second cluster. The whole smoke lab is ready in 9 s; Patroni's
own bootstrap took 11 s by itself in the prototype.

etcd with an old disk panics ("tocommit is out of range"), and with an empty disk it would vote under
an identity whose log is lost. `start_etcd.sh` replaces the member in both cases. It deletes data only
after the others, as a quorum, have removed the member, so a panic on every node destroys nothing.
A stale member that starts while no leader exists cannot be detected this way.

## One API address

Options: a DNS name with three addresses (clients wait on a dead one), a moving address (breaks open
connections when it moves), and a TCP balancer on the client. The balancer was chosen: it retries
only connection attempts, and connections to healthy nodes are never disturbed.

## HAProxy's connection pool

At 500 requests/s on a busy machine, the API collapsed after one stall of about a second, and did not
recover. The first guess, the load generator's unbounded TLS handshakes, was one cause. The other was
the same behaviour behind HAProxy: a purge delay of 200 ms closed pooled connections all the time, a
stall reopened them at once, health checks timed out behind the handshakes, and all servers were
marked down. Single 4 s samples of reads at 500 requests/s, load average 35 to 60:

| Threads, purge delay | Connections/s (9 are checks) | HAProxy CPU | p50 | p99 |
|---|---|---|---|---|
| 4, 200 ms | 28 | 0.45 core | 8.2 ms | 41 ms |
| 1, 200 ms | 32 | 0.38 | 7.2 | 117 |
| 1, 200 ms, no client certificate | 35 | 0.42 | 6.8 | 177 |
| 1, 1 s (chosen) | 11 | 0.25 | 5.3 | 11 |
| 4, 30 s | 11 | 0.29 | 5.0 | 10 |

A stopping API waits for its idle connections, so the delay is paid in a control node's switch, which
took 0.5 to 2 s with 1 s. `maxconn 32` bounds the handshakes after a stall.

## nbdkit's lock

Debian's nbdkit 1.32 takes `share=true` for a shell variable and still locks each export, which stalled
every migration. A preloaded library that disabled the lock worked, and was removed once the cloud
stopped opening a second connection: the lock is a real guard against two writers.

## Hitting a step between its effect and its record

The orchestrator announces an observed effect while its record is already on the way to the journal,
so a kill at that notice comes too late. The lab watches the node's process table instead, and fires
at the first exit of a replaced process, tens of milliseconds before the switch ends.

A host's switch takes about 100 ms, so a straggler that was to be stopped after the second-last host
was sometimes upgraded first, and the fault never fired. `straggler.toml` stops it one host earlier.

## Sharing one machine's CPUs

Each service and guest has its own session, and the kernel schedules sessions as equal groups, where
a nice value has no effect. So 27 starting successors on two cores left the API a thirtieth of them.
The demo on two cores of a busy machine (load average 30 to 80), one run each:

| Change | Result |
|---|---|
| None, or nice −10 for the units of shared nodes only | The API timed out, reconnected and never recovered |
| One PBKDF2 iteration for the database passwords | No gain, and reverted: the guess that asyncpg iterates in Python was wrong |
| Pools and `prepare_concurrency` sized by CPU count, and a weight for all that serves on shared nodes | No refused request, but the guests starved: pauses up to 966 ms |
| That weight for every session that has finished starting, guests included | Pass; longest pause 15.5 ms |

The changes in the third row were not measured separately. The node agent later began to set each
service's weight from its own nice value, which init had left at 0. The APIs then had a fifth of the
guests' weight, and `handoff.toml` reset 22 requests on an overloaded machine. Init now sets both.

## Probe shards

With one shard for 900 guests, `handoff.toml` was `invalid`: the shard also made about 5,400 TCP
exchanges a second, so its loop sent the 10 ms pings every 150 to 200 ms. The number of shards now
follows the rate of exchanges, not the number of guests.

## The division of the CPUs

All nodes share the machine's CPUs. A process that has finished starting runs at nice 0 to −10, lower
with more hosts for each CPU. The load and the probes run at nice −10; with 8 CPUs or more, the guests'
probes and the process watcher have the real-time priority of the hypervisors' forwarders.

With more hosts than CPUs, and 24 CPUs or more, the lab divides the CPUs, and the storage server has that
real-time priority too.

| Processes | CPUs | From four hosts for each CPU |
|---|---|---|
| Control and network nodes, the client's balancer, the API load | The last quarter | The same |
| Hypervisors, the guests' probes, the process watcher | The other three quarters | The first half |
| Guests, the storage server | The other three quarters | The third quarter |
| The hosts' agents and their successors | The other three quarters | The same, so they can still delay a guest |

Since the kernel forwards the guests' packets, their quarter is [too small](../bugs/pauses-at-full-size.md#the-trace) at Morrow's size.

## Success ratios in the fault scenarios

A failover can fill much of a short run. `chaos-small.toml` and `scenarios/database` therefore require only 10% or 50% of
all first attempts to succeed, and 99% of those outside faults.

## A host's probes on several shards

With the kernel's packet path, `handoff.toml` was invalid in 5 of 8 runs: 20 to 46 of 1,810 guests got a ping only every 15 to 19 ms
in their handoff. A probe's sender now does the whole delivery in its system call, and one shard had all guests of a host. The shards
were 20% busy on average, and saturated in such bursts. The guess that the network nodes' sample caused it was wrong; the gaps came at other times.

Whole hosts had only served to wake the relay less often. A shard now gets four guests of a host.
The next run had a longest interval of 10.5 ms, and none of the next four runs was invalid.

## The network nodes' sample

The same change made that sample 115 random guests, each probed from another host. That was a mistake: it doubles the busy guests.
All runs of `morrow.toml`, none of which lost a ping; B alternated with `c6c4a59`:

| Source, machine | CPUs stolen | Makespan, s | Longest handoff pause, ms | Result |
|---|---|---|---|---|
| Random sample, A | 0.0, 0.0 | 48.5, 47.6 | 44, 56 | Two passes, both with a profiler |
| Random sample, `edf03b6`, B | 2.6, 0.8, 0.0 | 108.7, 56.9, 50.6 | 392, 459, 252 | **Three failures** of G4, each first on host-0. A time limit cut off a fourth run |
| `c6c4a59`, B | 1.1, 0.2, 0.3, 0.0 | 48.8, 34.1, 35.6, 29.7 | 193, 37, 32, 28 | One failure of G4, three passes |

A's passes had pings of 212 and 152 ms too. They began with the sample's probes, before any network node or host had switched, and ended with them.
Without the sample, each of the three CPU partitions had only three idle CPUs. The sample is whole hosts again.
The next run on A passed in 43.8 s, and its longest ping in that period took 34 ms. **B has not run it.**

Other findings of those runs:

- Creating the guests takes 109 to 120 s on A. Listing all hosts' rules takes 60 s; starting `nft` from a thread gained nothing.
- In A's first run 72 network agents took 50 to 220 ms longer to switch than the other agents, and in the second five. The four that were examined waited in an nftables commit.
