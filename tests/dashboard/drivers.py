"""Runs a server with a driver of an idle cloud: `python -m tests.dashboard.drivers CONFIG`."""

import asyncio
import sys
from pathlib import Path

import uvloop

from hitless.orchestrator.driver import CloudVersion, Guarantees, Member, Node
from hitless.placement.model import Guest, Host
from hitless.protocol.configuration import load_toml
from hitless.server.app import serve
from hitless.server.config import OperatorConfig

COMMAND = ("-m", __name__)
COMPONENTS = ("compute_agent", "hypervisor", "network_agent", "storage_agent")


class CoreDriver:
    """It has no optional capability."""

    guarantees = Guarantees(rollback_after_activation=True)

    def __init__(self, table):
        self._nodes = [Node(name, "web", "127.0.0.1:1") for name in table["nodes"]]

    async def list_nodes(self):
        return self._nodes

    async def get_version(self):
        return CloudVersion("7", "7", "7")

    async def fence(self, epoch):
        pass

    set_cap = commit_contract = check_node = None  # An idle server calls none of them.


class FleetDriver(CoreDriver):
    """The file `faults` lists unreachable nodes, or has "hang" or "fail" for the whole cloud."""

    def __init__(self, table):
        self._fault_path = Path(table["faults"])
        guests = tuple(Guest(f"guest-{index}", 1024) for index in range(22))
        hosts = (
            Host(f"host-{index}", f"rack-{index // 20}", "general", 32768, 22528, guests=guests)
            for index in range(table["host_count"])
        )
        self._hosts = {host.name: host for host in hosts}
        self._nodes = [
            *(Node(f"{role}-0", role, "127.0.0.1:1") for role in ("control", "network")),
            *(Node(host.name, "host", "127.0.0.1:1", host.rack) for host in self._hosts.values()),
        ]

    async def list_members(self, *, unreachable_only=False):
        while "hang" in (faults := self._fault_path.read_text().split()):
            await asyncio.sleep(0.05)
        if "fail" in faults:
            raise ConnectionError("the registry is down")
        return [
            Member(node.name, component, "1", "7", node.name not in faults, True)
            for node in self._nodes
            if node.name in faults or not unreachable_only
            for component in (COMPONENTS if node.role == "host" else ("agent",))
        ]

    async def list_removed_nodes(self):
        return []

    async def list_hosts(self, known_revisions):
        return {name: host for name, host in self._hosts.items() if name not in known_revisions}

    async def get_host(self, name):
        return self._hosts.get(name)

    remove_member = remove_host = cordon = uncordon = prepare_reboot = None


if __name__ == "__main__":
    config = load_toml(sys.argv[1], OperatorConfig).server
    driver_type = {"core": CoreDriver, "fleet": FleetDriver}[config.driver["kind"]]
    uvloop.run(serve(config, lambda _context: driver_type(config.driver)))
