"""The shared memory that decides whether the kernel forwards a packet or queues it.

Each direction of each guest has one gate. The kernel counts the packets that it queues, and
forwards only while that count equals the released count. The hypervisor reads the first, empties
the queue, and stores it as the second. If a packet has arrived meanwhile the gate stays closed, so
none overtakes another. No operation is a system call, so a pause waits for no kernel lock.
"""

import enum

GATE_BYTES = 64
GATE_COUNT = 4096  # The first is unused: an attachment without a gate has the index 0.
_CLOSED = 2**64 - 1  # As the released count.


class Field(enum.IntEnum):
    """The index of a 64-bit word."""

    MODE = 0
    QUEUED_COUNT = 1  # After segmentation, so it counts the reads that empty the queue.
    RELEASED_COUNT = 2
    IN_FLIGHT_COUNT = 3  # Forwarded to a process guest, and not yet received by its kernel.
    LINK_INDEX = 4  # The interface that forwarded packets leave through.
    DESTINATION_INDEX = 5  # The TUN that receives them at the link's other end.
    OWNER_INDEX = 6  # The host's TUN, once all programs are attached.
    QUEUE_LENGTH = 7  # 0 for the default.


class Mode(enum.IntEnum):
    ORDERED = 0
    UNORDERED = 1  # Forwards whatever the counts are.
    QUEUE_TCP = 2  # The same, except for TCP.


class Gate:
    def __init__(self, memory: memoryview, owner_index: int) -> None:
        self.words = memory.cast("Q")
        self.owner_index = owner_index
        self.has_link = True  # False for a QEMU process without a TAP.

    def is_connected(self) -> bool:
        """A hypervisor without gates may have given this one's slot to another guest."""
        return self.has_link and self.words[Field.OWNER_INDEX] == self.owner_index != 0

    def connect(self) -> None:
        self.words[Field.OWNER_INDEX] = self.owner_index

    def disconnect(self) -> None:
        self.close()
        for field in (Field.OWNER_INDEX, Field.IN_FLIGHT_COUNT, Field.QUEUE_LENGTH):
            self.words[field] = 0

    def is_open(self) -> bool:
        words = self.words
        is_released = words[Field.QUEUED_COUNT] == words[Field.RELEASED_COUNT]
        return self.is_connected() and (is_released or words[Field.MODE] != Mode.ORDERED)

    def open(self, queued_count: int) -> None:
        """Forward again, unless the kernel has queued more than `queued_count` packets."""
        self.words[Field.RELEASED_COUNT] = queued_count
        self.set_mode(Mode.ORDERED)

    def close(self) -> None:
        self.open(_CLOSED)

    def set_mode(self, mode: Mode) -> None:
        self.words[Field.MODE] = mode
