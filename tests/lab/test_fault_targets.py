import asyncio

from hitless.lab.faults.events import EventTranslator, LabEvent
from hitless.lab.faults.targets import TargetResolver
from hitless.lab.launcher.configuration import describe_lab
from hitless.lab.launcher.credentials import create_credentials
from hitless.lab.layout import expand_scenario
from hitless.lab.scenario import load_scenario
from hitless.server.messages import LeaderReply
from tests.support.lab import SCENARIO_DIRECTORY


class FakeOperator:
    def __init__(self):
        self.running_nodes = ["control-0", "control-1", "control-2"]

    async def get_leader(self):
        reply = LeaderReply(self.running_nodes[0], "", 1)
        await asyncio.sleep(0)  # The reply is in transit.
        return reply


async def test_concurrent_faults_kill_successive_leaders(tmp_path):
    scenario, operator = load_scenario(SCENARIO_DIRECTORY / "crash.toml"), FakeOperator()
    layout = expand_scenario(scenario)
    description = describe_lab(scenario, layout, tmp_path, create_credentials(), (), 0)
    resolver = TargetResolver(description, EventTranslator(), operator, None)

    async def kill_leader(fault):
        (node,) = await resolver.find_nodes(fault, LabEvent(fault.when.event))
        operator.running_nodes.remove(node.name)

    await asyncio.gather(*map(kill_leader, scenario.faults[:2]))
    assert operator.running_nodes == ["control-2"]
