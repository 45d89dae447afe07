"""Measures the CPU time that stages and disruption budgets add to a simulated upgrade.

python benchmarks/selection_cost.py HOST_COUNT switch|drain [CASE...]
"""

import asyncio
import sys
import time

import msgspec

from hitless.orchestrator.model.policy import Budget, Policy
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.runtime.host_rollback import roll_back_hosts
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import Scenario
from hitless_lab.simulator.leaders import Leaders
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.world import World

HOST_LIMIT = 40
CASES = {
    "none": Policy(),
    "rollback": Policy(),  # Also `host rollback` of a quarter of the hosts.
    "stages": Policy(stages=("per=rack",)),
    "role": Policy(budgets=(Budget("role=host", max_unavailable=HOST_LIMIT // 2),)),
    "racks": Policy(budgets=(Budget("per=rack", max_unavailable=1),)),
    "groups": Policy(budgets=(Budget("per=group", max_unavailable=1),)),
}


def create_world(host_count: int, *, reboots: bool) -> World:
    document = {
        "upgrade": {"max_hosts_in_maintenance": HOST_LIMIT},
        "fleet": {
            "control_node_count": 3,
            "network_node_count": 2,
            "host_count": host_count,
            "racks": [{"count": host_count // 40, "host_count": 40}],
            "host_classes": [{"count": host_count, "memory_mib": 512}],
            "reboot_required_ranges": [[0, host_count - 1]] * reboots,
            "reboot_duration_s": 20,
        },
        "guests": {
            "sizes": [{"memory_mib": 32, "count": 6 * host_count}],
            "anti_affinity_groups": [{"group_count": host_count, "member_count": 3}],
        },
    }
    scenario = msgspec.convert(document, Scenario)
    return World(scenario, expand_scenario(scenario))


async def measure_case(host_count: int, name: str, *, reboots: bool) -> None:
    world = create_world(host_count, reboots=reboots)
    leaders = Leaders(world, create_planner)
    policy = msgspec.structs.replace(CASES[name], max_hosts_in_maintenance=HOST_LIMIT, soak_s=0)
    started_s = time.process_time()
    await leaders.call(lambda leader: leader.apply("2", policy, actor="benchmark"))
    operation = leaders.current.orchestrator.state.operation
    assert operation is not None
    while operation.state == "running":
        await asyncio.sleep(1)
    if name == "rollback":
        hosts = [host.name for host in world.layout.hosts[: host_count // 4]]
        world.order_checker.allow_repetition()
        await leaders.call(
            lambda leader: roll_back_hosts(
                leader.environment, hosts, is_undo=False, actor="benchmark"
            )
        )
        while not operation.pause:
            await asyncio.sleep(1)
        assert len(operation.completed_hosts) == host_count - len(hosts)
    cpu_ms = 1000 * (time.process_time() - started_s) / host_count
    makespan_s = world.clock.get_time() - operation.started_at
    await leaders.stop()
    assert operation.is_ready != (name == "rollback")
    assert not world.findings.violations
    print(f"{name}: {cpu_ms:.1f} ms of CPU per host, {makespan_s:.0f} simulated s", flush=True)


if __name__ == "__main__":
    for case in sys.argv[3:] or CASES:
        run_virtual(measure_case(int(sys.argv[1]), case, reboots=sys.argv[2] == "drain"))
