"""Pings, TCP traffic and synced writes against test guests, checked when the load ends."""

import asyncio
import contextlib
import errno
import os
import select
import signal
import socket
import struct
import time
from pathlib import Path

from hitless_lab.checker.limits import PING_TIMEOUT_S
from tests.hypervisor.host import GUEST_PORT
from tests.support.waiting import wait_until

CLOSED_PORT = 9
PING = struct.Struct("=Qd")
MAX_DURATION_S = 240
SO_RCVBUFFORCE = 33


class Pinger:
    def __init__(self, addresses, interval_s, port=GUEST_PORT):
        self.port = port
        self.sent_count = 0
        self.samples = {}  # By sequence number: the send time and the round trip, in seconds.
        self.duplicate_count = 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
        asyncio.get_running_loop().add_reader(self.socket.fileno(), self._receive)
        self._task = asyncio.create_task(self._send(addresses, interval_s))

    async def finish(self):
        """Return the number of lost pings."""
        self._task.cancel()
        deadline = time.monotonic() + 3
        while len(self.samples) < self.sent_count and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        asyncio.get_running_loop().remove_reader(self.socket.fileno())
        self.socket.close()
        return self.sent_count - len(self.samples)

    async def _send(self, addresses, interval_s):
        due_at = time.monotonic()
        for _ in range(int(MAX_DURATION_S / interval_s)):
            for address in addresses:
                payload = PING.pack(self.sent_count, time.monotonic())
                self.socket.sendto(payload, (address, self.port))
                self.sent_count += 1
            # The time to send a round is part of the interval. A late round is not repeated.
            due_at = max(due_at + interval_s, time.monotonic())
            await asyncio.sleep(due_at - time.monotonic())

    def _receive(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                sequence, sent_at = PING.unpack(self.socket.recv(PING.size))
                self.duplicate_count += sequence in self.samples
                self.samples[sequence] = (sent_at, time.monotonic() - sent_at)


async def is_forwarded_by_kernel(host, address):
    """Return whether the guest's kernel refuses a connection while its hypervisor is stopped."""
    pid = await host.get_hypervisor_pid()
    os.kill(pid, signal.SIGSTOP)
    try:
        await wait_until(lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text())
        # Unlike asyncio's, a socket's timeout does not hide a reply that has arrived meanwhile.
        socket.create_connection((address, CLOSED_PORT), 0.1).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    finally:
        os.kill(pid, signal.SIGCONT)
    raise AssertionError(f"port {CLOSED_PORT} is open")


async def assert_relayed_by_hypervisor(host, address):
    """A connection attempt waits while the hypervisor is stopped, and is refused afterwards."""
    pid = await host.get_hypervisor_pid()
    with socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as client:
        os.kill(pid, signal.SIGSTOP)
        try:
            await wait_until(lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text())
            assert client.connect_ex((address, CLOSED_PORT)) == errno.EINPROGRESS
            assert select.select([], [client], [], 0.3)[1] == []
        finally:
            os.kill(pid, signal.SIGCONT)
        error = await wait_until(lambda: client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
        assert error == errno.ECONNREFUSED


async def check_forwarding_without_hypervisor(host, address, duration_s):
    """Kill the hypervisor, delay its replacement, and ping the guest meanwhile."""
    pid = await host.get_hypervisor_pid()
    host.process.send_signal(signal.SIGSTOP)
    try:
        os.kill(pid, signal.SIGKILL)
        pinger = Pinger([address], 0.05)
        await asyncio.sleep(duration_s)
        assert await pinger.finish() == 0
    finally:
        host.process.send_signal(signal.SIGCONT)
    await host.wait_for_new_hypervisor(pid)


async def collect_replies_across_crash(host, address, request):
    """Send the datagram `request`, which must kill the hypervisor, and return every reply."""
    pid, replies = await host.get_hypervisor_pid(), []
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as client:
        client.sendto(request, (address, GUEST_PORT))
        await host.wait_for_new_hypervisor(pid)
        with contextlib.suppress(TimeoutError):
            while True:
                receiving = asyncio.get_running_loop().sock_recv(client, 2048)
                replies.append(await asyncio.wait_for(receiving, 0.3 if replies else 5))
    return replies


async def write_until_stopped(host, spec, connection, stopped, block_bytes):
    nonce = await connection.call("get_nonce")
    acknowledged = {}
    deadline = time.monotonic() + MAX_DURATION_S
    sequence = 0
    while time.monotonic() < deadline:
        is_last = stopped.is_set()
        offset, text = sequence % 4 * block_bytes, f"{sequence:08}" * (block_bytes // 8)
        assert await connection.call("write", offset, text) == block_bytes
        acknowledged[offset] = text
        assert await connection.call("read", offset, block_bytes) == text
        sequence += 1
        if is_last:
            break
    for offset, text in acknowledged.items():
        assert host.read_storage(spec, offset, block_bytes) == text
    assert await connection.call("get_nonce") == nonce


@contextlib.asynccontextmanager
async def run_checked_load(host, specs):
    """Fail if a guest restarts, or a ping, a connection or a write is lost during the block."""
    pids = host.find_guest_pids()
    stopped = asyncio.Event()
    pinger = Pinger([spec.address for spec in specs], 0.01)
    async with asyncio.TaskGroup() as writers:
        for index, spec in enumerate(specs):
            # The large blocks leave partial buffers in both directions.
            block_bytes = 4096 if index % 2 else 1 << 20
            connection = await host.connect_guest(spec)
            writers.create_task(write_until_stopped(host, spec, connection, stopped, block_bytes))
        await asyncio.sleep(0.1)
        yield pinger
        stopped.set()
    assert await pinger.finish() == 0
    assert pinger.sent_count > 0
    assert max(round_trip_s for _, round_trip_s in pinger.samples.values()) <= PING_TIMEOUT_S
    assert pinger.duplicate_count == 0
    current_pids = host.find_guest_pids()
    assert all(current_pids[spec.guest_id] == pids[spec.guest_id] for spec in specs)
