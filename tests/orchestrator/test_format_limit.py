"""While hitless is upgraded, the journal stays readable by its previous version."""

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.state import JournalError
from tests.orchestrator.harness import Cloud, on_virtual_loop


@on_virtual_loop
async def test_newer_format_is_refused_until_the_operation_ends():
    async with Cloud() as cloud:
        recorder = cloud.orchestrator.environment.recorder
        version_2_record = records.RebootPending("host-0", "2")
        await recorder.record(records.ManualCommand(records.LIMIT_FORMAT, "1"))
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        with pytest.raises(JournalError, match="needs format version 2, but the limit is 1"):
            recorder.submit(version_2_record)
        await cloud.orchestrator.finalize(actor="operator")
        await cloud.wait_for_state("finalized")
        await recorder.record(version_2_record)
        assert records.get_format_version(cloud.world.journal[-1].record) == 2
