"""Times the pause of a guest with many open connections, and checks each of them afterwards.

Run as root, from the repository's root: python -m benchmarks.migration_sockets
"""

import argparse
import asyncio
import resource
import tempfile
from pathlib import Path

from hitless_lab.guest.build import build_guest
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import Load, connect
from tests.migration.cluster import run_cluster

SEED = 7


async def measure_pauses(guest_path, connection_count, arguments):
    async with run_cluster(guest_path, 0, release=arguments.release) as cluster:
        workload = Workload(SEED, 1, 0.05, connection_limit=connection_count + 64)
        spec = await cluster.start_guest(128, workload)
        connections = [await connect(spec.address) for _ in range(connection_count)]
        results = []
        async with Load(spec.address, SEED, bulk=False) as load:
            for _ in range(arguments.runs):
                first_sequence = len(load.ping_times) + 1
                outcome = await cluster.migrate(spec)
                await asyncio.sleep(1)
                samples = (x for key, x in load.round_trips_s.items() if key >= first_sequence)
                results.append(f"{outcome.reason or outcome.status} {max(samples) * 1000:.0f} ms")
        for index, connection in enumerate(connections):
            assert (await connection.call(Operation.ECHO, index)).first == index
            connection.writer.close()
    print(f"{connection_count} connections, longest round trip: {', '.join(results)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, nargs="+", default=[1000, 2000, 10_000])
    parser.add_argument("--release", type=int, default=5, help="below 5 there are no workers")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory() as directory:
        guest_path = build_guest(Path(directory))
        for connection_count in arguments.connections:
            asyncio.run(measure_pauses(guest_path, connection_count, arguments))


if __name__ == "__main__":
    main()
