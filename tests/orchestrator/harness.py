"""The production orchestrator on the simulator's fleet, whose checker watches every effect."""

import asyncio
import functools
import inspect

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import Scenario
from hitless_lab.simulator.leaders import Leaders
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.world import World

ACTOR = "alice"


def on_virtual_loop(test):
    @functools.wraps(test)
    def run(*arguments, **keywords):
        run_virtual(test(*arguments, **keywords))

    run.__signature__ = inspect.signature(test)
    del run.__wrapped__
    return run


def create_world(host_count=8, upgrade=None, fleet=None, guests=None):
    document = {
        "upgrade": upgrade or {},
        "fleet": {
            "control_node_count": 3,
            "network_node_count": 2,
            "host_count": host_count,
            "host_classes": [{"count": host_count, "memory_mib": 256}],
            "reboot_duration_s": 20,
            **(fleet or {}),
        },
        "guests": {"sizes": [{"memory_mib": 32, "count": 3 * host_count}], **(guests or {})},
    }
    scenario = msgspec.convert(document, Scenario)
    return World(scenario, expand_scenario(scenario))


class Cloud:
    def __init__(self, intercept=None, **options):
        self.world = create_world(**options)
        self.leaders = Leaders(self.world, create_planner, intercept)
        self.hosts = [host.name for host in self.world.layout.hosts]

    async def __aenter__(self):
        await self.orchestrator.wait_until_ready()
        return self

    async def __aexit__(self, *_):
        await self.leaders.stop()
        assert self.world.findings.violations == [], self.world.findings.violations

    @property
    def orchestrator(self):
        return self.leaders.current.orchestrator

    def get_status(self):
        return self.orchestrator.get_status()

    async def apply(self, release="2", **fields):
        limit = self.world.scenario.upgrade.max_hosts_in_maintenance
        policy = Policy(**{"soak_s": 0, "max_hosts_in_maintenance": limit, **fields})
        self.world.order_checker.allow_repetition()
        await self.leaders.call(lambda leader: leader.apply(release, policy, actor=ACTOR))

    async def roll_back(self):
        await self.leaders.call(lambda leader: leader.roll_back(Policy(soak_s=0), actor=ACTOR))

    async def resume(self, **changes):
        await self.leaders.call(lambda leader: leader.resume(actor=ACTOR, changes=changes))

    async def finalize(self):
        await self.leaders.call(lambda leader: leader.finalize(actor=ACTOR))

    async def wait_until(self, condition, timeout_s=3600, interval_s=0.01):
        deadline = asyncio.get_running_loop().time() + timeout_s
        while not condition():
            assert asyncio.get_running_loop().time() < deadline, self.get_status()
            await asyncio.sleep(interval_s)

    async def wait_for_state(self, state, timeout_s=3600):
        def is_reached():
            operation = self.orchestrator.state.operation
            return operation and operation.state == state

        await self.wait_until(is_reached, timeout_s, interval_s=0.25)
        await asyncio.sleep(0.05)  # For the journal's group commit.
        return self.get_status()

    async def wait_for_soak(self, name):
        await self.wait_until(lambda: name in self.get_status().soaks, interval_s=1)

    def list_records(self, record_type):
        return [item.record for item in self.world.journal if isinstance(item.record, record_type)]

    def list_changed_hosts(self, release="2"):
        return [name for name in self.hosts if self.world.nodes[name].release == release]

    def list_pause_reasons(self):
        return {
            item.reason for pause in self.list_records(records.Paused) for item in pause.blockers
        }

    def stop_component(self, node, component):
        self.world.nodes[node].stopped_components.append(component)
        self.world.update_members(self.world.nodes[node])

    def continue_components(self, node):
        self.world.nodes[node].stopped_components.clear()
        self.world.update_members(self.world.nodes[node])

    def assert_settled(self, release):
        assert {node.release for node in self.world.nodes.values()} == {release}
        assert {node.successor_release for node in self.world.nodes.values()} == {""}
        assert {self.world.nodes[n].booted_release for n in self.world.reboot_nodes} <= {release}
        assert self.world.version.cap == release
        assert not any(host.cordons for host in self.world.ledger.hosts.values())
        assert self.orchestrator.state.maintenances == {}
