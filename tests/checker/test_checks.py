"""Each check fails on a history with the matching defect, and only faults excuse anything."""

import errno

import pytest
from msgspec.structs import replace

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless_lab.checker.history import (
    ApiCall,
    ArchiveChecksum,
    Attempt,
    Fault,
    OperationRequest,
    Placement,
    PowerEvent,
    Process,
    RowComparison,
    RuleChange,
    SchemaSample,
    ServerState,
    load_history,
    save_history,
)
from hitless_lab.checker.history import ExchangeKind as Kind
from hitless_lab.checker.verdict import build_report
from hitless_lab.scenario import convert_scenario
from tests.checker.histories import (
    SCENARIO,
    add_call,
    add_exchange,
    add_maintenance,
    add_records,
    create_history,
    create_plan,
    edit_pings,
    get_evidence,
    get_process,
    pause_guest,
)

REFUSED = (503, "unavailable", True)


def set_fields(target, **fields):
    for name, value in fields.items():
        setattr(target, name, value)


def set_scenario(history, **tables):
    history.run.scenario = convert_scenario(SCENARIO | tables)


def lose_ping(history, time=17.0):
    edit_pings(history, lambda sent, delay: -1 if sent == time else delay)


def add_attempts(history, kind, *attempts, **fields):
    call = ApiCall(kind, attempts[0].sent, "tenant", "a", attempts=list(attempts), **fields)
    history.calls.append(call)
    set_scenario(history, expected={"min_first_attempt_success_ratio": 0})


def add_pause(history, start, end, reason="member_unreachable"):
    paused = records.Paused((Blocker(reason, "host-1/compute_agent", ""),), False)
    add_records(history, (start, paused), (end, records.Resumed(1e9)))


def replace_guest_process(history):
    history.processes[-3].exited = 15.5
    history.processes.append(Process("host-0", "guest", 13, 15.4, guest_id="a"))


def pause_twice(history):
    pause_guest(history, 15.1, 0.15)
    pause_guest(history, 15.4, 0.15)


def throttle_guest(history):
    for sample in get_evidence(history, "b").statuses[41:]:
        sample.work_count -= round(min(sample.time - 21, 5) * 60)


def lose_peer_ping(history):
    for sample in get_evidence(history, "b").statuses[40:]:
        set_fields(sample, peer_id="a", peer_lost_count=1)


def show_refused_write(history):
    add_attempts(history, "update", Attempt(20, 20.1, *REFUSED), priority=9)
    add_call(history, "get", 21, 21.1, ServerState("a", 3, "k=1", 9))


def never_start_guest(history):
    history.guests.append(replace(history.guests[0], guest_id="c", initial=False))
    history.evidence.append(type(history.evidence[0])("c", stopped_at=80))
    add_call(history, "create", 12.5, 12.6, ServerState("c", 1, "", 0), server_id="c")


def undelete_server(history):
    add_call(history, "delete", 20, 20.1, status=204)
    add_call(history, "get", 21, 21.1, ServerState("a", 2, "k=1", 0))


def switch_twice(history):
    get_process(history, "host-0", "compute_agent", 2).exited = 15.93
    history.processes.append(Process("host-0", "compute_agent", 3, 15.91, 1, exited=15.96))
    history.processes.append(Process("host-0", "compute_agent", 4, 15.94, 2))


def restart_agent(history):
    get_process(history, "host-0", "compute_agent", 2).exited = 17
    history.processes.append(Process("host-0", "compute_agent", 3, 17.1, 2))


def switch_control_last(history):
    add_maintenance(history, "control-0", 18, 19)
    get_process(history, "control-0", "api", 1).exited = 18.5


def fail_rollback(history):
    history.requests.append(OperationRequest("rollback", 1, 41))
    started = records.OperationStarted(create_plan("rollback", "2", "1"), 1e9)
    add_records(history, (41.1, started), (45, records.OperationFinished("rolled_back")))


def resume_late(history):
    set_scenario(history, expected={"allowed_pauses": ["member_unreachable"]})
    history.faults.append(Fault("stop", "sigstop", ["host-1"], "compute_agent", 5, 6))
    add_pause(history, 6, 39)


def group_guests(history):
    history.guests = [replace(guest, group="group") for guest in history.guests]


def place_on_cordoned_host(history):
    template = history.schema_samples[1]
    history.schema_samples[2:2] = [
        SchemaSample(21, 22, 1, 1, template.columns, {"host-1": ["b"]}),
        SchemaSample(22.1, 23, 1, 1, template.columns, {"host-1": ["b", "c"]}),
    ]


def edit_message(history, **fields):
    history.messages.append(replace(history.messages[0], **fields))


def shrink_host(history):
    history.run.hosts["host-0"] = replace(history.run.hosts["host-0"], memory_mib=12)


# The promise, a part of the expected detail, and the defect.
DEFECTS = [
    ("G1", "nonce", lambda h: get_evidence(h).nonces.update({99: 16})),
    ("G1", "counter", lambda h: get_evidence(h).counter_regressions.append(16)),
    ("G1", "exited", lambda h: set_fields(h.processes[-3], exited=16)),
    ("G1", "PID 10 to 13", replace_guest_process),
    ("G2", "holds write 0, not 1", lambda h: add_exchange(h, 17, 0, Kind.READ_PAGE, 0, 4, 0)),
    ("G2", "corrupt", lambda h: add_exchange(h, 17, 0, Kind.READ_PAGE, errno.EBADMSG, 4, 1)),
    ("G2", "3 pages differ", lambda h: add_exchange(h, 49, 0, Kind.CHECK_MEMORY, 0, 3, 5)),
    ("G2", "lacks", lambda h: add_exchange(h, 49, 0, Kind.CHECK_MEMORY, 0, 0, 0)),
    ("G2", "resident", lambda h: set_fields(h.processes[-1], resident_mib=1)),
    ("G3", "through the guest", lambda h: add_exchange(h, 17, 0, Kind.READ_BLOCK, 0, 0, 2)),
    ("G3", "from storage", lambda h: add_exchange(h, 49, 0, Kind.READ_STORAGE, 0, 0, 2)),
    ("G3", "write failed", lambda h: add_exchange(h, 17, 0, Kind.WRITE_BLOCK, errno.EIO, 1, 4)),
    ("G3", "WRITE_BLOCK", lambda h: add_exchange(h, 17, -1, Kind.WRITE_BLOCK, 0, 1, 4)),
    ("G4", "210 ms (pings)", lambda h: pause_guest(h, 15.1, 0.21)),
    ("G4", "400 ms (pings)", lambda h: pause_guest(h, 14.7, 0.4)),
    ("G4", "300 ms (pings)", pause_twice),
    ("G4", "own clock", lambda h: set_fields(get_evidence(h).statuses[30], max_gap_s=0.25)),
    ("G4", "disk read", lambda h: add_exchange(h, 15.1, 0.25, Kind.READ_BLOCK, 0, 0, 3)),
    ("G5", "1 pings to guest a", lose_ping),
    ("G5", "1 pings to", lambda h: edit_pings(h, lambda time, delay: 1.1 if time == 17 else delay)),
    ("G5", "from guest b to a", lose_peer_ping),
    ("G6", "reset", lambda h: get_evidence(h).connection_failures.append((16, "reset"))),
    ("G6", "CONNECT", lambda h: add_exchange(h, 17, -1, Kind.CONNECT)),
    ("G6", "other bytes", lambda h: add_exchange(h, 17, 0, Kind.ECHO, errno.EBADMSG)),
    ("G7", "510 ms", lambda h: pause_guest(h, 25, 0.51, "b")),
    ("G7", "of its work", throttle_guest),
    ("G8", "denied", lambda h: get_evidence(h).denied_replies.append(16)),
    ("G8", "denied", lambda h: set_fields(get_evidence(h).statuses[-1], denied_count=1)),
    ("G8", "took over", lambda h: h.rule_changes.append(RuleChange("a", False, 16, 21.1))),
    ("G8", "no effect", lambda h: set_fields(h.rule_changes[0], reachable=True)),
    ("G8", "is open", lambda h: set_fields(get_evidence(h), raw_port_open=True)),
    ("G8", "still answers", lambda h: set_fields(get_evidence(h), answered_after_delete=True)),
    ("G8", "host-0 has", lambda h: h.installed_rules[0].installed.pop()),
    ("G8", "network-0 has", lambda h: h.installed_rules[2].installed.append("10.0.0.9 to 1.1.1.1")),
    ("A1", "500 internal", lambda h: add_attempts(h, "get", Attempt(20, 21, 500, "internal"))),
    ("A1", "timeout", lambda h: add_attempts(h, "get", Attempt(20, 25, 0, "timeout"))),
    ("A1", "unknown", lambda h: add_attempts(h, "get", Attempt(20, 21, 503, "outcome_unknown"))),
    ("A1", "first attempt", lambda h: h.calls[0].attempts.insert(0, Attempt(10, 10.1, *REFUSED))),
    ("A1", "no write", lambda h: h.calls[0].attempts.insert(0, Attempt(5.5, 5.6, *REFUSED))),
    ("A1", "within 30 s", lambda h: add_attempts(h, "get", Attempt(9, 40, *REFUSED))),
    ("A1", "refused write", show_refused_write),
    ("A1", "twice", lambda h: add_call(h, "get", 21, 22, ServerState("a", 3, "k=1", 0))),
    ("A1", "repeated", lambda h: add_call(h, "replay", 21, 22, status=404, label="k=1")),
    ("A2", "did not answer", never_start_guest),
    ("A2", "no record", lambda h: h.placements.pop()),
    ("A2", "unknown guest", lambda h: h.placements.append(Placement("c", None, "pending", 8))),
    ("A2", "deleted guest", lambda h: add_call(h, "delete", 20, 21, status=204)),
    ("A2", "without a delete", lambda h: add_call(h, "get", 20, 21, status=404)),
    (
        "A2",
        "a list returned no",
        lambda h: add_call(h, "list", 20, 21, server_id="", last_page=True),
    ),
    ("A2", "no acknowledged", lambda h: add_call(h, "get", 20, 21, ServerState("c", 1, "", 0))),
    ("A2", "reserve", lambda h: set_fields(h.schema_samples[-1], reservation_count=1)),
    ("A3", "revision 1 after", lambda h: add_call(h, "get", 20, 21, h.initial_states[0])),
    ("A3", "a list", lambda h: add_call(h, "list", 20, 21, *h.initial_states, server_id="")),
    ("A3", "update returned", lambda h: add_call(h, "get", 9, 10, ServerState("a", 2, "k=1", 0))),
    ("A3", "read as", lambda h: add_call(h, "get", 20, 21, ServerState("a", 2, "", 0))),
    (
        "A3",
        "label=''",
        lambda h: add_call(h, "update", 20, 21, ServerState("a", 3, "", 5), priority=5),
    ),
    ("A3", "returned no record", undelete_server),
    ("V1", "cannot read", lambda h: edit_message(h, error="unknown field")),
    ("V2", "without the columns", lambda h: set_fields(h.schema_samples[3], first_seen=9)),
    ("V2", "without the columns", lambda h: set_fields(h.schema_samples[0], last_seen=12)),
    ("V2", "rows differ", lambda h: h.row_comparisons.append(RowComparison(20, 100, 1))),
    ("V2", "still exist", lambda h: h.schema_samples[-1].columns.append("label")),
    ("V2", "soft-deleted", lambda h: h.archive_checksums.append(ArchiveChecksum(50, 2, 99, 8))),
    ("V3", "version 2", lambda h: edit_message(h, version=2)),
    ("V3", "the cap", lambda h: set_fields(h.schema_samples[2], first_seen=25)),
    ("V3", "registered", lambda h: set_fields(h.schema_samples[2], oldest_member_release=1)),
    ("V3", "worked while", lambda h: add_call(h, "feature", 27.5, 27.6, label="label_summary")),
    ("V3", "before contract", lambda h: add_call(h, "feature", 31, 32, label="server_description")),
    ("V3", "unavailable", lambda h: h.calls.pop()),
    ("O1", "twice", switch_twice),
    ("O1", "without a fault", restart_agent),
    ("O1", "rebooted twice", lambda h: h.power_events.append(PowerEvent("host-1", "reboot", 27.5))),
    ("O1", "stays", lambda h: set_fields(h.schema_samples[-1], cordoned_guests={"host-1": []})),
    ("O2", "over 1 hosts", lambda h: add_maintenance(h, "host-0", 21, 22)),
    ("O2", "outside", lambda h: set_fields(get_process(h, "host-0", "hypervisor", 1), exited=14)),
    ("O2", "before the last control node", switch_control_last),
    ("O3", "after the rollback", fail_rollback),
    ("O4", "unexpected", lambda h: add_pause(h, 17, 18)),
    ("O4", "never", lambda h: set_scenario(h, expected={"required_pauses": ["step_failed"]})),
    ("O4", "during a pause", lambda h: add_pause(h, 17, 21)),
    ("O4", "went on", resume_late),
    ("O5", "16 of 12 MiB", shrink_host),
    ("O5", "shared host-0", group_guests),
    ("O5", "when it rebooted", lambda h: set_fields(h.processes[-2], exited=27.01)),
    ("O5", "during its maintenance", place_on_cordoned_host),
    ("O5", "times", lambda h: set_scenario(h, expected={"max_migrated_memory_ratio": 0.5})),
    ("S1", "remains", lambda h: set_fields(get_process(h, "host-0", "hypervisor", 1), exited=None)),
    ("S1", "does not run", lambda h: set_fields(get_process(h, "control-0", "api", 2), exited=45)),
    ("S2", "deadline_s=30", lambda h: set_scenario(h, deadline_s=30)),
    ("S2", "final state", lambda h: set_fields(h.run, final_state="running")),
]


def get_promises(history):
    return {violation.promise for violation in build_report(history).violations}


def test_intact_history_passes_after_being_saved(tmp_path):
    history = create_history()
    pause_guest(history, 15.1, 0.19)
    pause_guest(history, 25, 0.49, "b")
    save_history(history, tmp_path, "all")

    report = build_report(load_history(tmp_path))

    assert (report.result, report.violations, report.invalid_reasons) == ("pass", [], [])
    assert (report.makespan_s, report.migrated_to_drained_memory_ratio) == (35, 1)
    assert (report.handoff_pause_ms.count, report.handoff_pause_ms.max) == (1, 190)
    assert report.probe_interval_ms.p50 == 10
    assert (report.migration_pause_ms.count, report.migration_pause_ms.max) == (1, 490)


@pytest.mark.parametrize(
    ("fields", "resident_mib", "expected"),
    [
        ({}, 6.4, {"G2"}),
        ({"resident_ratio": 0.5}, 3.2, {"G2"}),
        ({"resident_ratio": 0.5}, 4, set()),
    ],
)
def test_guest_must_keep_the_memory_that_it_filled_resident(fields, resident_mib, expected):
    history = create_history()
    history.guests[:] = [replace(guest, **fields) for guest in history.guests]
    history.processes[-1].resident_mib = resident_mib

    assert get_promises(history) == expected


@pytest.mark.parametrize(
    ("promise", "text", "defect"), DEFECTS, ids=[f"{p} {t}" for p, t, _ in DEFECTS]
)
def test_defect_is_reported(promise, text, defect):
    history = create_history()
    defect(history)

    report = build_report(history)

    assert report.result == "fail"
    details = [item.detail for item in report.violations if item.promise == promise]
    assert any(text in detail for detail in details), report.violations


@pytest.mark.parametrize(
    ("text", "defect"),
    [
        ("before the upgrade", lambda h: lose_ping(h, 2.0)),
        (
            "could hide",
            lambda h: edit_pings(h, lambda t, delay: None if 15.2 < t < 15.5 else delay),
        ),
        ("could hide", lambda h: edit_pings(h, lambda t, d: None if 24 < t < 25 else d, "b")),
        (
            "lacked fast pings from outside",
            lambda h: edit_pings(h, lambda t, d: None if 14 < t < 17 and round(t * 100) % 2 else d),
        ),
        ("not probed", lambda h: h.evidence.pop()),
        ("memory check", lambda h: set_fields(get_evidence(h), exchanges=b"")),
        ("no message", lambda h: h.messages.clear()),
        ("database", lambda h: h.schema_samples.clear()),
        ("offered", lambda h: set_scenario(h, api={"requests_per_s": 100})),
        ("never fired", lambda h: h.observer_errors.append("fault x never fired")),
    ],
)
def test_missing_evidence_makes_the_run_invalid(text, defect):
    history = create_history()
    defect(history)

    report = build_report(history)

    assert report.result == "invalid"
    assert any(text in reason for reason in report.invalid_reasons), report.invalid_reasons


@pytest.mark.parametrize(
    ("node", "component", "started", "excused"),
    [
        ("host-0", "hypervisor", 16.5, True),
        ("host-0", "hypervisor", 11, False),  # Past the recovery bound.
        ("host-1", "hypervisor", 16.5, False),
        ("host-0", "successor", 16.5, False),
        ("host-0", "network_agent", 16.5, False),
        ("network-0", "", 16.5, True),
        ("network-0", "network_agent", 16.5, False),
        ("control-0", "", 16.5, False),
    ],
)
def test_only_a_fault_on_the_data_path_excuses_a_lost_ping(node, component, started, excused):
    history = create_history()
    history.faults.append(Fault("kill", "sigkill", [node], component, started, started))
    lose_ping(history)

    report = build_report(history)

    assert get_promises(history) == (set() if excused else {"G5"})
    assert (report.pings.lost, report.pings.excused) == (1, excused)


@pytest.mark.parametrize(
    ("action", "component"), [("partition_control_network", ""), ("sigstop", "network_agent")]
)
def test_network_node_without_routes_excuses_no_new_guest(action, component):
    history = create_history()
    history.faults.append(Fault("fault", action, ["network-0"], component, -13, 16))
    lose_ping(history)

    assert get_promises(history) == {"G5"}


@pytest.mark.parametrize(
    ("action", "nodes", "component", "ended", "excused"),
    [
        ("partition_control_network", ["host-0"], "", 21, True),
        ("partition_control_network", ["host-0"], "", 19, False),  # 61 s before the last probe.
        ("power_loss", ["control-0", "control-1"], "", 21, True),
        ("power_loss", ["control-0"], "", 21, False),
        ("sigstop", ["host-0"], "compute_agent", 21, False),
        ("power_loss", ["network-0"], "", 21, False),
        ("power_loss", ["storage-0"], "", 21, False),
    ],
)
def test_only_an_isolated_host_delays_the_create_limit(action, nodes, component, ended, excused):
    history = create_history()
    history.run.roles |= {"control-1": "control", "storage-0": "storage"}
    history.faults.append(Fault("fault", action, nodes, component, 12, ended))
    never_start_guest(history)

    details = [item.detail for item in build_report(history).violations]

    assert any("did not answer" in detail for detail in details) != excused


@pytest.mark.parametrize(
    ("node", "expected"), [("host-0", set()), ("control-0", set()), ("network-0", {"G8"})]
)
def test_only_a_fault_on_its_path_excuses_a_late_rule_change(node, expected):
    history = create_history()
    history.faults.append(Fault("cut", "partition_control_network", [node], "", 16, 22))
    history.rule_changes.append(RuleChange("a", False, 16, 21.1))

    assert get_promises(history) == expected


@pytest.mark.parametrize(("listed_at", "reported"), [(44.5, False), (45.5, True)])
def test_deleted_guest_has_5_s_until_the_rules_are_listed(listed_at, reported):
    history = create_history()
    add_call(history, "delete", 39.9, 40, status=204)
    get_process(history, "host-0", "guest", 0).exited = 40.1
    for listing in history.installed_rules:
        listing.listed_at = listed_at

    assert ("G8" in get_promises(history)) == reported


def test_no_fault_excuses_a_broken_connection_or_a_lost_write():
    history = create_history()
    history.faults.append(Fault("kill", "sigkill", ["host-0"], "hypervisor", 16.5, 16.5))
    get_evidence(history).connection_failures.append((17, "reset"))
    add_exchange(history, 17, 0, Kind.READ_BLOCK, 0, 0, 2)

    assert get_promises(history) == {"G3", "G6"}


@pytest.mark.parametrize("applied", [False, True])
def test_write_with_an_unknown_outcome_may_or_may_not_apply(applied):
    history = create_history()
    history.faults.append(Fault("kill", "sigkill", ["control-0"], "database", 19, 19))
    add_attempts(history, "update", Attempt(20, 20.1, 503, "outcome_unknown", True), priority=9)
    state = ServerState("a", 3, "k=1", 9) if applied else ServerState("a", 2, "k=1", 0)
    add_call(history, "get", 21, 21.1, state)

    assert get_promises(history) == set()


def test_killed_process_is_not_taken_for_a_switch_to_its_idle_successor():
    history = create_history()
    history.faults.append(Fault("kill", "sigkill", ["host-0"], "compute_agent", 11, 11))
    get_process(history, "host-0", "compute_agent", 1).exited = 11.01
    history.processes.append(Process("host-0", "compute_agent", 3, 11.2, 1, exited=15.9))

    assert get_promises(history) == set()


@pytest.mark.parametrize(
    ("component", "start_time", "is_restart"),
    [("node_agent", 18, False), ("node_agent", 15.95, True), ("compute_agent", 18, True)],
)
def test_later_successor_is_no_restart_after_a_switch_with_a_killed_node_agent(
    component, start_time, is_restart
):
    """host-0 switches from 15 s to 16 s. A rollback would start such a successor of release 1."""
    history = create_history()
    history.faults.append(Fault("kill", "sigkill", ["host-0"], component, 15.89, 15.89))
    history.processes.append(Process("host-0", "compute_agent", 3, start_time, 1, exited=32))

    assert ("V3" in get_promises(history)) == is_restart


@pytest.mark.parametrize("offset_s", [-3600, 3600])
def test_skewed_clock_of_the_leader_is_corrected(offset_s):
    history = create_history()
    history.faults.append(Fault("skew", "skew_clock", ["control-0"], "", 12, 22))
    for index, entry in enumerate(history.journal):
        history.journal_receipts.append((index, entry.time + 0.01))
        time = entry.time + offset_s * (12 < entry.time < 22)
        history.journal[index] = replace(entry, sequence=index, time=time)

    assert build_report(history).result == "pass"


@pytest.mark.parametrize(("disk", "expected"), [("old", set()), ("intact", {"O1", "O2"})])
def test_only_a_lost_disk_excuses_a_second_switch(disk, expected):
    history = create_history()
    history.faults.append(Fault("off", "power_loss", ["network-0"], "", 16, 17, disk=disk))
    history.power_events.append(PowerEvent("network-0", "power_loss", 16))
    get_process(history, "network-0", "network_agent", 2).exited = 16.05
    history.processes.append(Process("network-0", "network_agent", 3, 17.5, 1, exited=29.4))
    history.processes.append(Process("network-0", "network_agent", 4, 28, 2))
    add_maintenance(history, "network-0", 28.5, 29.5)

    assert get_promises(history) == expected


def test_disk_lost_before_an_operation_excuses_no_second_switch_in_it():
    history = create_history()
    history.faults.append(Fault("off", "power_loss", ["network-0"], "", -15, -14, disk="old"))
    history.power_events.append(PowerEvent("network-0", "power_loss", -15))
    history.processes.append(Process("network-0", "network_agent", 5, -20, 2, exited=-14.9))
    get_process(history, "network-0", "network_agent", 2).exited = 13.93
    history.processes.append(Process("network-0", "network_agent", 3, 13.91, 1, exited=13.96))
    history.processes.append(Process("network-0", "network_agent", 4, 13.94, 2))

    report = build_report(history)

    assert any("release 2 twice" in item.detail for item in report.violations)


@pytest.mark.parametrize(("delay_s", "expected"), [(4, set()), (6, {"O1"})])
def test_late_takeover_is_reported(delay_s, expected):
    history = create_history()
    history.faults.append(Fault("stop", "sigstop", ["control-0"], "orchestrator", 20, 30))
    history.leader_epochs = [(1, 0), (2, 20 + delay_s)]

    assert get_promises(history) == expected


@pytest.mark.parametrize(
    ("final_state", "needs_resume", "expected_count"),
    [("paused", True, 0), ("paused", False, 2), ("finalized", True, 2)],
)
def test_probe_guest_may_remain_only_in_a_pause_that_needs_a_resume(
    final_state, needs_resume, expected_count
):
    history = create_history()
    history.run.final_state, history.probe_guest_ids = final_state, ["probe"]
    history.processes.append(Process("host-0", "guest", 99, 15.0, guest_id="probe"))
    history.placements.append(replace(history.placements[0], id="probe"))
    add_records(
        history, (18, records.Paused((Blocker("step_failed", "host-1", ""),), needs_resume))
    )

    violations = build_report(history).violations

    assert sum(item.promise == "A2" for item in violations) == expected_count


@pytest.mark.parametrize(("status", "is_excused"), [(202, True), (409, False)])
def test_only_a_confirmed_delete_excuses_a_process_that_starts_after_the_source_ended(
    status, is_excused
):
    history = create_history()
    next(item for item in history.processes if item.guest_id == "a").exited = 15
    history.processes.append(Process("host-1", "guest", 13, 15.1, guest_id="a", exited=15.2))
    add_attempts(history, "delete", Attempt(14.9, 14.95, status))

    details = [item.detail for item in build_report(history).violations if item.promise == "G1"]
    assert any("without a migration" in detail for detail in details) != is_excused
