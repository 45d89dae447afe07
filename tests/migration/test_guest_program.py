"""The lab's guest shows the faults that the checker relies on it to show."""

import asyncio
import os
import signal

import pytest

from hitless.lab.guest import protocol
from hitless.lab.guest.protocol import Operation, Workload
from tests.migration.clients import connect


async def start_guest(cluster, workload):
    spec = await cluster.start_guest(4, workload)
    connection = await connect(spec.address)
    return connection, cluster.hosts[0].find_guest_pids()[spec.guest_id]


@pytest.mark.parametrize("overwritten", [False, True])
async def test_stale_page_fails_the_check(cluster, overwritten):
    connection, pid = await start_guest(cluster, Workload(seed=5))
    index = (await connection.get_status()).page_count - 1
    await connection.call(Operation.WRITE_PAGE, index, 1)
    assert (await connection.call(Operation.CHECK_MEMORY)).first == 0
    with open(f"/proc/{pid}/fd/3", "r+b") as memory:
        memory.seek(-protocol.PAGE_SIZE, os.SEEK_END)
        memory.write(protocol.compute_page(5, index, 0, 0))
    if overwritten:
        await connection.call(Operation.WRITE_PAGE, index, 2)
    assert (await connection.call(Operation.CHECK_MEMORY)).first == 1


async def test_stopped_guest_reports_the_gap(cluster):
    connection, pid = await start_guest(cluster, Workload())
    await connection.call(Operation.SET_SAMPLING, 1000)
    os.kill(pid, signal.SIGSTOP)
    await asyncio.sleep(0.3)
    os.kill(pid, signal.SIGCONT)
    assert (await connection.get_status()).max_gap_ns > 0.25e9


async def test_disk_error_is_reported(cluster):
    connection, _ = await start_guest(cluster, Workload())
    beyond_the_end = (1 << 30) // protocol.PAGE_SIZE
    with pytest.raises(AssertionError, match=r"error=[1-9]"):
        await connection.call(Operation.READ_BLOCK, beyond_the_end)
    assert (await connection.get_status()).disk_error_count == 1
