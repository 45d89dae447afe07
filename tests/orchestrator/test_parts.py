"""A manifest's `services`, with the production orchestrator and two real node agents."""

import asyncio
import contextlib
import tempfile
from pathlib import Path

import pytest

from hitless.orchestrator.driver import Blocker, CloudVersion, Guarantees, Member, Node
from hitless.orchestrator.model import records
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.runtime.core import Orchestrator
from tests.node.conftest import NodeHarness
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timed  # The node agents' handoffs have 80 ms.

ACTOR = "alice"
NODES = ("node-0", "node-1")
ORDER = ("handed", "passed", "restarted")  # The components of the node harness.
STEPS = ["role:host/handed", "role:host/passed"]
POLICY = Policy(soak_s=0)


class MemoryJournal:
    epoch = 0

    def __init__(self):
        self.entries = []

    async def read(self, after_sequence=0):
        return self.entries[after_sequence:]

    async def append(self, entries):
        self.entries += (entry for entry in entries if entry.sequence > len(self.entries))


class NodeRouter:
    """Implements NodeApi, and records each change of a component's release."""

    def __init__(self, agents):
        self.changes = []
        self.selected = {name: dict.fromkeys(ORDER, "1") for name in agents}
        self._agents = agents

    def __getattr__(self, method):
        def call(node, *arguments, **options):
            return getattr(self._agents[node].client, method)(node, *arguments, **options)

        return call

    async def switch(self, node, *arguments, **options):
        outcome = await self._agents[node].client.switch(node, *arguments, **options)
        selected = (await self.get_status(node)).selected
        self.changes += sorted(selected.items() - self.selected[node].items())
        self.selected[node] = selected
        return outcome


class StaticDriver:
    """A cloud with no guests. `broken` is a component that fails on release 2."""

    guarantees = Guarantees(True)

    def __init__(self, router):
        self.broken = None
        self._router = router
        self._version = CloudVersion("1", "1", "1")

    def __getattr__(self, method):
        async def return_nothing(*arguments, **options):
            return {"list_hosts": {}}.get(method, [])

        return return_nothing

    def get_saved_cordons(self, node):
        return None

    async def list_nodes(self):
        return [Node(name, "host", "") for name in NODES]

    async def list_members(self, *, unreachable_only=False):
        return [
            Member(node, component, "", release, reachable=True, acknowledged=True)
            for node, selected in self._router.selected.items()
            for component, release in selected.items()
            if not unreachable_only
        ]

    async def get_version(self):
        return self._version

    async def set_cap(self, release):
        self._version = CloudVersion(release, release, "1")

    async def record_baseline(self, node):
        return b""

    async def check_node(self, node, baseline):
        is_broken = self._router.selected[node].get(self.broken) == "2"
        return [Blocker("step_failed", node, "the check fails")] * is_broken


class Cloud:
    def __init__(self, agents, bundles):
        self.router = NodeRouter(agents)
        self.driver = StaticDriver(self.router)
        self.journal = MemoryJournal()
        self._bundles = bundles

    @contextlib.asynccontextmanager
    async def run_leader(self):
        self.journal.epoch += 1
        leader = Orchestrator(
            clock=SystemClock(),
            journal=self.journal,
            driver=self.driver,
            nodes=self.router,
            bundles=self._bundles,
            create_drain_planner=create_planner,
        )
        task = asyncio.create_task(leader.run())
        await leader.wait_until_ready()
        try:
            yield leader
        finally:
            task.cancel()
            await asyncio.wait([task])


@contextlib.asynccontextmanager
async def start_cloud(boundary="commit_contract", steps=STEPS, **overrides):
    services = [{"name": "compute", "steps": steps, "first_irreversible_step": boundary}]
    with tempfile.TemporaryDirectory(prefix="hitless-") as directory:
        agents = {}
        for name in NODES:
            Path(directory, name).mkdir()
            keys = agents[NODES[0]].keys if agents else None
            agents[name] = NodeHarness(Path(directory, name), name, keys)
        build_bundle = agents[NODES[0]].build_bundle
        bundles = {
            "1": build_bundle("1"),
            "2": build_bundle(
                "2", format_version=2, upgrades_from=["1"], services=services, **overrides
            ),
        }
        await asyncio.gather(*(agent.start(bundles["1"]) for agent in agents.values()))
        try:
            yield Cloud(agents, bundles)
        finally:
            for agent in agents.values():
                agent.client.close()
                agent.power_off()


async def wait_for_state(leader, state):
    await wait_until(lambda: leader.state.operation.state == state, 60)


def list_changes(components, release):
    return [(name, release) for name in components for _ in NODES]


async def test_each_component_changes_on_all_nodes_before_the_next():
    async with start_cloud() as cloud, cloud.run_leader() as leader:
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
        await leader.roll_back(POLICY, actor=ACTOR)
        await wait_for_state(leader, "rolled_back")
        assert cloud.router.changes == list_changes(ORDER, "2") + list_changes(ORDER[::-1], "1")


async def test_each_step_changes_the_nodes_in_the_order_of_the_plan():
    async with start_cloud() as cloud, cloud.run_leader() as leader:
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
    entries = (entry.record for entry in cloud.journal.entries)
    nodes = [item.node for item in entries if isinstance(item, records.MaintenanceStarted)]
    assert nodes == [*NODES] * len(ORDER)


async def test_components_of_a_group_change_in_one_maintenance():
    groups = {"first": ORDER[:2]}
    async with (
        start_cloud(steps=["role:host/first"], component_groups=groups) as cloud,
        cloud.run_leader() as leader,
    ):
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
        group_changes = [(name, "2") for _ in NODES for name in ORDER[:2]]
        assert cloud.router.changes == group_changes + list_changes(ORDER[2:], "2")


async def test_platform_without_a_reboot_command_is_installed_verified_and_undone(tmp_path):
    actions = ("install", "verify", "undo", "verify_undo")
    reboot = {name: ["sh", "-c", f'echo {name} >>"$0"', str(tmp_path / "log")] for name in actions}
    async with (
        start_cloud(reboot=reboot | {"nodes": [NODES[0]], "reboot": []}) as cloud,
        cloud.run_leader() as leader,
    ):
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
        assert cloud.router.changes == list_changes(ORDER, "2")
        await leader.roll_back(POLICY, actor=ACTOR)
        await wait_for_state(leader, "rolled_back")
        assert cloud.router.changes[6:] == list_changes(ORDER[::-1], "1")
        assert tuple((tmp_path / "log").read_text().split()) == actions


async def test_rollback_ends_at_the_last_node_of_a_component():
    async with (
        start_cloud("last_node:host/handed") as cloud,
        cloud.run_leader() as leader,
    ):
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
        assert cloud.router.changes == [("handed", "2")]
        cloud.driver.broken = "passed"
        await leader.finalize(actor=ACTOR)
        await wait_for_state(leader, "paused")
        assert cloud.router.changes[:3] == [("handed", "2"), ("handed", "2"), ("passed", "2")]
        with pytest.raises(RefusedError, match="last_node:host/handed"):
            await leader.roll_back(POLICY, actor=ACTOR)


def is_rollback_suggested(leader):
    blockers = leader.get_status().blockers
    assert blockers
    return any("hitless rollback" in item.remedy for item in blockers)


@pytest.mark.parametrize(("component", "can_roll_back"), [("handed", True), ("passed", False)])
async def test_remedies_suggest_rollback_only_while_it_is_possible(component, can_roll_back):
    async with start_cloud("last_node:host/handed") as cloud:
        cloud.driver.broken = component
        async with cloud.run_leader() as leader:
            await leader.apply("2", Policy(soak_s=0, finalize=True), actor=ACTOR)
            await wait_for_state(leader, "paused")
            assert leader.get_status().can_roll_back == can_roll_back
            assert is_rollback_suggested(leader) == can_roll_back


@pytest.mark.parametrize("can_roll_back", [True, False])
async def test_remedy_for_a_lost_journal_suggests_rollback_only_while_it_is_possible(can_roll_back):
    async with start_cloud("last_node:host/handed") as cloud:
        cloud.driver.broken = "passed"
        async with cloud.run_leader() as leader:
            await leader.apply("2", Policy(soak_s=0, finalize=not can_roll_back), actor=ACTOR)
            await wait_for_state(leader, "ready_to_finalize" if can_roll_back else "paused")
        cloud.journal.entries.clear()
        async with cloud.run_leader() as leader:
            await wait_until(lambda: leader.state.operation and leader.get_status().blockers)
            assert leader.get_status().can_roll_back == can_roll_back
            assert is_rollback_suggested(leader) == can_roll_back


async def test_new_leader_adopts_the_switch_of_one_component():
    async with start_cloud() as cloud:
        async with cloud.run_leader() as leader:
            await leader.apply("2", POLICY, actor=ACTOR)
            while not any(
                isinstance(e.record, records.ActionStarted) for e in cloud.journal.entries
            ):
                await asyncio.sleep(0)
        async with cloud.run_leader() as leader:
            assert leader.state.maintenances
            await wait_for_state(leader, "ready_to_finalize")
        assert cloud.router.changes == list_changes(ORDER, "2")


async def test_failed_gate_restores_only_the_components_of_its_step():
    async with start_cloud() as cloud, cloud.run_leader() as leader:
        cloud.driver.broken = "restarted"
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "paused")
        await wait_until(lambda: not leader.state.maintenances, 60)
        restore = [("restarted", "2"), ("restarted", "1")]
        assert cloud.router.changes == list_changes(ORDER[:2], "2") + restore


async def test_upgrade_that_the_journal_has_lost_can_still_roll_back():
    async with start_cloud("last_node:host/handed") as cloud:
        async with cloud.run_leader() as leader:
            await leader.apply("2", POLICY, actor=ACTOR)
            await wait_for_state(leader, "ready_to_finalize")
        cloud.journal.entries.clear()
        async with cloud.run_leader() as leader:
            await wait_until(lambda: leader.state.operation)
            await leader.roll_back(POLICY, actor=ACTOR)
            await wait_for_state(leader, "rolled_back")
        assert cloud.router.changes == [("handed", "2"), ("handed", "1")]


async def test_rollback_ends_with_the_start_of_an_irreversible_step():
    async with start_cloud("role:host/passed") as cloud, cloud.run_leader() as leader:
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
        assert cloud.router.changes == list_changes(ORDER[:1], "2")
        assert leader.get_status().can_roll_back
        cloud.driver.broken = "passed"
        await leader.finalize(actor=ACTOR)
        await wait_for_state(leader, "paused")
        with pytest.raises(RefusedError, match="role:host/passed"):
            await leader.roll_back(POLICY, actor=ACTOR)


@pytest.mark.parametrize("can_roll_back", [True, False])
async def test_lost_journal_does_not_hide_an_irreversible_step(can_roll_back):
    async with start_cloud("role:host/passed") as cloud:
        cloud.driver.broken = "restarted"
        async with cloud.run_leader() as leader:
            await leader.apply("2", Policy(soak_s=0, finalize=not can_roll_back), actor=ACTOR)
            await wait_for_state(leader, "ready_to_finalize" if can_roll_back else "paused")
        cloud.journal.entries.clear()
        async with cloud.run_leader() as leader:
            await wait_until(lambda: leader.state.operation and leader.get_status().blockers)
            assert leader.get_status().can_roll_back == can_roll_back


async def test_hold_before_the_last_components_has_no_blocker():
    async with start_cloud(boundary=STEPS[-1]) as cloud, cloud.run_leader() as leader:
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
        await leader.executor.jobs._scanner._list_unconfirmed_nodes("1")  # As a scan does.
        assert leader.get_status().blockers == ()


async def test_hold_before_the_last_components_repairs_a_reverted_one(monkeypatch):
    monkeypatch.setattr("hitless.orchestrator.control.surveys._IDLE_LISTING_INTERVAL_S", 0.05)
    async with start_cloud(boundary=STEPS[-1]) as cloud, cloud.run_leader() as leader:
        await leader.apply("2", POLICY, actor=ACTOR)
        await wait_for_state(leader, "ready_to_finalize")
        await asyncio.sleep(0.2)
        expected = dict(cloud.router.selected["node-1"])
        others = tuple(name for name in ORDER if name != "handed")
        assert (await cloud.router.switch("node-1", "revert", "1", others)).state == "succeeded"
        await wait_until(lambda: cloud.router.selected["node-1"] == expected)
        assert leader.get_status().blockers == ()
