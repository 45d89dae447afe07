"""The processes that copy a large guest's RAM."""

import asyncio
import contextlib
import os
import signal
import socket
from pathlib import Path

import pytest

from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.hypervisor.migration.memory import endpoint
from hitless_cloud.services.hypervisor.migration.memory.sizing import (
    COPY_PROCESS_MIN_MEMORY_MIB,
    MAX_TLS_PROCESS_COUNT,
)
from hitless_cloud.services.hypervisor.migration.protocol.messages import PAGES_PROTOCOL
from hitless_lab.guest.protocol import Workload
from tests.migration.clients import Load, connect
from tests.migration.cluster import MIGRATION_PORT, run_cluster
from tests.migration.test_copy_ahead import start_copy_ahead
from tests.migration.test_failures import wait_for_copy
from tests.support.waiting import wait_until

INCOMPLETE_TLS_RECORD = bytes.fromhex("1603010200") + PAGES_PROTOCOL.encode()


@pytest.fixture(params=[1, 5], ids=["TLS", "frames"])
async def cluster(guest_path, request):
    """A copy takes 16 s on this link, so its processes run until the test ends them."""
    async with run_cluster(guest_path, link_mib_per_s=4, release=request.param) as running_cluster:
        yield running_cluster


def is_copy_process(pid):
    with contextlib.suppress(OSError):
        return endpoint.__name__.encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
    return False


def list_copying_children(pid):
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return list(filter(is_copy_process, map(int, children)))


async def list_fork_servers(host):
    return list_copying_children(await host.get_hypervisor_pid())


async def list_copy_processes(host):
    return [
        pid for server in await list_fork_servers(host) for pid in list_copying_children(server)
    ]


async def find_copy_process(host):
    (pid,) = await wait_until(lambda: list_copy_processes(host))
    return pid


@pytest.mark.parametrize(("host_index", "kills_server"), [(0, False), (1, False), (1, True)])
async def test_killed_copy_process_aborts_only_that_migration(cluster, host_index, kills_server):
    spec = await cluster.start_guest(COPY_PROCESS_MIN_MEMORY_MIB, Workload(7, 1, 0.1))
    async with Load(spec.address, 7, bulk=False):
        migration = await cluster.start_migration(spec)
        pids = [await find_copy_process(host) for host in cluster.hosts]
        if kills_server:
            (pids[host_index],) = await list_fork_servers(cluster.hosts[host_index])
        os.kill(pids[host_index], signal.SIGKILL)
        assert (await migration.finish()).status == "aborted"
        for host in cluster.hosts:
            host.run("tc qdisc delete dev migration root")
        assert (await cluster.migrate(spec, link_mib_per_s=100)).status == "switched"

    async def has_no_copy_process():
        return not any([await list_copy_processes(host) for host in cluster.hosts])

    await wait_until(has_no_copy_process)


async def test_stopped_copy_process_ends_with_its_hypervisor(cluster):
    spec = await cluster.start_guest(COPY_PROCESS_MIN_MEMORY_MIB)
    await connect(spec.address)
    migration = await cluster.start_migration(spec)
    await wait_for_copy(migration)  # A process that stops before its first statement stays.
    pids = [await find_copy_process(host) for host in (migration.source, migration.destination)]
    os.kill(pids[0], signal.SIGSTOP)
    await migration.source.kill_hypervisor()
    assert (await migration.finish()).status == "aborted"
    await wait_until(lambda: not any(map(is_copy_process, pids)))


async def test_unauthenticated_clients_start_a_bounded_number_of_processes(cluster):
    spec = await cluster.start_guest(COPY_PROCESS_MIN_MEMORY_MIB)
    await connect(spec.address)
    destination = (await cluster.start_migration(spec)).destination
    await find_copy_process(destination)
    with contextlib.ExitStack() as stack:
        for _ in range(10):
            with enter_network_namespace(destination.namespace):
                client = socket.create_connection((destination.migration_host, MIGRATION_PORT))
            stack.enter_context(client).send(INCOMPLETE_TLS_RECORD)
        await asyncio.sleep(0.5)
        assert len(await list_copy_processes(destination)) <= MAX_TLS_PROCESS_COUNT


SIGNAL_IN_LAST_ROUND_PATCH = """
from hitless_cloud.services.hypervisor.migration.memory import precopy
signal_process = lambda: os.kill(*map(int, open(MARKER + "-signal").read().split()))
intercept(precopy.Precopy, "send_last_round", signal_process)
"""


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"])
@pytest.mark.parametrize("host_index", [0, 1])
async def test_copy_process_that_fails_in_the_pause_aborts(guest_path, host_index, signal_number):
    async with run_cluster(guest_path, 0, (SIGNAL_IN_LAST_ROUND_PATCH, ""), release=5) as cluster:
        spec = await cluster.start_guest(COPY_PROCESS_MIN_MEMORY_MIB, Workload(7, 4, 0.1))
        async with Load(spec.address, 7, bulk=False):
            migration = await start_copy_ahead(cluster, spec)
            pid = await find_copy_process(cluster.hosts[host_index])
            (migration.source.directory / "armed-signal").write_text(f"{pid} {int(signal_number)}")
            migration.source.arm_patch()
            await migration.advance("copying")
            outcome = await migration.finish()
            assert outcome.status == "aborted" and not migration.source.is_patch_armed()
            assert signal_number == signal.SIGKILL or "the switchover took" in outcome.detail
            await wait_until(lambda: not is_copy_process(pid))
            assert (await cluster.migrate(spec)).status == "switched"


async def test_idle_hypervisor_keeps_no_process_and_no_cipher_library(guest_path):
    patch = f"from {endpoint.__package__} import copy_process; copy_process.SERVER_LINGER_S = 0.5"
    async with run_cluster(guest_path, 0, (patch, patch), release=5) as cluster:
        spec = await cluster.start_guest(COPY_PROCESS_MIN_MEMORY_MIB)
        await connect(spec.address)

        async def has_no_fork_server():
            return not any([await list_fork_servers(host) for host in cluster.hosts])

        for _ in range(2):
            assert (await cluster.migrate(spec)).status == "switched"
            await wait_until(has_no_fork_server)
        for host in cluster.hosts:
            pid = await host.get_hypervisor_pid()
            assert "cryptography" not in Path(f"/proc/{pid}/maps").read_text()
