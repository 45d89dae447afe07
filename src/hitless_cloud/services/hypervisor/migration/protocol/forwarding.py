"""Delivers the source's decision, and the packets that reach it until every route has changed.

If the migration network fails, the destination's fallback address takes its place. A link
that is only slow is kept, since each change of address repeats the batches in flight
(journal/design/slow-peers.md).

`merging.py` relies on the lengths and the timing of the batches.
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
import os
import socket
import struct
import time
from collections.abc import Callable
from pathlib import Path

from hitless.linux.files import write_file
from hitless.rpc.peer import split_address
from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.protocol.link import Link
from hitless_cloud.services.hypervisor.migration.protocol.messages import Accepted, Forward, Hello
from hitless_cloud.services.hypervisor.migration.protocol.record import Record
from hitless_cloud.services.hypervisor.migration.protocol.stream import (
    STALL_TIMEOUT_S,
    Stream,
    gather_or_cancel,
)
from hitless_cloud.services.hypervisor.packet_spool import PacketSpool
from hitless_cloud.services.network import udp_flows

BATCH_LENGTH = 256
_WINDOW_LENGTH = 4  # Batches in flight, so that both hypervisors work at the same time.
_POLL_INTERVAL_S = 0.002
# Routes normally change within _ACTIVE_S. A network node that is down can delay that for hours.
_ACTIVE_S, _IDLE_POLL_INTERVAL_S = 2.0, 0.01
_MARK_TIMEOUT_S = 0.03  # The guest is paused, and another process may hold the nftables lock.
_MIN_RETRY_S = 0.005
_MAX_RETRY_S = 0.1
_PROBE_INTERVAL_S = 0.05
_MIN_PROBE_TIMEOUT_S = 0.25  # Leaves time for TCP to repeat one lost segment of the stream.
_MAX_PROBE_TIMEOUT_S = 4.0
_MAX_BYTES_WITH_DECISION = 64 << 10  # A larger first batch follows the decision instead.
_TCP_INFO_BYTES_ACKED = struct.Struct("=120xQ")
_log = logging.getLogger(__name__)


def _exchange_batch(stream: Stream, packets: list[bytes], reply_count: int) -> None:
    stream.send(Forward(packets))
    for _ in range(reply_count):
        if not isinstance(reply := stream.receive(), Accepted):
            raise ConnectionError(f"the destination refused Forward: {reply}")


def _is_reachable(address: str, timeout_s: float) -> bool:
    """Return whether a kernel answers at `address`, however slow its hypervisor is."""
    try:
        socket.create_connection(split_address(address), timeout_s).close()
    except OSError as error:
        return isinstance(error, ConnectionError)
    return True


def _open_connection(stream: Stream) -> socket.socket:
    """Return a duplicate of the socket of `stream`, which then fails only without progress."""
    connection = socket.socket(fileno=os.dup(stream.get_descriptor()))
    connection.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, int(STALL_TIMEOUT_S * 1000))
    stream.disable_timeout()
    return connection


class MigrationRelay:
    """Packets stay in the spool until accepted, so a failure can only duplicate them."""

    def __init__(
        self, link: Link, guest: Guest, record: Record, spool: PacketSpool, runtime_directory: str
    ) -> None:
        name = f"fallback-address-1-{record.migration_id.encode().hex()}"
        self._fallback_path = Path(runtime_directory, name)  # For a replacement hypervisor.
        self._fallback_address = ""
        with contextlib.suppress(FileNotFoundError):
            self._fallback_address = self._fallback_path.read_text()
        self._wait_start_time: float | None = None  # While a reply is due.
        self._link = link
        self._guest = guest
        self._record = record
        self._spool = spool
        self._stream: Stream | None = None
        self._connection: socket.socket | None = None  # Of the stream in use.
        self._probe_timeout_s = _MIN_PROBE_TIMEOUT_S
        self._marking: asyncio.Task[None] | None = None
        self._active_until = 0.0
        self._retry_s = _MIN_RETRY_S
        self._delivered = asyncio.Event()
        self._tasks = TaskSet()
        self._task: asyncio.Task[None] | None = None
        self._on_resume: Callable[[], None] | None = None

    def save_fallback_address(self, address: str) -> None:
        self._fallback_address = address
        write_file(self._fallback_path, address.encode(), sync=False)

    def delete_fallback_address(self) -> None:
        self._fallback_path.unlink(missing_ok=True)

    def start(self, stream: Stream | None, on_resume: Callable[[], None] | None = None) -> None:
        """Calls `on_resume` at the first reply, which the destination sends once the guest runs."""
        if self._task is None:
            self._stream, self._on_resume = stream, on_resume
            self._delivered.clear()
            self._task = self._tasks.spawn_isolated(self._run())

    async def wait_until_delivered(self, timeout_s: float) -> None:
        await wait_for_event(self._delivered, timeout_s)

    async def stop(self, timeout_s: float) -> None:
        """Deliver for up to `timeout_s`. The rest stays in the spool and in the kernel."""
        if self._task is not None:
            deadline = self._active_until = time.monotonic() + timeout_s
            for _ in range(2):  # The batch in flight was read before this call.
                self._delivered.clear()
                await self.wait_until_delivered(deadline - time.monotonic())
            await self._tasks.cancel()
            self._task = self._marking = None

    async def _run(self) -> None:
        addresses = filter(None, (self._record.destination_address, self._fallback_address))
        self._retry_s = _MIN_RETRY_S
        for address in itertools.cycle(addresses):
            self._wait_start_time = time.monotonic()
            try:
                await gather_or_cancel((self._forward_to(address), self._monitor_link(address)))
            except (OSError, ValueError) as error:
                if self._retry_s == _MIN_RETRY_S:
                    _log.warning("forwarding to %s failed: %s", self._record.peer, error)
            await asyncio.sleep(self._retry_s)
            self._retry_s = min(2 * self._retry_s, _MAX_RETRY_S)

    async def _forward_to(self, address: str) -> None:
        hello = Hello(self._guest.spec.guest_id, self._record.migration_id, "forward")
        stream = self._stream or await self._link.open_stream(address, self._record.peer, hello)
        self._retry_s = _MIN_RETRY_S
        try:
            with _open_connection(stream) as self._connection:
                await self._mark_departed()
                await self._forward_packets(stream)
        finally:
            self._stream = self._connection = None
            stream.close()

    async def _monitor_link(self, address: str) -> None:
        """Raise once the link has failed. Leaving a slow destination would duplicate packets."""
        while self._fallback_address:
            start_time = self._wait_start_time
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if start_time is None or start_time != self._wait_start_time:
                continue
            acknowledged_size = self._read_acknowledged_size()
            is_reachable = await asyncio.to_thread(_is_reachable, address, self._probe_timeout_s)
            if is_reachable or acknowledged_size != self._read_acknowledged_size():
                await asyncio.sleep(_MIN_PROBE_TIMEOUT_S)  # Each probe waits in its accept queue.
            elif start_time == self._wait_start_time:
                # The round trip may be longer than this timeout.
                self._probe_timeout_s = min(2 * self._probe_timeout_s, _MAX_PROBE_TIMEOUT_S)
                raise ConnectionError(f"{address} is unreachable")

    def _read_acknowledged_size(self) -> int:
        if self._connection is None:
            return 0
        layout = _TCP_INFO_BYTES_ACKED
        information = self._connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, layout.size)
        return int(layout.unpack(information)[0])

    async def _mark_departed(self) -> None:
        """Only once: each mark is an nftables transaction, which can block a thread for long."""
        if self._marking is None:
            marking = asyncio.to_thread(udp_flows.mark_departed, self._guest.spec.address)
            self._marking = self._tasks.spawn_isolated(marking)
            await asyncio.wait([self._marking], timeout=_MARK_TIMEOUT_S)

    async def _forward_packets(self, stream: Stream) -> None:
        spool = self._spool
        batch_lengths: collections.deque[int] = collections.deque()  # Sent, and not yet accepted.
        self._active_until = time.monotonic() + _ACTIVE_S
        is_first = True
        while True:
            sent_count = sum(batch_lengths)
            self._guest.inbound.move_to_spool(spool, sent_count + BATCH_LENGTH - len(spool))
            if packets := spool.get_packets(sent_count, BATCH_LENGTH):
                self._active_until = time.monotonic() + _ACTIVE_S
            elif not batch_lengths and time.monotonic() > self._active_until:
                await asyncio.sleep(_IDLE_POLL_INTERVAL_S)
                continue
            if is_first and sum(map(len, packets)) > _MAX_BYTES_WITH_DECISION:
                packets = []  # The destination starts the guest only after a whole `Forward`.
            is_first = False
            batch_lengths.append(len(packets))
            is_full = len(packets) == BATCH_LENGTH
            reply_count = max(len(batch_lengths) - (_WINDOW_LENGTH - 1) * is_full, 0)
            self._wait_start_time = time.monotonic()
            await stream.run(functools.partial(_exchange_batch, stream, packets, reply_count))
            self._wait_start_time = None
            for _ in range(reply_count):
                spool.discard_packets(batch_lengths.popleft())
            if reply_count and (on_resume := self._on_resume):
                self._on_resume = None
                on_resume()
            if not is_full and not spool:
                self._delivered.set()
                await asyncio.sleep(0 if packets else _POLL_INTERVAL_S)
