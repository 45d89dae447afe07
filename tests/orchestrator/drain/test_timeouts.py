"""The timeout of a migration that shows no progress, on the simulator."""

import asyncio

import pytest
from msgspec.structs import replace

from hitless.orchestrator.model import records
from hitless_lab.simulator.migrator import Migrator
from tests.support.simulation import build_scenario, list_records, run_passing_simulation


@pytest.mark.parametrize(("is_waiting", "aborted_count"), [(True, 0), (False, 1)])
def test_time_in_the_clouds_queue_does_not_count(monkeypatch, is_waiting, aborted_count):
    copy_memory, delays_s = Migrator._copy_memory, [1000]

    async def copy_after_delay(self, move, *arguments):
        if delays_s:
            running = self.unfinished[move.migration_id]
            self.unfinished[move.migration_id] = replace(running, is_waiting=is_waiting)
            await asyncio.sleep(delays_s.pop())
            self.unfinished[move.migration_id] = running
        return await copy_memory(self, move, *arguments)

    monkeypatch.setattr(Migrator, "_copy_memory", copy_after_delay)
    simulation, _ = run_passing_simulation(build_scenario())
    states = [item.state for item in list_records(simulation, records.MigrationFinished)]
    assert states.count("aborted") == aborted_count
