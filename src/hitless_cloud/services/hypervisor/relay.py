"""Relays IPv4 packets between the host's TUN and the guest's."""

import errno
import logging
import os
from collections.abc import Callable

from hitless_cloud.services.hypervisor.packet_memory import PacketSlot
from hitless_cloud.services.hypervisor.poller import Poller

GUEST_MTU = 1450  # Leaves room for VXLAN on a 1,500-byte underlay.
HOST_MTU = 1500  # Behind the stateless NAT, "fragmentation needed" would not reach the sender.
# While nobody relays, each direction holds 200 ms of 10,000 packets a second. 16 KiB when empty.
QUEUE_LENGTH = 2048
_log = logging.getLogger(__name__)

PacketHandler = Callable[[bytes], object]


class PacketPath:
    """One direction of a relay, served by the event loop. It starts held."""

    link_header_bytes = 0  # Before the IPv4 header, at the source.

    def __init__(self, poller: Poller, source: int, destination: int, slot: PacketSlot) -> None:
        self._poller = poller
        self._source = source
        self._destination = destination
        self._slot = slot
        self._is_relaying = False  # The event loop, and not the forwarder, has filled the slot.
        self._handler: PacketHandler = self.inject

    def hold(self) -> None:
        """Stop reading, so that up to QUEUE_LENGTH packets wait in the kernel."""
        self._poller.unregister(self._source)

    def release(self) -> None:
        """Relay normally, after `hold` or `divert`."""
        self.divert(self.inject)

    def divert(self, handler: PacketHandler) -> None:
        """Pass each packet to `handler` instead of the other end; this also ends `hold`."""
        self._handler = handler
        self._poller.register(self._source, self._relay_packet)

    def drain(self) -> None:
        """Pass the packets that wait in the kernel to the current handler now, even if held."""
        for _ in range(QUEUE_LENGTH):
            if not self._relay_packet():
                return

    def inject(self, packet: bytes) -> None:
        """Write `packet` to the receiving end, whose kernel processes it before this returns."""
        self._write(packet)

    def recover_packet(self, write_count: int) -> None:
        """Deliver a packet that a dead hypervisor had read. `write_count` is the destination's."""
        if self._slot.has_unwritten_packet(write_count):
            total_length = int.from_bytes(self._slot.buffer[self.link_header_bytes :][2:4])
            self._handle_slot(self.link_header_bytes + total_length)
        else:
            self._slot.reset(write_count)

    def _write_and_record(self, content: bytes) -> None:
        os.write(self._destination, content)
        self._slot.record_write(discard_packet=self._is_relaying)

    def _write(self, content: bytes) -> bool:
        try:
            self._write_and_record(content)
        except OSError as error:  # A malformed packet, a full queue, or an interface that is down.
            _log.debug("dropped a packet of %d bytes: %s", len(content), error)
            return False
        return True

    def _relay_packet(self) -> bool:
        try:
            size = os.readv(self._source, (self._slot.buffer,))
        except OSError as error:
            if error.errno == errno.EBADFD:  # The interface was deleted.
                self.hold()
            return False
        self._handle_slot(size)
        return True

    def _handle_slot(self, size: int) -> None:
        self._is_relaying = True
        try:
            self._handler(bytes(self._slot.buffer[:size]))
        finally:
            self._is_relaying = False
            self._slot.discard_packet()


class TunPath(PacketPath):
    """A path between two TUN devices. While it is released, the forwarder's thread serves it."""

    def release(self) -> None:
        self._handler = self.inject
        self.hold()
        self._poller.forwarder.add_path(self._source, self._destination, self._slot)

    def drain(self) -> None:
        with self._poller.forwarder.suspend():
            super().drain()
