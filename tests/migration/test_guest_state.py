"""Guest state that bypasses the page tables or the guest's interface still moves."""

import asyncio
import contextlib
import json
import os
import signal
import socket
from pathlib import Path

import pytest

from hitless_cloud.services.config import HypervisorConfig
from hitless_cloud.services.hypervisor.migration.sockets.checkpoint import MAX_SOCKET_COUNT
from tests.migration import scripted_guest
from tests.migration.cluster import run_cluster
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

SCRIPTED_GUESTS = HypervisorConfig(
    ("/usr/bin/python3", "-S", "-c", Path(scripted_guest.__file__).read_text())
)
# Delays the switchover, so the first round of the copy has ended when the marker disappears.
WAIT_BEFORE_SWITCHOVER = """
import asyncio
from hitless_cloud.services.hypervisor.migration.protocol.switchover import Switchover
settle = Switchover.settle
async def wait_and_settle(self):
    if os.path.exists(MARKER):
        os.unlink(MARKER)
        while not os.path.exists(MARKER + "-continue"):
            await asyncio.sleep(0.01)
    return await settle(self)
Switchover.settle = wait_and_settle
"""


WRITE_IN_CHILD = """
import contextlib, signal
signal.signal(signal.SIGCHLD, signal.{disposition})
if not os.fork():
    ram[:3] = b"new"
    os._exit(0)
with contextlib.suppress(ChildProcessError):
    os.wait()
"""
WRITE_THROUGH_DUPLICATE = """
libc = ctypes.CDLL(None)
libc.mremap.restype = ctypes.c_long
second = libc.mremap(ctypes.byref(ctypes.c_char.from_buffer(ram)), ctypes.c_long(), 4096, 1)
ctypes.memmove(second, b"new", 3)
libc.munmap(ctypes.c_long(second), 4096)
"""


async def execute(spec, statements, timeout_s=120):
    loop = asyncio.get_running_loop()
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as client:
        client.connect((spec.address, scripted_guest.PORT))
        client.send(statements.encode())
        return json.loads(await asyncio.wait_for(loop.sock_recv(client, 1 << 16), timeout_s))


@contextlib.asynccontextmanager
async def run_scripted_guest(patches=("", ""), memory_mib=4, **options):
    async with run_cluster(None, patches=patches, config=SCRIPTED_GUESTS, **options) as cluster:
        spec = await cluster.start_guest(memory_mib)

        async def is_answering():
            with contextlib.suppress(OSError):
                return await execute(spec, "result = True", 1)

        await wait_until(is_answering)
        yield cluster, spec


async def test_volume_read_that_ends_during_the_copy_reaches_the_destination():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, "result = os.pwrite(5, b'disk' * 1024, 0)") == 4096
        cluster.storage.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, cluster.storage.pid, os.WSTOPPED)
        statement = "result = os.preadv(5, [memoryview(ram)[:4096]], 0)"
        read = asyncio.create_task(execute(spec, statement))
        await asyncio.sleep(0.2)
        migration = await cluster.start_migration(spec)
        await asyncio.sleep(3)  # A copy of the RAM takes 40 ms.
        assert not read.done()
        cluster.storage.send_signal(signal.SIGCONT)
        assert await read == 4096
        assert (await migration.finish()).status == "switched"
        assert await execute(spec, "result = ram[:4096].decode()") == "disk" * 1024


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("os.pwrite(3, b'new', 0)", "new"),
        ("ram.madvise(mmap.MADV_REMOVE, 0, 4096)", "\0\0\0"),
        ("ram[:3] = b'new'; ram.madvise(mmap.MADV_DONTNEED)", "new"),
        (WRITE_IN_CHILD.format(disposition="SIG_DFL"), "new"),
        (WRITE_IN_CHILD.format(disposition="SIG_IGN"), "new"),
        ("import builtins; builtins.second = mmap.mmap(3, 0); second[:3] = b'new'", "new"),
        ("with mmap.mmap(3, 0) as second: second[:3] = b'new'", "new"),
        (WRITE_THROUGH_DUPLICATE, "new"),
    ],
    ids=[
        "pwrite",
        "remove",
        "dontneed",
        "child",
        "child that the kernel reaps",
        "second mapping",
        "brief mapping",
        "brief duplicate",
    ],
)
async def test_change_of_copied_memory_by_a_system_call_reaches_the_destination(
    statement, expected
):
    async with run_scripted_guest((WAIT_BEFORE_SWITCHOVER, ""), memory_mib=1) as (cluster, spec):
        source = cluster.hosts[0]
        assert await execute(spec, "ram[:3] = b'old'") is None
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        assert await execute(spec, statement) is None
        (source.directory / "armed-continue").touch()
        assert (await migration.finish()).status == "switched"
        assert await execute(spec, "result = ram[:3].decode()") == expected


@pytest.mark.parametrize(
    ("statement", "expected_reason"),
    [
        ("import signal; signal.signal(signal.SIGCHLD, signal.SIG_IGN)", ""),
        ("os.posix_spawn('/usr/bin/sleep', ['sleep', '600'], {})", ""),
        ("os.fork() or select.select([], [], [])", "not_migratable"),
    ],
    ids=["no child", "child with another program", "child with the RAM"],
)
async def test_large_guest_is_refused_only_while_a_child_can_write_its_ram(
    statement, expected_reason
):
    async with run_scripted_guest(memory_mib=32) as (cluster, spec):
        assert await execute(spec, f"ram[:] = os.urandom(len(ram)); {statement}") is None
        migration = await cluster.start_migration(spec)
        assert (await migration.wait_for_outcome()).reason == expected_reason


CREATE_LOCAL_SOCKETS = """
for target, host in enumerate(("127.0.0.1", os.environ["HITLESS_GUEST_ADDRESS"], ""), 101):
    receiver = bind_udp((host, 9000 + target))
    for size in (10, 0, 30):
        receiver.sendto(bytes(size), (host or "127.0.0.1", 9000 + target))
    move_socket(receiver, target)
client, server = connect_pair()
client.sendall(bytes(100))
client.close()
move_socket(server, 104)
client, server = connect_pair()
client.setsockopt(socket.SOL_TCP, socket.TCP_CORK, 1)
client.sendall(bytes(7))
client.shutdown(socket.SHUT_WR)
move_socket(client, 105)
move_socket(server, 106)
"""


async def test_queues_of_loopback_sockets_move():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CREATE_LOCAL_SOCKETS) is None
        assert (await cluster.migrate(spec)).status == "switched"
        sizes = await execute(spec, "result = [read_sizes(n) for n in (101, 102, 103, 104, 106)]")
        assert sizes == [[10, 0, 30]] * 3 + [[100, 0], [7, 0]]
        assert await execute(spec, "os.write(106, b'reply'); result = read_sizes(105)") == [5]


CREATE_DUPLICATES = """
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
receiver.bind(("", 9000))
move_socket(receiver, 101)
os.dup2(101, 102)
move_socket(socket.create_server(("", 9000)), 103)
os.dup2(103, 104)
"""


async def test_duplicated_descriptors_stay_one_socket():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CREATE_DUPLICATES) is None
        assert (await cluster.migrate(spec)).status == "switched"
        inodes = await execute(spec, "result = [os.fstat(n).st_ino for n in range(101, 105)]")
        assert inodes[0] == inodes[1] != inodes[2] == inodes[3]
        socket.create_connection((spec.address, 9000), 5).close()


KILL_INCOMING_GUEST = """
import asyncio
deliver = destination.Receiver._deliver_packets
async def kill_and_deliver(self, stream, guest):
    guest.send_signal(signal.SIGKILL)
    await guest.exited.wait()
    await deliver(self, stream, guest)
destination.Receiver._deliver_packets = kill_and_deliver
"""


async def test_guest_that_dies_on_the_destination_before_it_resumes_is_reported_as_exited():
    async with run_scripted_guest(("", KILL_INCOMING_GUEST)) as (cluster, spec):
        migration = await cluster.start_migration(spec)
        assert (await migration.wait_for_outcome()).status == "switched"
        await migration.advance("switched")
        assert (await migration.destination.get_report(spec)).state == "exited"


OPEN_SOCKETS = """
for _ in range({count}):
    socket.socket().detach()
"""


async def test_guest_with_too_many_sockets_is_refused_before_its_pause():
    async with run_scripted_guest((WAIT_BEFORE_SWITCHOVER, "")) as (cluster, spec):
        assert await execute(spec, OPEN_SOCKETS.format(count=MAX_SOCKET_COUNT)) is None
        cluster.hosts[0].arm_patch()
        outcome = await cluster.migrate(spec)
        assert outcome.reason == "not_migratable"
        assert f"it has {MAX_SOCKET_COUNT + 1} sockets" in outcome.detail


@mark_known_issue("migration-socket-limit")
async def test_guest_with_thousands_of_sockets_migrates():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, OPEN_SOCKETS.format(count=8000)) is None
        outcome = await cluster.migrate(spec)
        with expect_known_issue():
            assert outcome.status == "switched"


async def test_migrated_guest_reads_no_zeros_from_an_export_that_was_created_again():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, "result = os.pwrite(5, b'data', 0)") == 4
        await wait_until(lambda: list(cluster.hosts[0].directory.glob("run/export-size-*")))
        assert (await cluster.migrate(spec)).status == "switched"
        (argument,) = (item for item in cluster.storage.args if item.startswith("dir="))
        path = Path(argument.removeprefix("dir="), spec.volume.export_name)
        backup_path = path.rename(path.with_name("backup"))
        path.touch()
        os.truncate(path, backup_path.stat().st_size - 1)
        read = asyncio.create_task(execute(spec, "result = os.pread(5, 4, 0).decode()"))
        await asyncio.wait([read], timeout=1)
        backup_path.rename(path)
        assert await read == "data"
