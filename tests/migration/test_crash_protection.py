"""A migration does not take a step that a crash of the hypervisor would turn into a loss."""

import asyncio
import errno
import logging
import subprocess

import pytest

from hitless_cloud.linux.tcp_diag import TableEntry
from hitless_cloud.linux.tcp_repair import TcpState
from hitless_cloud.services.hypervisor.migration.sockets.rebuild_log import Rebuild, RebuildLog
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import connect
from tests.migration.cluster import run_cluster

KEY = ("10.0.0.1", 80), ("10.0.0.2", 5000)
NO_IO_URING_PATCH = """
from hitless_cloud.linux import accept_ring
accept_ring._call_kernel = lambda *_: fail()
intercept(tcp_repair, 'close_without_reset', die, after=True)
"""
NO_SPOOL_PATCH = """
from hitless_cloud.services.hypervisor import packet_spool
packet_spool._map_file = lambda _: fail()
"""


async def test_without_io_uring_a_migration_waits_for_unaccepted_connections(guest_path):
    async with run_cluster(guest_path, patches=(NO_IO_URING_PATCH, "")) as cluster:
        spec = await cluster.start_guest(4, Workload(connection_limit=1, queues_connections=True))
        accepted = await connect(spec.address)
        await accepted.call(Operation.ECHO)
        unaccepted = await connect(spec.address)
        cluster.hosts[0].arm_patch()
        migration = await cluster.start_migration(spec)
        await asyncio.sleep(1.5)
        accepted.writer.close()
        await unaccepted.call(Operation.ECHO)
        assert (await migration.finish()).status == "switched"
        await unaccepted.call(Operation.ECHO)


async def test_migration_without_a_spool_file_is_aborted(guest_path):
    async with run_cluster(guest_path, patches=(NO_SPOOL_PATCH, "")) as cluster:
        spec = await cluster.start_guest(4)
        await (await connect(spec.address)).call(Operation.ECHO)
        assert (await cluster.migrate(spec)).detail == "OSError: injected failure"


@pytest.fixture
def small_directory(tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "small", tmp_path], check=True)
    yield tmp_path
    subprocess.run(["umount", tmp_path], check=True)


def test_rebuild_log_is_refused_or_complete_on_a_full_disk(small_directory, caplog):
    log, content = RebuildLog(small_directory, "migration"), bytes(20_000)
    log.create()
    entry = TableEntry(*KEY, TcpState.FIN_WAIT1, len(content), 0, False)
    log.reserve_space([entry])
    with open(small_directory / "filler", "wb", buffering=0) as filler:
        filler.write(bytes(1 << 20))
    log.add_entry(KEY, Rebuild(content=content))
    recovered = RebuildLog(small_directory, "migration")
    recovered.load()
    assert recovered.unfinished[KEY].content == content
    with pytest.raises(OSError, match="fallocate") as error:
        log.reserve_space([entry] * 2)
    assert error.value.errno == errno.ENOSPC
    log.add_entry(KEY, Rebuild(content=content * 10))
    assert [record.levelno for record in caplog.records] == [logging.ERROR]
