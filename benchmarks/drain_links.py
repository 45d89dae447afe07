"""Runs a scenario's drain with real processes, and prints how its slots and links were used.

Run as root, from the repository's root: python -m benchmarks.drain_links SCENARIO
"""

import argparse
import collections
import json
import mmap
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from benchmarks.drain_targets import list_maintenances
from hitless.orchestrator.model import records
from hitless_lab.checker.history import load_history
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import load_scenario
from hitless_lab.simulator.bound import compute_lower_bound_s
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation

TOUCH_PROCESS_COUNT = 16


class Span(NamedTuple):
    start_time: float
    end_time: float
    memory_mib: int
    copied_mib: float
    destination: str


def touch_memory(size_gib):
    mmap.mmap(-1, size_gib << 30, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE).close()


def list_spans(journal):
    """Return the migrations by source."""
    starts, spans = {}, collections.defaultdict(list)
    for entry in journal:
        match entry.record:
            case records.MigrationStarted(move, memory_mib):
                starts[move.migration_id] = (entry.time, memory_mib)
            case records.MigrationFinished(move, _, copied_mib):
                start_time, memory_mib = starts[move.migration_id]
                span = Span(start_time, entry.time, memory_mib, copied_mib, move.destination)
                spans[move.source].append(span)
    return spans


def compute_open_s(spans):
    """Return for how long at least one of `spans` was open."""
    open_s = covered_time = 0
    for span in sorted(spans):
        open_s += max(span.end_time - max(span.start_time, covered_time), 0)
        covered_time = max(covered_time, span.end_time)
    return open_s


def summarize_drain(scenario, layout, journal):
    """The times are those of one slot, and the last five add up to the makespan."""
    rates = {host.name: host.migration_mib_per_s for host in layout.hosts}
    maintenances, spans = list_maintenances(journal), list_spans(journal)
    limit = scenario.upgrade.max_hosts_in_maintenance
    first_time, last_time = min(m[1] for m in maintenances), max(m[3] for m in maintenances)
    sent_s = sum(span.copied_mib / rates[host] for host in spans for span in spans[host])
    open_s = sum(map(compute_open_s, spans.values()))
    drain_s = sum(drained_time - start_time for _, start_time, drained_time, *_ in maintenances)
    used_s = sum(end_time - start_time for _, start_time, _, end_time, _ in maintenances)
    durations_s = collections.defaultdict(list)
    for span in (span for host in spans for span in spans[host]):
        durations_s[span.memory_mib].append(span.end_time - span.start_time)
    return {
        "link_use": sent_s / open_s,
        "open_count": sum(map(sum, durations_s.values())) / open_s,
        "bound_s": compute_lower_bound_s(scenario, layout),
        "hosts_s": last_time - first_time,
        "sending_s": sent_s / limit,
        "idle_link_s": (open_s - sent_s) / limit,
        "no_migration_s": (drain_s - open_s) / limit,
        "rebooting_s": (used_s - drain_s) / limit,
        "empty_s": last_time - first_time - used_s / limit,
    } | {f"{size}_mib_s": statistics.median(durations_s[size]) for size in sorted(durations_s)}


def print_timeline(journal):
    spans = list_spans(journal)
    for host, start_time, drained_time, end_time, _ in list_maintenances(journal):
        times = (f"{time - journal[0].time:.1f}" for time in (start_time, drained_time, end_time))
        migrations = (
            f"{span.memory_mib}>{span.destination}"
            f"@{span.start_time - start_time:.2f}-{span.end_time - start_time:.2f}"
            for span in sorted(spans[host])
        )
        print(host, *times, *migrations)


def run_lab(path, directory):
    """Return the report and the journal."""
    report_path, lab = directory / "report.json", directory / "lab"
    command = [sys.executable, "-m", "hitless", "lab", "run", path, "--directory", lab]
    result = subprocess.run([*command, "--report", report_path], capture_output=True, text=True)
    if not report_path.exists():
        raise SystemExit(result.stdout + result.stderr)
    return json.loads(report_path.read_text()), load_history(lab).journal


async def simulate_drain(scenario, layout):
    simulation = Simulation(scenario, layout)
    await simulation.run()
    return simulation.world.journal


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--simulate", action="store_true", help="run it on the simulator instead")
    parser.add_argument("--timeline", action="store_true", help="list each host's migrations")
    parser.add_argument("--directory", type=Path, help="keep the lab's history and logs here")
    parser.add_argument(
        "--touch-gib",
        type=int,
        default=0,
        help="use this much memory first, since a virtual machine's first use of a page is slow",
    )
    options = parser.parse_args()
    scenario = load_scenario(options.scenario)
    layout = expand_scenario(scenario)
    if options.simulate:
        journal = run_virtual(simulate_drain(scenario, layout))
    else:
        if size_gib := options.touch_gib // TOUCH_PROCESS_COUNT:
            with ProcessPoolExecutor(TOUCH_PROCESS_COUNT) as executor:
                list(executor.map(touch_memory, [size_gib] * TOUCH_PROCESS_COUNT))
        with tempfile.TemporaryDirectory(prefix="hitless-links-", dir="/var/tmp") as directory:
            report, journal = run_lab(options.scenario, options.directory or Path(directory))
        print(
            f"{report['result']} in {report['makespan_s']:.1f} s;"
            f" longest pause {report['migration_pause_ms']['max']:.0f} ms;"
            f" {str(report['violations'][:1])[:200]}"
        )
    if options.timeline:
        print_timeline(journal)
    figures = summarize_drain(scenario, layout, journal)
    print(*(f"{name}={value:.2f}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
