"""Shared memory for the packets that a hypervisor has read and not yet written.

It is in the descriptor store, so a recovery delivers such a packet exactly once. Each direction of
each guest has a slot, into which the kernel reads the packet. The process can die in three states:

    last step        first four bytes of the packet    write count in the slot
    `record_write`   zero                              equals the destination's
    the read         not zero                          equals the destination's: write it again
    the write        not zero                          differs from the destination's

The kernel counts a TUN's writes within the system call. The slot's count and those four bytes are
one aligned little-endian word, so one store changes both (journal/design/hypervisor-handoff.md).
"""

import mmap
import os

from hitless_cloud.linux import libc

PACKET_MEMORY_KEY = "packet-memory/1"  # With the version of the layout.
WRITE_COUNT_MASK = 0xFFFF_FFFF
_SLOT_BYTES = 1600  # Holds an Ethernet frame. With a power of two, the slots share cache sets.
_MAX_GUEST_COUNT = 1 << 16  # Only the pages in use are allocated.


class PacketSlot:
    def __init__(self, memory: memoryview) -> None:
        # The write count is this header's `msg_len`, which the kernel sets if it sends to a socket.
        self.message_header = memory[: libc.MESSAGE_LENGTH_OFFSET + 8]
        self.state = self.message_header[libc.MESSAGE_LENGTH_OFFSET :].cast("Q")
        self.buffer = memory[libc.MESSAGE_LENGTH_OFFSET + 4 :]
        self.write_count = self.message_header[libc.MESSAGE_LENGTH_OFFSET : -4].cast("I")
        # Maps the pages now: in a process that is being killed, a page fault fails the read.
        _ = memory[0], memory[-1]

    def record_write(self, *, discard_packet: bool) -> None:
        target = self.state if discard_packet else self.write_count
        target[0] = (target[0] + 1) & WRITE_COUNT_MASK

    def discard_packet(self) -> None:
        self.state[0] &= WRITE_COUNT_MASK

    def reset(self, write_count: int = 0) -> None:
        self.state[0] = write_count & WRITE_COUNT_MASK

    def has_unwritten_packet(self, write_count: int) -> bool:
        """`write_count` is the destination's."""
        has_packet = self.state[0] > WRITE_COUNT_MASK
        return has_packet and self.write_count[0] == write_count & WRITE_COUNT_MASK


def create_packet_memory() -> int:
    descriptor = os.memfd_create("packet-memory")
    os.ftruncate(descriptor, _MAX_GUEST_COUNT * 2 * _SLOT_BYTES)
    return descriptor


class PacketMemory:
    """Owns `descriptor`. The mapping ends with the last reference to it or to a slot."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self._view = memoryview(mmap.mmap(descriptor, 0))

    def get_slots(self, guest_index: int) -> tuple[PacketSlot, PacketSlot]:
        """Return the inbound and the outbound slot."""
        memory = self._view[guest_index * 2 * _SLOT_BYTES :][: 2 * _SLOT_BYTES]
        return PacketSlot(memory[:_SLOT_BYTES]), PacketSlot(memory[_SLOT_BYTES:])

    def close(self) -> None:
        os.close(self.descriptor)
        self._view.release()
