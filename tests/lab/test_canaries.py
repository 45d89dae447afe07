"""Defects that only a soak finds. `benchmarks/defects.py` runs the whole catalogue."""

import json

import pytest

from tests.support.lab import run_lab_command, run_scenario_file, write_scenario

pytestmark = pytest.mark.lab


@pytest.mark.parametrize(
    ("defect", "expected_subject"),
    [("api_adds_100_ms", "control-0/api."), ("host_admits_denied_traffic", "host-0/rules.")],
)
def test_defect_stops_at_its_canary(tmp_path, defect, expected_subject):
    fleet = {"host_classes": [{"count": 5, "memory_mib": 48}]}
    path = write_scenario(tmp_path, "canary", fleet=fleet, upgrade={"defect": defect, "soak_s": 30})
    report = run_scenario_file(path, tmp_path)
    assert report["pauses"][0]["subject"].startswith(expected_subject)


def test_defect_of_migration_stops_at_its_canary(tmp_path):
    path = write_scenario(tmp_path, "canary-drain", upgrade={"soak_s": 3})
    assert run_scenario_file(path, tmp_path)["pauses"][0]["subject"].endswith("/guest.migration")


def test_checker_reports_a_defect_that_passes_its_canary(tmp_path):
    upgrade = {"defect": "conductor_leaks_memory", "soak_s": 0}
    path, report_path = write_scenario(tmp_path, "smoke", upgrade=upgrade), tmp_path / "report.json"
    options = ("--directory", tmp_path / "lab", "--report", report_path)
    run_lab_command("run", path, *options, expected_code=1)
    violations = json.loads(report_path.read_text())["violations"]
    details = " ".join(item["detail"] for item in violations if item["promise"] == "O6")
    for text in ("reached 3 nodes of role control", "ready to finalize", "was not restored"):
        assert text in details
