"""Compares a live migration's throughput with plain TLS on the same link, and times its pause.

Run as root, from the repository's root: python -m benchmarks.migration_throughput
"""

import argparse
import asyncio
import multiprocessing
import socket
import statistics
import tempfile
import time
from pathlib import Path

from hitless.rpc.tls import create_context
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.hypervisor.messages import WatchGuests
from hitless_cloud.services.hypervisor.migration.protocol.stream import CONGESTION_CONTROL
from hitless_lab.guest.build import build_guest
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import Load, connect
from tests.migration.cluster import Migration, run_cluster

MIB = 1 << 20
# A virtual machine returns freed RAM to its host meanwhile. Without this delay, a migration would
# reuse the pages that the previous one freed, which are faster to allocate.
_SETTLE_S = 4.0


def receive_plain_tls(listener, tls):
    """Read into one buffer and discard, which is the least work that a receiver can do."""
    context = create_context(tls, server_side=True)
    with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
        buffer = bytearray(MIB)
        while connection.recv_into(buffer):
            pass


def measure_plain_tls(source, destination, size_mib):
    with enter_network_namespace(destination.namespace):
        listener = socket.create_server((destination.migration_host, 0))
    arguments = (listener, destination.config.tls)
    receiver = multiprocessing.Process(target=receive_plain_tls, args=arguments)
    receiver.start()
    with listener, enter_network_namespace(source.namespace):
        connection = socket.socket()  # After the fork: the receiver's copy would withhold the EOF.
        connection.setsockopt(socket.SOL_TCP, socket.TCP_CONGESTION, CONGESTION_CONTROL)
        connection.connect(listener.getsockname())
    context = create_context(source.config.tls, server_side=False)
    content = bytes(MIB)
    with context.wrap_socket(connection, server_hostname=destination.name) as stream:
        stream.setsockopt(socket.SOL_TCP, socket.TCP_CORK, 1)  # As in a migration's rounds.
        start_time = time.monotonic()
        for _ in range(size_mib):
            stream.sendall(content)
    receiver.join()
    return size_mib / (time.monotonic() - start_time)


async def measure_migration(cluster, spec):
    """Return MiB/s from the request to the switchover, connection set-up and pause included."""
    migration = Migration(cluster, spec)
    await migration.advance("preparing")
    migration.destination.route_to_guest(spec)
    start_time = time.monotonic()
    await migration.advance("copying")
    revision, states = -1, []
    while "departed" not in states:
        reply = await asyncio.wait_for(migration.source.call_hypervisor(WatchGuests(revision)), 5)
        revision, states = reply.revision, [report.state for report in reply.guests]
    duration_s = time.monotonic() - start_time
    await migration.finish()
    connection = await connect(spec.address)
    check = await connection.call(Operation.CHECK_MEMORY)
    connection.writer.close()
    if check.first:
        raise SystemExit(f"{check.first} pages are wrong after the migration")
    return spec.memory_mib / duration_s


async def compare_throughput(guest_path, link_mib_per_s, memory_mib, repeat_count):
    async with run_cluster(guest_path, link_mib_per_s) as cluster:
        spec = await cluster.start_guest(memory_mib)
        await connect(spec.address)
        for _ in range(repeat_count):
            await asyncio.sleep(_SETTLE_S)
            plain = measure_plain_tls(*cluster.hosts, memory_mib)
            migration = await measure_migration(cluster, spec)
            print(
                f"link={link_mib_per_s or 'unshaped'} plain_tls_mib_per_s={plain:.0f} "
                f"migration_mib_per_s={migration:.0f} ratio={migration / plain:.2f}"
            )


async def measure_pauses(guest_path, migration_count):
    """Print the worst round trip of 1 ms pings in each migration, and that of another guest."""
    async with run_cluster(guest_path) as cluster:
        spec = await cluster.start_guest(16, Workload(0, 8, 0.4))
        neighbour = await cluster.start_guest()
        pauses_ms = {spec: [], neighbour: []}
        async with Load(spec.address) as load, Load(neighbour.address, bulk=False) as other_load:
            for _ in range(migration_count):
                start_time = time.monotonic()
                outcome = await cluster.migrate(spec)
                if outcome.status != "switched":
                    raise SystemExit(f"the migration failed: {outcome}")
                for guest, client in ((spec, load), (neighbour, other_load)):
                    trips = client.round_trips_s.items()
                    recent = (
                        trip for index, trip in trips if client.ping_times[index] > start_time
                    )
                    pauses_ms[guest].append(max(recent) * 1000)
        for name, values in zip(("migrating", "neighbour"), pauses_ms.values(), strict=True):
            median = statistics.median(values)
            print(f"{name} count={len(values)} p50_ms={median:.1f} max_ms={max(values):.1f}")


async def measure_neighbour_reads(guest_path, memory_mib, migration_count):
    """Print another guest's longest disk read while a large, busy guest leaves or arrives."""
    async with run_cluster(guest_path, 0) as cluster:
        spec = await cluster.start_guest(memory_mib, Workload(0, 200, 0.2))
        await connect(spec.address)
        neighbour, maxima_ms = await connect((await cluster.start_guest()).address), []
        await neighbour.call(Operation.READ_BLOCK, 0)
        for _ in range(migration_count):
            migration = await cluster.start_migration(spec)
            outcome, longest_s = asyncio.create_task(migration.wait_for_outcome()), 0.0
            while not outcome.done():
                start_time = time.monotonic()
                await neighbour.call(Operation.READ_BLOCK, 0)
                longest_s = max(longest_s, time.monotonic() - start_time)
                await asyncio.sleep(0.001)
            if (await migration.finish()).status != "switched":
                raise SystemExit(f"the migration failed: {outcome.result()}")
            maxima_ms.append(round(longest_s * 1000, 1))
        print(f"neighbour_disk_read max_ms={maxima_ms}")


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--repeat-count", type=int, default=4)
    parser.add_argument("--pause-count", type=int, default=40)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        guest_path = build_guest(Path(directory))
        await compare_throughput(guest_path, 0, arguments.memory_mib, arguments.repeat_count)
        await compare_throughput(guest_path, 100, 256, arguments.repeat_count)
        await measure_pauses(guest_path, arguments.pause_count)
        await measure_neighbour_reads(guest_path, arguments.memory_mib, 2 * arguments.repeat_count)


if __name__ == "__main__":
    asyncio.run(main())
