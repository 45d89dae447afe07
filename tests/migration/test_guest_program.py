"""The lab's guest shows the faults that the checker relies on it to show."""

import asyncio
import os
import signal
import time

import pytest

from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import connect
from tests.support.waiting import wait_until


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


@pytest.mark.parametrize("changed_word_count", [4, 512])
async def test_missed_background_write_fails_the_check(cluster, changed_word_count):
    workload = Workload(5, 0.5, 0.01, writes_randomly=True, changed_word_count=changed_word_count)
    connection, pid = await start_guest(cluster, workload)

    async def is_rewritten():
        return (await connection.call(Operation.READ_PAGE, 0)).second > 2

    await wait_until(is_rewritten)
    await connection.call(Operation.SET_DIRTY_RATE, 0)
    reply, status = await connection.call(Operation.READ_PAGE, 0), await connection.get_status()
    assert reply.payload == protocol.compute_page(5, 0, 0, reply.second, changed_word_count)
    assert (await connection.call(Operation.CHECK_MEMORY)).first == 0
    with open(f"/proc/{pid}/fd/3", "r+b") as memory:
        memory.seek(-protocol.PAGE_SIZE * status.page_count, os.SEEK_END)
        memory.write(protocol.compute_page(5, 0, 0, reply.second - 1, changed_word_count))
    assert (await connection.call(Operation.CHECK_MEMORY)).first == 1


async def test_data_in_untouched_memory_fails_the_check(cluster):
    connection, pid = await start_guest(cluster, Workload(resident_ratio=0.25))
    assert (await connection.call(Operation.CHECK_MEMORY)).first == 0
    with open(f"/proc/{pid}/fd/3", "r+b", buffering=0) as memory:
        assert os.fstat(memory.fileno()).st_blocks * 512 == 1 << 20
        os.pwrite(memory.fileno(), b"stray", 3 << 20)
    assert (await connection.call(Operation.CHECK_MEMORY)).first == 1


async def test_stopped_guest_reports_the_gap(cluster):
    connection, pid = await start_guest(cluster, Workload())
    await connection.call(Operation.SET_SAMPLING, 1000)
    os.kill(pid, signal.SIGSTOP)
    await asyncio.sleep(0.3)
    os.kill(pid, signal.SIGCONT)
    assert (await connection.get_status()).max_gap_ns > 0.25e9


def throttle_process(pid, running_ratio, period_count):
    """Stop `pid` once in each 50 ms. A late stop lengthens its whole period."""
    for _ in range(period_count):
        continued_at = time.monotonic()
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.05 * running_ratio)
        os.kill(pid, signal.SIGSTOP)
        time.sleep((time.monotonic() - continued_at) * (1 / running_ratio - 1))
    os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("running_ratio", [0.36, 0.44])
async def test_mostly_stopped_guest_counts_under_half_of_its_work(cluster, running_ratio):
    workload = Workload(dirty_mib_per_s=128, working_set_ratio=0.5)  # Wakes every millisecond.
    connection, pid = await start_guest(cluster, workload)
    await connection.call(Operation.SET_SAMPLING, 10_000)
    before = await connection.get_status()

    await asyncio.to_thread(throttle_process, pid, running_ratio, 30)

    after = await connection.get_status()
    ratio = (after.work_count - before.work_count) * 1e7 / (after.clock_ns - before.clock_ns)
    assert 0 < ratio < 0.5


async def test_disk_error_is_reported(cluster):
    connection, _ = await start_guest(cluster, Workload())
    beyond_the_end = (1 << 30) // protocol.PAGE_SIZE
    with pytest.raises(AssertionError, match=r"error=[1-9]"):
        await connection.call(Operation.READ_BLOCK, beyond_the_end)
    assert (await connection.get_status()).disk_error_count == 1
