"""A synthetic history in which every promise holds, for the tests to doctor.

0 s   the observation starts          13 s  network-0 is switched
5 s   `apply`; expand at 6 s          15 s  host-0 hands off guest a
10 s  control-0 is switched           20 s  host-1 is drained: guest b migrates, then it reboots
30 s  activation; contract at 35 s    40 s  finalized; the observation ends at 50 s
"""

import array

from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Policy
from hitless_lab.checker.history import (
    EXCHANGE_ROW,
    ApiCall,
    ArchiveChecksum,
    Attempt,
    CapturedMessage,
    Exchange,
    ExchangeKind,
    Guest,
    GuestEvidence,
    History,
    InstalledRules,
    OperationRequest,
    Placement,
    PowerEvent,
    Process,
    RowComparison,
    RuleChange,
    Run,
    SchemaSample,
    ServerState,
    StatusSample,
)
from hitless_lab.layout import PlannedHost
from hitless_lab.scenario import convert_scenario

END = 50.0
RULE = "udp 7000-7000 from 0.0.0.0/0"
HOST_COMPONENTS = ("hypervisor", "compute_agent", "network_agent", "storage_agent")
OLD_COLUMNS, NEW_COLUMNS = ["label", "priority"], ["label_key", "label_value", "priority"]
SCENARIO = {
    "fleet": {
        "control_node_count": 3,
        "network_node_count": 1,
        "host_count": 2,
        "host_classes": [{"count": 2, "memory_mib": 16}],
    },
    "guests": {"sizes": [{"memory_mib": 8, "count": 2}]},
    "api": {"requests_per_s": 0},
}


def create_plan(direction="upgrade", source="1", target="2"):
    return Plan(direction, source, target, "", "", Policy(), (), (), ())


def add_records(history, *timed_records):
    entries = [records.Entry(0, time, 1, record) for time, record in timed_records]
    history.journal = sorted(history.journal + entries, key=lambda entry: entry.time)


def add_maintenance(history, node, start, end, strategy="switch"):
    role = node.partition("-")[0]
    add_records(
        history,
        (start, records.MaintenanceStarted(node, role, strategy)),
        (end, records.MaintenanceEnded(node, "completed")),
    )
    if strategy == "switch":
        add_records(
            history,
            (start + 0.01, records.ActionStarted(node, "switch", "step", "2")),
            (end - 0.01, records.ActionFinished(node, "switch", "step", "succeeded")),
        )


def add_call(history, kind, start, end, *states, status=200, server_id="a", **fields):
    call = ApiCall(kind, start, "tenant", server_id, **fields)
    call.attempts.append(Attempt(start, end, status))
    for state in states:
        call.states.append(len(history.server_states))
        history.server_states.append(state)
    history.calls.append(call)
    return call


def get_evidence(history, guest_id="a"):
    return next(item for item in history.evidence if item.guest_id == guest_id)


def get_process(history, node, component, release):
    key = (node, component, release)
    return next(p for p in history.processes if (p.node, p.component, p.release) == key)


def edit_pings(history, edit, guest_id="a"):
    """`edit` maps a ping's time and round trip to a new round trip, or to None to remove it."""
    evidence = get_evidence(history, guest_id)
    pings = [(time, edit(time, delay)) for time, delay in zip(*evidence.get_pings(), strict=True)]
    _set_pings(evidence, [ping for ping in pings if ping[1] is not None])


def pause_guest(history, start, duration_s, guest_id="a"):
    end = start + duration_s
    edit_pings(history, lambda time, delay: end - time if start <= time < end else delay, guest_id)


def add_exchange(history, *fields, guest_id="a"):
    get_evidence(history, guest_id).exchanges += EXCHANGE_ROW.pack(*Exchange(*fields))


def _set_pings(evidence, pings):
    evidence.ping_times = array.array("d", [time for time, _ in pings]).tobytes()
    evidence.ping_round_trips = array.array("f", [delay for _, delay in pings]).tobytes()


def _add_guest(history, guest_id, number, peer_id):
    address, floating_address = f"10.0.0.{number}", f"100.64.0.{number}"
    guest = Guest(guest_id, "tenant", 8, address, floating_address, "", 0, 2, 1, True, (RULE,))
    history.guests.append(guest)
    evidence = GuestEvidence(guest_id, 0.5, END - 1, nonces={number: 0.5}, raw_port_open=False)
    _set_pings(evidence, [(index / 100, 0.001) for index in range(50, 4900)])
    evidence.statuses = [
        StatusSample(index / 2, index / 2, True, index * 50, 0.011, peer_id, index * 50)
        for index in range(1, 99)
    ]
    history.evidence.append(evidence)
    for fields in (
        (2, 0.001, ExchangeKind.WRITE_PAGE, 0, 4, 1),
        (3, 0.001, ExchangeKind.WRITE_BLOCK, 0, 0, 2),
        (4, 0.001, ExchangeKind.WRITE_BLOCK, 0, 0, 3),
        *((index / 20, 0.001, ExchangeKind.READ_BLOCK, 0, 0, 3) for index in range(280, 330)),
        (END - 1, 0.001, ExchangeKind.CHECK_MEMORY, 0, 0, 5),
        (END - 1, 0, ExchangeKind.READ_STORAGE, 0, 0, 3),
    ):
        add_exchange(history, *fields, guest_id=guest_id)
    history.initial_states.append(ServerState(guest_id, 1, "", 0))
    history.placements.append(Placement(guest_id, "host-0", "running", 8))
    host_rules, _, gateway_rules = history.installed_rules
    host_rules.installed.append(f"{address} {RULE}")
    gateway_rules.installed += [f"{address} to {floating_address}"]
    gateway_rules.installed += [f"{floating_address} to {address}"]


def _add_upgrade(history):
    history.requests.append(OperationRequest("upgrade", 2, 5))
    add_records(
        history,
        (5.1, records.OperationStarted(create_plan(), 1e9)),
        (33, records.ReadyToFinalize()),
        (40, records.OperationFinished("finalized")),
    )
    for node, time, components in (
        ("control-0", 10, ("api", "scheduler", "conductor")),
        ("network-0", 13, ("network_agent",)),
        ("host-0", 15, HOST_COMPONENTS),
    ):
        add_maintenance(history, node, time, time + 1)
        for component in components:
            history.processes.append(Process(node, component, 1, -10, 1, exited=time + 0.9))
            history.processes.append(Process(node, component, 2, 8, 2))
    add_maintenance(history, "host-1", 20, 29, "reboot")
    history.power_events.append(PowerEvent("host-1", "reboot", 27))
    for component in HOST_COMPONENTS:
        history.processes.append(Process("host-1", component, 1, -10, 1, exited=27.05))
        history.processes.append(Process("host-1", component, 2, 28, 2))
    history.processes += [
        Process("host-0", "guest", 10, -5, guest_id="a", resident_mib=8.2),
        Process("host-1", "guest", 11, -5, guest_id="b", exited=26),
        Process("host-0", "guest", 12, 20.5, guest_id="b", resident_mib=8.2),
    ]


def create_history():
    hosts = {
        n: PlannedHost(n, "rack-0", "general", 16, 100, 1, False) for n in ("host-0", "host-1")
    }
    roles = {name: name.partition("-")[0] for name in (*hosts, "control-0", "network-0")}
    history = History(run=Run(convert_scenario(SCENARIO), roles, hosts, 0, END, "finalized"))
    history.installed_rules = [InstalledRules(name, [], END) for name in (*hosts, "network-0")]
    _add_guest(history, "a", 1, "b")
    _add_guest(history, "b", 2, "a")
    _add_upgrade(history)
    both_columns = sorted({*OLD_COLUMNS, *NEW_COLUMNS})
    history.schema_samples = [
        SchemaSample(0, 6, 1, 1, OLD_COLUMNS),
        SchemaSample(6.1, 30, 1, 1, both_columns),
        SchemaSample(30.1, 35, 2, 1, both_columns),
        SchemaSample(35.1, END, 2, 2, [*NEW_COLUMNS]),
    ]
    history.row_comparisons.append(RowComparison(20, 100, 0))
    history.archive_checksums = [ArchiveChecksum(0, 1, 100, 7), ArchiveChecksum(END, 2, 100, 7)]
    history.messages.append(
        CapturedMessage(12, "WatchHost", 1, "control-0/conductor", 2, "host-0/compute_agent", 1)
    )
    history.rule_changes.append(RuleChange("a", False, 12, 12.1, 12.1, False))
    written = ServerState("a", 2, "k=1", 0)
    add_call(history, "update", 11, 11.1, written, label="k=1")
    add_call(history, "get", 11.05, 11.2, history.initial_states[0])  # Concurrent with the update.
    add_call(history, "list", 12, 12.1, written, history.initial_states[1], server_id="")
    add_call(history, "feature", 12, 12.1, status=404, label="label_summary")
    for name in ("label_summary", "server_description"):
        add_call(history, "feature", 45, 45.1, label=name)
    return history
