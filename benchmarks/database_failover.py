"""Times the failovers of three database members on this machine's disk, or counts needless ones."""

import asyncio
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from tests.failover.cluster import Cluster, run_isolated
from tests.failover.load import Load


async def measure_failovers(cluster, load, count):
    outages = []
    for _ in range(count):
        primary, *_ = await cluster.wait_until_healthy()
        await asyncio.sleep(5)
        lost_at = time.monotonic()
        await primary.cut_power()
        await asyncio.sleep(8)
        times = [moment for moment in load.list_commit_times() if moment > lost_at - 1]
        outages.append(max(b - a for a, b in itertools.pairwise([*times, time.monotonic()])))
        await primary.boot()
    print("write outages in s:", *(f"{outage:.2f}" for outage in sorted(outages)))
    print(f"median {statistics.median(outages):.2f} s")


async def count_failovers(cluster, load, duration_s):
    primary, *_ = await cluster.wait_until_healthy()
    epoch = (await cluster.agents.get_status(primary.name)).epoch
    command = ["timeout", str(duration_s), "sh", "-c", "while :; do :; done"]
    # Each in its own session, so that autogroup does not treat them as one task.
    loops = [subprocess.Popen(command, start_new_session=True) for _ in range(5 * os.cpu_count())]
    for loop in loops:
        await asyncio.to_thread(loop.wait)
    primary, *_ = await cluster.wait_until_healthy()
    print(
        f"epoch {epoch} before, and {(await cluster.agents.get_status(primary.name)).epoch} after"
    )
    print("suspicions:", sum(node.read_log().count("has failed: no") for node in cluster.nodes))
    latencies = sorted(item.ended_at - item.started_at for item in load.history if item.is_write)
    print(f"write latency: p50 {statistics.median(latencies):.3f} s, max {latencies[-1]:.3f} s")


async def run_benchmark(directory, rate_per_s, count, saturated_s):
    cluster = Cluster(directory, is_in_memory=False)
    await cluster.start()
    load = Load(cluster.database_config, 1, rate_per_s)
    await load.start()
    if saturated_s:
        await count_failovers(cluster, load, saturated_s)
    else:
        await measure_failovers(cluster, load, count)
    await cluster.wait_until_healthy()
    violations = await load.finish()
    print(len(load.list_commit_times()), "writes; violations:", violations[:5] or "none")
    return bool(violations)


@click.command(help=__doc__)
@click.option("--rate-per-s", default=500)
@click.option("--count", default=10, help="Power losses of the primary.")
@click.option("--saturated-s", default=0, help="Instead, run five busy loops a CPU for this long.")
@click.option("--directory", hidden=True)
def main(rate_per_s, count, saturated_s, directory):
    if directory:
        sys.exit(asyncio.run(run_benchmark(Path(directory), rate_per_s, count, saturated_s)))
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        arguments = (*sys.argv[1:], f"--directory={directory}")
        sys.exit(run_isolated("benchmarks.database_failover", *arguments).returncode)


if __name__ == "__main__":
    main()
