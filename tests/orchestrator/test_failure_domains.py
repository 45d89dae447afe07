"""A role with `one_rack_at_a_time` never has nodes of two racks in maintenance."""

import dataclasses

import msgspec
import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from tests.orchestrator.harness import Cloud, on_virtual_loop


def create_cloud(reboot_ranges):
    fleet = {"racks": [{"count": 3, "host_count": 4}], "reboot_required_ranges": reboot_ranges}
    cloud = Cloud(host_count=12, upgrade={"max_hosts_in_maintenance": 6}, fleet=fleet)
    bundle = cloud.world.bundles["2"]
    roles = tuple(
        msgspec.structs.replace(role, one_rack_at_a_time=role.runs_guests)
        for role in bundle.manifest.roles
    )
    manifest = msgspec.structs.replace(bundle.manifest, format_version=3, roles=roles)
    cloud.world.bundles["2"] = dataclasses.replace(bundle, manifest=manifest)
    return cloud


def list_concurrent_racks(cloud):
    """Return the rack of each host in maintenance, after each start of one."""
    racks, snapshots = {}, []
    for record in cloud.list_records(records.MaintenanceStarted | records.MaintenanceEnded):
        if isinstance(record, records.MaintenanceEnded):
            racks.pop(record.node, None)
        elif record.runs_guests:
            racks[record.node] = record.rack
            snapshots.append(list(racks.values()))
    return snapshots


@pytest.mark.parametrize("reboot_ranges", [[], [[0, 11]], [[2, 9]]])
@on_virtual_loop
async def test_upgrade_and_rollback_change_several_hosts_of_one_rack(reboot_ranges):
    async with create_cloud(reboot_ranges) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.orchestrator.roll_back(Policy(6, soak_s=0), actor="test")
        await cloud.wait_for_state("rolled_back")
        snapshots = list_concurrent_racks(cloud)
        assert len(snapshots) >= 24
        assert all(len(set(racks)) == 1 for racks in snapshots)
        assert max(map(len, snapshots)) > 1


@on_virtual_loop
async def test_forecast_counts_one_rack_against_the_host_limit():
    async with create_cloud([]) as cloud:
        plan = await cloud.orchestrator.create_plan("2", Policy(6, soak_s=0, wave_ratios=()))
        assert (
            compute_forecast(ForecastInputs(plan, cloud.world.ledger.hosts)).effective_host_limit
            == 4
        )
