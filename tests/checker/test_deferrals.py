"""A deferral or a released slot needs an outage of its host, and lifts no time limit."""

import pytest

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless_lab.checker.history import Fault, Placement, PowerEvent
from hitless_lab.scenario import convert_scenario
from tests.checker.histories import SCENARIO, add_records, create_history
from tests.checker.test_exemptions import has_violation

CUT = Fault("cut", "partition_control_network", ["host-0"], "", 6)


def create_history_with_deferrals(fault, *deferral_times):
    """Every second time is that of an undo."""
    history = create_history()
    history.faults += [fault] if fault else []
    for index, time in enumerate(deferral_times):
        add_records(history, (time, records.HostDeferred("host-0", index % 2 == 0)))
    return history


@pytest.mark.parametrize(
    ("fault", "time", "expected_text"),
    [
        (CUT, 35, None),
        (CUT, 37, "host-0 was deferred after 31 s"),
        (None, 16, "host-0 was deferred without a fault"),
        (Fault("late", "extend_reboot", ["host-0"], "", 6, 6), 16, "without a fault"),
    ],
)
def test_deferral_has_the_limits_of_a_pause(fault, time, expected_text):
    history = create_history_with_deferrals(fault, time)
    assert has_violation(history, expected_text or "was deferred") == bool(expected_text)


@pytest.mark.parametrize(("time", "is_reported"), [(38, False), (39.5, True)])
def test_limit_of_a_rebooting_host_starts_at_the_timeout_of_its_reboot(time, is_reported):
    history = create_history_with_deferrals(Fault("dead", "fail_reboot", ["host-0"], "", 5), time)
    fleet = SCENARIO["fleet"] | {"reboot_timeout_s": 3}
    history.run.scenario = convert_scenario(SCENARIO | {"fleet": fleet})
    add_records(history, (6, records.ActionStarted("host-0", "reboot", "step", "2")))
    history.power_events.append(PowerEvent("host-0", "reboot", 6.1))
    assert has_violation(history, "was deferred") == is_reported


@pytest.mark.parametrize(
    ("deferral_times", "is_reported"), [((), True), ((7,), False), ((7, 8), True), ((7, 20), False)]
)
def test_only_a_deferral_in_force_reports_a_host_in_place_of_a_pause(deferral_times, is_reported):
    history = create_history_with_deferrals(CUT, *deferral_times)
    add_records(
        history, (39, records.Paused((Blocker("member_unreachable", "host-0", ""),), False))
    )
    assert has_violation(history, "host-0 was reported after") == is_reported


def test_late_deferral_by_an_operator_does_not_excuse_a_late_pause():
    history = create_history()
    history.faults.append(CUT)
    history.journal.append(records.Entry(0, 38, 1, records.HostDeferred("host-0", True), "alice"))
    add_records(
        history, (39, records.Paused((Blocker("member_unreachable", "host-0", ""),), False))
    )
    assert has_violation(history, "host-0 was reported after")


@pytest.mark.parametrize("action", ["extend_reboot", "fail_reboot"])
@pytest.mark.parametrize(("time", "is_reported"), [(22, True), (28, False)])
def test_fault_of_a_reboot_permits_a_slot_release_only_in_that_reboot(action, time, is_reported):
    history = create_history()  # host-1 reboots at 27 s.
    history.faults.append(Fault("late", action, ["host-1"], "", 6))
    add_records(history, (time, records.SlotReleased("host-1")))
    assert has_violation(history, "gave up its slot without a fault") == is_reported


@pytest.mark.parametrize(("action", "is_reported"), [("power_loss", False), ("slow_host", True)])
def test_only_a_host_that_is_down_may_keep_a_deleted_probe_guest(action, is_reported):
    history = create_history()
    history.faults.append(Fault("lasting", action, ["host-1"], "", 45))
    history.probe_guest_ids.append("probe")
    history.placements.append(Placement("probe", "host-1", "deleting", 0))
    assert has_violation(history, "guest probe has the record deleting") == is_reported
