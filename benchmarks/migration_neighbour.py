"""Measures how a migration delays another guest while the hypervisors' CPUs are busy.

    python -m benchmarks.migration_neighbour [--busy-loops 64] [--link-mib-per-s 0]

Both hypervisors and the busy loops share two CPUs; the guests and the probes have the others. One
guest migrates back and forth, so the probed guest's host is its source and its destination in turn.
"""

import argparse
import asyncio
import gc
import json
import os
import signal
import tempfile
import time
from pathlib import Path

from benchmarks.handoff_pause import occupy_cores, summarize
from hitless.cloud.config import HypervisorConfig
from hitless.lab.guest.build import build_guest
from tests.migration.clients import Load, connect
from tests.migration.cluster import run_cluster


async def measure(arguments, guest_path):
    gc.disable()  # A collection of the samples would delay the probes.
    cpus = tuple(sorted(os.sched_getaffinity(0)))
    config = HypervisorConfig((str(guest_path),), cpus=cpus[:2], guest_cpus=cpus[2:])
    os.sched_setaffinity(0, cpus[2:])
    async with run_cluster(guest_path, arguments.link_mib_per_s, config=config) as cluster:
        spec = await cluster.start_guest(arguments.memory_mib)
        neighbour = await cluster.start_guest()
        await connect(spec.address)
        statuses = []
        with occupy_cores(arguments.busy_loops, cpus[:2]):
            async with Load(neighbour.address, bulk=False, lossless=False) as load:
                deadline = time.monotonic() + arguments.duration_s
                while time.monotonic() < deadline:
                    statuses.append((await cluster.migrate(spec)).status)
    round_trips_s = load.round_trips_s.values()
    return {
        "round_trip_ms": summarize(round_trips_s),
        "pings": {"sent": len(load.ping_times), "over_20_ms": sum(s > 0.02 for s in round_trips_s)},
        "migrations": {status: statuses.count(status) for status in set(statuses)},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--busy-loops", type=int, default=64)
    parser.add_argument("--link-mib-per-s", type=int, default=0, help="0: unshaped")
    parser.add_argument("--memory-mib", type=int, default=128)
    parser.add_argument("--duration-s", type=float, default=10)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the busy loops too.
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(asyncio.run(measure(arguments, build_guest(Path(directory))))))


if __name__ == "__main__":
    main()
