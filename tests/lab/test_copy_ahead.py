"""Copy ahead with real processes, under load and the promise checker."""

import pytest

from hitless.orchestrator.model import records
from hitless_lab.checker.history import load_history
from tests.support.lab import run_scenario_file, write_scenario

pytestmark = pytest.mark.lab
FLEET = {
    "control_node_count": 3,
    "host_count": 5,
    "host_classes": [{"count": 5, "memory_mib": 128}],
    "reboot_required_ranges": [[0, 4]],
    "reboot_duration_s": 1,
}
GUESTS = {"sizes": [{"memory_mib": 24, "count": 10}], "named_guests": []}
FAULTS = [
    {
        "id": "kill_leader",
        "when": {"event": "copy_ahead_started", "ordinal": 2, "delay_s": 0.3},
        "action": "sigkill",
        "target": {"component": "orchestrator"},
    },
    {
        "id": "roll_back",
        "when": {"event": "copy_ahead_started", "ordinal": 4, "delay_s": 0.5},
        "action": "request_rollback",
    },
]


def test_copies_outlast_a_leader_and_end_with_a_rollback(tmp_path):
    expected = {"final_state": "rolled_back"}
    path = write_scenario(
        tmp_path, "copy-ahead", fleet=FLEET, guests=GUESTS, faults=FAULTS, expected=expected
    )
    run_scenario_file(path, tmp_path)

    history = load_history(tmp_path / "lab")
    starts = [item for item in history.journal if type(item.record) is records.MigrationStarted]
    # Only a copy ahead starts the destination's process before its migration is journaled.
    early_epochs = {
        entry.epoch
        for entry in starts
        for process in history.processes
        if (process.guest_id, process.node)
        == (entry.record.move.guest_id, entry.record.move.destination)
        and process.started < entry.time - 0.5 < (process.exited or entry.time)
    }
    assert starts[-1].epoch in early_epochs
    causes = [e.record.cause for e in history.journal if type(e.record) is records.CopyAheadDropped]
    assert "its operation has been replaced" in causes
