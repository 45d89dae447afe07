"""Simulates the drains that have a target, and prints one row for each.

Every case has the default soaks and no window. A run ends once each host that can return is
upgraded. `--slots` also prints where the time of the maintenance slots went, for each run.

"ratio" is the figure of the targets. It depends on which hosts the seed makes late, so "median
ratio" has the same schedule over all such draws, and "floor ratio" a schedule without any loss.
"""

import argparse
import bisect
import concurrent.futures
import functools
import heapq
import math
import statistics
import time
import tomllib
import unittest.mock
from pathlib import Path
from typing import NamedTuple

from hitless.orchestrator.model import records
from hitless_lab.faults.catalog import draw_reboot_delays_s
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import convert_scenario
from hitless_lab.simulator.bound import compute_drained_mib
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
DEADLINE_S = 24 * 3600
COLUMNS = ("hours", "ratio", "on-time ratio", "median ratio", "floor ratio", "migrated", "forecast")
FIGURE_NAMES = (*COLUMNS, "bound", "refused", "cpu_s")
FILL_RANGES = {85: [0.7, 0.95], 92: [0.85, 0.98], 96: [0.92, 1.0]}


class Case(NamedTuple):
    scenario: str
    target: str
    upgrade: dict | None = None  # Replaces keys of the scenario's [upgrade].
    fill_percent: int = 85
    has_faults: bool = True


def create_morrow_case(limit, fill_percent, target, **upgrade):
    return Case(
        "morrow-drain", target, {"max_hosts_in_maintenance": limit, **upgrade}, fill_percent
    )


CASES = {
    "limit-12": create_morrow_case(12, 85, "6.0 h"),
    "copy-ahead": create_morrow_case(12, 85, "3.6 h", copy_ahead_hosts=16),
    "limit-48": create_morrow_case(48, 85, "2.2 h"),
    "92-limit-12": create_morrow_case(12, 92, "7 h"),
    "92-limit-24": create_morrow_case(24, 92, "no worse"),
    "92-limit-48": create_morrow_case(48, 92, "no worse"),
    "96-limit-12": create_morrow_case(12, 96, "12 h"),
    "96-limit-48": create_morrow_case(48, 96, "no worse"),
    "96-reserve-1": create_morrow_case(12, 96, "", create_reserve_ratio=0.01),
    "faults": Case("morrow-drain-faults", "1.25 x"),
    "faults-ahead": Case("morrow-drain-faults", "", {"copy_ahead_hosts": 16}),
    "region": Case("region-drain", "1.25 x"),
    "region-ahead": Case("region-drain", "", {"copy_ahead_hosts": 50}),
    "region-healthy": Case("region-drain", "", has_faults=False),
}


# By feature: the attribute that turns it off, and its value then.
ABLATIONS = {
    "critical-chains": ("chains.CRITICAL_RATIO", 2),
    "final-search": ("chains.JobQueue.rank_next_jobs", lambda *_: []),
    "final-jobs": ("chains.JobQueue.choose_final_jobs", lambda *_: set()),
    "exchanges": ("admission._UNDERUSED_RATIO", 0),
    "stagger": ("admission._stagger_sizes", iter),
    "fragments": ("destinations._Draft._iterate_fragments", lambda *_: iter(())),
    "joins": ("destinations._Draft.merge_fragments", lambda *_: None),
    "large-blocks": ("fleet._LARGE_RESERVE_RATIO", 0),
    "early-starts": ("early_start.EarlyStarts.plan_start", lambda *_: None),
}


def build_scenario(case, seed):
    document = tomllib.loads((SCENARIO_DIRECTORY / f"{case.scenario}.toml").read_text())
    for size in document["guests"]["sizes"]:
        size["count"] = round(size["count"] * case.fill_percent / 85)
    document["fleet"]["host_fill_ratio_range"] = FILL_RANGES[case.fill_percent]
    document["upgrade"] |= {"window_s": DEADLINE_S, **(case.upgrade or {})}
    if case.fill_percent != 85:
        del document["expected"]["max_migrated_memory_ratio"]
    if not case.has_faults:
        del document["faults"], document["reboot_faults"]
        document["expected"] = {"min_first_attempt_success_ratio": 1.0}
    return convert_scenario(document | {"seed": seed, "deadline_s": DEADLINE_S})


def list_maintenances(journal):
    """Return the host, the start, the end of the last migration, and the end of each."""
    open_hosts, maintenances = {}, []
    for entry in journal:
        match entry.record:
            case records.MaintenanceStarted(node=node, runs_guests=True):
                open_hosts[node] = [entry.time, entry.time]
            case records.MigrationFinished(move) if move.source in open_hosts:
                open_hosts[move.source][1] = entry.time
            case records.SlotReleased(node) if node in open_hosts:
                maintenances.append((node, *open_hosts.pop(node), entry.time, "lost"))
            case records.SlotAcquired(node):
                open_hosts[node] = [entry.time, entry.time]
            case records.MaintenanceEnded(node, result) if node in open_hosts:
                maintenances.append((node, *open_hosts.pop(node), entry.time, result))
    return maintenances


def split_slot_time(scenario, layout, journal, on_time_hosts):
    """Return the seconds of one slot by use, up to the end of the last of `on_time_hosts`."""
    hosts = {host.name: host for host in layout.hosts}
    maintenances = list_maintenances(journal)
    limit, start_time = scenario.upgrade.max_hosts_in_maintenance, journal[0].time
    on_time = [item for item in maintenances if item[0] in on_time_hosts]
    first_time, end_time = min(item[1] for item in on_time), max(item[3] for item in on_time)
    last_start_time = max(item[1] for item in on_time)
    canary_end_time = min(item[3] for item in on_time)
    ramp_time = min((item[1] for item in on_time if item[1] > canary_end_time), default=end_time)

    def compute_empty_s(low, high):
        used_s = sum(max(min(item[3], high) - max(item[1], low), 0) for item in maintenances)
        return (high - low) * limit - used_s

    sizes_mib, sent_s, moved_s = {}, 0, 0
    for entry in journal:
        match entry.record:
            case records.MigrationStarted(move, memory_mib):
                sizes_mib[move.migration_id] = memory_mib
            case records.MigrationFinished(move, state, copied_mib):
                rate = hosts[move.source].migration_mib_per_s
                sent_s += copied_mib / rate
                moved_s += sizes_mib[move.migration_id] * (state == "completed") / rate
    drained_mib = compute_drained_mib(layout)
    initial_s = sum(mib / hosts[name].migration_mib_per_s for name, mib in drained_mib.items())
    reboot_s = sum(hosts[item[0]].reboot_duration_s for item in on_time if item[4] == "completed")
    totals_s = {
        "first copy": initial_s,
        "reboot": reboot_s,
        "before hosts": (first_time - start_time) * limit,
        "canary": compute_empty_s(first_time, ramp_time),
        "second moves": moved_s - initial_s,
        "resent": sent_s - moved_s,
        "idle link": sum(item[2] - item[1] for item in maintenances) - sent_s,
        "after copy": sum(max(min(i[3], end_time) - i[2], 0) for i in maintenances) - reboot_s,
        "empty": compute_empty_s(ramp_time, last_start_time),
        "tail": compute_empty_s(last_start_time, end_time),
    }
    uses_s = {use: round(total_s / limit) for use, total_s in totals_s.items()}
    for name, _, _, time_s, _ in on_time:
        uses_s[f"end of {hosts[name].pool}"] = round(time_s - start_time)
    return uses_s


def compute_median_end_s(scenario, end_times_s):
    """Return the median end of a schedule, over all draws of the hosts that return late."""
    faults, last_s = scenario.reboot_faults, max(end_times_s)
    if not faults.late_ratio:
        return last_s
    low_s, high_s = faults.late_range_s

    def is_likely_over(time_s):
        ratios = (min(max(high_s - time_s + s, 0) / (high_s - low_s), 1) for s in end_times_s)
        return math.prod(1 - faults.late_ratio * ratio for ratio in ratios) >= 0.5

    return bisect.bisect(range(int(last_s + high_s)), False, int(last_s), key=is_likely_over)


def list_reboot_ends_s(layout, journal):
    """Return when each host's reboot would have ended without a fault."""
    durations_s = {host.name: host.reboot_duration_s for host in layout.hosts}
    return [
        entry.time - journal[0].time + durations_s[entry.record.node]
        for entry in journal
        if isinstance(entry.record, records.ActionStarted) and entry.record.action == "reboot"
    ]


def list_lossless_ends_s(scenario, layout):
    """Return the hosts' ends, shortest first, if no slot or link ever idled or held a late host."""
    drained_mib, ends_s = compute_drained_mib(layout), []
    slots_s = [0.0] * scenario.upgrade.max_hosts_in_maintenance
    for duration_s in sorted(
        drained_mib[host.name] / host.migration_mib_per_s + host.reboot_duration_s
        for host in layout.hosts
        if host.reboot_required
    ):
        ends_s.append(slots_s[0] + duration_s)
        heapq.heapreplace(slots_s, ends_s[-1])
    return ends_s


def simulate_without(feature, name, seed):
    target, value = ABLATIONS[feature]
    with unittest.mock.patch(f"hitless.orchestrator.planning.drain.{target}", value):
        return simulate_case(name, seed)


def simulate_case(name, seed):
    scenario = build_scenario(CASES[name], seed)
    layout, cpu_start_s = expand_scenario(scenario), time.process_time()

    async def simulate():
        simulation = Simulation(scenario, layout)
        return await simulation.run(), simulation.world.journal

    report, journal = run_virtual(simulate())
    delays_s = {f"host-{index}": value for index, value in draw_reboot_delays_s(scenario).items()}
    eligible = {host.name for host in layout.hosts if delays_s.get(host.name, 0) is not None}
    end_times = {i[0]: i[3] for i in list_maintenances(journal) if i[4] == "completed"}
    on_time_hosts = eligible - delays_s.keys()
    on_time_s = max(end_times[n] for n in on_time_hosts & end_times.keys()) - journal[0].time
    duration_s = report.eligible_hosts_done_s if delays_s else report.makespan_s
    violations = [f"{item.promise}: {item.detail}" for item in report.violations]
    if missing := eligible - end_times.keys():
        violations.insert(0, f"{len(missing)} eligible hosts are not upgraded")
    median_s = compute_median_end_s(scenario, list_reboot_ends_s(layout, journal))
    floor_s = compute_median_end_s(scenario, list_lossless_ends_s(scenario, layout))
    return {
        "hours": duration_s / 3600,
        "bound": report.lower_bound_s / 3600,
        "ratio": (duration_s - report.soak_s) / report.lower_bound_s,
        "on-time ratio": (on_time_s - report.soak_s) / report.lower_bound_s,
        "median ratio": (median_s - report.soak_s) / report.lower_bound_s,
        "floor ratio": floor_s / report.lower_bound_s,
        "migrated": report.migrated_to_drained_memory_ratio,
        "forecast": report.extra.get("forecast_s", 0) / duration_s,
        "refused": report.extra["refused_create_count"],
        "cpu_s": time.process_time() - cpu_start_s,
        "violations": violations + report.invalid_reasons,
        "slots": split_slot_time(scenario, layout, journal, on_time_hosts),
    }


def format_range(values):
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def print_table(results):
    print("Simulated; median (range). A ratio is without soaks, to the bound.")
    print("case | target | bound |", " | ".join(COLUMNS), "| refused creates | failed runs")
    for name, runs in results.items():
        cells = [name, CASES[name].target, f"{statistics.median(r['bound'] for r in runs):.2f}"]
        cells += (format_range([run[column] for run in runs]) for column in COLUMNS)
        cells.append(str(sum(run["refused"] for run in runs)))
        cells.append(f"{sum(bool(run['violations']) for run in runs)} of {len(runs)}")
        print(" | ".join(cells))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=list(range(101, 111)))
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--slots", action="store_true")
    parser.add_argument("--without", choices=ABLATIONS, help="turn this feature of the planner off")
    options = parser.parse_args()
    simulate = simulate_case
    if options.without:
        simulate = functools.partial(simulate_without, options.without)
    results = {name: [] for name in options.cases}
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        futures = {  # The longest runs are the last cases, and start first.
            executor.submit(simulate, name, seed): (name, seed)
            for name in reversed(options.cases)
            for seed in options.seeds
        }
        for future in concurrent.futures.as_completed(futures):
            (name, seed), run = futures[future], future.result()
            results[name].append(run)
            figures = (f"{key} {value:.4g}" for key, value in run.items() if key in FIGURE_NAMES)
            summary = f"{name}, seed {seed}: {', '.join(figures)}"
            print(summary, *run["violations"][:2], sep="\n  ", flush=True)
            if options.slots:
                print(" ", ", ".join(f"{use} {value}" for use, value in run["slots"].items()))
    print_table(results)


if __name__ == "__main__":
    main()
