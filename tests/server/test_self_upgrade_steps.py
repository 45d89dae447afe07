"""A new leader repeats a step while the node runs a defective node agent."""

import asyncio
from types import SimpleNamespace

import pytest

from hitless.orchestrator.driver import Member
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.gates import describe_unreachable
from hitless.protocol.installation import InstallationStatus
from hitless.protocol.node_api import NodeRefusedError, NodeStatus, StepOutcome
from hitless.server.leadership.self_upgrade import create_environment
from tests.orchestrator.harness import on_virtual_loop

FAILURE = StepOutcome("failed", "hitless", "no leader reached the new node agent")


class NodeAgent:
    """Refuses every call until `restored_at_s`."""

    def __init__(self, restored_at_s, outcome):
        self.restored_at_s = restored_at_s
        self.outcome = outcome

    async def get_status(self, node):
        if asyncio.get_running_loop().time() < self.restored_at_s:
            raise NodeRefusedError(f"{node} refused get_status: TypeError")
        return NodeStatus(node, "control", "boot", "session", {}, {}, ())

    async def get_installation(self, node):
        return InstallationStatus("1.0")

    async def observe(self, node, step_id):
        await self.get_status(node)
        return self.outcome

    cancel = observe

    async def switch_installation(self, node, step_id, release):
        await self.get_status(node)
        if self.outcome.state == "unknown":
            raise NodeRefusedError(f"{node} has no installation of {release}")


def create_nodes(restore_duration_s, outcome):
    agent = NodeAgent(asyncio.get_running_loop().time() + restore_duration_s, outcome)
    recorder = SimpleNamespace(state=JournalState())
    cloud = Environment(None, recorder, None, agent, {}, None, None, None, {"host-0": None})
    return create_environment(agent, cloud).nodes


@on_virtual_loop
async def test_repeated_switch_reports_the_outcome_of_the_restored_node():
    assert await create_nodes(60, FAILURE).switch("control-0", "step", "hitless-2.0") == FAILURE


@on_virtual_loop
async def test_cancel_reports_the_outcome_of_the_restored_node():
    assert await create_nodes(60, FAILURE).cancel("control-0", "step") == FAILURE


@on_virtual_loop
async def test_refusal_of_a_working_agent_keeps_its_cause():
    nodes = create_nodes(0, StepOutcome("unknown"))
    with pytest.raises(NodeRefusedError, match="has no installation of"):
        await nodes.switch("control-0", "step", "hitless-2.0")


@on_virtual_loop
async def test_adoption_of_a_host_reports_the_outcome_of_the_restored_node():
    """Before it repeats the switch of a host, a leader asks whether the step has started."""
    assert await create_nodes(60, FAILURE).observe("host-0", "step") == FAILURE


async def test_blocker_gives_no_cloud_service_a_release_of_hitless():
    async def list_members(*, unreachable_only):
        return [Member("host-0", "compute_agent", "", "4", reachable=False, acknowledged=True)]

    recorder, driver = (
        SimpleNamespace(state=JournalState()),
        SimpleNamespace(list_members=list_members),
    )
    cloud = Environment(None, recorder, driver, None, {}, None, None, None, {})
    [blocker] = describe_unreachable(await create_environment(None, cloud).driver.list_members())
    assert "hitless" not in blocker.detail
