"""A defect that no probe exercises passes its canary."""

import json
import subprocess

import pytest

from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.lab import LAB_COMMAND, write_scenario

pytestmark = [pytest.mark.lab, pytest.mark.chaos]
SOURCE = 'intercept_calls("api.administration.update_guest", replacement=raise_error)'


@mark_known_issue("unprobed-defects")
def test_defect_in_administration_stops_at_its_canary(tmp_path):
    upgrade = {"defect": {"component": "api", "source": SOURCE}, "soak_s": 2}
    path, report_path = write_scenario(tmp_path, "smoke", upgrade=upgrade), tmp_path / "report.json"
    options = ("--directory", tmp_path / "lab", "--report", report_path)
    subprocess.run([*LAB_COMMAND, "run", path, *options], capture_output=True, check=False)
    violations = json.loads(report_path.read_text())["violations"]
    with expect_known_issue():
        assert not [item for item in violations if "reached 3 nodes" in item["detail"]]
