import asyncio
import copy

import msgspec
import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.snapshots import encode_snapshot, load_snapshot
from hitless.orchestrator.model.state import JournalError, JournalState
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import set_loss


@on_virtual_loop
async def test_replay_of_the_stored_json_equals_the_leaders_state():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 2]]}) as cloud:
        await cloud.apply(soak_s=10)
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        replayed = JournalState()
        for entry in cloud.world.journal:
            apply_entry(
                replayed, msgspec.json.decode(msgspec.json.encode(entry), type=records.Entry)
            )
        assert replayed == cloud.orchestrator.state


@on_virtual_loop
async def test_entry_out_of_order_is_rejected_and_changes_nothing():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.orchestrator.state.maintenances)
        state = copy.deepcopy(cloud.orchestrator.state)
        [(node, maintenance)] = state.maintenances.items()
        for offset, record in [
            (2, records.StepStarted("activate")),
            (1, cloud.list_records(records.OperationStarted)[0]),
            (1, maintenance.start),
            (1, records.ActionStarted(node, "switch", "second", "2")),
            (1, records.ActionFinished(node, "switch", "unknown", "succeeded")),
            (1, records.MaintenanceEnded("host-0", "completed")),
        ]:
            with pytest.raises(JournalError):
                apply_entry(state, records.Entry(state.sequence + offset, 0, 1, record))
        assert state == cloud.orchestrator.state


@on_virtual_loop
async def test_replay_continues_from_a_snapshot_of_any_entry():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 2]]}) as cloud:
        manual = ManualOperations(cloud.orchestrator)
        set_loss(cloud, 0.02, "host")
        await cloud.apply(soak_s=60)
        await manual.postpone_reboot("host-1", actor="alice")
        await cloud.wait_for_state("paused")
        await asyncio.sleep(60)
        set_loss(cloud, 0, "host")
        cloud.world.order_checker.allow_repetition()
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")
        await manual.reboot_host("host-1", actor="alice")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        assert cloud.list_records(records.HarmFound) and cloud.list_records(records.JobStarted)
        replayed, loaded = JournalState(), JournalState()
        for entry in cloud.world.journal:
            apply_entry(replayed, entry)
            apply_entry(loaded, entry)
            load_snapshot(loaded, encode_snapshot(loaded))
            assert loaded == replayed
