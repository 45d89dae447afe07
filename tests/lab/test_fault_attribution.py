"""Hosts and network nodes are switched at the same time, and only one role drops packets."""

import json
import time

import pytest

from hitless.orchestrator.control.node.gate import SWITCH_GATE_TIMEOUT_S
from tests.support.lab import run_lab_command, write_scenario
from tests.support.waiting import block_until


@pytest.mark.lab
@pytest.mark.parametrize("role", ["host", "network"])
def test_pause_names_the_node_that_drops_packets(tmp_path, role):
    options = ("--directory", tmp_path / "lab")
    fleet = {"network_node_count": 4, "host_count": 4}
    fleet["host_classes"] = [{"count": 4, "memory_mib": 48}]
    guests = {"sizes": [{"memory_mib": 4, "count": 32}]}
    upgrade = {"defect": "drops_packets" if role == "host" else "gateway_drops_everything"}
    path = write_scenario(
        tmp_path, "defective-hypervisor", fleet=fleet, guests=guests, upgrade=upgrade
    )

    def run_hitless(*arguments, expected_code=0):
        command = ("exec", *options, "--", "hitless", *arguments)
        return run_lab_command(*command, expected_code=expected_code).stdout

    def list_records(kind):
        records = (entry["record"] for entry in json.loads(run_hitless("history", "--json")))
        return [record for record in records if record["type"] == kind]

    def list_ends():
        return {record["node"]: record["result"] for record in list_records("maintenance_ended")}

    try:
        run_lab_command("up", path, *options)
        run_hitless("apply", "--to", "2", "--soak", "0s", "--yes", expected_code=3)
        block_until(lambda: "restored" in list_ends().values())
        time.sleep(SWITCH_GATE_TIMEOUT_S + 3)  # Until a gate of the other role has ended too.
        assert [record["node"] for record in list_records("node_failed")] == [f"{role}-0"]
        blockers = json.loads(run_hitless("status", "--json"))["blockers"]
        assert {item["subject"].partition("/")[0] for item in blockers} == {f"{role}-0"}
        assert {item["reason"] for item in blockers} == {"guest_probe_failed"}

        run_hitless("rollback", "--yes")
        assert json.loads(run_hitless("status", "--json"))["state"] == "rolled_back"
    finally:
        run_lab_command("down", *options)
