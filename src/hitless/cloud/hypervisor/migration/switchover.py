"""The source's part of the pause, up to the point at which the destination is ready."""

import asyncio
import time

from hitless.cloud.hypervisor.guest import Guest
from hitless.cloud.hypervisor.guests import GuestTable
from hitless.cloud.hypervisor.migration import sockets
from hitless.cloud.hypervisor.migration.dirty import MIB, WriteTracker
from hitless.cloud.hypervisor.migration.messages import Checkpoint
from hitless.cloud.hypervisor.migration.orphans import OrphanReader
from hitless.cloud.hypervisor.migration.parking import park_guest, resume_guest
from hitless.cloud.hypervisor.migration.precopy import Precopy
from hitless.cloud.hypervisor.migration.sockets import NotTransferableError
from hitless.cloud.hypervisor.migration.stream import Stream, finish_despite_cancellation
from hitless.cloud.hypervisor.relay import QUEUE_LENGTH
from hitless.linux import tcp_diag
from hitless.linux.packets import is_connection_request

# Of the 500 ms that a guest may be paused, the rest is for the decision's sync and its delivery.
PAUSE_TIMEOUT_S = 0.35
_MAX_PREDICTED_PAUSE_S = 0.2
_MAX_ORPHAN_COUNT = 200  # The descriptor store takes 250 for a guest.
_HANDSHAKE_TIMEOUT_S = 0.15  # A round trip to a distant client.
_PARK_TIMEOUT_S = 0.7  # The guest runs meanwhile, but a held SYN is repeated after a second.


class Switchover:
    """One attempt. It ends with `cancel`, or with the guest's departure."""

    def __init__(
        self,
        table: GuestTable,
        guest: Guest,
        tracker: WriteTracker,
        stream: Stream,
        precopy: Precopy,
    ):
        self.connection_requests: list[bytes] = []  # Held from `prepare` on.
        self.pause_start_time = 0.0
        self._table = table
        self._guest = guest
        self._tracker = tracker
        self._stream = stream
        self._precopy = precopy
        self._queued_size = 0

    async def prepare(self) -> None:
        """Hold new connections, wait for those that cannot move, and park the guest.

        Raises NotTransferableError if this attempt should be cancelled and repeated.
        """
        guest = self._guest
        guest.inbound.divert(self._filter_packet)
        self._queued_size = await self._wait_for_connections()
        self._check_size(await self._stream.run(self._tracker.get_written_size))
        try:
            async with asyncio.timeout(_PARK_TIMEOUT_S):
                await park_guest(guest)
                self.pause_start_time = time.monotonic()
        except TimeoutError:
            detail = f"the guest did not park in {_PARK_TIMEOUT_S} s; its volume may be stalled"
            raise NotTransferableError(detail) from None
        guest.inbound.drain()
        guest.inbound.hold()
        guest.outbound.drain()
        guest.outbound.hold()
        guest.volume.hold()

    async def transfer_state(self) -> None:
        """Send the rest, and return once the destination could start the guest."""
        deadline = self.pause_start_time + PAUSE_TIMEOUT_S
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                await self._guest.volume.disconnect()  # The storage may admit one writer.
                await self._stream.run(lambda: self._send_checkpoint(deadline))
        except TimeoutError:
            raise TimeoutError(f"the switchover took over {PAUSE_TIMEOUT_S} s") from None

    def cancel(self) -> None:
        guest = self._guest
        guest.volume.release()
        guest.outbound.release()
        for packet in self.connection_requests:
            guest.inbound.inject(packet)
        guest.inbound.release()
        resume_guest(guest)

    def _filter_packet(self, packet: bytes) -> None:
        if not is_connection_request(packet):
            self._guest.inbound.inject(packet)
        elif len(self.connection_requests) < QUEUE_LENGTH:
            self.connection_requests.append(packet)

    async def _wait_for_connections(self) -> int:
        """Return the bytes in the TCP queues, once every connection has a descriptor."""
        deadline = time.monotonic() + _HANDSHAKE_TIMEOUT_S
        while True:
            entries = await self._stream.run(lambda: tcp_diag.list_sockets(self._guest.pid))
            blockers = [
                entry
                for entry in entries
                if sockets.is_unreachable(entry)
                and not await finish_despite_cancellation(self._replace_orphan(entry))
            ]
            if not blockers:
                return sum(entry.queued_size for entry in entries)
            if time.monotonic() > deadline:
                port, state = blockers[0].local[1], blockers[0].state.name
                raise NotTransferableError(f"a connection of port {port} stays in state {state}")
            await asyncio.sleep(0.005)

    async def _replace_orphan(self, entry: tcp_diag.TableEntry) -> bool:
        guest = self._guest
        if len(guest.migration_descriptors) >= _MAX_ORPHAN_COUNT:
            return False
        reader = OrphanReader(guest, entry.local, entry.peer)
        if (replacement := await reader.replace_orphan(self._filter_packet)) is not None:
            guest.migration_descriptors.append(replacement.detach())
            self._table.store(guest)
        return replacement is not None

    def _check_size(self, written_size: int) -> None:
        size = written_size + self._queued_size
        if size / self._precopy.bytes_per_s > _MAX_PREDICTED_PAUSE_S:
            raise NotTransferableError(
                f"{written_size / MIB:.1f} MiB of RAM and {self._queued_size / MIB:.1f} MiB of TCP "
                f"queues take over {_MAX_PREDICTED_PAUSE_S} s to copy"
            )

    def _send_checkpoint(self, deadline: float) -> None:
        # No reset: if this attempt is cancelled, the next round still sees these pages.
        ranges = self._tracker.scan(reset=False)
        self._check_size(sum(size for _, size in ranges))
        self._precopy.send_last_round(ranges)
        self._stream.call(Checkpoint(sockets.read_sockets(self._guest, deadline)))
