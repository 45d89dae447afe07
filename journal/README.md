# The journal

`design/` has one file for each design decision, with its options, numbers and wrong guesses. `measurements/` has runs and checks,
starting with [where the time goes](measurements/time-table-2.md). `bugs/` has one file for each bug, open or fixed. An entry describes the code of its time.

## The orchestrator

- [One state machine for each node, and a run that outlasts its events](design/node-state-machine.md)
- [One function decides](design/decisions.md)
- [The executor: one recovery path](design/executor.md)
- [Journal format 3 and snapshots](design/journal-format-3.md)
- [Recovery from headers on the nodes](design/recovery.md)
- [Leader election](design/leader-election.md)
- [Preconditions, causes and a restored journal](design/preflight.md)
- [No state without a way out](design/dead-ends.md)
- [Proving the contract](design/contract.md)
- [Corrected releases and the operator's signals](design/roll-forward-and-signals.md)
- [Release names and format versions](design/release-names.md)
- [hitless upgrades itself](design/self-upgrade.md)
- [Only the previous version runs beside this one](design/one-predecessor.md)
- [Canary analysis](design/canary-analysis.md)
- [Evidence that no tenant controls](design/probes.md)
- [Where an operation's time went](design/time-report.md)
- [The dashboard's evidence, failover and commands](design/dashboard.md)

## Drains

- [Drain planner](design/drain-planner.md)
- [Searching for a drain](design/drain-search.md)
- [Slow hosts and racks in a drain](design/slow-paths.md)
- [Simulator](design/simulator.md)

## Nodes and transport

- [How a node agent switches services](design/supervision.md)
- [A third holder of the guests' descriptors](design/descriptor-holder.md)
- [Slow is not dead: liveness, staging and large bundles](design/slow-is-not-dead.md)
- [Certificate renewal, uploads and journal backups](design/renewal-upload-backup.md)
- [Limits of the listeners](design/listener-limits.md)
- [Failures of background tasks](design/background-tasks.md)
- [Own code against libraries](design/libraries.md)
- [Deployment from one inventory](design/deployment.md)

## Drivers

- [Drivers: capabilities, conformance and the static driver](design/drivers.md)
- [The driver's interface to the cloud's database](design/driver-interface.md)
- [Guests in the static driver](design/static-guests.md)
- [The OpenStack driver](design/openstack.md)
- [Upgrading every OpenStack project](design/openstack-services.md)
- [A lab with a whole OpenStack](design/openstack-lab.md)

## The control plane and its database

- [The control plane's requests, ledger and backfill](design/control-plane.md)
- [The control plane at Morrow's size: reconnection and API latency](design/control-plane-speed.md)
- [Thousands of hosts on one control plane](design/scale.md)
- [One connection for each host, heartbeat sessions, and several conductor processes](design/host-connections.md)
- [Typed reports, the control tables, and why revisions stay one number](design/guest-reports.md)
- [The member registry and the database client](design/registry.md)
- [The ledger without a global lock](design/ledger-locks.md)
- [Placement from an index, by one scheduler](design/placement-index.md)
- [Refusing early in overload](design/overload.md)
- [Building an index in a schema step](design/online-index.md)
- [Bounding a standby's lag in bulk writes](design/standby-lag.md)
- [One failover protocol instead of Patroni, a fence and a detector](design/database-agent.md)
- [A shorter failover, and the commits that it could lose](design/failover.md)
- [Rebooting a control node without refusing requests](design/switchover.md)

## Guests

- [The hypervisor's handoff](design/hypervisor-handoff.md)
- [The guests' packets stay in the kernel](design/kernel-packet-path.md)
- [State and errors on the guests' packet path](design/guest-traffic.md)
- [The live migration engine](design/migration.md)
- [The page path of a migration](design/page-path.md)
- [A starved peer, link or thread in a migration](design/slow-peers.md)
- [Moving connections that have no descriptor](design/tcp-states.md)
- [Thousands of connections in one pause](design/parallel-sockets.md)
- [Socket options that no table lists](design/unlisted-socket-options.md)
- [The QEMU runtime](design/qemu-runtime.md)
- [QEMU's own NBD connection](design/qemu-direct-nbd.md)
- [Large and parallel volume requests](design/volume-requests.md)
- [The storage agent's state across releases](design/attachments.md)
- [Export locks that never ended, and back ends without one](design/export-locks.md)
- [Control groups and copy processes](design/control-groups.md)
- [Which scheduler tuning stays](design/scheduler-tuning.md)

## The network

- [Switching flow rules inside a 100 ms maintenance](design/flow-generations.md)
- [Moving traffic away from a network node](design/network-node-health.md)
- [Replies without a rule, and a filter that fails closed](design/reply-filter.md)

## The lab and the tests

- [The lab's launcher and faults](design/lab.md)
- [Observing the promises from outside](design/checker.md)
- [What a fault may excuse](design/checker-limits.md)
- [Probe machines and the control probe](design/control-probe.md)
- [Bulk load in the lab, and stalled CPUs](design/bulk-load.md)
- [Fault scenarios for the database](design/database-fault-scenarios.md)
- [Scheduling the tests](design/test-schedule.md)
