"""While hitless is upgraded, the journal stays readable by its previous version."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.formats import FormatError, get_format_version, upgrade_record
from tests.orchestrator.harness import Cloud, on_virtual_loop


@on_virtual_loop
async def test_newer_format_is_refused_until_the_operation_ends():
    async with Cloud() as cloud:
        recorder = cloud.orchestrator.environment.recorder
        version_2_record = records.RebootPending("host-0", "2")
        await recorder.record(records.FormatLimited(1))
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        with pytest.raises(FormatError, match="needs format version 2, but the limit is 1"):
            recorder.submit(version_2_record)
        await cloud.orchestrator.finalize(actor="operator")
        await cloud.wait_for_state("finalized")
        await recorder.record(version_2_record)
        assert get_format_version(cloud.world.journal[-1].record) == 2


@pytest.mark.parametrize(
    ("record", "stored"),
    [
        (records.FormatLimited(2), ("limit journal format", "2")),
        (records.DriverStateRestored("static"), ("restore driver state", "static")),
        (records.RebootDropped("host-0", "2"), ("drop pending reboot", "host-0", "2")),
        (records.RollbackEnded("2"), ("end rollback", "2")),
        (records.RecoveryEnded("2", "digest"), ("end recovery", "2", "digest")),
    ],
)
@on_virtual_loop
async def test_typed_record_is_stored_as_version_2_under_that_limit(record, stored):
    async with Cloud() as cloud:
        recorder = cloud.orchestrator.environment.recorder
        await recorder.record(records.FormatLimited(2))
        await recorder.record(record)
        assert cloud.world.journal[-1].record == records.ManualCommand(*stored)
        assert upgrade_record(cloud.world.journal[-1].record) == record


@on_virtual_loop
async def test_new_leader_keeps_the_limit_through_a_pause_and_a_rollback():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 3]]}) as cloud:
        cloud.leaders.kill()  # The fleet becomes one that hitless 0.2.1 has led.
        await asyncio.sleep(1)
        limit = records.ManualCommand("limit journal format", "2")
        cloud.world.journal[:] = [records.Entry(1, 0, 1, limit)]
        for node in cloud.world.nodes.values():
            node.header = None
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 3)
        await cloud.orchestrator.pause(actor="operator")
        cloud.leaders.kill()
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        await cloud.wait_until(lambda: all(node.header for node in cloud.world.nodes.values()))
        *limited, last = (entry.record for entry in cloud.world.journal)
        assert max(map(get_format_version, limited)) <= 2
        assert isinstance(last, records.FleetRegistered)
