"""The fault sequences in scenarios/database."""

import pytest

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
