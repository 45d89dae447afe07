import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from hitless_lab.faults.catalog import list_faults
from hitless_lab.faults.events import EventTranslator, LabEvent
from hitless_lab.faults.schedule import FaultSchedule, Injection
from hitless_lab.scenario import ScenarioError, load_scenario
from hitless_lab.scenario_faults import Fault, RandomFaults, Trigger
from tests.support.lab import SCENARIO_DIRECTORY


async def run_schedule(faults, events):
    """Return the schedule, and what it did. A fault finds no target on host-9."""
    actions = []

    async def inject_fault(fault, event):
        async def heal():
            actions.append(f"heal {fault.id}")

        if event.node == "host-9":
            return None
        actions.append(f"{fault.id} {event.node}".strip())
        return Injection(event.node, heal=heal, duration_s=fault.duration_s)

    schedule = FaultSchedule(faults, EventTranslator(), inject_fault)
    for event in events:
        schedule.publish_event(event)
        while not schedule.is_idle:
            await asyncio.sleep(0)
    return schedule, actions


def list_handoffs(*indexes):
    return [LabEvent("handoff_started", f"host-{index}", "hypervisor") for index in indexes]


@pytest.mark.parametrize(
    ("trigger", "repeat_count", "expected_actions"),
    [
        (Trigger("handoff_started"), 1, ["a host-0"]),
        (Trigger("handoff_started", ordinal=3), 1, ["a host-1"]),
        (Trigger("handoff_started", host=2), 1, ["a host-2"]),
        (Trigger("handoff_started", component="api"), 1, []),
        (Trigger("handoff_started", operation="rollback"), 1, []),
        (Trigger("handoff_started"), 2, ["a host-0", "a host-1"]),
    ],
)
async def test_trigger_selects_events(trigger, repeat_count, expected_actions):
    fault = Fault("a", trigger, "sigkill", repeat_count=repeat_count)
    schedule, actions = await run_schedule([fault], list_handoffs(9, 0, 1, 2))
    assert actions == expected_actions
    assert schedule.list_unfired_required_ids() == ([] if expected_actions else ["a"])


async def test_ratio_fires_at_its_value():
    events = [LabEvent("hosts_done_ratio", f"host-{i}", value=(i + 1) / 4) for i in range(4)]
    fault = Fault("a", Trigger("hosts_done_ratio", 0.75), "sigkill")
    assert (await run_schedule([fault], events))[1] == ["a host-2"]


async def test_faults_chain_and_open_ended_ones_heal_last():
    first = Fault("a", Trigger("contract_ready"), "sigstop", duration_s=0, repeat_count=2)
    second = Fault("b", Trigger("fault_ended", fault="a", ordinal=2), "sigstop")
    schedule, actions = await run_schedule([first, second], [LabEvent("contract_ready")])
    await schedule.heal_remaining_faults()
    assert actions == ["a", "heal a", "a", "heal a", "b", "heal b"]


async def test_too_few_repetitions_count_as_not_fired():
    fault = Fault("a", Trigger("handoff_started"), "sigkill", repeat_count=3)
    optional = replace(fault, id="b", optional=True)
    schedule, _ = await run_schedule([fault, optional], list_handoffs(0, 1))
    assert schedule.list_unfired_required_ids() == ["a"]


def test_random_faults_follow_the_seed_and_overlap_on_control_nodes():
    scenario = load_scenario(SCENARIO_DIRECTORY / "chaos.toml")
    draws = [list_faults(replace(scenario, seed=seed)) for seed in range(200)]
    assert draws[0] == list_faults(replace(scenario, seed=0)) != draws[1]
    overlap_sizes = Counter()
    for faults in draws:
        overlap = [fault for fault in faults if fault.target.database_role]
        overlap_sizes[len({fault.target.database_role for fault in overlap})] += 1
        assert len(faults) == scenario.random_faults.count + len(overlap[1:])
        for fault in overlap[1:]:
            assert fault.when.fault == overlap[0].id
            assert fault.when.delay_s < overlap[0].duration_s
        control_faults = [fault for fault in faults if fault.target.network_node is None]
        assert sum(fault.disk != "intact" for fault in control_faults) <= 1
        assert len(faults) - len(control_faults) == 1
    assert overlap_sizes.keys() == {0, 2, 3} and min(overlap_sizes.values()) > 40
    with pytest.raises(ScenarioError, match="allow no fault"):
        list_faults(replace(scenario, random_faults=RandomFaults(1, ("add_host",))))
