"""A host falls silent in the week before `finalize`; the operator removes it, and it rejoins."""

import json
import os
import signal
import time

import pytest

from tests.support.lab import run_lab_command, write_scenario

HOST = "host-2"
AGENTS = ("compute_agent", "network_agent", "storage_agent", "hypervisor")


def wait_until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


@pytest.mark.lab
def test_removed_host_is_fenced_when_it_wakes_and_rejoins_after_a_restart(tmp_path):
    options = ("--directory", tmp_path / "lab")

    def run_command(*arguments, expected_code=0):
        return run_lab_command("exec", *options, "--", *arguments, expected_code=expected_code)

    def get_json(*arguments):
        return json.loads(run_command("hitless", *arguments, "--json").stdout)

    def list_members():
        return [member for member in get_json("member", "list") if member["node"] == HOST]

    def get_inventory():
        return json.loads(run_lab_command("inventory", "--json", *options).stdout)

    def send_signal(number, components):
        for process in get_inventory()["processes"]:
            if process["node"] == HOST and process["component"] in components:
                os.kill(process["pid"], number)

    run_lab_command("up", write_scenario(tmp_path, "smoke"), *options)
    try:
        guests = get_inventory()["guests"]
        run_command("hitless", "apply", "--to", "2", "--soak", "0s", "--yes")
        wait_until(lambda: get_json("status")["state"] == "ready_to_finalize")
        refusal = run_command("hitless", "apply", "--to", "3", "--yes", expected_code=1)
        assert "finalize" in refusal.stderr

        send_signal(signal.SIGSTOP, (*AGENTS, "node_agent"))
        wait_until(lambda: not any(member["reachable"] for member in list_members()))
        assert len(list_members()) == len(AGENTS)  # Silence alone removes nothing.
        output = run_command("hitless", "host", "remove", HOST, "--yes").stdout
        own_guests = [guest for guest in guests if guest["host"] == HOST]
        assert own_guests
        assert all(guest["id"] in output for guest in own_guests)

        send_signal(signal.SIGCONT, (*AGENTS, "node_agent"))
        log_path = tmp_path / f"lab/nodes/{HOST}/logs/node_agent.log"
        wait_until(lambda: log_path.read_text().count("ERROR fenced") == len(AGENTS))
        assert list_members() == []
        assert HOST not in [host["name"] for host in get_json("host", "list")]

        send_signal(signal.SIGKILL, AGENTS)  # The node agent starts new incarnations.
        wait_until(lambda: sum(member["reachable"] for member in list_members()) == len(AGENTS))
        assert HOST in [host["name"] for host in get_json("host", "list")]
        run_command("hitless", "finalize", "--yes")
        wait_until(lambda: get_json("status")["state"] == "finalized")
        assert get_inventory()["guests"] == guests
        for guest in own_guests:
            run_command("ping", "-c1", "-w5", guest["address"])
    finally:
        run_lab_command("down", *options)
