# Drivers: capabilities, conformance and the static driver

## Problem

A third driver needed 27 methods, migration included, and nothing checked it against the contract.
Two of the three declared guarantees were never read. Nothing but a cloud could be upgraded.

## Capabilities

- **Detected from the methods, not declared.** A declared set can disagree with the code, and a complete
  driver of 0.1.0 has no declaration. A part of a capability is an error, which catches a misspelled method.
- **One adapter, not a test at each call.** About 80 call sites would have needed one. The adapter copies the
  driver's bound methods over its defaults, so a call costs nothing more.
- `cordon` and `hosts` proved separate from `migration`: a fleet behind a load balancer has the first two only.
  `reserve` without moves is a cordon, so the drain planner handles the reboot of an empty host unchanged.
- Wrong guess: that "no members" is harmless. A rollback took a node with no status and no members as
  switched, since `all([])` is true. The survey now treats such a node as not switched.

## Guarantees

`atomic_reservations` and `fenced_effects` are removed. Two uses were considered and not built. One drain at a
time without atomic reservations does not stop Nova's scheduler from taking the memory, and the planner already
replans after a refusal. A delay after a takeover without fenced effects has no safe length. Neither would have
made an upgrade safer. What is required of every driver, that a deposed leader changes neither the version nor
a cordon, is in the conformance suite.

`only_first_roles_write_rows` is new. The planner assumed that hosts write no rows, and ran the backfill beside
them. In a static fleet they are the writers, so the backfill would have started before any of them was switched,
and the contract would have dropped what the old services wrote after it. The Datasette example, which only reads,
did not show this; reading the planner did. The default is the safe order.

## Static driver

- **Nodes are hosts without guests**, and `runs_guests = true` selects cordons, waves and soaks. A new manifest
  key would have needed a format version and a second path in the executor, for the same behavior. The name
  fits poorly, so `check` refuses a cordon command on a role without it.
- **Commands are found by name** (`ROLE.cordon`), for the same reason. A misspelled name is refused.
- **The inventory only adds nodes.** Each server has its own file. If the file were the truth, a failover to a
  server with an older one would drop a node, and the contract could commit while it ran the old release.
- **The last reported releases are stored.** "Report the old release if unknown" lets a rollback skip an
  unreachable node that runs the new one.
- **Whose cordon command?** Always the old release's: a defect in it blocks every upgrade, also the corrected
  one. Always the running release's: a defect in the new one blocks its rollback. So the running release's
  goes first, and the other staged ones follow.
- The health check is a URL, not a command: it runs every second, and a node records each command durably.
- An `activate` command on each node is not built. A node that joins or returns later would miss it.

## Measured

Datasette 0.64.8 and 0.65.1 behind HAProxy with `retries 0`; four clients, one connection for each request.
The guide's five operations (a defective release, its rollback, an upgrade with a killed leader, a rollback,
an upgrade with finalize) took 46 s with installation: 3,700 requests, none failed. Pinned to two cores: 52 s,
4,100 requests, none failed. As a control, with `cordon` and `drain` doing nothing, one upgrade failed 78 of 900 requests.

The conformance suite found two deviations, both in the simulator's driver: it committed a contract before
activation, and did not report a removed host. The other three drivers passed unchanged.
