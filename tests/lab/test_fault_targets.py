import asyncio

import pytest

from hitless.server.api.messages import LeaderReply
from hitless_lab.description import LabNode
from hitless_lab.faults.events import EventTranslator, LabEvent
from hitless_lab.faults.node_faults import reset_connections
from hitless_lab.faults.targets import TargetResolver
from hitless_lab.scenario import load_scenario
from hitless_lab.scenario_faults import Fault, Target, Trigger
from tests.support.lab import SCENARIO_DIRECTORY, describe_scenario


class FakeOperator:
    def __init__(self):
        self.running_nodes = ["control-0", "control-1", "control-2"]

    async def get_leader(self):
        reply = LeaderReply(self.running_nodes[0], "", 1)
        await asyncio.sleep(0)  # The reply is in transit.
        return reply


class FakeDatabase:
    def __init__(self, primary):
        self.primary = primary

    async def fetch(self, sql):
        return [(self.primary.addresses["management"],)]


async def test_triggered_fault_keeps_the_database_roles_of_its_trigger(tmp_path):
    description = describe_scenario(load_scenario(SCENARIO_DIRECTORY / "crash.toml"), tmp_path)
    database = FakeDatabase(description.get_node("control-1"))
    resolver = TargetResolver(description, EventTranslator(), None, database)

    async def find_names(fault_id, role, trigger_id=None):
        trigger = Trigger("fault_started", fault=trigger_id)
        fault = Fault(fault_id, trigger, "power_loss", Target(database_role=role))
        return sorted(n.name for n in await resolver.find_nodes(fault, LabEvent(trigger.event)))

    assert await find_names("a", "standbys") == ["control-0", "control-2"]
    database.primary = description.get_node("control-2")
    assert await find_names("b", "primary", "a") == ["control-1"]
    assert await find_names("c", "second_standby", "b") == ["control-2"]
    assert await find_names("d", "second_standby") == ["control-1"]
    assert await find_names("e", "clone_source") == []


async def test_concurrent_faults_kill_successive_leaders(tmp_path):
    scenario, operator = load_scenario(SCENARIO_DIRECTORY / "crash.toml"), FakeOperator()
    description = describe_scenario(scenario, tmp_path)
    resolver = TargetResolver(description, EventTranslator(), operator, None)

    async def kill_leader(fault):
        (node,) = await resolver.find_nodes(fault, LabEvent(fault.when.event))
        operator.running_nodes.remove(node.name)

    await asyncio.gather(*map(kill_leader, scenario.faults[:2]))
    assert operator.running_nodes == ["control-2"]


async def test_node_without_power_has_no_connections_to_reset(tmp_path):
    node = LabNode("control-0", "control", str(tmp_path), {})
    await reset_connections(node, None)

    node.network_namespace.parent.mkdir(parents=True)
    node.network_namespace.touch()
    with pytest.raises(FileNotFoundError, match="net/tcp"):
        await reset_connections(node, None)
