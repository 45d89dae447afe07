"""A canary that gives no evidence does not clear its hardware class."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import set_loss


@pytest.mark.parametrize("command", ["defer", "remove"])
@on_virtual_loop
async def test_class_of_a_withdrawn_canary_gets_another(command):
    async with Cloud(upgrade={"max_hosts_in_maintenance": 4}) as cloud:
        first, second, *others = cloud.hosts[4:]
        for name in (first, second, *others):
            cloud.world.nodes[name].hardware_class = "other"
            set_loss(cloud, None if name == first else 0.02, name)
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("wave:1")
        manual = ManualOperations(cloud.orchestrator)
        if command == "defer":
            await manual.defer_host(first, deferred=True, actor=ACTOR)
        else:
            await manual.remove_host(first, powered_off=False, actor=ACTOR)
        await cloud.wait_until(lambda: cloud.list_records(records.HarmFound), interval_s=1)
        await asyncio.sleep(60)
        assert cloud.list_records(records.SoakFinished) == []
        assert cloud.list_changed_hosts() == [first]
