"""A queue of the IPv4 packets that a hypervisor keeps for a moving guest. It outlives the process.

It is a ring of slots in a mapped file of the runtime directory. A slot is in use while its first
byte is not zero, so the system call that takes a packet from the kernel also records it. One slot
always stays free, and so marks the ring's start.
"""

import logging
import mmap
import os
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
    def __init__(self, runtime_directory: str, name: str) -> None:
        self._path = Path(runtime_directory, f"packets-1-{name.encode().hex()}")
        self._slots: list[memoryview] = []
        self._start = self._count = 0

    def __len__(self) -> int:
        return self._count

    def exists(self) -> bool:
        return self._path.exists()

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

    def delete(self) -> None:
        self._path.unlink(missing_ok=True)

    def add_packets(self, packets: Iterable[bytes]) -> None:
        """Append those of `packets` that fit."""
        for packet in packets:
            if self._count < SLOT_COUNT - 1 and len(packet) <= _SLOT_BYTES:
                slot = self._slots[(self._start + self._count) % SLOT_COUNT]
                slot[1 : len(packet)] = packet[1:]
                slot[0] = packet[0]
                self._count += 1

    def read_packets(self, descriptor: int, max_count: int) -> int:
        """Append up to `max_count` packets from a non-blocking TUN, and return their number."""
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

    def get_packets(self, start: int = 0, max_count: int = SLOT_COUNT) -> list[bytes]:
        slots = self._list_slots(start, min(start + max_count, self._count))
        return [slot[: slot[2] << 8 | slot[3]].tobytes() for slot in slots]

    def discard_packets(self, count: int = SLOT_COUNT) -> None:
        """Remove up to `count` of the oldest packets."""
        count = min(count, self._count)
        for slot in self._list_slots(0, count):
            slot[0] = 0
        self._start, self._count = (self._start + count) % SLOT_COUNT, self._count - count

    def _list_slots(self, start: int, end: int) -> list[memoryview]:
        indexes = range(self._start + start, self._start + end)
        return [self._slots[index % SLOT_COUNT] for index in indexes]
