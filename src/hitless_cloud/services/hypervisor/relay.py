"""Holds, diverts and releases a guest's IPv4 packets, and relays those that the kernel queued."""

import asyncio
import errno
import logging
import os
import time
from collections.abc import Callable

from hitless_cloud.services.hypervisor.gate import Field, Gate, Mode
from hitless_cloud.services.hypervisor.packet_memory import PacketSlot
from hitless_cloud.services.hypervisor.packet_spool import PacketSpool
from hitless_cloud.services.hypervisor.poller import Poller

GUEST_MTU = 1450  # Leaves room for VXLAN on a 1,500-byte underlay.
HOST_MTU = 1500  # Behind the stateless NAT, "fragmentation needed" would not reach the sender.
QUEUE_LENGTH = 2048  # 16 KiB when empty.
MIGRATION_QUEUE_LENGTH = 32_767  # The kernel's maximum: 380 ms of 1 Gbit/s in full packets.
BURST_LENGTH = 64  # Then the event loop runs.
BACKLOG_LENGTH = 32  # Fewer packets fill at most half of a default receive buffer.
_ENQUEUE_TIMEOUT_S = 0.2  # Then a packet that is counted and not queued has been dropped.
_ARRIVAL_TIMEOUT_S = 0.05  # A packet that the kernel has dropped never arrives.
_log = logging.getLogger(__name__)

PacketHandler = Callable[[bytes], object]


class PacketPath:
    """One direction. While it is released and its queue is empty, the kernel forwards."""

    link_header_bytes = 0  # Before the IPv4 header, at the source.

    def __init__(
        self, poller: Poller, source: int, destination: int, slot: PacketSlot, gate: Gate
    ) -> None:
        self.gate = gate
        self.on_backlog: Callable[[], None] = lambda: None  # Called before it is delivered.
        self._poller = poller
        self._source = source
        self._destination = destination
        self._slot = slot
        self._is_released = False
        self._is_relaying = False  # The slot holds the packet that is being handled.
        self._handler: PacketHandler = self.inject
        # The gate's count once the queue is empty. A drop or a predecessor makes it wrong.
        self._read_count = gate.words[Field.QUEUED_COUNT]
        self._alignment_deadline: float | None = 0.0  # Then a difference is taken as such an error.

    def hold(self) -> None:
        """Make packets wait in the kernel's queue. See also `wait_for_arrivals`."""
        self._is_released = False
        if self._alignment_deadline:
            self._alignment_deadline = None
        self.gate.close()
        self._poller.unregister(self._source)

    def release(self) -> None:
        """Deliver the queued packets, and then let the kernel forward."""
        self._is_released, self._handler = True, self.inject
        self._poller.register(self._source, self._relay_burst)
        self.open_gate()

    def divert(self, handler: PacketHandler, *, only_tcp: bool = False) -> None:
        """Pass each packet to `handler` instead of the other end; this also ends `hold`.

        With `only_tcp`, other packets may bypass `handler`.
        """
        self._is_released, self._handler = False, handler
        if only_tcp and self.gate.is_open():
            self.gate.set_mode(Mode.QUEUE_TCP)
        else:
            self.gate.close()
        self._poller.register(self._source, self._relay_burst)

    def open_gate(self) -> None:
        """Open the gate of a released path now, if its queue is empty. A packet also does so."""
        if self._is_released and self._poller.running:
            self._relay_burst()

    async def wait_for_arrivals(self) -> None:
        """Return once a process guest has the packets that the kernel forwarded before `hold`."""
        deadline = time.monotonic() + _ARRIVAL_TIMEOUT_S
        while self.gate.is_connected() and self.gate.words[Field.IN_FLIGHT_COUNT]:
            if time.monotonic() > deadline:
                self.gate.words[Field.IN_FLIGHT_COUNT] = 0
            await asyncio.sleep(0.001)

    def get_queued_count(self) -> int:
        """Estimate how many packets wait in the kernel."""
        return max(self.gate.words[Field.QUEUED_COUNT] - self._read_count, 0)

    def is_congested(self) -> bool:
        """Return whether packets arrive so fast that keeping their order would lose some."""
        return self.get_queued_count() > self._get_queue_length() * 7 // 8

    def drain(self, max_count: int | None = None) -> bool:
        """Pass queued packets to the current handler, even if held. Return whether none is left."""
        count = self._get_queue_length() if max_count is None else max_count
        self._check_backlog()
        return not all(self._relay_packet() for _ in range(count))

    def move_to_spool(self, spool: PacketSpool, max_count: int) -> None:
        """Read up to `max_count` packets of a held path."""
        self._read_count += spool.read_packets(self._source, max_count)

    def inject(self, packet: bytes) -> None:
        """Write `packet` to the receiving end, whose kernel processes it before this returns."""
        self._write(packet)

    def inject_spool(self, spool: PacketSpool) -> None:
        for packet in spool.get_packets():
            self.inject(packet)
            spool.discard_packets(1)

    def recover_packet(self, write_count: int) -> None:
        """Deliver a packet that a dead hypervisor had read. `write_count` is the destination's."""
        if self._slot.has_unwritten_packet(write_count):
            total_length = int.from_bytes(self._slot.buffer[self.link_header_bytes :][2:4])
            self._handle_slot(self.link_header_bytes + total_length)
        else:
            self._slot.reset(write_count)

    def _get_queue_length(self) -> int:
        return self.gate.words[Field.QUEUE_LENGTH] or QUEUE_LENGTH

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

    def _check_backlog(self) -> None:
        if self.get_queued_count() > BACKLOG_LENGTH:
            self.on_backlog()
            if self.is_congested():
                self._alignment_deadline = 0.0

    def _align_counts(self, queued_count: int) -> bool:
        """Return whether all `queued_count` packets have been read. The queue must be empty.

        The kernel counts a packet before it queues it. If that one were taken as dropped, the
        gate would open and its successor would overtake it.
        """
        is_aligned = queued_count == self._read_count
        if queued_count > self._read_count:
            if self._alignment_deadline is None:
                self._alignment_deadline = time.monotonic() + _ENQUEUE_TIMEOUT_S
            if time.monotonic() < self._alignment_deadline:
                return False
        self._read_count, self._alignment_deadline = queued_count, None
        return is_aligned

    def _relay_burst(self) -> None:
        gate = self.gate
        self._check_backlog()
        for _ in range(BURST_LENGTH):
            queued_count = gate.words[Field.QUEUED_COUNT]
            if not self._relay_packet():
                if self._align_counts(queued_count) and self._is_released and gate.is_connected():
                    gate.open(queued_count)
                return
        if self._is_released and gate.is_connected() and self.is_congested():
            gate.set_mode(Mode.UNORDERED)

    def _relay_packet(self) -> bool:
        try:
            size = os.readv(self._source, (self._slot.buffer,))
        except OSError as error:
            if error.errno == errno.EBADFD:  # The interface was deleted.
                self.hold()
            return False
        self._read_count += 1
        self._handle_slot(size)
        return True

    def _handle_slot(self, size: int) -> None:
        self._is_relaying = True
        try:
            self._handler(bytes(self._slot.buffer[:size]))
        finally:
            self._is_relaying = False
            self._slot.discard_packet()
