"""How many migrations share a link, on the simulator."""

import asyncio

import pytest
from msgspec.structs import replace

from hitless_lab.simulator.migrator import Migrator
from tests.support.simulation import build_scenario, run_passing_simulation


# Each copy takes a quarter of the link, and each switched migration a sixteenth.
@pytest.mark.parametrize(("has_switched", "expected_count"), [(False, 4), (True, 13)])
def test_switched_migration_yields_most_of_its_rate(monkeypatch, has_switched, expected_count):
    copy_memory, running_counts = Migrator._copy_memory, []

    async def copy_and_wait_for_routes(self, move, copy):
        running_counts.append(len(self._copy_tasks))
        result = await copy_memory(self, move, copy)
        running = self.unfinished[move.migration_id]
        self.unfinished[move.migration_id] = replace(running, has_switched=has_switched)
        self._checker.observe_migration_end(copy.guest.plan)
        await asyncio.sleep(20)
        return result

    monkeypatch.setattr(Migrator, "_copy_memory", copy_and_wait_for_routes)
    guests = {"sizes": [{"memory_mib": 8, "count": 120}]}
    scenario = build_scenario(6, 256, guests=guests, upgrade={"max_hosts_in_maintenance": 1})
    run_passing_simulation(scenario)
    assert max(running_counts) == expected_count
