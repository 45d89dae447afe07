"""A queue of the IPv4 packets that a hypervisor keeps for a moving guest. It outlives the process.

It is a ring of slots in a mapped file of the runtime directory. A slot is in use while its first
byte is not zero, so the system call that takes a packet from the kernel also records it. One slot
always stays free, and so marks the ring's start. A full ring continues in another file, and takes
no packet until that one is empty.
"""

import functools
import logging
import mmap
import os
import sys
from collections.abc import Iterable
from pathlib import Path

SLOT_COUNT = 3072
_SLOT_BYTES = 1504
_log = logging.getLogger(__name__)


def _map_file(path: Path) -> mmap.mmap:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.posix_fallocate(descriptor, 0, SLOT_COUNT * _SLOT_BYTES)  # Or a store could be SIGBUS.
        return mmap.mmap(descriptor, 0)
    finally:
        os.close(descriptor)


class PacketSpool:
    def __init__(self, runtime_directory: str, name: str, ring_index: int = 0) -> None:
        suffix = f"-{ring_index}" if ring_index else ""
        self._path = Path(runtime_directory, f"packets-1-{name.encode().hex()}{suffix}")
        self._create_next = functools.partial(PacketSpool, runtime_directory, name, ring_index + 1)
        self._next: PacketSpool | None = None
        self._slots: list[memoryview] = []
        self._start = self._count = 0

    def __len__(self) -> int:
        return self._count + len(self._next or ())

    def exists(self) -> bool:
        return self._path.exists()

    def create(self) -> None:
        """Like `open`, but raise OSError unless the packets would survive a crash."""
        _map_file(self._path).close()
        self.open()

    def open(self) -> None:
        """Create the file, or adopt a predecessor's packets. This takes a few milliseconds."""
        try:
            memory = memoryview(_map_file(self._path))
        except OSError as error:
            _log.warning("packets will not survive a crash: cannot map %s: %s", self._path, error)
            memory = memoryview(mmap.mmap(-1, SLOT_COUNT * _SLOT_BYTES))
        offsets = range(0, len(memory), _SLOT_BYTES)
        self._slots = [memory[offset : offset + _SLOT_BYTES] for offset in offsets]
        used = bytes(memory[::_SLOT_BYTES])
        self._count = SLOT_COUNT - used.count(0)
        starts = (index for index in range(SLOT_COUNT) if used[index] and not used[index - 1])
        self._start = next(starts, 0)
        if self._create_next().exists():
            self._open_next()

    def delete(self) -> None:
        if (next_ring := self._create_next()).exists():
            next_ring.delete()
        self._path.unlink(missing_ok=True)

    def add_packets(self, packets: Iterable[bytes]) -> None:
        """Append `packets`. None that a guest's interface carries is larger than a slot."""
        remaining = iter(packets)
        for packet in remaining:
            if self._next or self._count == SLOT_COUNT - 1:
                self._open_next().add_packets([packet, *remaining])
            elif len(packet) <= _SLOT_BYTES:
                slot = self._slots[(self._start + self._count) % SLOT_COUNT]
                slot[1 : len(packet)] = packet[1:]
                slot[0] = packet[0]
                self._count += 1

    def read_packets(self, descriptor: int, max_count: int) -> int:
        """Append up to `max_count` packets from a non-blocking TUN, and return their number."""
        if self._next:
            return self._next.read_packets(descriptor, max_count)
        slots, end, count = self._slots, self._start + self._count, 0
        max_count = min(max_count, SLOT_COUNT - 1 - self._count)
        try:
            while count < max_count:
                os.readv(descriptor, (slots[(end + count) % SLOT_COUNT],))
                count += 1
        except OSError:  # The queue is empty, or the interface was deleted.
            pass
        self._count += count
        return count

    def get_packets(self, start: int = 0, max_count: int = sys.maxsize) -> list[bytes]:
        slots = self._list_slots(start, min(start + max_count, self._count))
        packets = [slot[: slot[2] << 8 | slot[3]].tobytes() for slot in slots]
        if self._next:
            packets += self._next.get_packets(max(start - self._count, 0), max_count - len(packets))
        return packets

    def discard_packets(self, count: int = sys.maxsize) -> None:
        """Remove up to `count` of the oldest packets."""
        count, excess_count = min(count, self._count), max(count - self._count, 0)
        for slot in self._list_slots(0, count):
            slot[0] = 0
        self._start, self._count = (self._start + count) % SLOT_COUNT, self._count - count
        if self._next:
            self._next.discard_packets(excess_count)

    def _open_next(self) -> "PacketSpool":
        if self._next is None:
            self._next = self._create_next()
            self._next.open()
        return self._next

    def _list_slots(self, start: int, end: int) -> list[memoryview]:
        indexes = range(self._start + start, self._start + end)
        return [self._slots[index % SLOT_COUNT] for index in indexes]
