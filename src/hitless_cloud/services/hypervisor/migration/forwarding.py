"""Delivers the source's decision, and the packets that reach it until every route has changed."""

import asyncio
import functools
import logging

from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.link import Link
from hitless_cloud.services.hypervisor.migration.messages import Forward, Hello
from hitless_cloud.services.hypervisor.migration.record import Record
from hitless_cloud.services.hypervisor.migration.stream import Stream
from hitless_cloud.services.hypervisor.relay import QUEUE_LENGTH
from hitless_cloud.services.network import udp_flows

_MAX_BACKLOG = 2 * QUEUE_LENGTH
_MARK_TIMEOUT_S = 0.03  # The guest is paused, and another process may hold the nftables lock.
_MIN_RETRY_S = 0.005
_MAX_RETRY_S = 0.1
_log = logging.getLogger(__name__)


class MigrationRelay:
    """Packets stay in the backlog until accepted, so a reconnection can only duplicate them."""

    def __init__(self, link: Link, guest: Guest, record: Record) -> None:
        self._link = link
        self._guest = guest
        self._record = record
        self._stream: Stream | None = None
        self._backlog: list[bytes] = []
        self._pending = asyncio.Event()
        self._delivered = asyncio.Event()
        self._tasks = TaskSet()
        self._task: asyncio.Task[None] | None = None

    def start(self, stream: Stream | None, packets: list[bytes]) -> None:
        if self._task is not None:
            return
        self._stream = stream
        self._backlog += packets
        self._delivered.clear()
        self._guest.inbound.divert(self._add_packet)
        self._guest.inbound.drain()
        self._task = self._tasks.spawn_isolated(self._run())

    async def wait_until_delivered(self, timeout_s: float) -> None:
        await wait_for_event(self._delivered, timeout_s)

    async def stop(self, timeout_s: float) -> None:
        """Leave further packets in the kernel, and deliver the backlog for up to `timeout_s`."""
        if self._task is not None:
            self._guest.inbound.drain()
            self._guest.inbound.hold()
            await self.wait_until_delivered(timeout_s)
            await self._tasks.cancel()
            self._task = None

    def _add_packet(self, packet: bytes) -> None:
        if len(self._backlog) < _MAX_BACKLOG:
            self._backlog.append(packet)
            self._delivered.clear()
            self._pending.set()

    async def _run(self) -> None:
        hello = Hello(self._guest.spec.guest_id, self._record.migration_id, "forward")
        retry_s = _MIN_RETRY_S
        while True:
            try:
                stream = self._stream or await self._link.open_stream(self._record, hello)
                retry_s = _MIN_RETRY_S
                await self._forward_packets(stream)
            except (OSError, ValueError) as error:
                if retry_s == _MIN_RETRY_S:
                    _log.warning("forwarding to %s failed: %s", self._record.peer, error)
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, _MAX_RETRY_S)

    async def _forward_packets(self, stream: Stream) -> None:
        try:
            if stream.is_extended():
                marking = asyncio.to_thread(udp_flows.mark_departed, self._guest.spec.address)
                await asyncio.wait([self._tasks.spawn_isolated(marking)], timeout=_MARK_TIMEOUT_S)
            while True:
                self._pending.clear()
                packets = self._backlog.copy()
                await stream.run(functools.partial(stream.call, Forward(packets)))
                del self._backlog[: len(packets)]
                if not self._backlog:
                    self._delivered.set()
                    await self._pending.wait()
        finally:
            self._stream = None
            stream.close()
