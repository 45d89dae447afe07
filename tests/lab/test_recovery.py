"""States of a running cloud that an upgrade or a rollback has to be able to leave."""

import asyncio
import contextlib
import json
import os
import signal
import time
import uuid
import zipfile
from pathlib import Path

import pytest

from hitless_lab.description import load_description
from hitless_lab.launcher.control import ControlRequest, LinkCut, send_request
from hitless_lab.launcher.lifecycle import add_host
from hitless_lab.scenario_faults import AddedHost
from tests.support.lab import run_lab_command, write_scenario

pytestmark = pytest.mark.lab
FLEET = {"host_count": 4, "host_classes": [{"count": 4, "memory_mib": 64}], "reboot_duration_s": 1}
EXIT_IF_CONDUCTOR = "import os, sys\nif 'conductor' in str(sys.orig_argv): os._exit(1)\n"


class Lab:
    def __init__(self, directory):
        self.directory = directory
        self._options = ("--directory", directory)

    def run_client(self, *arguments, expected_code=0):
        result = run_lab_command(
            "exec", *self._options, "--", *arguments, expected_code=expected_code
        )
        return result.stdout + result.stderr * bool(expected_code)

    def run_hitless(self, command, expected_code=0):
        return self.run_client("hitless", *command.split(), expected_code=expected_code)

    def get_json(self, command):
        return json.loads(self.run_hitless(f"{command} --json"))

    def list_processes(self, kind="processes", **fields):
        inventory = json.loads(run_lab_command("inventory", "--json", *self._options).stdout)
        return [item for item in inventory[kind] if fields.items() <= item.items()]

    def send_request(self, command, node, **fields):
        asyncio.run(send_request(self.directory, ControlRequest(command, (node,), **fields)))

    def call_admin_api(self, method, path, body=None):
        description = load_description(self.directory)
        arguments = ["curl", "--silent", "--fail-with-body", "--request", method]
        arguments += ["--header", f"Authorization: Bearer {description.admin_token}"]
        arguments += ["--header", f"Idempotency-Key: {uuid.uuid4()}"]
        arguments += ["--json", json.dumps(body)] if body else []
        return json.loads(self.run_client(*arguments, description.api_url + path))

    def get_kernel(self, node):
        [agent, *_] = self.list_processes(node=node, component="node_agent")
        return Path(f"/proc/{agent['pid']}/root/run/kernel").read_text().strip()

    def wait_until_current(self, release, *nodes):
        def is_current():
            status, members = self.get_json("status"), self.get_json("member list")
            return (
                {(item["release"], item["reachable"]) for item in members} == {(release, True)}
                and {item["node"] for item in members}.issuperset(nodes)
                and not (status["in_maintenance"] or status.get("pending_reboots"))
            )

        wait_until(is_current, describe=lambda: self.run_hitless("status"))
        assert self.get_json("status")["blockers"] == []

    def assert_guests_answer(self, guests):
        assert guests
        for guest in guests:
            self.run_client("ping", "-c1", "-w5", guest["address"])


def wait_until(condition, timeout_s=90, describe=str):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, describe()
        time.sleep(0.3)


@contextlib.contextmanager
def start_lab(tmp_path, **tables):
    lab = Lab(tmp_path / "lab")
    scenario_path = write_scenario(tmp_path, "smoke", **tables)
    run_lab_command("up", scenario_path, "--directory", lab.directory)
    try:
        yield lab
    finally:
        run_lab_command("down", "--directory", lab.directory)


def test_nodes_that_return_after_finalize_are_updated(tmp_path):
    with start_lab(tmp_path, fleet=FLEET | {"reboot_required_ranges": [[0, 0]]}) as lab:
        for node in ("control-2", "host-3"):
            lab.send_request("save_disk", node)
        # host-0 dies with its guests. host-1 is cut off, and its guests go on running.
        lab.send_request("power_off", "host-0")
        surviving_guests = lab.list_processes("guests", host="host-1")
        lab.send_request("cut_link", "host-1", cut=LinkCut("management"))
        for host in ("host-0", "host-1"):
            lab.run_hitless(f"host remove {host} --yes")
        lab.send_request("power_off", "host-2")  # Its guests are released, and no longer its own.
        lab.run_hitless("host remove host-2 --powered-off --yes")
        for release in ("2", "3"):
            lab.run_hitless(f"apply --to {release} --soak 0 --finalize --yes")
        assert "host-0" in lab.run_hitless("host defer --undo host-0", expected_code=3)

        lab.send_request("restore_link", "host-1", cut=LinkCut("management"))
        for node in ("control-2", "host-3"):
            lab.send_request("power_off", node)
            lab.send_request("replace_disk", node, disk="old")
            lab.send_request("power_on", node)
        for host in ("host-0", "host-2"):
            lab.send_request("power_on", host)
        asyncio.run(add_host(Path(lab.directory), AddedHost(64), 2))
        lab.wait_until_current("3", "control-2", *(f"host-{index}" for index in range(5)))

        assert {str(item["release"]) for item in lab.list_processes() if item["release"]} == {"3"}
        assert lab.get_kernel("host-0") == "3"
        assert lab.list_processes("guests", host="host-1") == surviving_guests
        lab.assert_guests_answer(surviving_guests)
        # Processes of the current release are fenced by a removal, and stay so until this command.
        lab.run_hitless("host remove host-1 --yes")
        lab.run_hitless("node update host-1")
        lab.wait_until_current("3", "host-1")
        assert lab.list_processes("guests", host="host-1") == surviving_guests
        assert [host["cordons"] for host in lab.get_json("host list")] == [[]] * 5
        lab.run_hitless("host drain host-1")
        lab.assert_guests_answer(surviving_guests)


def test_exited_and_pinned_guests_do_not_block_an_upgrade(tmp_path):
    with start_lab(tmp_path, fleet=FLEET | {"reboot_required_ranges": [[0, 1]]}) as lab:
        # One guest exits on a host that reboots, and one on a host that hands off.
        exited = [lab.list_processes("guests", host=host)[0] for host in ("host-0", "host-2")]
        for guest in exited:
            os.kill(guest["pid"], signal.SIGKILL)
        lab.send_request("reboot", "host-3")  # Its guests die.
        lost_count = len(exited) + 3

        def count_exited_guests():
            guests = lab.call_admin_api("GET", "/admin/guests")["items"]
            return sum(guest["status"] == "exited" for guest in guests)

        wait_until(lambda: count_exited_guests() == lost_count)
        lab.wait_until_current("1")

        pinned = lab.list_processes("guests", host="host-1")[0]
        path = f"/admin/guests/{pinned['id']}"
        assert lab.call_admin_api("PATCH", path, {"migratable": False})["migratable"] is False
        lab.run_hitless("apply --to 2 --soak 0 --finalize --yes", expected_code=3)
        [blocker] = lab.get_json("status")["blockers"]
        assert (blocker["reason"], blocker["subject"]) == ("guest_not_migratable", pinned["id"])
        lab.run_hitless("host postpone-reboot host-1")
        lab.run_hitless("wait --state finalized --timeout 60s")
        assert pinned in lab.list_processes("guests")
        assert lab.get_kernel("host-1") == "1"
        assert "host-1" in lab.run_hitless("status")
        assert pinned["id"] in lab.run_hitless("host reboot host-1", expected_code=3)

        lab.call_admin_api("PATCH", path, {"migratable": True})
        lab.run_hitless("host reboot host-1")
        assert [lab.get_kernel(host) for host in ("host-0", "host-1")] == ["2", "2"]
        lab.wait_until_current("2")
        lab.assert_guests_answer([pinned])


def test_conductors_that_fail_after_activation_are_rolled_back(tmp_path):
    with start_lab(tmp_path) as lab:
        guests = lab.list_processes("guests")
        lab.run_hitless("apply --to 2 --soak 0 --yes")
        for process in lab.list_processes(component="conductor"):
            # A module is added to its extracted code, so that every restart fails too.
            environment = Path(f"/proc/{process['pid']}/environ").read_text().split("\0")
            [search_path] = [item for item in environment if item.startswith("PYTHONPATH=")]
            archive_path = f"/proc/{process['pid']}/root{search_path.partition('=')[2]}"
            with zipfile.ZipFile(archive_path, "a") as archive:
                archive.writestr("sitecustomize.py", EXIT_IF_CONDUCTOR)
            os.kill(process["pid"], signal.SIGKILL)
        wait_until(lambda: lab.get_json("status")["blockers"])

        lab.run_hitless("rollback --yes --detach")
        lab.run_hitless("wait --state rolled_back --timeout 90s")
        lab.wait_until_current("1")
        assert lab.list_processes("guests") == guests
        lab.assert_guests_answer(guests)
