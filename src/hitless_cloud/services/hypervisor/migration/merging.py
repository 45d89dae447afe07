"""Delivers the forwarded and the direct packets of a guest that has just arrived, in order.

A packet that takes the new route must not overtake those still queued on the source. So the
destination holds it until a `Forward` proves that the source's queue has been empty since. One with
fewer than BATCH_LENGTH packets has emptied that queue, and the source reads nothing more until it
is accepted. Two of them in a row are therefore such a proof, and an idle source sends empty ones.
"""

import asyncio
import time

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration import sockets

_ORDERING_TIMEOUT_S = 0.1  # Then the source is idle, slow or dead, and direct packets pass.
_PACKET_BUFFER_BYTES = 2560  # What the kernel charges a socket for a full packet, at most.
_UNCHECKED_COUNT, _MAX_CREDIT_COUNT = 32, 256
_MAX_WATCHED_COUNT = 32
_MAX_TOTAL_WAIT_S = 0.1


class _Backpressure:
    """Keeps a pause's backlog, which arrives at twice the guest's rate, within its UDP buffers."""

    def __init__(self, guest: Guest) -> None:
        self._guest = guest
        self._credit_count = _UNCHECKED_COUNT
        self._descriptors: list[int] | None = None
        self._remaining_wait_s = _MAX_TOTAL_WAIT_S  # The guest may never read one of its sockets.

    async def acquire_credit(self, max_count: int) -> int:
        """Return how many packets may be delivered now, from 1 to `max_count`."""
        while not self._credit_count:
            await asyncio.sleep(0)
            if self._descriptors is None:
                self._descriptors = sockets.list_udp_descriptors(self._guest)[:_MAX_WATCHED_COUNT]
            self._credit_count = min(
                [_MAX_CREDIT_COUNT, *map(self._get_free_count, self._descriptors)]
            )
            if not self._credit_count:
                start_time = time.monotonic()
                await asyncio.sleep(0.001)
                self._remaining_wait_s -= time.monotonic() - start_time
                if self._remaining_wait_s < 0:
                    self._descriptors = []
        count = min(max_count, self._credit_count)
        self._credit_count -= count
        return count

    def _get_free_count(self, descriptor: int) -> int:
        used_size, size = sockets.read_receive_buffer(self._guest, descriptor)
        return max((size - used_size) // _PACKET_BUFFER_BYTES, 0 if used_size else _UNCHECKED_COUNT)


class PacketMerger:
    def __init__(self, guest: Guest) -> None:
        self.guest = guest
        self._backpressure = _Backpressure(guest)
        self._earlier_count = 0  # Direct packets that arrived before the source's next read.
        self._timer: asyncio.TimerHandle | None = None

    def hold(self) -> None:
        """Hold the direct packets until the next batch, or its timeout."""
        if self._timer is not None:
            self._timer.cancel()
        self.guest.inbound.hold()
        self._timer = asyncio.get_running_loop().call_later(_ORDERING_TIMEOUT_S, self.release)

    async def deliver_batch(self, packets: list[bytes], *, is_full: bool) -> None:
        """Deliver the permitted `packets` of a `Forward`. The caller then accepts it."""
        path, acquire_credit = self.guest.inbound, self._backpressure.acquire_credit
        if self._timer is not None:
            self._timer.cancel()
        path.hold()
        try:
            while packets:
                count = await acquire_credit(len(packets))
                for packet in packets[:count]:
                    path.inject(packet)
                packets = packets[count:]
            while self._earlier_count and not is_full:
                count = await acquire_credit(self._earlier_count)
                self._earlier_count = 0 if path.drain(count) else self._earlier_count - count
            self._earlier_count = 0 if is_full else path.get_queued_count()
        finally:
            self.hold()
        if path.is_congested() or not path.gate.is_connected():
            self.release()

    def release(self) -> None:
        """Let the direct packets pass, until the next batch."""
        if self._timer is not None:
            self._timer.cancel()
            self._timer, self._earlier_count = None, 0
            if self.guest.state == "running" and not self.guest.deleting:
                self.guest.inbound.release()
