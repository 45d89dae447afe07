"""Simulates a mixed upgrade with random faults for each seed, and prints one JSON line for each.

Run it in two checkouts to compare their orchestrators. `deferrals` instead defers twenty of 400
hosts during a drain, one every 2.5 s, and counts what the other hosts do in the next ten minutes.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import json
import time
import tomllib
from pathlib import Path

from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import convert_scenario
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.node_api import SimulatedNodeApi
from hitless_lab.simulator.run import Simulation

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
ACTIONS = ["sigkill", "sigstop", "partition_control_network", "partition_network"]
request_counts = collections.Counter()
get_status = SimulatedNodeApi.get_status


async def count_request(api, node):
    request_counts[node] += 1
    return await get_status(api, node)


def create_simulation(name, seed, **tables):
    SimulatedNodeApi.get_status = count_request
    request_counts.clear()
    document = tomllib.loads((SCENARIO_DIRECTORY / f"{name}.toml").read_text())
    for table, values in tables.items():
        document[table] = document.get(table, {}) | values
    scenario = convert_scenario(document | {"name": name, "seed": seed, "deadline_s": 86400})
    return Simulation(scenario, expand_scenario(scenario))


def count_records(entries, record_type):
    return sum(isinstance(entry.record, record_type) for entry in entries)


async def simulate_faults(seed):
    faults = {"actions": ACTIONS, "duration_range_s": [1, 30]}
    simulation = create_simulation(
        "chaos-small", seed, random_faults=faults, fleet={"reboot_duration_s": 20}
    )
    report, entries = await simulation.run(), simulation.world.journal
    return {
        "state": report.final_state,
        "makespan_s": round(report.makespan_s, 1),
        "violations": [f"{v.promise} {v.detail}" for v in simulation.world.findings.violations],
        "pause_count": count_records(entries, records.Resumed),
        "migration_count": count_records(entries, records.MigrationStarted),
        "status_request_count": request_counts.total(),
    }


async def simulate_deferrals(seed, deferral_count):
    upgrade = {"soak_s": 0, "max_hosts_in_maintenance": 12}
    simulation = create_simulation("morrow-drain", seed, upgrade=upgrade)
    run, entries = asyncio.create_task(simulation.run()), simulation.world.journal
    orchestrator = simulation.leaders.current.orchestrator
    while not (orchestrator.state.operation and len(orchestrator.state.maintenances) >= 10):
        await asyncio.sleep(10)
    started = {e.record.node for e in entries if isinstance(e.record, records.MaintenanceStarted)}
    hosts = sorted(simulation.world.ledger.hosts.keys() - started)[-20:]
    entry_count = len(entries)
    request_counts.clear()
    for host in hosts[:deferral_count]:
        await ManualOperations(orchestrator).defer_host(host, deferred=True, actor="operator")
        await asyncio.sleep(2.5)
    await asyncio.sleep(2.5 * (20 - deferral_count))
    result = {
        "deferral_count": deferral_count,
        "started_in_50_s": count_records(entries[entry_count:], records.MigrationStarted),
        "status_requests_in_50_s": request_counts.total(),
    }
    await asyncio.sleep(550)
    result["started_in_600_s"] = count_records(entries[entry_count:], records.MigrationStarted)
    run.cancel()
    await simulation.leaders.stop()
    return result


def run_case(mode, seed):
    started_s = time.process_time()
    if mode == "faults":
        results = [run_virtual(simulate_faults(seed))]
    else:
        results = [run_virtual(simulate_deferrals(seed, count)) for count in (0, 20)]
    cpu_s = round(time.process_time() - started_s, 2)
    return [{"seed": seed, **result, "cpu_s": cpu_s} for result in results]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["faults", "deferrals"])
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=None)
    options = parser.parse_args()
    modes, seeds = [options.mode] * options.seed_count, range(options.seed_count)
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        for results in executor.map(run_case, modes, seeds):
            print(*map(json.dumps, results), sep="\n", flush=True)


if __name__ == "__main__":
    main()
