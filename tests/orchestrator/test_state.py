import copy

import msgspec
import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalError, JournalState
from tests.orchestrator.harness import Cloud, on_virtual_loop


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
