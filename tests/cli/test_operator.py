"""An operator's session on a real cloud, through the `hitless` program only."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

SCENARIO = Path(__file__).parents[2] / "scenarios/smoke.toml"


class Lab:
    def __init__(self, directory):
        self._environment = os.environ | {"HITLESS_LAB_DIRECTORY": str(directory)}

    def run(self, *arguments, exit_code=0):
        result = subprocess.run(
            [sys.executable, "-m", "hitless", "lab", *map(str, arguments)],
            env=self._environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=180,
        )
        assert result.returncode == exit_code, result.stdout + result.stderr
        return result.stdout + (result.stderr if exit_code else "")

    def operate(self, command, exit_code=0):
        return self.run("exec", "--", "hitless", *command.split(), exit_code=exit_code)

    def signal_process(self, node, component, signal_number):
        processes = json.loads(self.run("inventory", "--json"))["processes"]
        for process in processes:  # The one that serves, and its idle successor.
            if (process["node"], process["component"]) == (node, component):
                os.kill(process["pid"], signal_number)

    def list_guest_pids(self):
        return {
            item["id"]: item["pid"]
            for item in json.loads(self.run("inventory", "--json"))["guests"]
        }


@pytest.fixture
def lab(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("lab"))
    lab.run("up", SCENARIO)
    yield lab
    lab.run("down")


@pytest.mark.lab
def test_saved_plan_straggler_rollback_and_finalize(lab, tmp_path):
    guest_pids = lab.list_guest_pids()
    assert "--yes" in lab.operate("apply --to 2", exit_code=2)
    assert "upgrades from ['2']" in lab.operate("check --to 3", exit_code=1)
    assert "Timeout" in lab.operate("wait --state running --timeout 1s", exit_code=4)

    plan_path = tmp_path / "plan.json"
    text = lab.operate(f"plan --to 2 --canary host-2 --soak 1h --out {plan_path}")
    assert "Plan: 8 to switch in place" in text
    edited = json.loads(plan_path.read_text())
    edited["policy"]["max_hosts_in_maintenance"] = 3
    (tmp_path / "edited.json").write_text(json.dumps(edited))
    assert "stale" in lab.operate(f"apply --plan {tmp_path}/edited.json", exit_code=1)
    lab.operate(f"apply --plan {plan_path} --detach")

    # The soak holds the upgrade before any change, whatever the machine's speed.
    while not json.loads(lab.operate("status --json"))["soak_end"]:
        pass
    hosts = json.loads(lab.operate("host list --json"))
    assert [host["state"] for host in hosts] == ["pending"] * 3
    lab.signal_process("host-0", "compute_agent", signal.SIGSTOP)
    assert "host-0/compute_agent" in lab.operate("wait --state paused --timeout 30s")
    lab.operate("set --soak 0")
    lab.signal_process("host-0", "compute_agent", signal.SIGCONT)
    lab.operate("wait --state ready_to_finalize --timeout 60s")
    nodes = [item["name"] for item in json.loads(lab.operate("report --json"))[0]["maintenances"]]
    assert next(name for name in nodes if name.startswith("host")) == "host-2"

    assert "rolled_back" in lab.operate("rollback --yes")
    assert {item["release"] for item in json.loads(lab.operate("member list --json"))} == {"1"}
    assert "window_closing" in lab.operate("apply --to 2 --soak 0 --window 0 --yes", exit_code=3)
    assert "resume --window" in lab.operate("resume", exit_code=1)
    lab.operate("resume --window 1h")
    lab.operate("wait --state ready_to_finalize --timeout 60s")
    assert "finalized" in lab.operate("finalize --yes")
    assert "is finalized" in lab.operate("rollback --yes", exit_code=1)

    commands = json.loads(lab.operate("history --all --commands --json"))
    assert [entry["record"]["type"] for entry in commands] == [
        "operation_started",
        "policy_changed",
        "operation_started",
        "operation_started",
        "policy_changed",
        "resumed",
        "finalize_requested",
    ]
    assert lab.list_guest_pids() == guest_pids


@pytest.mark.lab
def test_node_check_names_a_guest_that_went_silent_after_a_switch(lab):
    assert "host-9" in lab.operate("node check host-9", exit_code=1)
    guest = json.loads(lab.run("inventory", "--json"))["guests"][0]
    host = guest["host"]
    lab.operate(f"node stage {host} --to 2")
    lab.operate(f"node switch {host} --to 2")

    drop_table = (
        "table ip test { chain deny { type filter hook forward priority 0; policy drop; }; }"
    )
    lab.run("exec", "--node", host, "--", "nft", drop_table)
    output = lab.operate(f"node check {host}", exit_code=3)
    assert "guest_probe_failed" in output
    assert guest["id"] in output
    lab.run("exec", "--node", host, "--", "nft", "delete table ip test")

    assert lab.operate(f"node check {host}") == f"{host} passes its checks.\n"
