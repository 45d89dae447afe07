"""Patch, minor and kernel-only releases, each rolled back once and then finalized."""

import itertools
import json

import pytest

from hitless_lab.launcher.units import count_cpus
from hitless_lab.scenario import ScenarioError, load_scenario
from tests.lab.test_runs import list_operations
from tests.support.lab import run_lab_command, run_scenario_file, write_scenario

SCENARIOS = pytest.mark.parametrize(
    ("name", "releases"),
    [("patch-release", [1, "2.0.1"]), ("same-format-releases", [2, "2.0.1", "2.1", "3"])],
)


def assert_each_release_was_rolled_back_once(report, releases):
    assert list_operations(report) == [
        operation
        for old, new in itertools.pairwise(releases)
        for operation in (("upgrade", new), ("rollback", old), ("upgrade", new))
    ]
    assert (report["final_state"], report["pauses"]) == ("finalized", [])
    assert bool(report["migrated_to_drained_memory_ratio"]) == ("3" in releases)


@pytest.mark.lab
@SCENARIOS
def test_named_releases_break_no_promise_under_load(tmp_path, name, releases):
    probes = {"fast_interval_ms": 10 if count_cpus() >= 4 else 20}
    report = run_scenario_file(write_scenario(tmp_path, name, probes=probes), tmp_path)
    assert_each_release_was_rolled_back_once(report, releases)


@SCENARIOS
def test_named_releases_are_simulated(tmp_path, name, releases):
    path = tmp_path / "report.json"
    run_lab_command("simulate", write_scenario(tmp_path, name), "--report", path)
    assert_each_release_was_rolled_back_once(json.loads(path.read_text()), releases)


@pytest.mark.parametrize(
    ("upgrade", "expected_message"),
    [
        ({"releases": [1, "2.0.1", "2.1"]}, "'2.1' has no entry in format_versions"),
        ({"releases": [1, "2.0.1", 4]}, r"format versions \[1, 2, 4\]"),
        ({"releases": [2, "2.0.1", "2"]}, "repeats a release"),
        ({"reboot_releases": ["2.1"]}, r"\['2.1'\] are not among releases"),
    ],
)
def test_invalid_releases_are_refused(tmp_path, upgrade, expected_message):
    with pytest.raises(ScenarioError, match=expected_message):
        load_scenario(write_scenario(tmp_path, "patch-release", upgrade=upgrade))
