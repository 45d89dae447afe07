"""Measures the orchestrator's CPU time and memory on simulated fleets of growing size.

The fleet is scenarios/morrow-drain.toml with every count multiplied. The CPU
time includes the simulated cloud, so it is an upper bound of the orchestrator's own.
"""

import argparse
import asyncio
import concurrent.futures
import resource
import time
from pathlib import Path

from msgspec.structs import replace

from hitless.orchestrator.planning.drain.planner import Planner
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from hitless_lab.layout import expand_scenario
from hitless_lab.report import summarize_values
from hitless_lab.scenario import Scenario, load_scenario
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation

SCENARIO = Path(__file__).parents[1] / "scenarios/morrow-drain.toml"


def scale_scenario(factor: int, case: str, host_limit: int) -> Scenario:
    def scale(items, field="count"):
        return tuple(replace(item, **{field: getattr(item, field) * factor}) for item in items)

    scenario = load_scenario(SCENARIO)
    fleet, guests, host_count = scenario.fleet, scenario.guests, scenario.fleet.host_count * factor
    fleet = replace(
        fleet,
        host_count=host_count,
        host_classes=scale(fleet.host_classes),
        racks=scale(fleet.racks),
        reboot_required_ranges=((0, host_count - 1),) if case == "drain" else (),
    )
    groups = scale(guests.anti_affinity_groups, "group_count")
    return replace(
        scenario,
        fleet=fleet,
        guests=replace(guests, sizes=scale(guests.sizes), anti_affinity_groups=groups),
        deadline_s=1e6,
        upgrade=replace(
            scenario.upgrade, soak_s=0, window_s=1e6, max_hosts_in_maintenance=host_limit
        ),
    )


class Stopwatch:
    """Adds up the CPU time of one coroutine's own steps, without the tasks that run between."""

    def __init__(self, coroutine, durations_ms):
        self.coroutine, self.durations_ms = coroutine, durations_ms

    def __await__(self):
        steps, elapsed_s, resume, value = self.coroutine.__await__(), 0.0, "send", None
        while True:
            started_at = time.process_time()
            try:
                awaited = getattr(steps, resume)(value)
            except StopIteration as result:
                self.durations_ms.append((elapsed_s + time.process_time() - started_at) * 1000)
                return result.value
            elapsed_s += time.process_time() - started_at
            try:
                resume, value = "send", (yield awaited)
            except asyncio.CancelledError as error:
                resume, value = "throw", error


def measure_fleet(factor: int, case: str, host_limit: int) -> str:
    scenario, replans_ms = scale_scenario(factor, case, host_limit), []
    layout = expand_scenario(scenario)

    class TimedPlanner(Planner):
        async def select_host(self, candidates, full_racks):
            return await Stopwatch(super().select_host(candidates, full_racks), replans_ms)

        async def reserve(self, host, scope):
            return await Stopwatch(super().reserve(host, scope), replans_ms)

    async def simulate() -> str:
        simulation = Simulation(scenario, layout, TimedPlanner)
        started_at = time.process_time()
        policy = replace(simulation.policy, window_s=8 * 3600)
        plan = await simulation.leaders.call(lambda item: item.create_plan("2", policy))
        compute_forecast(ForecastInputs(plan, simulation.world.ledger.hosts))
        plan_s = time.process_time() - started_at
        report = await simulation.run()
        host_ms = (time.process_time() - started_at - plan_s) * 1000 / report.host_count
        peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        text = (
            f"{case}, {report.host_count} hosts, {report.guest_count} guests, limit {host_limit}:"
            f" {report.result}, first plan {plan_s:.2f} s, {host_ms:.2f} ms a host,"
            f" peak {peak_mib:.0f} MiB"
        )
        if replans := summarize_values(replans_ms) if replans_ms else None:
            text += f", replan p50 {replans.p50} ms, p99 {replans.p99} ms, max {replans.max} ms"
            text += f", {report.makespan_s / report.lower_bound_s:.3f} of the bound"
        return text

    return run_virtual(simulate())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--factors", type=int, nargs="+", default=[1, 10])
    parser.add_argument("--cases", nargs="+", choices=["handoff", "drain"], default=["handoff"])
    parser.add_argument("--host-limit", type=int, help="default: 1 for handoff, 12 for drain")
    options = parser.parse_args()
    for case in options.cases:
        host_limit = options.host_limit or (12 if case == "drain" else 1)
        for factor in options.factors:
            with concurrent.futures.ProcessPoolExecutor(1) as executor:  # For its own peak memory.
                print(executor.submit(measure_fleet, factor, case, host_limit).result(), flush=True)


if __name__ == "__main__":
    main()
