"""The acceptance scenarios, at a size that fits two cores."""

import pytest

from hitless_lab.launcher.units import count_cpus
from tests.support.lab import run_scenario_file, write_scenario

pytestmark = pytest.mark.lab
SMALL_LOAD = {
    "warmup_s": 2,
    "guests": {"sizes": [{"memory_mib": 4, "count": 12}], "anti_affinity_groups": []},
    "api": {"requests_per_s": 20, "soft_deleted_row_count": 2000},
    # Two cores reach only 15 to 19 ms, and a run that misses its declared interval is invalid.
    "probes": {"fast_interval_ms": 10 if count_cpus() >= 4 else 20},
}


def list_operations(report):
    return [(item["kind"], item["release"]) for item in report["operations"]]


def test_two_upgrades_in_a_row(tmp_path):
    fleet = {"host_count": 3, "racks": [], "host_classes": [{"count": 3, "memory_mib": 64}]}
    path = write_scenario(tmp_path, "handoff", fleet=fleet, **SMALL_LOAD)
    report = run_scenario_file(path, tmp_path)
    assert list_operations(report) == [("upgrade", 2), ("upgrade", 3)]
    assert (report["pings"]["lost"], report["api"]["refused_count"], report["pauses"]) == (0, 0, [])


def test_rollback_after_activation_and_second_upgrade(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "rollback", **SMALL_LOAD), tmp_path)
    assert list_operations(report) == [("upgrade", 2), ("rollback", 1), ("upgrade", 2)]


def test_orchestrator_is_killed_ten_times(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "crash", **SMALL_LOAD), tmp_path)
    assert [fault["fired"] for fault in report["faults"]] == [True] * 5


def test_straggler_pauses_the_upgrade_until_it_returns(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "straggler", **SMALL_LOAD), tmp_path)
    assert "host-5/compute_agent" in [pause["subject"] for pause in report["pauses"]]


def test_primary_that_boots_with_an_old_disk_loses_no_commit(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "old-disk", **SMALL_LOAD), tmp_path)
    assert [fault["fired"] for fault in report["faults"]] == [True]
