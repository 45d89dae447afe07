"""Hosts are drained while distant clients, behind a NAT, use a guest through the network nodes."""

import asyncio
import contextlib
import subprocess

import pytest

from hitless_lab.clients import create_operator_client
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.scenario import convert_scenario
from tests.migration.distant import DISTANT_ADDRESS, DistantClients
from tests.migration.test_connections import ROUND_TRIP_S, check_stream, request_stream

SCENARIO = {
    "fleet": {
        "control_node_count": 1,
        "network_node_count": 2,
        "host_count": 2,
        "host_classes": [{"count": 2, "memory_mib": 64}],
    },
    "guests": {"sizes": [], "named_guests": [{"name": "web", "hosts": [0], "memory_mib": 8}]},
}
NAT_RULES = f"""
add table ip distant
add chain ip distant out {{ type nat hook postrouting priority 100; }}
add rule ip distant out ip saddr {DISTANT_ADDRESS} masquerade
"""
RATE_PER_S, SIZE = 20, 9000


@pytest.mark.lab
async def test_drains_need_no_quiet_moment(tmp_path):
    async with (
        open_lab(convert_scenario(SCENARIO), LaunchOptions(tmp_path / "lab")) as description,
        create_operator_client(description) as operator,
    ):
        (guest,) = description.guests
        address, seed = guest.floating_address, guest.workload.seed
        subprocess.run(["nft", NAT_RULES], check=True)

        async def download():
            await check_stream(await request_stream(clients, address, SIZE), SIZE, seed)

        async def drain_hosts():
            for host in ("host-0", "host-1") * 2:
                await asyncio.sleep(0.5)
                await operator.run_host_action(host, "drain")
                await operator.run_host_action(host, "uncordon")

        with contextlib.closing(DistantClients(ROUND_TRIP_S)) as clients:
            client = clients.create_socket()
            offline = await request_stream(clients, address, SIZE, client)
            await asyncio.sleep(ROUND_TRIP_S / 4)
            clients.offline_ports.add(client.getsockname()[1])
            async with asyncio.timeout(90), asyncio.TaskGroup() as tasks:
                drains = tasks.create_task(drain_hosts())
                while not drains.done():
                    tasks.create_task(download())
                    await asyncio.sleep(1 / RATE_PER_S)
            clients.offline_ports.clear()
            await check_stream(offline, SIZE, seed)
            assert clients.anomalies == set()
