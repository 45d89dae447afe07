"""One host of a copy stops answering. The other is drained, and the first later cleans up."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from hitless_lab.description import load_description
from hitless_lab.processes import list_processes
from tests.support.lab import run_lab_command, write_scenario
from tests.support.waiting import block_until

# A copy takes 8 s, in which the test stops one of its hosts.
SCENARIO = {
    "upgrade": {"copy_ahead_hosts": 0},
    "fleet": {
        "host_count": 3,
        "host_classes": [{"count": 3, "memory_mib": 128}],
        "reboot_required_ranges": [],
    },
    "guests": {"sizes": [{"memory_mib": 32, "count": 1}], "named_guests": []},
    "migration": {"host_mib_per_s": 4},
    "churn": {"creates_per_minute": 0},
}
SERVICES = ("compute_agent", "network_agent", "storage_agent", "hypervisor", "node_agent")
TIMEOUT_S = 180


@pytest.mark.lab
def test_host_is_drained_while_its_peer_is_unreachable(tmp_path):
    options = ("--directory", tmp_path / "lab")

    def run_command(*arguments):
        return run_lab_command("exec", *options, "--", *arguments).stdout

    def list_guest_hosts():
        """Return the host of each of the guest's processes, the oldest first."""
        processes = [item for item in list_processes(lab) if item.guest_id == guest["id"]]
        return [item.node for item in sorted(processes, key=lambda item: item.start_ticks)]

    def get_host(name):
        hosts = json.loads(run_command("hitless", "host", "list", "--json"))
        return next(host for host in hosts if host["name"] == name)

    def signal_services(host, number):
        for process in list_processes(lab, host):
            if process.component in SERVICES:
                os.kill(process.pid, number)

    def start_drain():
        [source] = list_guest_hosts()
        drain = executor.submit(run_command, "hitless", "host", "drain", source)
        block_until(lambda: len(list_guest_hosts()) == 2, TIMEOUT_S)
        return drain, *list_guest_hosts()

    run_lab_command("up", write_scenario(tmp_path, "copy-ahead", **SCENARIO), *options)
    executor = ThreadPoolExecutor()
    try:
        lab = load_description(tmp_path / "lab")
        [guest] = json.loads(run_lab_command("inventory", "--json", *options).stdout)["guests"]

        drain, first_host, lost_host = start_drain()
        signal_services(lost_host, signal.SIGSTOP)
        drain.result(TIMEOUT_S)
        assert list_guest_hosts()[0] == lost_host  # Its copy, which never runs.
        signal_services(lost_host, signal.SIGCONT)
        block_until(lambda: len(list_guest_hosts()) == 1, TIMEOUT_S)
        assert list_guest_hosts()[0] not in (first_host, lost_host)
        run_command("ping", "-c1", "-w30", guest["address"])
        block_until(lambda: get_host(lost_host)["reachable"], TIMEOUT_S)

        drain, lost_host, destination = start_drain()
        signal_services(lost_host, signal.SIGSTOP)
        block_until(lambda: not get_host(destination)["claimed_mib"], TIMEOUT_S)
        assert list_guest_hosts() == [lost_host]
        run_command("hitless", "host", "drain", destination)
        run_command("hitless", "host", "uncordon", first_host)
        signal_services(lost_host, signal.SIGCONT)
        drain.exception(TIMEOUT_S)  # It may have ended, and named the unreachable host.
        block_until(lambda: get_host(lost_host)["reachable"], TIMEOUT_S)
        run_command("hitless", "host", "drain", lost_host)
        assert list_guest_hosts() == [first_host]
        run_command("ping", "-c1", "-w30", guest["address"])
    finally:
        run_lab_command("down", *options)
        executor.shutdown()
