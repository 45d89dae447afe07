"""Measures the control plane alone, at 400 hosts, 9,000 guests and a million deleted servers.

    python -m benchmarks.control_plane

One API process and one PostgreSQL server without standbys or fsync, on loopback. So the figures
show CPU cost, and leave out the latency of quorum commits.
"""

import asyncio
import concurrent.futures
import importlib.resources
import itertools
import multiprocessing
import random
import ssl
import statistics
import time
import uuid

import uvloop

from benchmarks.database_setup import create_control_plane
from hitless.rpc.peer import split_address
from hitless_cloud.compat.schema import BATCH_SEPARATOR
from hitless_cloud.services.store import desired_state, ledger, operations
from tests.support.control_plane import ADMIN_TOKEN, cordon_node, uncordon_node

HOST_COUNT = 400
GUEST_COUNT = 9000
DELETED_ROW_COUNT = 1_000_000
TENANT_COUNT = 10
CONNECTION_COUNT = 32
BACKFILL_KEY_COUNT = 5000

HOSTS_SQL = """
INSERT INTO nodes SELECT 'host-' || n, 'host', '', 'rack-' || n / 20, 'general', 212,
    host('10.2.0.0'::inet + n), '', '', 0, 0 FROM generate_series(1, $1) n"""
DELETED_ROWS_SQL = """
INSERT INTO servers (id, tenant, name, label, priority, deleted_at)
SELECT gen_random_uuid(), 'former', 'old-' || n, 'tier' || n % 7 || '=' || n, (n % 1000)::text,
    now() FROM generate_series(1, $1) n"""
CREATE_BODY = (
    '{"memory_mib": 8, "rules": [{"protocol": "icmp"}'
    + ', {"protocol": "tcp", "port_min": 22, "port_max": 22}' * 4
    + "]}"
)


def encode_request(method, path, tenant, body=""):
    return (
        f"{method} {path} HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n"
        f"X-Tenant: {tenant}\r\nIdempotency-Key: {uuid.uuid4()}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


def send_requests(address, authority, requests):
    async def use_connection(pending):
        context = ssl.create_default_context(cafile=authority)
        reader, writer = await asyncio.open_connection(*split_address(address), ssl=context)
        for request in pending:
            writer.write(request)
            head = await reader.readuntil(b"\r\n\r\n")
            length = int(head.partition(b"content-length: ")[2].partition(b"\r")[0])
            body = await reader.readexactly(length)
            if not head.startswith(b"HTTP/1.1 2"):
                raise RuntimeError(f"request failed: {head + body}")
        writer.close()

    async def use_connections():
        pending = iter(requests)
        started = time.monotonic()
        await asyncio.gather(*(use_connection(pending) for _ in range(CONNECTION_COUNT)))
        return time.monotonic() - started

    return uvloop.run(use_connections())


async def measure_requests(cloud, name, requests):
    arguments = (cloud.api.control.api_listen, cloud.api.config.tls.authority, requests)
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        cpu_started = time.process_time()
        duration_s = await asyncio.wrap_future(pool.submit(send_requests, *arguments))
    cpu_us = (time.process_time() - cpu_started) / len(requests) * 1e6
    print(f"{name}: {len(requests) / duration_s:.0f} requests/s, {cpu_us:.0f} us of API CPU each")


async def measure_call(name, call, repeat_count=20):
    durations_ms = []
    for _ in range(repeat_count):
        started = time.monotonic()
        await call()
        durations_ms.append((time.monotonic() - started) * 1000)
    print(f"{name}: median {statistics.median(durations_ms):.1f} ms, max {max(durations_ms):.1f}")


def build_mixed_requests(servers, count):
    """85% reads, of which 5% are lists of 100, with Zipf-distributed keys."""
    generator = random.Random(1)
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(servers) + 1)))
    requests = []
    for index, (server_id, tenant) in enumerate(
        generator.choices(servers, cum_weights=weights, k=count)
    ):
        path = f"/v1/servers/{server_id}"
        if generator.random() >= 0.85:
            requests.append(encode_request("PATCH", path, tenant, f'{{"label": "a={index}"}}'))
        else:
            is_list = generator.random() < 0.05
            requests.append(encode_request("GET", "/v1/servers" if is_list else path, tenant))
    return requests


async def measure_backfill(database, release):
    directory = importlib.resources.files(f"hitless_cloud.releases.v{release}") / "schema"
    last_key_sql, batch_sql = (directory / "migrate_servers.sql").read_text().split(BATCH_SEPARATOR)
    async with database.transaction() as connection:
        await connection.execute((directory / "expand_servers.sql").read_text())
    wal_start = (await database.fetch("SELECT pg_current_wal_lsn()"))[0][0]
    started = time.monotonic()
    for key in range(0, (await database.fetch(last_key_sql))[0][0] + 1, BACKFILL_KEY_COUNT):
        await database.execute(batch_sql, key, key + BACKFILL_KEY_COUNT)
    duration_s = time.monotonic() - started
    wal_mib = ((await database.fetch("SELECT pg_current_wal_lsn()"))[0][0] - wal_start) >> 20
    print(f"backfill of release {release}: {duration_s:.1f} s, {wal_mib} MiB of WAL")
    async with database.transaction() as connection:
        await connection.execute((directory / "contract_servers.sql").read_text())


async def measure_control_plane(cloud):
    database = cloud.database
    await database.execute(HOSTS_SQL, HOST_COUNT)
    await database.execute(DELETED_ROWS_SQL, DELETED_ROW_COUNT, timeout_s=120)
    await database.execute("VACUUM (FREEZE, ANALYZE) servers", timeout_s=120)
    tenants = [f"tenant-{index}" for index in range(TENANT_COUNT)]
    for tenant in tenants:
        await cloud.add_tenant(tenant)
    creates = [
        encode_request("POST", "/v1/servers", tenants[index % TENANT_COUNT], CREATE_BODY)
        for index in range(GUEST_COUNT)
    ]
    await measure_requests(cloud, "creates", creates)
    await measure_call("placing every guest", cloud.schedule_guests, 1)
    await database.execute("UPDATE guests SET state = 'running' WHERE state = 'starting'")
    servers = await database.fetch("SELECT id, tenant FROM guests WHERE state = 'running'")
    if len(servers) != GUEST_COUNT:
        raise RuntimeError(f"{len(servers)} guests were placed, expected {GUEST_COUNT}")
    await measure_requests(cloud, "mixed load", build_mixed_requests(servers, 15000))

    async def cordon_and_uncordon():
        for operation in (cordon_node, uncordon_node):
            await cloud.run_operation(operation, "host-1", "upgrade")

    for name, call in {
        "list page of 100": lambda: cloud.admin.get("/v1/servers", headers={"X-Tenant": tenant}),
        "cordon and uncordon": cordon_and_uncordon,
        "get_host": lambda: cloud.run_operation(operations.get_host, "host-1"),
        "list_hosts, all": lambda: cloud.list_hosts({}),
        "scheduler's capacity": lambda: cloud.run_operation(ledger.load_hosts, None, ()),
        "scheduler, idle": cloud.schedule_guests,
        "revisions": lambda: desired_state.load_revisions(database),
        "host state": lambda: desired_state.load_host_state(
            desired_state.StateReader(database), "host-1"
        ),
        "port state": lambda: desired_state.load_port_state(
            desired_state.StateReader(database), "host-1"
        ),
        "all routes": lambda: desired_state.load_route_state(database, "", -1),
        "no new route": lambda: desired_state.load_route_state(database, "", 1 << 40),
    }.items():
        await measure_call(name, call)
    for release in (2, 3):
        await measure_backfill(database, release)


async def run_benchmark():
    async with create_control_plane() as cloud:
        await cloud.start()
        await measure_control_plane(cloud)


if __name__ == "__main__":
    uvloop.run(run_benchmark())
