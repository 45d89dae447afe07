"""A gate that fails through another node's fault neither fails nor restores its own node."""

import asyncio

import pytest

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import Cloud, on_virtual_loop


@pytest.mark.parametrize(("role", "culprit"), [("network", "host-7"), ("host", "network-1")])
@on_virtual_loop
async def test_gate_waits_for_the_node_that_drops_packets(monkeypatch, role, culprit):
    blockers = [Blocker("guest_probe_failed", f"{culprit}/guest", "loses pings")]

    async def check_node(driver, node, baseline):
        return list(blockers) if node.startswith(role) else []

    monkeypatch.setattr(SimulatedDriver, "check_node", check_node)
    async with Cloud() as cloud:
        await cloud.apply()
        await asyncio.sleep(120)
        assert [item.subject for item in cloud.get_status().blockers] == [f"{culprit}/guest"]
        assert cloud.list_records(records.NodeFailed) == []
        blockers.clear()
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")
        results = {record.result for record in cloud.list_records(records.MaintenanceEnded)}
        assert results == {"completed"}
