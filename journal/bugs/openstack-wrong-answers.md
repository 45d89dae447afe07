# Wrong answers of the OpenStack driver

A comparison of the driver with Nova's source predicted each case. Each was then reproduced on the
released code: on a mock of Nova and Placement (`tests/drivers`), and where noted on Nova 32 and 33.

## A host that looks empty
With the cell's database port rejecting connections, real Nova listed no server and no service, with
HTTP 200, and `prepare_reboot` passed for a host with an ACTIVE server.

A wrong guess: renaming the cell's tables does not reproduce it. Nova copies the cell's exception by
calling its class, which fails for SQLAlchemy's `ProgrammingError`, so that listing has HTTP 500.

| Option | Verdict |
|---|---|
| Microversion 2.69 for all requests | Rejected: a filtered listing still omits the cell, and `GET /servers/ID` starts to succeed with a partial record. Used for `/os-services` only, where it marks the cell's hosts |
| Require `list_records_by_skipping_down_cells = false` | Rejected: the driver cannot check it, and it changes what tenants see |
| Fail if a configured host has no service | Rejected: it misses a single failed query of servers, and a deleted service would stop everything |
| Compare each listing with Placement's consumers | Chosen. It also shows moves to a host, which have an allocation there from their start (reproduced on real Nova) |

The providers' generations come in one request, so a listing of unchanged hosts costs one request more
than before. A leaked allocation now blocks a reboot, since the driver cannot tell it from a migration
that a failed query has omitted. It does not block a restart in place.

## Attachments during the control nodes' switch
With the first of two control nodes on 33, 3 of 26 attachments failed with HTTP 500 (`UnsupportedVersion`,
1.26). The count includes those before the switch. With the order by service, 0 of 28 failed.

| Option | Verdict |
|---|---|
| The roles `conductor`, `scheduler` and `api` | Rejected: a node has one role, so each machine would need three node agents, and a reboot would take down two nodes that are not in maintenance |
| Three releases in a row | Rejected: each would have its own activation and contract |
| `switch_first` on a role | Chosen. Each listed component gets a step |

The step's subject, `control/nova-conductor`, is also the `role` of its maintenances, so the journal
needs no new field. A field `excluded` in the node request changed the frozen node API; it is the method
`switch_except` instead, which an older node agent refuses. A reboot selects one release for the whole
node, which in a restore would have started an old conductor. The node agent therefore keeps the
release of a `switch_first` component across a reboot.

## Guests that a release kills
Checking for SHUTOFF is not enough. Nova changes the status only at a libvirt event or at its periodic
comparison, every 600 s, and leaves a vanished domain ACTIVE for good. The gate runs seconds after the
switch. `GET /servers/ID/diagnostics` asks the hypervisor, and has HTTP 409 for a guest that does not
run. A tenant's own stop must not fail the gate: Nova's stop of a dead guest has no user in the action
log. Both were reproduced on real Nova, with a fake driver whose guests are files.

## Refusals
Placement refuses a set of claims as a whole. The driver then finds the claims that do not fit, and names
every host that lacks the capacity, so the planner needs one more attempt and not one for each host. If a
destination fits only some of its guests, those with the fewest other hosts keep it; in the planner's
order, a drain that was possible ended in `insufficient_capacity`.

Treating `soft-anti-affinity` as a hard group was rejected: a group with more members than hosts could
never be drained. The driver refuses such a destination only while another host has capacity.

## A slow start under systemd
The node agent checked a unit's readiness for one start timeout, and never again. It now repeats the
check until the unit is ready. The gate after a reboot lasted 60 s whatever the manifest's
`start_timeout_s`; it now lasts 30 s longer than that, and at least 60 s.

## An abort leaves the server in ERROR
Found when the abort's test moved from the fake virt driver to libvirt. Nova 33 rolls the migration back, then
raises the copy's exception again (`future.result()` in `_live_migration`) and sets the running server to ERROR.
The driver had already seen it ACTIVE and reported a clean abort. It now watches the server for 5 s after its
own abort, and resets the state if the guest runs. Checked once on Nova 33; `test_driver` runs on Nova 32.
