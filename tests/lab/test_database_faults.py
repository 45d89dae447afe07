"""The fault sequences in scenarios/database."""

import pytest

from hitless.orchestrator.model import records
from hitless_lab.checker.history import load_history
from tests.support.lab import SCENARIO_DIRECTORY, run_scenario_file

pytestmark = pytest.mark.lab
ROUTINE_NAMES = (
    "all-lost-and-one-late",
    "empty-primary-in-activation",
    "gap-and-empty-primary",
    "old-standby-and-lost-primary",
    "unreachable-primary-port",
)
SCENARIOS = [
    pytest.param(path, id=path.stem, marks=() if path.stem in ROUTINE_NAMES else pytest.mark.chaos)
    for path in sorted((SCENARIO_DIRECTORY / "database").glob("*.toml"))
]


@pytest.mark.parametrize("path", SCENARIOS)
def test_fault_sequence_keeps_every_promise(path, tmp_path):
    report = run_scenario_file(path, tmp_path)
    assert report["faults"] and all(fault["fired"] for fault in report["faults"])


@pytest.mark.chaos
def test_primary_is_lost_between_the_last_switch_and_the_end_of_the_activation(tmp_path):
    """The window lasts about 0.2 s, and a run that misses it shows nothing about the activation."""
    run_scenario_file(SCENARIO_DIRECTORY / "database/empty-primary-in-activation.toml", tmp_path)
    history = load_history(tmp_path / "lab")
    [fault] = history.faults
    end = next(e.time for e in history.journal if e.record == records.StepFinished("activate"))
    assert fault.started < end
