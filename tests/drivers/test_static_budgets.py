"""A service of five members under the static driver keeps its quorum of three."""

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Budget, Policy
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.drivers import static_fleet
from tests.drivers.test_static import wait_for_state

pytestmark = pytest.mark.timeout(240)


@pytest.fixture(autouse=True)
def five_nodes(monkeypatch):
    monkeypatch.setattr(static_fleet, "NAMES", tuple(f"node-{index}" for index in range(5)))


async def test_a_rollback_with_a_dead_member_takes_one_node_at_a_time(fleet, orchestrator):
    budgets = (Budget("role=host", min_available=3),)
    await orchestrator.apply("2", Policy(2, soak_s=0, budgets=budgets), actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    await fleet.stop_node()
    await ManualOperations(orchestrator).defer_host(fleet.node, deferred=True, actor="test")
    maintenance_counts = []

    def count_maintenances(record):
        if isinstance(record, records.MaintenanceStarted):
            maintenance_counts.append(len(orchestrator.state.maintenances))

    with orchestrator.environment.recorder.watch_records(count_maintenances):
        await orchestrator.roll_back(Policy(2, soak_s=0), actor="test")
        await wait_for_state(orchestrator, "paused")
    assert maintenance_counts == [1, 1, 1, 1]
