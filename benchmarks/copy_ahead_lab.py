"""Runs scenarios/copy-ahead.toml with real processes, once for each case LIMIT+AHEAD."""

import argparse
import concurrent.futures
import json
import statistics
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import tomli_w

from benchmarks.drain_targets import SCENARIO_DIRECTORY, list_maintenances
from hitless.orchestrator.model import records
from hitless_lab.checker.history import load_history


def run_case(case):
    limit, ahead_count = map(int, case.split("+"))
    document = tomllib.loads((SCENARIO_DIRECTORY / "copy-ahead.toml").read_text())
    document["upgrade"] |= {"max_hosts_in_maintenance": limit, "copy_ahead_hosts": ahead_count}
    with tempfile.TemporaryDirectory(prefix="hitless-ahead-", dir="/var/tmp") as directory:
        scenario_path, report_path, lab = (Path(directory, n) for n in ("a.toml", "a.json", "lab"))
        scenario_path.write_text(tomli_w.dumps(document))
        command = [sys.executable, "-m", "hitless", "lab", "run", scenario_path]
        subprocess.run([*command, "--directory", lab, "--report", report_path], capture_output=True)
        report, journal = json.loads(report_path.read_text()), load_history(lab).journal
    ends = (e.record for e in journal if isinstance(e.record, records.MigrationFinished))
    drain_s = statistics.median(item[2] - item[1] for item in list_maintenances(journal))
    return (
        f"{case}: {report['result']} in {report['makespan_s']:.1f} s; median drain {drain_s:.2f} s;"
        f" {sum(record.copied_mib for record in ends):.0f} MiB sent;"
        f" migrated {report['migrated_to_drained_memory_ratio']:.2f} times the memory;"
        f" longest pause {report['migration_pause_ms']['max']:.0f} ms;"
        f" {report['api']['refused_count']} refused; {report['violations'][:1]}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["1+0", "1+1", "2+0"])
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        for line in executor.map(run_case, options.cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
