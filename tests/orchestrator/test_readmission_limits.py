"""A lost host that returns waits for the limits, like any other host."""

import asyncio

from hitless.orchestrator.model import records
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_failure_budget import fail_reboots


@on_virtual_loop
async def test_returned_host_waits_for_its_rack():
    fleet = {"reboot_required_ranges": [[0, 7]], "racks": [{"count": 1, "host_count": 8}]}
    upgrade = {"max_hosts_in_maintenance": 3, "max_hosts_in_maintenance_per_rack": 1}
    async with Cloud(fleet=fleet, upgrade=upgrade) as cloud:
        lost = fail_reboots(cloud, {3})
        await cloud.apply(max_deferred_hosts=1, max_hosts_in_maintenance_per_rack=1)
        await cloud.wait_until(lambda: cloud.list_records(records.SlotReleased), interval_s=1)
        await asyncio.sleep(3)
        cloud.world.nodes[lost[0]].can_boot.set()
        await asyncio.sleep(10)
        assert len(cloud.orchestrator.state.maintenances) == 2
        assert not (cloud.get_status().deferred_hosts or cloud.list_records(records.SlotAcquired))
        await cloud.wait_for_state("ready_to_finalize")
        cloud.assert_settled("2")
