"""Selectors, budgets, a host's rollback and an emergency patch, through the `hitless` program."""

import json

import pytest

from tests.cli.test_operator import Lab

SCENARIO = """
[upgrade]
releases = [1, 2, "2.0.1"]
format_versions = { "2.0.1" = 2 }
replaced_releases = [2]
reboot_releases = [2]

[fleet]
control_node_count = 3
network_node_count = 2
host_count = 4
racks = [{ count = 2, host_count = 2 }]
host_classes = [{ count = 4, memory_mib = 64 }]
reboot_required_ranges = [[0, 3]]
reboot_duration_s = 1

[guests]
sizes = [{ memory_mib = 4, count = 4 }]
anti_affinity_groups = [{ member_count = 2 }]
"""


@pytest.fixture
def lab(tmp_path_factory):
    (path := tmp_path_factory.mktemp("scenario") / "scenario.toml").write_text(SCENARIO)
    lab = Lab(tmp_path_factory.mktemp("lab"))
    lab.run("up", path)
    yield lab
    lab.run("down")


def list_reboots(lab):
    records = (entry["record"] for entry in json.loads(lab.operate("history --all --json")))
    return sorted(
        item["node"]
        for item in records
        if item["type"] == "action_started" and item["action"] == "reboot"
    )


def wait_for_blockers(lab, expected):
    """Return the status. The test's timeout bounds the loop."""
    while True:
        status = json.loads(lab.operate("status --json"))
        blockers = {(item["reason"], item["subject"]) for item in status["blockers"]}
        if blockers == expected and not status["in_maintenance"]:
            return status
        assert not status["needs_resume"], status["blockers"]


@pytest.mark.lab
def test_a_zone_is_upgraded_a_host_rolled_back_and_the_fleet_patched(lab):
    assert "no host has the label 'zone'" in lab.operate("host cordon -l zone=a", exit_code=1)
    assert "2 nodes" in lab.operate("host label -l rack=rack-0 --set zone=a")
    hosts = json.loads(lab.operate("host list -l zone!=a --json"))
    assert [host["name"] for host in hosts] == ["host-2", "host-3"]

    options = "--soak 0 --max-hosts-in-maintenance 2 --yes --detach"
    text = lab.operate(f"apply --to 2 --hosts zone=a --max-unavailable per=group:1 {options}")
    assert "Left for later" in text
    wait_for_blockers(lab, {("host_waiting", "host-2"), ("host_waiting", "host-3")})
    assert "not_selected: host-2, host-3" in lab.operate("status")
    lab.operate("host rollback host-1 --yes")
    wait_for_blockers(lab, {("host_waiting", f"host-{index}") for index in (1, 2, 3)})
    assert list_reboots(lab) == ["host-0", "host-1", "host-1"]

    lab.operate(f"apply --to 2.0.1 --postpone-reboots {options}")
    status = wait_for_blockers(lab, {("reboots_postponed", "role:host")})
    assert status["policy"]["budgets"] == [{"selector": "per=group", "max_unavailable": 1}]
    assert {item["release"] for item in json.loads(lab.operate("member list --json"))} == {"2.0.1"}
    assert list_reboots(lab) == ["host-0", "host-1", "host-1"]

    lab.operate("resume --allow-reboots --stage per=rack --min-available none")
    lab.operate("wait --state ready_to_finalize --timeout 150s")
    assert list_reboots(lab) == ["host-0", "host-1", "host-1", "host-1", "host-2", "host-3"]
    assert "finalized" in lab.operate("finalize --yes")
