"""Large and parallel volume requests, also across a handoff and a crash."""

import asyncio
import errno
import os
import re
import subprocess

import pytest

from hitless.protocol.guest import CONTROL_DESCRIPTOR, VOLUME_DESCRIPTOR
from hitless_cloud.services.hypervisor.volume import MAX_PENDING_BYTES, MAX_SNAPSHOT_BYTES
from tests.hypervisor.host import NBD_PORT, build_spec, run_host
from tests.support.waiting import wait_until

MIB = 1 << 20
SPEC = build_spec(0)


def count_queued_bytes():
    """Return the size of the requests that a suspended server has not read."""
    command = ["ss", "-Htn", f"sport = {NBD_PORT} or dport = {NBD_PORT}"]
    rows = map(str.split, subprocess.check_output(command, text=True).splitlines())
    return sum(int(row[1]) + int(row[2]) for row in rows)


async def start_stalled_writes(host, size, count):
    """Return the contents and the future of `count` parallel writes to a suspended server."""
    host.start_parallel_storage(SPEC)
    await (await host.start_guest(SPEC)).call("write", 0, "connect")
    connections = [await host.connect_guest(SPEC) for _ in range(count)]
    contents = [os.urandom(size // 2).hex() for _ in connections]
    host.suspend_storage()
    calls = (item.call("write", i * size, contents[i]) for i, item in enumerate(connections))
    return "".join(contents), asyncio.gather(*calls)


@pytest.mark.parametrize(
    ("release", "contracted", "expected_write_bytes"),
    [(3, 3, 128 << 10), (4, 3, 128 << 10), (4, 4, 1_000_000)],
)
async def test_writes_are_large_only_after_the_contract_of_release_4(
    release, contracted, expected_write_bytes
):
    async with run_host(release=release, contracted=contracted) as host:
        log = host.directory / "requests.log"
        host.start_parallel_storage(SPEC, "--filter=log", f"logfile={log}")
        guest, content = await host.start_guest(SPEC), os.urandom(500_000).hex()
        await guest.call("write", 0, content)
        assert await guest.call("read", 0, len(content)) == content
        for command, expected_size in (("Write", expected_write_bytes), ("Read", len(content))):
            sizes = re.findall(rf" {command} .* count=(\w+)", log.read_text())
            assert max(int(size, 16) for size in sizes) == expected_size


async def test_sync_of_the_volume_does_not_wait_for_the_write_of_another_thread(host):
    content, writes = await start_stalled_writes(host, 4096, 1)
    await wait_until(lambda: count_queued_bytes() > len(content))
    guest = await host.connect_guest(SPEC)
    for name in ("fsync", "fdatasync"):
        assert await asyncio.wait_for(guest.call(name, VOLUME_DESCRIPTOR), 10) is None
        assert await guest.call(name, CONTROL_DESCRIPTOR) == {"errno": errno.EINVAL}
        assert await guest.call(name, 999) == {"errno": errno.EBADF}
    assert not writes.done()
    host.resume_storage()
    await writes


async def test_writes_of_several_threads_reach_the_server_in_parallel(host):
    content, writes = await start_stalled_writes(host, 4096, 16)
    await wait_until(lambda: count_queued_bytes() > len(content))
    host.resume_storage()
    await writes
    assert host.read_storage(SPEC, 0, len(content)) == content


@pytest.mark.parametrize(
    "event", ["none", pytest.param("handoff", marks=pytest.mark.timed), "crash"]
)
async def test_writes_beyond_the_pending_limit_complete(event):
    async with run_host(release=4) as host:
        content, writes = await start_stalled_writes(host, MIB, 12)
        await wait_until(lambda: count_queued_bytes() > max(MAX_PENDING_BYTES, MAX_SNAPSHOT_BYTES))
        await asyncio.sleep(0.2)
        assert count_queued_bytes() < MAX_PENDING_BYTES + 2 * MIB
        if event == "handoff":
            assert (await host.switch_release(3)).state == "succeeded"
        elif event == "crash":
            await host.kill_hypervisor()
        host.resume_storage()
        assert await writes == [MIB] * 12
        assert host.read_storage(SPEC, 0, len(content)) == content
        reads = (item.call("read", i * MIB, MIB) for i, item in enumerate(host.connections[:12]))
        assert "".join(await asyncio.gather(*reads)) == content
