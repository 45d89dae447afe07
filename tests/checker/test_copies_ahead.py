"""Guest b is copied from 20.5 s on and leaves host-1 at 26 s, in a maintenance from 20 s on."""

import pytest

from hitless.orchestrator.model import records
from hitless_lab.checker.verdict import build_report
from tests.checker.histories import add_records, create_history, pause_guest


def create_copy_history(maintenance_time):
    history = create_history()
    history.journal = [
        entry
        for entry in history.journal
        if not (type(entry.record) is records.MaintenanceStarted and entry.record.node == "host-1")
    ]
    add_records(
        history,
        (20, records.CopyAheadStarted("host-1", 1, 8)),
        (maintenance_time, records.MaintenanceStarted("host-1", "host", "reboot")),
    )
    return history


def list_violations(history):
    return [(item.promise, item.detail) for item in build_report(history).violations]


def test_switchover_must_follow_the_start_of_the_maintenance():
    assert list_violations(create_copy_history(24)) == []
    ((promise, detail),) = list_violations(create_copy_history(26.5))
    assert promise == "O2"
    assert "outside its maintenance" in detail


@pytest.mark.parametrize(("pause_time", "expected_promises"), [(22, ["G4"]), (25, [])])
def test_only_the_drain_may_pause_a_guest_like_a_migration(pause_time, expected_promises):
    history = create_copy_history(24)
    pause_guest(history, pause_time, 0.3, "b")
    assert [promise for promise, _ in list_violations(history)] == expected_promises
