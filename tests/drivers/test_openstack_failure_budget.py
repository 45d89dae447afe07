"""A compute that is lost in its reboot, with the orchestrator, real node agents and Nova's mock."""

import asyncio
import contextlib
import json
import tempfile
from pathlib import Path

import msgspec
import pytest

from hitless.drivers.adapter import DriverAdapter
from hitless.node.certificates.issuance import create_authority, create_release_keys
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from tests.drivers.nova_mock import NovaMock
from tests.drivers.static_fleet import NodeRouter
from tests.node.conftest import NodeHarness
from tests.orchestrator.test_parts import MemoryJournal
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.timeout(180), pytest.mark.filterwarnings("ignore:::openstack.*")]
HOSTS = ("a", "b", "c", "d")
POLICY = Policy(soak_s=0, finalize=True, max_deferred_hosts=1)
REBOOT_TIMEOUT_S = 8


class Cloud:
    """The second host that reboots stays off, and is then `lost_host`."""

    def __init__(self, directory):
        self.nova = NovaMock(HOSTS)
        self.lost_host = None
        self.agents = {}
        self._directory = directory
        self._reboot_count = 0
        keys, authority = create_release_keys(), create_authority()
        for name in HOSTS:
            (directory / name).mkdir()
            agent = self.agents[name] = NodeHarness(directory / name, name, keys, authority)
            tls = agent.issue_certificate(name, "compute")
            agent.config = msgspec.structs.replace(agent.config, role="compute", tls=tls)
            (agent.directory / "node.toml").write_bytes(msgspec.toml.encode(agent.config))
            self.nova.add_server(name)
        reboot = {key: self._build_command(key) for key in ("install", "reboot", "verify", "undo")}
        reboot |= {"nodes": ["*"], "timeout_s": REBOOT_TIMEOUT_S}
        self.bundles = {
            "32": self._build_bundle("32"),
            "33": self._build_bundle("33", upgrades_from=["32"], reboot=reboot),
        }

    def _build_command(self, name):
        return ["touch", f"{self._directory}/{{node}}/{name}"]

    def _build_bundle(self, release, **keys):
        component = {"name": "nova-compute", "roles": ["compute"], "command": ["sleep", "600"]}
        contract = {"name": "contract", "phase": "contract", "role": "compute"}
        return self.agents[HOSTS[0]].build_bundle(
            release,
            roles=[{"name": "compute", "runs_guests": True}],
            components=[component | {"readiness_command": ["true"]}],
            commands=[{"name": n, "command": self._build_command(n)} for n in ("unpin", "reload")],
            schema_steps=[contract | {"command": self._build_command("contract")}],
            **keys,
        )

    def list_hosts_after(self, command):
        return [name for name in HOSTS if (self._directory / name / command).exists()]

    async def boot_host(self, name):
        (self._directory / name / "boot_id").write_text("boot-2\n")
        await self.agents[name].start()
        self.nova.services[name]["state"] = "up"

    async def run_hosts(self):
        while True:
            for server in self.nova.servers.values():
                if server.status == "MIGRATING":
                    with self.nova.lock:
                        self.nova.arrive(server)
                        self.nova.clean_up_source(server)
            for name in self.list_hosts_after("reboot"):
                (self._directory / name / "reboot").unlink()
                self.agents[name].power_off()
                self.nova.services[name]["state"] = "down"
                self._reboot_count += 1
                if self._reboot_count == 2:
                    self.lost_host = name
                else:
                    await self.boot_host(name)
            await asyncio.sleep(0.05)

    def assert_only_servers_have_allocations(self):
        hosts = {consumer_id: host for consumer_id, (host, _) in self.nova.allocations.items()}
        assert hosts == {server.id: server.host for server in self.nova.servers.values()}

    def list_disabled_hosts(self):
        return [name for name, item in self.nova.services.items() if item["status"] != "enabled"]


async def cancel_task(task):
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


@pytest.fixture
async def cloud(database_config, monkeypatch):
    """Every host but the lost one is upgraded."""

    async def find_no_problems(*arguments):
        return []  # The mock has no HAProxy.

    monkeypatch.setattr(OpenStackDriver, "find_release_problems", find_no_problems)
    async with contextlib.AsyncExitStack() as stack:
        # Not tmp_path, whose length can exceed the limit of a Unix socket's path.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="hitless-nova-")))
        cloud, path = Cloud(directory), directory / "clouds.yaml"
        path.write_text(json.dumps({"clouds": {"mock": stack.enter_context(cloud.nova.serve())}}))
        router = NodeRouter(cloud.agents, 1)
        for agent in cloud.agents.values():
            stack.callback(agent.power_off)
            for client in agent.clients:
                stack.callback(client.close)
        await asyncio.gather(*(item.start(cloud.bundles["32"]) for item in cloud.agents.values()))
        nodes = tuple(OpenStackNode(name, "compute", "") for name in HOSTS)
        config = OpenStackConfig("openstack", str(path), "mock", "32", nodes)
        cloud.driver = OpenStackDriver(
            config, router, database_config, lambda: cloud.leader.recovery
        )
        stack.push_async_callback(cloud.driver.close)
        (journal := MemoryJournal()).epoch = 1
        cloud.leader = Orchestrator(
            clock=SystemClock(),
            journal=journal,
            driver=DriverAdapter(cloud.driver),
            nodes=router,
            bundles=cloud.bundles,
            create_drain_planner=create_planner,
        )
        for coroutine in (cloud.run_hosts(), cloud.leader.run()):
            stack.push_async_callback(cancel_task, asyncio.create_task(coroutine))
        await cloud.leader.wait_until_ready()
        await cloud.leader.apply("33", POLICY, actor="alice")
        operation = cloud.leader.state.operation
        await wait_until(lambda: operation.pause and len(operation.completed_hosts) == 3, 90)
        yield cloud


async def wait_until_finalized(cloud, hosts):
    await wait_until(lambda: cloud.leader.state.operation.state == "finalized", 60)
    assert (await cloud.driver.get_version()).contracted == "33"
    assert (cloud.list_hosts_after("reload"), cloud.list_hosts_after("unpin")) == (hosts, [])
    assert len(cloud.list_hosts_after("contract")) == 1
    assert (list(cloud.nova.services), cloud.list_disabled_hosts()) == (hosts, [])
    cloud.assert_only_servers_have_allocations()


async def test_late_host_blocks_the_unpin_until_it_is_readmitted(cloud):
    host, state = cloud.lost_host, cloud.leader.state
    assert state.deferred_hosts == {host}
    assert [blocker.subject for blocker in state.operation.pause.blockers] == [host]
    assert (await cloud.driver.get_version()).cap == "32"
    assert not any(map(cloud.list_hosts_after, ("reload", "unpin", "contract")))
    assert cloud.list_disabled_hosts() == [host]
    assert host not in {server.host for server in cloud.nova.servers.values()}
    cloud.assert_only_servers_have_allocations()
    await cloud.boot_host(host)
    await wait_until_finalized(cloud, list(HOSTS))
    assert cloud.list_hosts_after("verify") == list(HOSTS)
    assert not state.deferred_hosts


async def test_removal_of_a_host_that_never_returns_deletes_its_records(cloud):
    await ManualOperations(cloud.leader).remove_host(
        cloud.lost_host, powered_off=True, actor="alice"
    )
    await wait_until_finalized(cloud, [name for name in HOSTS if name != cloud.lost_host])
    assert cloud.lost_host not in cloud.nova.inventories
    assert cloud.driver.get_saved_cordons(cloud.lost_host) == frozenset()
