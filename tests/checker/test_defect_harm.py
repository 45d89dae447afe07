"""A defect excuses its declared harm only until 10 s after it is removed."""

import pytest

from hitless_lab.checker.history import UNANSWERED, Process, SchemaSample
from hitless_lab.checker.verdict import build_report
from hitless_lab.scenario import convert_scenario
from tests.checker.histories import (
    END,
    OLD_COLUMNS,
    SCENARIO,
    add_call,
    add_maintenance,
    create_history,
    edit_pings,
    get_evidence,
    get_process,
    pause_guest,
)

RESTORED_AT = 19.0
EXCUSED_AT, LATE_AT = 17.0, 42.0


def create_defective_history(component, promise):
    """The defect acts from 16 s at the latest until RESTORED_AT."""
    history = create_history()
    defect = {"component": component, "source": "pass", "harms": [promise]}
    history.run.scenario = convert_scenario(SCENARIO | {"upgrade": {"defect": defect}})
    if component == "schema":
        history.schema_samples[1].last_seen = RESTORED_AT
        history.schema_samples[2:] = [SchemaSample(RESTORED_AT, END, 1, 1, OLD_COLUMNS)]
        return history
    node = "control-0" if component == "api" else "host-0"
    get_process(history, node, component, 2).exited = RESTORED_AT
    history.processes.append(Process(node, component, 3, RESTORED_AT - 0.1, 1))
    if node == "host-0":  # The release never reaches the other host.
        get_process(history, "host-1", component, 2).release = 1
    return history


def fail_request(history, time):
    add_call(history, "get", time, time + 0.1, status=500)


def lose_ping(history, time):
    edit_pings(history, lambda sent, delay: UNANSWERED if sent == time else delay)


def admit_denied_probe(history, time):
    for sample in get_evidence(history).statuses:
        sample.denied_count += sample.time >= time


def fail_disk_request(history, time):
    for sample in get_evidence(history).statuses:
        sample.disk_error_count += sample.time >= time


def break_connection(history, time):
    get_evidence(history).connection_failures.append((time, "reset"))


def stall_guest(history, time):
    """A later pause is shorter, so that the first one stays the worst."""
    add_maintenance(history, "host-0", time - 0.5, time + 1, "reboot")
    pause_guest(history, time, 0.9 - time / 100)


@pytest.mark.parametrize("times", [[EXCUSED_AT], [LATE_AT], [EXCUSED_AT, LATE_AT]], ids=str)
@pytest.mark.parametrize(
    ("component", "promise", "add_harm", "text"),
    [
        ("api", "A1", fail_request, "ended with 500"),
        ("api", "A1", fail_request, "succeeded at the first attempt"),
        ("schema", "A1", fail_request, "ended with 500"),
        ("schema", "A1", fail_request, "succeeded at the first attempt"),
        ("hypervisor", "G3", fail_disk_request, "I/O errors"),
        ("hypervisor", "G4", stall_guest, "was paused for"),
        ("hypervisor", "G5", lose_ping, "were lost"),
        ("hypervisor", "G6", break_connection, "a connection to guest a failed"),
        ("hypervisor", "G8", admit_denied_probe, "a denied probe reached"),
    ],
)
def test_harm_is_reported_only_after_the_restore(component, promise, add_harm, text, times):
    history = create_defective_history(component, promise)
    for time in times:
        add_harm(history, time)

    details = [item.detail for item in build_report(history).violations if item.promise == promise]
    assert any(text in detail for detail in details) == (LATE_AT in times), details


@pytest.mark.parametrize(
    ("fields", "seed", "is_reported"),
    [
        ({"delay_s": 20}, 1, True),
        ({"delay_s": 21}, 1, False),
        ({"host_ratio": 0.5}, 1, True),  # It affects host-0, the canary.
        ({"host_ratio": 0.5}, 3, False),
    ],
)
def test_defect_that_a_canary_can_show_must_cause_a_pause(fields, seed, is_reported):
    history = create_history()
    upgrade = {"soak_s": 20, "defect": {"component": "hypervisor", "source": "pass", **fields}}
    history.run.scenario = convert_scenario(SCENARIO | {"seed": seed, "upgrade": upgrade})
    details = [item.detail for item in build_report(history).violations]
    assert any("caused no pause" in detail for detail in details) == is_reported
