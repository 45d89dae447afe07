"""The conformance suite's harnesses for the built-in, OpenStack and simulated clouds."""

import asyncio
import dataclasses
import json
import types

import msgspec

from hitless.orchestrator.driver import Move
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Manifest, Role, SchemaStep
from hitless.protocol.node_api import NodeUnreachableError, StepOutcome
from hitless.protocol.stored_processes import STORED_PROCESSES_QUERY
from hitless_cloud.compat import cap
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.driver import BuiltinDriver
from hitless_cloud.services.checks import CheckReply
from hitless_lab.layout import expand_scenario
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.session import Session
from hitless_lab.simulator.world import World
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from tests.control.test_releases import retire_old_release
from tests.drivers.static_fleet import MemorySchemaTable
from tests.support.control_plane import ADMIN_TOKEN, report_guest
from tests.support.releases import create_bundle
from tests.support.simulation import build_scenario

HOSTS = ("host-0", "host-1")


def change_manifest(bundle, **fields):
    return dataclasses.replace(bundle, manifest=msgspec.structs.replace(bundle.manifest, **fields))


def remove_undo_files(bundle):
    steps = (msgspec.structs.replace(step, undo_file="") for step in bundle.manifest.schema_steps)
    return change_manifest(bundle, schema_steps=tuple(steps))


class BuiltinHarness:
    """The real control services and schema, with scripted agents. It is also their `NodeApi`."""

    node = HOSTS[0]

    def __init__(self, cloud, database_config):
        self.bundle = create_bundle(2)
        self._cloud = cloud
        self._database_config = database_config
        self._links = {}
        self._old_api = None

    async def start(self, release=1):
        await self._cloud.start(release)
        self._links = {name: await self._cloud.add_node(name, release=release) for name in HOSTS}
        self._api = self._cloud.api

    async def create_driver(self, epoch):
        url = f"https://{self._api.control.api_listen}/health/database"
        tls = self._cloud.issue_certificate("server", "orchestrator")
        return BuiltinDriver(BuiltinConfig("builtin", self._database_config, url), self, tls)

    async def query(self, node, component, name, argument=b""):
        if node not in self._links:
            raise NodeUnreachableError(f"{node} is stopped")
        return msgspec.msgpack.encode([] if name == STORED_PROCESSES_QUERY else CheckReply(()))

    async def get_status(self, node):
        raise NodeUnreachableError(f"{node} has no node agent")

    async def upgrade_nodes(self):
        if self._old_api:
            await self._cloud.stop_service(self._old_api)
            return
        self._api = await self._cloud.start_api(2)
        conductor = await self._cloud.start_conductor(2)
        for name, link in self._links.items():
            await link.close()
            self._links[name] = await self._cloud.add_node(name, release=2, conductor=conductor)
        await retire_old_release(self._cloud)

    async def stop_node(self):
        await (link := self._links.pop(self.node)).close()
        await self._cloud.run_operation(cap.mark_exited, [link.registration.incarnation])

    async def count_expansions(self):
        sql = "SELECT count(*) FROM information_schema.columns WHERE column_name = 'label_key'"
        return await self._cloud.database.fetch_value(sql)

    def create_corrected_bundle(self):
        return create_bundle(2, release="2.0.1")

    def create_bundle_without_undo(self):
        return remove_undo_files(self.bundle)

    async def write_old_row(self):
        self._old_api = await self._cloud.start_api(1)
        self._cloud.admin = self._cloud.create_client(self._old_api, ADMIN_TOKEN)
        await self._cloud.create_server(label="key=value")

    async def count_old_rows(self):
        sql = "SELECT count(*) FROM servers WHERE label_key IS NULL"
        return await self._cloud.database.fetch_value(sql)

    async def is_cordoned(self):
        sql = "SELECT cordons <> '{}' FROM node_state WHERE name = $1"
        return await self._cloud.database.fetch_value(sql, self.node)

    async def create_move(self):
        return Move("move", await self._cloud.run_server(self._links[self.node]), *HOSTS)

    async def finish_migration(self, move):
        await self._report_statuses(move, [move.destination], "listening")
        await self._report_statuses(move, [move.source], "switched")
        await self._report_statuses(move, HOSTS, "finished")

    async def enable_copy_ahead(self):
        """The test has started this harness with release 6."""

    async def finish_first_round(self, move):
        await self._report_statuses(move, [move.destination, move.source], "listening")

    async def finish_abort(self, move):
        await self._report_statuses(move, [move.source], "aborted")
        await self._report_statuses(move, HOSTS, "finished")

    async def _report_statuses(self, move, hosts, status):
        for host in hosts:
            await report_guest(self._links[host], move.guest_id, "incoming", "move", status)


class OpenStackHarness:
    """The mock of Nova. It is also the `NodeApi` of nodes that apply each step ID once."""

    node = HOSTS[0]

    def __init__(self, nova, clouds_entry, directory, database_config):
        steps = (
            SchemaStep("sync", "expand", command=("true",), role="compute"),
            SchemaStep("convert", "migrate", command=("true",), role="compute"),
        )
        roles = (Role("compute", runs_guests=True),)
        self.bundle = Bundle(Manifest(1, "33", roles, (), ("32",), steps), "digest")
        path = directory / "clouds.yaml"
        path.write_text(json.dumps({"clouds": {"mock": clouds_entry}}))
        nodes = tuple(OpenStackNode(name, "compute", "") for name in HOSTS)
        self._config = OpenStackConfig("openstack", str(path), "mock", "32", nodes)
        self._nova = nova
        self._database_config = database_config
        self._releases = dict.fromkeys(HOSTS, "32")
        self._commands = {}  # By node and step ID.
        self._old_row_count = 0
        self.table = MemorySchemaTable()

    async def create_driver(self, epoch):
        return OpenStackDriver(self._config, self, self._database_config, lambda: self.table)

    async def get_status(self, node):
        if node not in self._releases:
            raise NodeUnreachableError(f"{node} is stopped")
        return types.SimpleNamespace(selected={"nova-compute": self._releases[node]})

    async def stage(self, node, bundle):
        pass

    async def run_command(self, node, step_id, release, name):
        if name == "convert" and (node, step_id) not in self._commands:
            self._old_row_count = 0
        self._commands[node, step_id] = name
        return StepOutcome("succeeded")

    async def upgrade_nodes(self):
        self._releases = dict.fromkeys(self._releases, "33")

    async def stop_node(self):
        del self._releases[self.node]
        self._nova.services[self.node]["state"] = "down"

    async def count_expansions(self):
        return list(self._commands.values()).count("sync")

    def create_corrected_bundle(self):
        return change_manifest(self.bundle, release="33.1")

    def create_bundle_without_undo(self):
        """`db sync` applies only what is missing, and `upgrade check` has to run again."""

    async def write_old_row(self):
        self._releases[self.node] = "32"
        self._old_row_count += 1

    async def count_old_rows(self):
        return self._old_row_count

    async def is_cordoned(self):
        return self._nova.services[self.node]["status"] == "disabled"

    async def create_move(self):
        return Move("move", self._nova.add_server(self.node).id, *HOSTS)

    async def finish_migration(self, move):
        server = self._nova.servers[move.guest_id]
        self._nova.arrive(server)
        self._nova.clean_up_source(server)


class SimulatorHarness:
    """Create it on a virtual loop."""

    node = HOSTS[0]

    def __init__(self):
        scenario = build_scenario(host_count=2, guests={"sizes": [{"memory_mib": 64, "count": 2}]})
        layout = expand_scenario(scenario)
        self._world = World(scenario, layout)
        self._guest_plan = next(guest for guest in layout.guests if guest.host == self.node)
        for guest in list(self._world.ledger.guests.values()):
            self._world.ledger.remove_guest(guest)
        self.bundle = self._world.bundles["2"]

    async def create_driver(self, epoch):
        return SimulatedDriver(Session(self._world))

    async def upgrade_nodes(self):
        for node in self._world.nodes.values():
            if node.is_powered:
                await node.stage("2", self.bundle.digest)
                await node.switch("upgrade", "2")

    async def stop_node(self):
        self._world.nodes[self.node].is_powered = False
        self._world.update_members(self._world.nodes[self.node])

    async def count_expansions(self):
        return sum(name == "expand_servers" for _, name in self._world.converted_row_counts)

    def create_corrected_bundle(self):
        for step in self.bundle.manifest.schema_steps:
            self._world.order_checker.add_schema_step("2.0.1", step.phase, step.name)
        return change_manifest(self.bundle, release="2.0.1")

    def create_bundle_without_undo(self):
        return remove_undo_files(self.bundle)

    async def write_old_row(self):
        """The simulated cloud has triggers, so only the initial rows need the backfill."""

    async def count_old_rows(self):
        converted_count = self._world.converted_row_counts.get(("2", "migrate_servers"), 0)
        return max(len(self._world.layout.guests) - converted_count, 0)

    async def is_cordoned(self):
        return bool(self._world.ledger.hosts[self.node].cordons)

    async def create_move(self):
        guest = self._world.ledger.add_guest(self._guest_plan, running=True)
        return Move("move", guest.view.guest_id, *HOSTS)

    async def finish_migration(self, move):
        """It completes as virtual time passes."""

    finish_abort = finish_migration

    async def enable_copy_ahead(self):
        """The simulated cloud can copy ahead at every version."""

    async def finish_first_round(self, move):
        await asyncio.sleep(60)
