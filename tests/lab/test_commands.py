import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from hitless_lab.description import LabError
from hitless_lab.launcher import preflight
from hitless_lab.launcher.configuration import describe_lab
from hitless_lab.launcher.control import get_supervisor_pid
from hitless_lab.launcher.credentials import create_credentials
from hitless_lab.launcher.logs import summarize_logs
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import load_scenario
from tests.support.lab import LAB_COMMAND, SCENARIO_DIRECTORY, run_lab_command, write_scenario
from tests.support.waiting import block_until

SMOKE_PATH = SCENARIO_DIRECTORY / "smoke.toml"
CURL = 'curl -fsS -H "Authorization: Bearer $CLOUD_API_TOKEN" "$CLOUD_API_URL/v1/servers"'


def list_machine_state():
    links = subprocess.run(["ip", "-o", "link"], capture_output=True, check=True).stdout
    return links, Path("/proc/self/mountinfo").read_text()


@pytest.mark.lab
def test_lab_serves_clients_restarts_units_and_leaves_nothing(tmp_path):
    scenario = write_scenario(tmp_path, "smoke", fleet={"control_node_count": 1})
    options = ("--directory", tmp_path / "a lab" / ("long" * 30))
    machine_state = list_machine_state()

    def get_inventory():
        return json.loads(run_lab_command("inventory", "--json", *options).stdout)

    def list_pids(component):
        return {p["pid"] for p in get_inventory()["processes"] if p["component"] == component}

    run_lab_command("up", scenario, *options)
    try:
        inventory = get_inventory()
        assert len(inventory["guests"]) == 12
        assert list_machine_state() == machine_state
        assert "already runs" in run_lab_command("up", scenario, *options, expected_code=1).stderr
        assert json.loads(run_lab_command("exec", *options, "--", "sh", "-c", CURL).stdout)["items"]
        run_lab_command("exec", *options, "--", "ping", "-c1", inventory["guests"][0]["address"])
        run_lab_command("exec", *options, "--", "sh", "-c", "exit 7", expected_code=7)
        assert not run_lab_command("exec", *options, "--", "ip", "route", "show", "default").stdout

        agent_pids, hypervisor_pids = list_pids("node_agent"), list_pids("hypervisor")
        for pid in agent_pids:
            os.kill(pid, signal.SIGKILL)
        block_until(
            lambda: len(list_pids("node_agent") - agent_pids) == len(agent_pids), timeout_s=60
        )
        assert list_pids("hypervisor") == hypervisor_pids
        assert get_inventory()["guests"] == inventory["guests"]
    finally:
        run_lab_command("down", *options)
    pids = [item["pid"] for item in inventory["guests"] + inventory["processes"]]
    assert not [pid for pid in pids if Path(f"/proc/{pid}").exists()]
    assert not options[1].exists()
    run_lab_command("down", *options)


@pytest.mark.lab
def test_killed_launcher_takes_its_lab_with_it(tmp_path):
    with subprocess.Popen([*LAB_COMMAND, "up", SMOKE_PATH, "--directory", tmp_path]) as launcher:
        block_until((tmp_path / "nodes/host-0/init").exists, timeout_s=60)
        launcher.kill()
    block_until(lambda: get_supervisor_pid(tmp_path) is None, timeout_s=60)


@pytest.mark.parametrize("arguments", [("up", SMOKE_PATH), ("down",)])
def test_directory_with_other_files_is_left_alone(tmp_path, arguments):
    (tmp_path / "notes").write_text("text")
    result = run_lab_command(*arguments, "--directory", tmp_path, expected_code=1)
    assert "neither empty nor a lab's directory" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["notes"]


def test_commands_name_a_missing_lab_or_scenario(tmp_path):
    result = run_lab_command("exec", "--directory", tmp_path, "true", expected_code=1)
    assert "no lab runs in" in result.stderr
    result = run_lab_command("run", tmp_path / "absent.toml", expected_code=1)
    assert "absent.toml: No such file" in result.stderr


def check_scenario(path, directory):
    scenario = load_scenario(path)
    layout = expand_scenario(scenario)
    description = describe_lab(scenario, layout, directory, create_credentials(), (), 0)
    preflight.check_machine(description, layout)


def test_preflight_names_missing_programs(tmp_path, monkeypatch):
    monkeypatch.setattr(preflight.shutil, "which", lambda name, **_: name != "nbdkit")
    with pytest.raises(LabError, match=r"nbdkit is missing \(Debian package nbdkit\)"):
        check_scenario(SMOKE_PATH, tmp_path)


def test_preflight_refuses_real_memory_sizes(tmp_path):
    with pytest.raises(LabError, match="lab simulate"):
        check_scenario(SCENARIO_DIRECTORY / "morrow-drain.toml", tmp_path)


def test_log_summary_shows_each_error_once(tmp_path):
    for node in ("host-0", "host-1"):
        (tmp_path / "nodes" / node / "logs").mkdir(parents=True)
        content = f"INFO started\nValueError: {node} failed\n"
        (tmp_path / "nodes" / node / "logs/node_agent.log").write_text(content)
    lines = summarize_logs(tmp_path).splitlines()[1:]
    assert lines == ["  nodes/host-0/logs/node_agent.log:2: ValueError: host-0 failed"]
