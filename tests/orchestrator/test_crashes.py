"""Kills the leader after each record of a small operation. The simulator's checker watches."""

import random

import pytest

from hitless.orchestrator.model import records
from hitless_lab.simulator.loop import run_virtual
from tests.orchestrator.harness import Cloud, on_virtual_loop

_PART_COUNT = 4  # So that the tests run in parallel.
_FLEETS = {
    "upgrade": {},
    "drain": {"reboot_required_ranges": [[0, 2]], "reboot_duration_s": 2},
    "rollback": {"reboot_required_ranges": [[0, 1]], "reboot_duration_s": 2},
}


async def run_operation(kind, crash_sequence):
    """Return the number of records. The leader dies once `crash_sequence` is committed."""
    generator = random.Random(f"{kind}-{crash_sequence}")
    fleet = {"control_node_count": 1, "network_node_count": 1, **_FLEETS[kind]}
    async with Cloud(host_count=4, fleet=fleet, upgrade={"max_hosts_in_maintenance": 2}) as cloud:
        journal, leader = cloud.world.journal, cloud.leaders.current

        def crash_leader(event):
            if isinstance(event, records.Entry) and event.sequence == crash_sequence:
                cloud.leaders.kill(takeover_s=generator.choice((0.01, 3, 30)))

        cloud.world.event_listeners.append(crash_leader)
        await cloud.apply(finalize=kind != "rollback")
        if kind == "rollback":
            await cloud.wait_for_state("ready_to_finalize")
            await cloud.roll_back()
        await cloud.wait_until(lambda: cloud.list_records(records.OperationFinished), 600, 0.5)
        await cloud.leaders.call(lambda leader: leader.wait_until_ready())
        cloud.assert_settled("1" if kind == "rollback" else "2")
        assert (cloud.leaders.current is not leader) == (0 < crash_sequence <= len(journal))
        assert cloud.list_records(records.Paused) == []
        boot_count = 2 if kind == "rollback" else 1
        assert {cloud.world.nodes[n].boot_count for n in cloud.world.reboot_nodes} <= {boot_count}
        return len(journal)


@pytest.mark.parametrize("part", range(_PART_COUNT))
@pytest.mark.parametrize("kind", _FLEETS)
def test_operation_ends_after_a_crash_at_every_record(kind, part):
    record_count = run_virtual(run_operation(kind, 0))
    assert record_count > 50
    for sequence in range(2 + part, record_count + 1, _PART_COUNT):  # The first precedes `apply`.
        run_virtual(run_operation(kind, sequence))


@on_virtual_loop
async def test_step_keeps_its_count_of_hosts_under_a_new_leader():
    def get_completed_count():
        return next(s.completed_count for s in cloud.get_status().steps if s.name == "role:host")

    async with Cloud(fleet={"reboot_required_ranges": [[0, 7]]}) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: get_completed_count() >= 5, interval_s=1)
        previous_leader = cloud.orchestrator
        cloud.leaders.kill()
        await cloud.wait_until(
            lambda: (
                cloud.orchestrator is not previous_leader and cloud.orchestrator.state.operation
            ),
            interval_s=0.001,
        )
        assert get_completed_count() >= 5
