"""Runs tests/failover/faults.py with many seeds. Each needs about two cores and a minute."""

import concurrent.futures
import functools
import json
import shutil
import statistics
import sys
import tempfile
from collections import Counter
from pathlib import Path

import click

from tests.failover.cluster import run_isolated


def run_seed(output_directory, seed):
    """The logs of a seed that fails stay in `output_directory`."""
    directory = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=output_directory))
    result = run_isolated("tests.failover.faults", directory, seed, capture_output=True)
    failure = {"seed": seed, "violations": [result.stderr[-900:]], "faults": []}
    report = failure if result.returncode else json.loads(result.stdout)
    if report["violations"]:
        (directory / "report.json").write_text(json.dumps(report, indent=1))
    else:
        shutil.rmtree(directory)
    print({key: value for key, value in report.items() if key != "faults"}, flush=True)
    return report


@click.command(help=__doc__)
@click.option("--first-seed", default=1)
@click.option("--count", default=200)
@click.option("--jobs", default=4)
@click.option("--output-directory", default=tempfile.gettempdir())
def main(first_seed, count, jobs, output_directory):
    with concurrent.futures.ThreadPoolExecutor(jobs) as pool:
        seeds = range(first_seed, first_seed + count)
        reports = list(pool.map(functools.partial(run_seed, output_directory), seeds))
    outages = [report["max_outage_s"] for report in reports if "max_outage_s" in report]
    failed_seeds = [report["seed"] for report in reports if report["violations"]]
    print("faults:", dict(Counter(item["kind"] for report in reports for item in report["faults"])))
    print("acknowledged writes:", sum(report.get("write_count", 0) for report in reports))
    print(f"longest outage of a seed: median {statistics.median(outages)} s, max {max(outages)} s")
    print("failed seeds:", failed_seeds or "none")
    sys.exit(bool(failed_seeds))


if __name__ == "__main__":
    main()
