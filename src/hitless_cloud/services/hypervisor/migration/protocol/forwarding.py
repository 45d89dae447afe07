"""Delivers the source's decision, and the packets that reach it until every route has changed.

If the migration network fails, the destination's fallback address takes its place.

`merging.py` relies on the lengths and the timing of the batches.
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
import socket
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
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream, gather_or_cancel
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
_PROBE_TIMEOUT_S = 0.25  # Leaves time for TCP to repeat one lost segment of the stream.
_log = logging.getLogger(__name__)


def _exchange_batch(stream: Stream, packets: list[bytes], reply_count: int) -> None:
    stream.send(Forward(packets))
    for _ in range(reply_count):
        if not isinstance(reply := stream.receive(), Accepted):
            raise ConnectionError(f"the destination refused Forward: {reply}")


def _is_reachable(address: str) -> bool:
    """Return whether a kernel answers at `address`, however slow its hypervisor is."""
    try:
        socket.create_connection(split_address(address), _PROBE_TIMEOUT_S).close()
    except OSError as error:
        return isinstance(error, ConnectionError)
    return True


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
            self._task = None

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
            await self._mark_departed()
            await self._forward_packets(stream)
        finally:
            self._stream = None
            stream.close()

    async def _monitor_link(self, address: str) -> None:
        """Raise once the link has failed. Leaving a slow destination would duplicate packets."""
        while self._fallback_address:
            start_time = self._wait_start_time
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if start_time is None or start_time != self._wait_start_time:
                continue
            if await asyncio.to_thread(_is_reachable, address):
                await asyncio.sleep(_PROBE_TIMEOUT_S)  # Each probe waits in its accept queue.
            elif start_time == self._wait_start_time:
                raise ConnectionError(f"{address} is unreachable")

    async def _mark_departed(self) -> None:
        marking = asyncio.to_thread(udp_flows.mark_departed, self._guest.spec.address)
        await asyncio.wait([self._tasks.spawn_isolated(marking)], timeout=_MARK_TIMEOUT_S)

    async def _forward_packets(self, stream: Stream) -> None:
        spool = self._spool
        batch_lengths: collections.deque[int] = collections.deque()  # Sent, and not yet accepted.
        self._active_until = time.monotonic() + _ACTIVE_S
        while True:
            sent_count = sum(batch_lengths)
            self._guest.inbound.move_to_spool(spool, sent_count + BATCH_LENGTH - len(spool))
            if packets := spool.get_packets(sent_count, BATCH_LENGTH):
                self._active_until = time.monotonic() + _ACTIVE_S
            elif not batch_lengths and time.monotonic() > self._active_until:
                await asyncio.sleep(_IDLE_POLL_INTERVAL_S)
                continue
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
            if not is_full:
                self._delivered.set()
                await asyncio.sleep(0 if packets else _POLL_INTERVAL_S)
