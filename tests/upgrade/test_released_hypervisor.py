"""Connections without a descriptor move to a hypervisor of the released commit."""

import asyncio
import tomllib

import msgspec
import pytest

from hitless.linux.tcp_repair import TcpState
from hitless.protocol.bundle import MANIFEST_PATH, open_bundle, pack_bundle
from hitless_lab.launcher.released import build_released_bundles
from tests.migration.conftest import cluster, guest_path  # noqa: F401
from tests.migration.test_connections import (
    ROUND_TRIP_S,
    check_migrations,
    check_stream,
    clients,  # noqa: F401
    request_stream,
    start_guest,
    wait_for_state,
)
from tests.upgrade.released_lab import COMMIT


@pytest.fixture
async def mixed_cluster(cluster):  # noqa: F811
    host = cluster.hosts[1]
    content = build_released_bundles(COMMIT, {2: None}, host.keys.private)[2]
    files = dict(open_bundle(content, host.keys.public).files)
    manifest = tomllib.loads(files[MANIFEST_PATH].decode())
    manifest["components"] = [c for c in manifest["components"] if c["name"] == "hypervisor"]
    files[MANIFEST_PATH] = msgspec.toml.encode(manifest)
    bundle = open_bundle(pack_bundle(files, host.keys.private), host.keys.public)
    assert (await host.switch_to(bundle, "released")).state == "succeeded"
    return cluster


async def test_offline_clients_in_each_state(mixed_cluster, clients):  # noqa: F811
    spec, size = await start_guest(mixed_cluster), 30_000
    finished = await request_stream(clients, spec.address, size)
    await wait_for_state(mixed_cluster, spec, TcpState.FIN_WAIT2)
    sockets = [clients.create_socket() for _ in range(2)]
    closing = await request_stream(clients, spec.address, size, sockets[0])
    opening = asyncio.create_task(request_stream(clients, spec.address, size, sockets[1]))
    await asyncio.sleep(ROUND_TRIP_S * 3 / 4)
    clients.offline_ports.update(client.getsockname()[1] for client in sockets)
    for state in (TcpState.FIN_WAIT1, TcpState.SYN_RECV):
        await wait_for_state(mixed_cluster, spec, state)
    await check_migrations(mixed_cluster, spec, 1)
    clients.offline_ports.clear()
    for connection in (finished, closing, await opening):
        await check_stream(connection, size)
    assert "reset" not in clients.anomalies
