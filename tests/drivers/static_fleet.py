"""Real node agents on loopback, whose manifests' commands append to one file of events."""

import contextlib
import tempfile
from pathlib import Path

import msgspec

from hitless.drivers.discovery import DriverContext, load_driver_factory
from hitless.node.certificates import create_release_keys
from hitless.orchestrator.environment import NotFoundError
from tests.node.conftest import NodeHarness

NAMES = ("node-0", "node-1")


class NodeRouter:
    """The `NodeApi` of one leader. Each node has a certificate authority of its own."""

    def __init__(self, agents, epoch):
        self._clients = {name: agent.create_client(epoch) for name, agent in agents.items()}

    def __getattr__(self, method):
        return lambda node, *arguments: getattr(self._clients[node], method)(node, *arguments)


class StaticFleet:
    """Also the conformance suite's harness."""

    node = NAMES[0]

    def __init__(self, directory, database_config):
        self.directory = directory
        self.inventory_path = directory / "inventory.toml"
        self.agents = {}
        self.bundles = {}
        self._database_config = database_config
        self._stopped_names = set()
        keys = create_release_keys()
        for name in NAMES:
            (directory / name).mkdir()
            self.agents[name] = NodeHarness(directory / name, name, keys)
        (directory / "events").touch()
        self.write_inventory(NAMES)
        self.add_bundle("1")
        self.bundle = self.add_bundle("2", upgrades_from=["1"])

    def add_bundle(self, release, scripts=(), **manifest_keys):
        """Each command logs its name, and then runs its entry in `scripts`."""

        def build_command(name):
            script = dict(scripts).get(name, "true")
            return [
                "sh",
                "-c",
                f"echo {{node}} {release} {name} >>{self.directory}/events; {script}",
            ]

        names = ["host.cordon", "host.drain", "host.uncordon", "host.check", "expand.undo"]
        component = {"command": ["sleep", "600"], "readiness_command": ["true"]}
        step = {"phase": "expand", "role": "host", "command": build_command("expand")}
        defaults = {
            "roles": [{"name": "host", "runs_guests": True}],
            "components": [component | {"name": "service", "roles": ["host"]}],
            "commands": [{"name": name, "command": build_command(name)} for name in names],
            "schema_steps": [step | {"name": "expand"}],
        }
        agent = self.agents[self.node]
        self.bundles[release] = agent.build_bundle(release, **defaults | manifest_keys)
        return self.bundles[release]

    def write_inventory(self, names, role="host"):
        nodes = [
            {"name": name, "role": role, "agent_address": self.agents[name].config.listen}
            for name in names
        ]
        self.inventory_path.write_bytes(msgspec.toml.encode({"nodes": nodes}))

    def list_events(self):
        return (self.directory / "events").read_text().splitlines()

    def get_bundle(self, release):
        if release not in self.bundles:
            raise NotFoundError(f"no bundle of release {release!r}")
        return self.bundles[release]

    async def create_driver(self, epoch):
        table = {"kind": "static", "inventory": str(self.inventory_path), "initial_release": "1"}
        nodes, tls = NodeRouter(self.agents, epoch), self.agents[self.node].config.tls
        context = DriverContext(nodes, self.get_bundle, self._database_config, tls)
        return load_driver_factory(table)(context)

    async def switch_node(self, name, release):
        agent = self.agents[name]
        agent.client = agent.create_client(max(client.epoch for client in agent.clients))
        assert (await agent.switch_to(self.bundles[release], release)).state == "succeeded"

    async def upgrade_nodes(self):
        for name in self.agents.keys() - self._stopped_names:
            await self.switch_node(name, "2")

    async def stop_node(self):
        self.agents[self.node].power_off()
        self._stopped_names.add(self.node)

    async def count_expansions(self):
        names = [event.split()[-1] for event in self.list_events()]
        return names.count("expand") - names.count("expand.undo")

    async def is_cordoned(self):
        events = [e for e in self.list_events() if e.startswith(self.node) and e.endswith("cordon")]
        return bool(events) and events[-1].endswith("host.cordon")


@contextlib.asynccontextmanager
async def run_static_fleet(database_config):
    # Not tmp_path, whose length can exceed the limit of a Unix socket's path.
    with tempfile.TemporaryDirectory(prefix="hitless-static-") as directory:
        fleet = StaticFleet(Path(directory), database_config)
        try:
            for agent in fleet.agents.values():
                await agent.start(fleet.bundles["1"])
            yield fleet
        finally:
            for agent in fleet.agents.values():
                for client in agent.clients:
                    client.close()
                if agent.process:
                    agent.power_off()
