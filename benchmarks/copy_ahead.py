"""Simulates morrow-drain.toml with copy ahead and with higher host limits, and prints their costs.

A case is LIMIT+AHEAD. Memory is *held* while tenants cannot use it: a reservation, or the free
memory of a cordoned host. The means cover the time from the first maintenance to the last.
"""

import argparse
import asyncio
import concurrent.futures
import statistics

from benchmarks.drain_targets import (
    build_scenario,
    create_morrow_case,
    format_range,
    list_maintenances,
)
from hitless.orchestrator.model import records
from hitless_lab.layout import expand_scenario
from hitless_lab.simulator.bound import compute_drained_mib
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation

SAMPLE_INTERVAL_S = 20
TIB = 2**20


async def sample_fleet(world, samples):
    """Add the count of hosts that are off, and the held MiB."""
    while True:
        await asyncio.sleep(SAMPLE_INTERVAL_S)
        hosts = world.ledger.hosts.values()
        held_mib = sum(guest.memory_mib for host in hosts for guest in host.incoming)
        held_mib += sum(host.memory_mib - host.claimed_mib for host in hosts if host.cordons)
        if held_mib:
            samples.append((sum(not world.nodes[h.name].is_powered for h in hosts), held_mib))


def simulate_case(case, fill_percent, seed):
    limit, ahead_count = map(int, case.split("+"))
    scenario = build_scenario(
        create_morrow_case(limit, fill_percent, "", copy_ahead_hosts=ahead_count), seed
    )
    layout, samples = expand_scenario(scenario), []

    async def simulate():
        simulation = Simulation(scenario, layout)
        sampling = asyncio.create_task(sample_fleet(simulation.world, samples))
        report = await simulation.run()
        sampling.cancel()
        return report, simulation.world.journal

    report, journal = run_virtual(simulate())
    drains_s = [item[2] - item[1] for item in list_maintenances(journal)]
    return {
        "hours": report.makespan_s / 3600,
        "drain in slot, s": statistics.mean(drains_s),
        "hosts off": statistics.mean(count for count, _ in samples),
        "peak off": max(count for count, _ in samples),
        "held TiB": statistics.mean(mib for _, mib in samples) / TIB,
        "peak TiB": max(mib for _, mib in samples) / TIB,
        "sent": report.extra["sent_mib"] / sum(compute_drained_mib(layout).values()),
        "migrated": report.migrated_to_drained_memory_ratio,
        "dropped hosts": sum(isinstance(e.record, records.CopyAheadDropped) for e in journal),
        "refused creates": report.extra["refused_create_count"],
        "violations": len(report.violations),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["12+0", "12+12", "12+16", "22+0"])
    parser.add_argument("--fill", type=int, choices=(85, 92, 96), default=85)
    parser.add_argument("--seeds", type=int, nargs="+", default=list(range(101, 111)))
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        futures = {
            case: [executor.submit(simulate_case, case, options.fill, s) for s in options.seeds]
            for case in options.cases
        }
        print("Simulated; median (range). Sent and migrated are multiples of the guests' memory.")
        for index, case in enumerate(futures):
            runs = [future.result() for future in futures[case]]
            if not index:
                print("case", *runs[0], sep=" | ")
            cells = (format_range([run[column] for run in runs]) for column in runs[0])
            print(case, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
