"""Real node agents on loopback, whose commands append to a file of events."""

import contextlib
import tempfile
import uuid
from pathlib import Path

import msgspec

from hitless.drivers.discovery import DriverContext, load_driver_factory
from hitless.node.certificates.issuance import create_authority, create_release_keys
from hitless.orchestrator.model.errors import NotFoundError
from tests.node.conftest import NodeHarness

NAMES = ("node-0", "node-1")
REBOOT = {"nodes": ["*"]} | dict.fromkeys(("install", "reboot", "verify", "undo"), ("true",))


class NodeRouter:
    """The `NodeApi` of one leader."""

    def __init__(self, agents, epoch):
        self._clients = {name: agent.create_client(epoch) for name, agent in agents.items()}

    def __getattr__(self, method):
        return lambda node, *arguments: getattr(self._clients[node], method)(node, *arguments)


class MemorySchemaTable:
    is_writable, runs = True, None

    def list_runs(self):
        return self.runs

    async def save_runs(self, runs):
        self.runs = runs

    async def publish_runs(self):
        pass


class StaticFleet:
    """Also the conformance suite's harness."""

    node = NAMES[0]

    def __init__(self, directory, database_config, first_manifest_keys):
        self.directory = directory
        self.inventory_path = directory / "inventory.toml"
        self.driver_table = {
            "kind": "static",
            "inventory": str(self.inventory_path),
            "initial_release": "1",
        }
        self.guest_commands = None
        self.agents = {}
        self.bundles = {}
        self.schema_table = MemorySchemaTable()  # Without an orchestrator.
        self.operation_releases = ("1", "2")
        self.database_config = database_config
        self._stopped_names = set()
        self._migrate_count_at_write = None
        keys, authority = create_release_keys(), create_authority()
        for name in NAMES:
            (directory / name).mkdir()
            (directory / name / "events").touch()
            self.agents[name] = NodeHarness(directory / name, name, keys, authority)
        self.write_inventory(NAMES)
        self.add_bundle("1", **first_manifest_keys)
        self.bundle = self.add_bundle("2", upgrades_from=["1"])

    def add_bundle(self, release, scripts=(), omitted=(), has_migrate=False, **manifest_keys):
        """A command logs its name, and runs its entry in `scripts` or fails on `failing-NAME`."""

        def build_command(name):
            script = dict(scripts).get(name, f"[ ! -e failing-{name} ]")
            # A corrected release, such as "2.1", must keep the commands of its schema steps.
            label = release if "." in name else release.partition(".")[0]
            log = f"echo {label} {name} >>{{node}}/events"
            return ["sh", "-c", f"cd {self.directory}; {log}; {script}"]

        names = ["host.cordon", "host.drain", "host.uncordon", "host.check", "expand.undo"]
        names = [name for name in names if name not in omitted]
        component = {"command": ["sleep", "600"], "readiness_command": ["true"]}
        step = {"phase": "expand", "role": "host", "command": build_command("expand")}
        defaults = {
            "roles": [{"name": "host", "runs_guests": True}],
            "components": [component | {"name": "service", "roles": ["host"]}],
            "commands": [{"name": name, "command": build_command(name)} for name in names],
            "schema_steps": [step | {"name": "expand"}],
        }
        if has_migrate:
            migrate = {"phase": "migrate", "name": "migrate", "command": build_command("migrate")}
            defaults["schema_steps"].append(step | migrate)
        agent = self.agents[self.node]
        self.bundles[release] = agent.build_bundle(release, **defaults | manifest_keys)
        return self.bundles[release]

    def write_inventory(self, names, role="host"):
        nodes = [
            {"name": name, "role": role, "agent_address": self.agents[name].config.listen}
            for name in names
        ]
        guests = {"guests": self.guest_commands} if self.guest_commands else {}
        self.inventory_path.write_bytes(msgspec.toml.encode({"nodes": nodes} | guests))

    def list_events(self, name):
        return (self.directory / name / "events").read_text().splitlines()

    async def list_releases(self):
        statuses = [await agent.client.get_status(name) for name, agent in self.agents.items()]
        return [status.selected["service"] for status in statuses]

    def get_bundle(self, release):
        if release not in self.bundles:
            raise NotFoundError(f"no bundle of release {release!r}")
        return self.bundles[release]

    async def create_driver(self, epoch):
        nodes, tls = NodeRouter(self.agents, epoch), self.agents[self.node].config.tls
        context = DriverContext(
            nodes,
            self.get_bundle,
            self.database_config,
            tls,
            lambda: self.operation_releases,
            lambda: self.schema_table,
        )
        return load_driver_factory(self.driver_table)(context)

    async def switch_node(self, name, release):
        agent = self.agents[name]
        agent.client = agent.create_client(max(client.epoch for client in agent.clients))
        assert (await agent.switch_to(self.bundles[release], uuid.uuid4().hex)).state == "succeeded"

    async def upgrade_nodes(self):
        for name in self.agents.keys() - self._stopped_names:
            await self.switch_node(name, "2")

    async def stop_node(self):
        self.agents[self.node].power_off()
        self._stopped_names.add(self.node)

    async def count_expansions(self):
        return self.count_runs("expand") - self.count_runs("expand.undo")

    def create_corrected_bundle(self):
        return self.add_bundle("2.1", has_migrate=True, upgrades_from=["1", "2"])

    def create_bundle_without_undo(self):
        return self.add_bundle("2", omitted=["expand.undo"], upgrades_from=["1"])

    def count_runs(self, step):
        return sum(event.split()[-1] == step for name in NAMES for event in self.list_events(name))

    async def write_old_row(self):
        await self.switch_node(self.node, "1")
        self._migrate_count_at_write = self.count_runs("migrate")

    async def count_old_rows(self):
        return int(self.count_runs("migrate") == self._migrate_count_at_write)

    async def is_cordoned(self):
        events = [event for event in self.list_events(self.node) if event.endswith("cordon")]
        return bool(events) and events[-1].endswith("host.cordon")


@contextlib.asynccontextmanager
async def run_static_fleet(database_config, first_manifest_keys):
    # Not tmp_path, whose length can exceed the limit of a Unix socket's path.
    with tempfile.TemporaryDirectory(prefix="hitless-static-") as directory:
        fleet = StaticFleet(Path(directory), database_config, first_manifest_keys)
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
