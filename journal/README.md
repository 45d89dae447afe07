# The journal

| Directory | Content |
|---|---|
| `design/` | One file for each design decision, with its options, numbers and wrong guesses |
| `measurements/` | Runs and checks, listed [at the end](#measurements) |
| `bugs/` | One file for each bug, open or fixed. The [known issues](../docs/known-issues.md) link the open ones. |

An entry describes the code of its time. A name such as `network/06` or `fixes-3/01` identifies a one-off script that
reproduced a bug, and one such as `K17` a bug that was known then. Those scripts are not in the repository; an entry
names the test that covers its bug.

Start with [the targets and what stands in the way of the missed ones](measurements/missed-targets.md), and with where
the time goes [in version 0.3.0](measurements/time-table-5.md) and [in a region's drain](measurements/time-table-4.md).

## The orchestrator

- [One state machine for each node, and a run that outlasts its events](design/node-state-machine.md)
- [What one host's maintenance waits for](design/serial-path.md)
- [One function decides](design/decisions.md)
- [The executor: one recovery path](design/executor.md)
- [Journal format 3 and snapshots](design/journal-format-3.md)
- [Journal format 4 and the cloud's release 6](design/journal-format-4.md)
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
- [Three soaks and a ramp](design/ramp.md)
- [A canary for migration](design/migration-check.md)
- [Evidence that no tenant controls](design/probes.md)
- [Where an operation's time went](design/time-report.md)
- [The dashboard's evidence, failover and commands](design/dashboard.md)
- [Tickets, outstanding work, roles and node logs](design/accountability.md)

## Drains

- [A failure budget for lost hosts](design/failure-budget.md)
- [Windows, blackouts and notices](design/schedules.md)
- [Waits, stages and disruption budgets](design/selection.md)
- [An emergency patch, and a rollback of some hosts](design/emergency-patch.md)
- [A failed change stays local](design/local-failures.md)
- [Drain planner](design/drain-planner.md)
- [The order of drains, and their admission](design/drain-order.md)
- [Draining full fleets](design/full-fleets.md)
- [Searching for a drain](design/drain-search.md)
- [Slow hosts and racks in a drain](design/slow-paths.md)
- [A rack whose link is slower than declared](design/overloaded-racks.md)
- [Hosts that return late](design/late-hosts.md)
- [Copy ahead](design/copy-ahead.md)
- [The forecast is a dry run of the drain planner](design/forecast.md)
- [Simulator](design/simulator.md)

## Nodes and transport

- [How a node agent switches services](design/supervision.md)
- [A third holder of the guests' descriptors](design/descriptor-holder.md)
- [Slow is not dead: liveness, staging and large bundles](design/slow-is-not-dead.md)
- [Nodes read a bundle from each other](design/shared-staging.md)
- [Upgrades of 2,000 to 10,000 hosts](design/leader-speed.md)
- [Certificate renewal, uploads and journal backups](design/renewal-upload-backup.md)
- [Limits of the listeners](design/listener-limits.md)
- [Failures of background tasks](design/background-tasks.md)
- [Own code against libraries](design/libraries.md)
- [Deployment from one inventory](design/deployment.md)

## Drivers

- [Drivers: capabilities, conformance and the static driver](design/drivers.md)
- [The driver's interface to the cloud's database](design/driver-interface.md)
- [Guests in the static driver](design/static-guests.md)
- [libvirt and Ceph, ready to use](design/libvirt-and-ceph.md)
- [The OpenStack driver](design/openstack.md)
- [Upgrading every OpenStack project](design/openstack-services.md)
- [OpenStack in eight hours, and through a lost host](design/openstack-window.md)
- [A lab with a whole OpenStack](design/openstack-lab.md)

## The control plane and its database

- [The control plane's requests, ledger and backfill](design/control-plane.md)
- [The control plane at Morrow's size: reconnection and API latency](design/control-plane-speed.md)
- [Thousands of hosts on one control plane](design/scale.md)
- [What a region of real processes found in the control plane](design/region-limits.md)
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
- [What a migration costs beyond its copy](design/migration-timeline.md)
- [A starved peer, link or thread in a migration](design/slow-peers.md)
- [Ending a migration without its lost host](design/lost-peers.md)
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

## Measurements

### Where the time goes

- [The targets of 0.3.0, and what stands in the way of the missed ones](measurements/missed-targets.md)
- [Where the time goes at Morrow's size, before the redesigns](measurements/time-table-1.md)
- [Where the time goes at Morrow's size, after the first redesigns](measurements/time-table-2.md)
- [Where the time goes at Morrow's size, with the failure budget and the ramp](measurements/time-table-3.md)
- [Where the time goes in a region of real processes](measurements/time-table-4.md)
- [Where the time goes in version 0.3.0](measurements/time-table-5.md)
- [The drain targets on fresh seeds](measurements/drain-targets.md)
- [Where a real drain's time goes](measurements/drain-links.md)
- [Draining Morrow at a limit of 48](measurements/drain-makespan.md)
- [The tail of a host's handoff since 0.1.0](measurements/handoff-tail.md)
- [Morrow on one machine, against 0.2.1](measurements/morrow-one-machine.md)
- [How long a `lab run` takes](measurements/lab-run-time.md)

### Earlier speed work

- [The baseline](measurements/baseline.md)
- [Speed at Morrow's size](measurements/speed.md)
- [What each speed change gains by itself](measurements/ablations.md)
- [Who waits for a CPU at Morrow's size](measurements/cpu-scheduling.md)
- [The CPU cost of the guests' data path](measurements/data-path-cost.md)
- [Morrow's size on separate machines](measurements/many-machines.md)
- [What the fixes and the restructuring cost in makespan](measurements/restructuring-cost.md)
- [The runs behind some of the manual's figures](measurements/runs-behind-the-figures.md)
- [The measurements of 0.1.0](measurements/figures-0.1.0.md)

### Independent checks

- [An independent check of the page path, the ledger, staging and the operator's constraints](measurements/redesign-check.md)
- [The promises of 0.3.0, and their check](measurements/promise-check.md)
- [The promises that 0.4.0 adds or changes](measurements/promises-0.4.0.md)
- [The bugs of 0.3.0, and those found since](measurements/finds-0.4.0.md)
- [Closing check](measurements/closing-check.md)
- [The bugs of 0.2.1, checked again after the redesign](measurements/earlier-bugs-check.md)
- [Fault runs](measurements/fault-runs.md)
- [The independent check of the canary analysis](measurements/canary-check.md)
- [An independent check of the database failover](measurements/database-check.md)
- [An independent check of the fixes since 0.1.0](measurements/wrong-answers-check.md)
- [Faults that broke other systems' upgrades](measurements/regressions.md)
- [The check as a new user](measurements/new-user-check.md)
- [Design review](measurements/design-review.md)

### The tests

- [Flaky tests](measurements/flaky-tests.md)
- [Labs and timed tests under stalls](measurements/stalled-tests-labs.md)
- [The cloud's untimed tests under stalls](measurements/stalled-tests-cloud.md)
- [The orchestrator's tests under stalls](measurements/stalled-tests-orchestrator.md)
- [Tests that changed after 0.2.1](measurements/changed-tests.md)
- [Tests that were eased after they failed (partly open)](measurements/eased-tests.md)
