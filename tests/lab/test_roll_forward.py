"""A corrected release replaces a paused upgrade, and another replaces that after activation."""

import json

import pytest

from tests.lab.test_runs import SMALL_LOAD, list_operations
from tests.support.lab import run_lab_command, run_scenario_file, write_scenario

EXPECTED_OPERATIONS = [("upgrade", 2), ("upgrade", "2.0.1"), ("upgrade", "2.0.2")]


@pytest.mark.lab
def test_replacements_break_no_promise_under_load(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "roll-forward", **SMALL_LOAD), tmp_path)
    assert list_operations(report) == EXPECTED_OPERATIONS


def test_replacements_are_simulated(tmp_path):
    path = tmp_path / "report.json"
    run_lab_command("simulate", write_scenario(tmp_path, "roll-forward"), "--report", path)
    assert list_operations(json.loads(path.read_text())) == EXPECTED_OPERATIONS
