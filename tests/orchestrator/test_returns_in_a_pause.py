"""A lost host that returns during a pause, or after the window, starts no change."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless_lab.simulator.node_api import SimulatedNodeApi
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import set_loss


def lose_switch_request(cloud, monkeypatch, host):
    """Stop all components of `host` just before its first switch request arrives."""
    switch = SimulatedNodeApi.switch

    async def stop_and_switch(nodes, node, *arguments, **options):
        if node == host:
            monkeypatch.setattr(SimulatedNodeApi, "switch", switch)
            for component in (*cloud.world.nodes[host].components, "node_agent"):
                cloud.stop_component(host, component)
        return await switch(nodes, node, *arguments, **options)

    monkeypatch.setattr(SimulatedNodeApi, "switch", stop_and_switch)


@pytest.mark.parametrize("cause", ["harm", "operator", "window"])
@on_virtual_loop
async def test_returned_host_is_not_switched_in_a_pause(cause, monkeypatch):
    async with Cloud() as cloud:
        lose_switch_request(cloud, monkeypatch, host := "host-3")
        window_s = 260 if cause == "window" else 3600
        await cloud.apply(soak_s=20, ramp_s=300, max_deferred_hosts=1, window_s=window_s)
        await cloud.wait_until(lambda: cloud.list_records(records.SlotReleased), interval_s=1)
        if cause == "harm":
            set_loss(cloud, 0.05, "host")
        elif cause == "operator":
            await cloud.orchestrator.pause(actor=ACTOR)
        assert (await cloud.wait_for_state("paused")).needs_resume
        await asyncio.sleep(100)
        assert host not in cloud.list_changed_hosts()
        cloud.continue_components(host)
        await asyncio.sleep(60)
        assert host not in cloud.list_changed_hosts()
