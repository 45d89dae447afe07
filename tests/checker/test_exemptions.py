"""A failed step, a fault or a removal exempts only its own subject, and only for a time."""

import pytest

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless_lab.checker.history import (
    ApiCall,
    Attempt,
    Fault,
    PowerEvent,
    Process,
    RuleChange,
    ServerState,
)
from hitless_lab.checker.verdict import build_report
from hitless_lab.scenario import convert_scenario
from tests.checker.histories import (
    SCENARIO,
    add_call,
    add_maintenance,
    add_records,
    create_history,
    create_plan,
    get_process,
)


def has_violation(history, text):
    return any(text in violation.detail for violation in build_report(history).violations)


def replace_agent(history, *changes):
    """Each change is a time, and the release that host-0's compute agent runs from then on."""
    process = get_process(history, "host-0", "compute_agent", 2)
    for time, release in changes:
        process.exited = time
        process = Process("host-0", "compute_agent", 3, time + 0.01, release)
        history.processes.append(process)


@pytest.mark.parametrize(("repeat_count", "reported"), [(1, False), (2, True)])
def test_failed_step_permits_one_more_switch(repeat_count, reported):
    history = create_history()
    add_records(history, (15.995, records.NodeFailed("host-0", ())))
    add_maintenance(history, "host-0", 16.5, 19.9)
    replace_agent(history, *[(17, 1), (17.5, 2), (18, 1), (18.5, 2)][: 2 * repeat_count])

    assert has_violation(history, "release 2 twice") == reported


@pytest.mark.parametrize(
    ("harmed_nodes", "release", "is_repeated", "reported"),
    [
        (("host-0",), 1, False, False),
        (("host-1",), 1, False, True),
        ((), 1, False, True),
        (("host-0",), 3, False, True),
        (("host-0",), 1, True, True),
    ],
)
def test_only_the_restore_of_a_harmed_node_starts_in_a_pause(
    harmed_nodes, release, is_repeated, reported
):
    history = create_history()
    history.run.scenario = convert_scenario(SCENARIO | {"upgrade": {"releases": [1, 2, 3]}})
    add_records(
        history,
        (16.2, records.HarmFound("wave:1", (), (), harmed_nodes, ())),
        (16.3, records.Paused((Blocker("step_failed", "host-0", ""),), True)),
        (19.9, records.Resumed(1e9)),
    )
    if is_repeated:
        started = records.MaintenanceStarted("host-0", "host", "switch")
        add_records(
            history, (16.35, started), (16.4, records.MaintenanceEnded("host-0", "restored"))
        )
    add_maintenance(history, "host-0", 16.5, 19)
    replace_agent(history, (17, release))

    assert has_violation(history, "at 16.50 s: host-0 entered maintenance during") == reported


@pytest.mark.parametrize(
    ("defect_component", "releases", "reported"),
    [
        ("compute_agent", (2, 1), False),
        ("compute_agent", (2,), True),
        ("compute_agent", (1, 1), True),
        ("compute_agent", (2, 1, 2), True),
        ("hypervisor", (2, 1), True),
        (None, (2, 1), True),
    ],
)
def test_only_the_defective_service_may_restart_in_a_restore(defect_component, releases, reported):
    history = create_history()
    if defect_component:
        defect = {"component": defect_component, "source": "pass", "harms": ["O1"]}
        history.run.scenario = convert_scenario(SCENARIO | {"upgrade": {"defect": defect}})
    add_records(
        history,
        (16.2, records.HarmFound("wave:1", (), (), ("host-0",), ())),
        (16.3, records.Paused((Blocker("step_failed", "host-0", ""),), True)),
        (19.9, records.Resumed(1e9)),
    )
    add_maintenance(history, "host-0", 16.5, 19)
    replace_agent(history, *zip((17, 17.5, 18), releases, strict=False))

    assert has_violation(history, "at 16.50 s: host-0 entered maintenance during") == reported


@pytest.mark.parametrize(("times", "reported"), [([27.5], False), ([27.5, 27.7], True)])
def test_failed_step_permits_one_more_reboot(times, reported):
    history = create_history()
    add_records(history, (27.2, records.NodeFailed("host-1", ())))
    history.power_events += [PowerEvent("host-1", "reboot", time) for time in times]

    assert has_violation(history, "rebooted twice") == reported


@pytest.mark.parametrize(("time", "reported"), [(15.95, False), (25, True)])
def test_failed_step_excuses_restarts_only_in_its_maintenance(time, reported):
    history = create_history()
    add_records(history, (15.92, records.NodeFailed("host-0", ())))
    replace_agent(history, (time, 2))

    assert has_violation(history, "restarted without a fault") == reported


@pytest.mark.parametrize(
    ("action", "reported"),
    [("power_loss", False), ("skew_clock", True), ("partition_control_network", True)],
)
def test_only_a_fault_that_ends_processes_excuses_a_restart(action, reported):
    history = create_history()
    history.faults.append(Fault("fault", action, ["host-0"], "", 16.5, 18))
    replace_agent(history, (17, 2))

    assert has_violation(history, "restarted without a fault") == reported


@pytest.mark.parametrize(("started", "reported"), [(17.5, False), (6, True)])
def test_injected_release_excuses_only_its_own_switches(started, reported):
    history = create_history()
    history.faults.append(
        Fault("old", "restart_with_release", ["host-0"], "", started, started + 1)
    )
    replace_agent(history, (18, 1), (18.4, 2))

    assert has_violation(history, "outside maintenance") == reported


@pytest.mark.parametrize(("started", "reported"), [(31, False), (6, True)])
def test_added_host_is_a_member_unless_it_started_below_the_cap(started, reported):
    history = create_history()
    history.faults.append(Fault("add", "add_host", ["host-2"], "", started, started + 1))
    history.processes.append(Process("host-2", "compute_agent", 1, started + 0.5, 1))

    assert has_violation(history, "host-2/compute_agent of release 1 was a member") == reported


@pytest.mark.parametrize(
    ("subject", "time", "reported"),
    [
        ("host-2/compute_agent", 29, False),
        ("host-2", 29, False),
        ("host-2/storage_agent", 29, True),
        ("host-2/compute_agent", 39, True),
    ],
)
def test_removal_exempts_only_that_member_from_then_on(subject, time, reported):
    history = create_history()
    history.processes.append(Process("host-2", "compute_agent", 1, -10, 1))
    add_records(history, (time, records.ManualCommand("member remove", subject)))

    assert has_violation(history, "host-2/compute_agent of release 1 was a member") == reported


@pytest.mark.parametrize(
    ("outcomes", "reported"),
    [([""], False), ([" refused"], True), (["", " requested", " refused"], False)],
)
def test_refused_removal_exempts_nothing(outcomes, reported):
    history = create_history()
    history.processes.append(Process("host-2", "compute_agent", 1, -10, 1))
    for outcome in (" requested", *outcomes):
        add_records(history, (29, records.ManualCommand(f"host remove{outcome}", "host-2")))

    assert has_violation(history, "host-2/compute_agent of release 1 was a member") == reported


@pytest.mark.parametrize(
    ("node", "ended", "reported"),
    [("host-1", None, False), ("host-0", None, True), ("host-1", 9, True)],
)
def test_drain_excuses_only_the_cordon_of_its_host_while_it_lasts(node, ended, reported):
    history = create_history()
    history.faults.append(Fault("drain", "drain_host", [node], "", 8, ended))
    history.schema_samples[-1].cordoned_guests = {"host-1": []}

    assert has_violation(history, "stays in maintenance") == reported


@pytest.mark.parametrize(
    ("labels", "reported"), [(["k=9"], False), (["k=9", "k=9"], True), (["k=8"], True)]
)
def test_create_with_an_unknown_outcome_explains_only_its_own_record(labels, reported):
    history = create_history()
    attempts = [Attempt(20, 20.1, 503, "outcome_unknown", True)]
    history.calls.append(ApiCall("create", 20, "tenant", label="k=9", attempts=attempts))
    states = [ServerState(f"c{index}", 1, label, 0) for index, label in enumerate(labels)]
    add_call(history, "list", 21, 21.1, *states, server_id="c")

    assert has_violation(history, "no acknowledged create made it") == reported


@pytest.mark.parametrize(
    ("action", "node", "ended", "reported"),
    [
        ("fill_disk", "host-1", 18, False),
        ("fill_disk", "host-1", 14, True),
        ("fill_disk", "host-0", 18, True),
        ("slow_disk", "host-1", 18, True),
    ],
)
def test_pause_can_be_allowed_only_during_a_fault_of_its_subject(action, node, ended, reported):
    history = create_history()
    expected = {"allowed_pauses": [{"reason": "precondition_failed", "during": "fill_disk"}]}
    history.run.scenario = convert_scenario(SCENARIO | {"expected": expected})
    history.faults.append(Fault("fault", action, [node], "", 12, ended))
    paused = records.Paused((Blocker("precondition_failed", "host-1", ""),), False)
    add_records(history, (17, paused), (18, records.Resumed(1e9)))

    assert has_violation(history, "unexpected pause") == reported


def add_unreachable_host(history, fault, reported, resumed):
    expected = {"allowed_pauses": ["member_unreachable"]}
    history.run.scenario = convert_scenario(SCENARIO | {"expected": expected})
    history.faults.append(fault)
    blockers = tuple(
        Blocker("member_unreachable", f"host-1/{name}", "") for name in ("hypervisor", "node_agent")
    )
    add_records(
        history, (reported, records.Paused(blockers, False)), (resumed, records.Resumed(1e9))
    )


@pytest.mark.parametrize(("time", "reported"), [(35, False), (37, True)])
def test_several_blockers_do_not_excuse_a_late_report(time, reported):
    history = create_history()
    add_unreachable_host(history, Fault("stop", "sigstop", ["host-1"], "", 6, 38), time, 39)

    assert has_violation(history, "was reported after") == reported


@pytest.mark.parametrize(("node", "reported"), [("host-1", False), ("host-0", True)])
def test_fault_on_another_host_does_not_excuse_a_late_resume(node, reported):
    history = create_history()
    history.faults.append(Fault("other", "sigstop", [node], "node_agent", 4, 30))
    add_unreachable_host(history, Fault("stop", "sigstop", ["host-1"], "", 5, 6), 6, 39)

    assert has_violation(history, "the pause went on") == reported


@pytest.mark.parametrize(("ended", "reported"), [(8, False), (5, True)])
def test_control_node_fault_delays_a_rule_change_for_10_s(ended, reported):
    history = create_history()
    history.faults.append(Fault("off", "power_loss", ["control-0"], "", 4, ended))
    history.rule_changes.append(RuleChange("a", False, 16, 21.1))

    assert has_violation(history, "took over 5 s") == reported


def test_records_that_could_not_be_read_are_missing_evidence_and_no_violation():
    history = create_history()
    history.placements, history.run.are_placements_listed = [], False
    last_sample = history.schema_samples[-1]
    last_sample.last_seen, last_sample.reservation_count = 41, 1
    last_sample.cordoned_guests = {"host-1": []}
    last_sample.columns.append("label")

    report = build_report(history)

    assert (report.result, report.violations) == ("invalid", [])
    assert "could not be listed" in str(report.invalid_reasons)


def test_run_without_a_final_database_sample_is_invalid():
    history = create_history()
    history.schema_samples[-1].last_seen = 41

    assert "after the load stopped" in str(build_report(history).invalid_reasons)


@pytest.mark.parametrize(("intent_times", "reported"), [((26.8, 27.4), False), ((26.8,), True)])
def test_reboot_belongs_to_the_operation_that_requested_it(intent_times, reported):
    """The rollback starts between the first reboot's intent and its power event at 27 s."""
    history = create_history()
    plan = create_plan("rollback", "2", "1")
    add_records(history, (26.9, records.OperationStarted(plan, 0)))
    for time in intent_times:
        add_records(history, (time, records.ActionStarted("host-1", "reboot", f"{time}", "2")))
    history.power_events.append(PowerEvent("host-1", "reboot", 27.5))

    assert has_violation(history, "rebooted twice") == reported
