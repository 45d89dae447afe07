"""Delivers the forwarded and the direct packets of a guest that has just arrived, in order.

A packet that takes the new route must not overtake those still queued on the source. So the
destination holds it until a `Forward` proves that the source's queue has been empty since. One with
fewer than BATCH_LENGTH packets has emptied that queue, and the source reads nothing more until it
is accepted. Two of them in a row are therefore such a proof, and an idle source sends empty ones.
"""

import asyncio

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.relay import BACKLOG_LENGTH, BURST_LENGTH

_ORDERING_TIMEOUT_S = 0.1  # Then the source is idle, slow or dead, and direct packets pass.


class PacketMerger:
    def __init__(self, guest: Guest) -> None:
        self.guest = guest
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
        path = self.guest.inbound
        if self._timer is not None:
            self._timer.cancel()
        path.hold()
        try:
            if len(packets) > BACKLOG_LENGTH:
                path.on_backlog()
            for packet in packets:
                path.inject(packet)
            while self._earlier_count and not is_full:
                count = min(self._earlier_count, 4 * BURST_LENGTH)
                self._earlier_count = 0 if path.drain(count) else self._earlier_count - count
                if self._earlier_count:
                    await asyncio.sleep(0)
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
