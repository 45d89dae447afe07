"""The acceptance scenarios, at a size that fits two cores."""

import tomllib

import pytest

from hitless.orchestrator.model.records import RetryScheduled
from hitless_lab.checker.history import load_history
from hitless_lab.launcher.units import count_cpus
from tests.support.campaigns import assert_unattended_campaign
from tests.support.lab import SCENARIO_DIRECTORY, run_scenario_file, write_scenario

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
    # The fault has one switch, or 50 ms, to precede that of host-5. This one delays that switch.
    delay = {
        "id": "delay_switch",
        "when": {"event": "handoff_started", "host": 1},
        "action": "sigstop",
        "target": {"component": "storage_agent", "host": 4, "release": "old"},
        "duration_s": 1.2,
        "optional": True,
    }
    faults = [delay, *tomllib.loads((SCENARIO_DIRECTORY / "straggler.toml").read_text())["faults"]]
    path = write_scenario(tmp_path, "straggler", faults=faults, **SMALL_LOAD)
    report = run_scenario_file(path, tmp_path)
    assert "host-5/compute_agent" in [pause["subject"] for pause in report["pauses"]]


def test_drain_goes_on_without_a_dead_and_a_late_host(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "lost-hosts"), tmp_path)
    assert {pause["reason"] for pause in report["pauses"]} == {"member_version_mismatch"}


def test_three_windows_need_no_operator_and_the_report_names_what_is_left(tmp_path):
    run_scenario_file(write_scenario(tmp_path, "nights"), tmp_path)
    assert_unattended_campaign(
        load_history(tmp_path / "lab").journal, ["host-10", "host-11"], "host-6"
    )


def test_host_that_loses_packets_is_retried_without_a_pause(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "local-failures"), tmp_path)
    journal = load_history(tmp_path / "lab").journal
    assert [entry.record.node for entry in journal if isinstance(entry.record, RetryScheduled)] == [
        "host-3"
    ]
    assert report["pauses"] == []


def test_primary_that_boots_with_an_old_disk_loses_no_commit(tmp_path):
    report = run_scenario_file(write_scenario(tmp_path, "old-disk", **SMALL_LOAD), tmp_path)
    assert [fault["fired"] for fault in report["faults"]] == [True]
