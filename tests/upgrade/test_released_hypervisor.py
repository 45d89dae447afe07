"""Guests and their packets move to and from a hypervisor of the released commit."""

import asyncio
import tomllib

import msgspec
import pytest

from hitless.protocol.bundle import MANIFEST_PATH, open_bundle
from hitless_cloud.linux.cgroups import find_own_group
from hitless_cloud.linux.tcp_repair import TcpState
from hitless_cloud.services.hypervisor.messages import DeleteGuest, StartGuest
from hitless_cloud.services.hypervisor.migration.memory.sizing import COPY_PROCESS_MIN_MEMORY_MIB
from hitless_lab.guest import image
from hitless_lab.guest.protocol import Workload
from hitless_lab.launcher.released import build_released_bundles
from tests.hypervisor.host import build_spec, run_host
from tests.hypervisor.load import is_forwarded_by_kernel
from tests.hypervisor.test_qemu import is_listening, qemu_config, wait_until_replaced  # noqa: F401
from tests.migration.clients import Load
from tests.migration.cluster import run_cluster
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
from tests.migration.test_migration import check_backlog_delivery
from tests.support.waiting import wait_until
from tests.upgrade.released import COMMIT, LATEST


def use_released_bundle(host, commit=COMMIT, release=2, name=None):
    """Give `host` the `release` of `commit`, by default under its own number."""
    content = build_released_bundles(commit, {release: None}, host.keys.private)[release]
    files = dict(open_bundle(content, host.keys.public).files)
    manifest = tomllib.loads(files[MANIFEST_PATH].decode())
    manifest["components"] = [c for c in manifest["components"] if c["name"] == "hypervisor"]
    if name:
        manifest |= {"release": name, "upgrades_from": [str(release)]}
    files[MANIFEST_PATH] = msgspec.toml.encode(manifest)
    host.set_bundle(name or release, files)


@pytest.fixture
async def mixed_cluster(cluster):  # noqa: F811
    use_released_bundle(cluster.hosts[1])
    assert (await cluster.hosts[1].switch_release(2)).state == "succeeded"
    return cluster


async def move_between_builds(running_cluster, spec, finish_switch):
    host = running_cluster.hosts[0]
    for release in (2, 1, 2, 1):
        assert (await host.switch_release(release)).state == "succeeded"
        await finish_switch(host)
        await wait_until(lambda: is_forwarded_by_kernel(host, spec.address))
    assert (await host.switch_release(2)).state == "succeeded"
    await finish_switch(host)
    await check_migrations(running_cluster, spec, 2)  # It returns into its earlier slot.
    assert (await host.switch_release(1)).state == "succeeded"
    await finish_switch(host)
    await wait_until(lambda: is_forwarded_by_kernel(host, spec.address))


async def test_process_guest_moves_between_both_builds(cluster):  # noqa: F811
    use_released_bundle(cluster.hosts[0])
    spec = await cluster.start_guest()
    async with Load(spec.address):
        await move_between_builds(cluster, spec, lambda host: host.wait_until_settled())


@pytest.mark.qemu
async def test_virtual_machine_moves_between_both_builds(qemu_config):  # noqa: F811
    async with run_cluster(None, link_mib_per_s=200, config=qemu_config) as qemu_cluster:
        use_released_bundle(host := qemu_cluster.hosts[0])
        assert (await host.switch_release(2)).state == "succeeded"
        spec = await qemu_cluster.start_guest(image.MIN_MEMORY_MIB)  # With that build's RAM size.
        assert (await host.switch_release(1)).state == "succeeded"
        await wait_until_replaced(host)
        await wait_until(lambda: is_listening(spec.address), timeout_s=90)
        async with Load(spec.address, bulk=False):
            await move_between_builds(qemu_cluster, spec, wait_until_replaced)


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


async def test_large_guest_migrates_to_the_released_hypervisor_and_back(mixed_cluster):
    spec = await mixed_cluster.start_guest(COPY_PROCESS_MIN_MEMORY_MIB, Workload(7, 8, 0.1))
    async with Load(spec.address, 7, bulk=False):
        for _ in range(2):
            assert (await mixed_cluster.migrate(spec)).status == "switched"


@pytest.mark.skipif(find_own_group() is None, reason="needs the CPU controller")
async def test_control_groups_follow_the_guests_of_a_rollback():
    async with run_host(has_control_group=True) as host:
        use_released_bundle(host)
        for index in range(2):
            await host.call_hypervisor(StartGuest(build_spec(index)))
        assert (await host.switch_release(2)).state == "succeeded"
        await host.call_hypervisor(DeleteGuest("guest-0"))
        await host.call_hypervisor(StartGuest(build_spec(2)))
        assert (await host.switch_release(1)).state == "succeeded"
        pids = host.find_guest_pids()
        expected_names = {f"guest-{pids[guest_id]}" for guest_id in ("guest-1", "guest-2")}
        await wait_until(lambda: set(host.control_group.list_children()) == expected_names)


async def test_rollback_restores_enlarged_receive_buffers(cluster):  # noqa: F811
    use_released_bundle(cluster.hosts[1])
    await check_backlog_delivery(cluster, "handoff")


async def test_sparse_guest_takes_two_streams_to_the_released_hypervisor_and_back(mixed_cluster):
    spec = await mixed_cluster.start_guest(200, Workload(7, 8, 0.05, resident_ratio=0.7))
    for host in mixed_cluster.hosts:
        host.run("tc qdisc delete dev migration root")
    async with Load(spec.address, 7, bulk=False):
        for max_copied_mib in (190, 400):  # The released source sends every page.
            outcome = await mixed_cluster.migrate(spec, link_mib_per_s=1192)
            assert outcome.status == "switched" and outcome.copied_mib < max_copied_mib, outcome


async def test_page_frames_move_to_the_latest_released_hypervisor_and_back(guest_path):  # noqa: F811
    async with run_cluster(guest_path, link_mib_per_s=0, release=LATEST.release) as running:
        use_released_bundle(host := running.hosts[1], LATEST.commit, LATEST.release, "released")
        assert (await host.switch_to(host.get_bundle("released"), "step")).state == "succeeded"
        spec = await running.start_guest(200, Workload(7, 8, 0.05, resident_ratio=0.7))
        async with Load(spec.address, 7, bulk=False):
            for _ in range(2):
                outcome = await running.migrate(spec, link_mib_per_s=1192)
                assert outcome.status == "switched" and outcome.copied_mib < 190, outcome
