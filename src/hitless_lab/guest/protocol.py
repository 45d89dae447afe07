"""The client protocol of the lab's guest, its `user_data`, and the contents that it must hold.

`SERVICE_PORT` and `DENIED_PORT` answer the requests below, over TCP and UDP. A connection handles
one request at a time, in order, so keep volume requests and checks off the connections that measure
latency. `RAW_ECHO_PORT` returns the bytes that it receives, over TCP and UDP.

With `Workload.bulk_flow_count`, `BULK_PORT` echoes TCP in large pieces, and as many UDP ports from
there on each verify one flow of numbered datagrams.
"""

import array
import dataclasses
import enum
import struct
from collections.abc import Mapping
from typing import NamedTuple

SERVICE_PORT = 7000
DENIED_PORT = 7001  # No security rule should admit it.
RAW_ECHO_PORT = 7007
BULK_PORT = 7100
EPHEMERAL_SERVICE_PORT = 40000  # Like SERVICE_PORT, but in the range that receives replies.
MAX_FLOW_COUNT = 8
PAGE_SIZE = 4096  # Also the size of a block.
PAGE_WORD_COUNT = PAGE_SIZE // 8
EXTENT_SIZE = 64 * PAGE_SIZE

_REQUEST = struct.Struct("<4Q")
_REPLY_HEADER = struct.Struct("<HHI5Q")
REPLY_HEADER_SIZE = _REPLY_HEADER.size


class Operation(enum.IntEnum):
    """Each comment gives the request's `first` and `second`, then the reply."""

    ECHO = 1  # Any two values -> the same two.
    GET_STATUS = 2  # 1 to reset the maximums after this reply -> payload for `decode_status`.
    WRITE_PAGE = 3  # Page index, 32-bit sequence.
    READ_PAGE = 4  # Page index -> sequence, count of background writes; payload: the page.
    CHECK_MEMORY = 5  # TCP only. -> count of wrong pages, `compute_sequence_sum` of all pages.
    WRITE_BLOCK = 6  # TCP only. Block index, sequence above 0 -> sent after the sync.
    READ_BLOCK = 7  # TCP only. Block index -> payload: the block, read with O_DIRECT.
    SET_DIRTY_RATE = 8  # KiB/s, working set in millionths of the pages (0 keeps it).
    SET_SAMPLING = 9  # Interval of the clock samples in µs (each wake-up adds one); 0 stops them.
    PROBE_PEER = 10  # IPv4 address as an integer, interval of at least 2,000 µs (0 stops).
    STREAM = 11  # TCP only. Size, `StreamEnding` -> the reply, then `compute_stream(size)`.
    READ_FLOW = 12  # Flow index -> payload for `decode_flow`.
    WRITE_EXTENT = 13  # TCP only. Extent index, sequence above 0 -> sent after the sync.
    READ_EXTENT = 14  # TCP only. Extent index -> its sequence; EBADMSG if any byte differs.


class StreamEnding(enum.IntEnum):
    KEEP_OPEN = 0
    SHUT_DOWN = 1  # The guest then counts what it receives in `Status.discarded_byte_count`.
    CLOSE = 2


class Reply(NamedTuple):
    operation: int
    error: int  # An errno value, or 0.
    payload_size: int
    request_id: int
    nonce: int  # Random at startup, and kept only in memory.
    counter: int  # Of the requests received so far.
    first: int
    second: int
    payload: bytes = b""


class Status(NamedTuple):
    clock_ns: int  # Monotonic.
    page_count: int  # The RAM without the program's own state.
    dirtied_page_count: int
    work_count: int  # Sampling intervals; the time between two samples adds at most one.
    max_gap_ns: int  # Between two samples.
    stall_total_ns: int  # The sum of the delays of samples that were over 5 ms late.
    disk_error_count: int
    denied_count: int  # Requests and connections that reached DENIED_PORT.
    discarded_byte_count: int
    probe_sent_count: int
    probe_received_count: int
    probe_lost_count: int  # No reply within 1 s.
    probe_max_round_trip_ns: int


class FlowCounts(NamedTuple):
    next_sequence: int = 0  # One above the highest that has arrived.
    received_count: int = 0
    reordered_count: int = 0  # Below `next_sequence`, so duplicates count too.
    corrupt_count: int = 0
    overflow_count: int = 0  # Dropped by the receiving socket, since its last migration.

    @property
    def missing_count(self) -> int:
        return self.next_sequence - self.received_count


_STATUS = struct.Struct(f"<{len(Status._fields)}Q")


@dataclasses.dataclass(frozen=True)
class Workload:
    """With `idle_s`, the rate alternates: `dirty_mib_per_s` for `busy_s`, then the idle rate."""

    seed: int = 0
    dirty_mib_per_s: float = 0
    working_set_ratio: float = 0  # The first pages, rewritten cyclically or at random.
    busy_s: float = 0
    idle_s: float = 0
    idle_mib_per_s: float = 0
    connection_limit: int = 16  # Further connections are closed. Each takes 4.2 KiB of the RAM.
    socket_buffer_kib: int = 128  # Of each TCP connection; 0 lets the kernel tune it.
    queues_connections: bool = False  # Those beyond the limit wait to be accepted instead.
    bulk_flow_count: int = 0
    serves_ephemeral_port: bool = False
    resident_ratio: float = 1  # The rest of the RAM is never touched, and is no part of the pages.
    writes_randomly: bool = False
    changed_word_count: int = PAGE_WORD_COUNT  # Of a page, by a background write. A power of 2.


def encode_user_data(workload: Workload) -> str:
    options = {
        "seed": workload.seed & _WORD_MASK,
        "dirty_kib_per_s": round(workload.dirty_mib_per_s * 1024),
        "working_set_ppm": round(workload.working_set_ratio * 1e6),
        "busy_ms": round(workload.busy_s * 1000),
        "idle_ms": round(workload.idle_s * 1000),
        "idle_kib_per_s": round(workload.idle_mib_per_s * 1024),
        "connection_limit": workload.connection_limit,
        "socket_buffer_kib": workload.socket_buffer_kib,
        "queues_connections": int(workload.queues_connections),
        "bulk_flow_count": workload.bulk_flow_count,
        "serves_ephemeral_port": int(workload.serves_ephemeral_port),
        "resident_ppm": round(workload.resident_ratio * 1e6),
        "writes_randomly": int(workload.writes_randomly),
        "changed_word_count": workload.changed_word_count,
    }
    return ",".join(f"{name}={value}" for name, value in options.items())


def encode_request(operation: Operation, request_id: int, first: int = 0, second: int = 0) -> bytes:
    return _REQUEST.pack(operation, request_id, first, second)


def decode_reply(content: bytes | bytearray) -> Reply | None:
    """Return the reply at the start of `content`, or None while it is incomplete.

    It occupies `REPLY_HEADER_SIZE + payload_size` bytes.
    """
    if len(content) < REPLY_HEADER_SIZE:
        return None
    header = _REPLY_HEADER.unpack_from(content)
    end = REPLY_HEADER_SIZE + header[2]
    if len(content) < end:
        return None
    return Reply._make((*header, bytes(content[REPLY_HEADER_SIZE:end])))


def decode_status(payload: bytes) -> Status:
    return Status._make(_STATUS.unpack(payload))


def decode_flow(payload: bytes) -> FlowCounts:
    return FlowCounts._make(struct.unpack("<5Q", payload))


def compute_datagram_bodies(seed: int, size: int, *, is_echoed: bool) -> list[bytes]:
    """A datagram of `size` bytes is its 64-bit sequence, then the body of that modulo 256."""
    pattern, flag = compute_stream(seed, PAGE_SIZE), is_echoed.to_bytes(8, "little")
    return [flag + pattern[8 * index :][: size - 16] for index in range(256)]


def compute_page(
    seed: int, index: int, sequence: int, generation: int, changed_word_count: int = PAGE_WORD_COUNT
) -> bytes:
    """Return page `index` after client write `sequence` (0: none) and `generation` other writes.

    Each of those changed the next group of `changed_word_count` evenly spaced words.
    """
    group_count = PAGE_WORD_COUNT // changed_word_count
    first_generation = max(0, generation - group_count + 1)
    words = array.array("Q", _compute_content(seed, 0, index, first_generation << 32 | sequence))
    for number in range(first_generation + 1, generation + 1):
        content = array.array("Q", _compute_content(seed, 0, index, number << 32 | sequence))
        words[number % group_count :: group_count] = content[number % group_count :: group_count]
    return words.tobytes()


def compute_sequence_sum(sequences_by_page_index: Mapping[int, int]) -> int:
    """Return the checksum of the last client write to each page that `CHECK_MEMORY` reports."""
    pairs = sequences_by_page_index.items()
    return sum((index + 1) * sequence for index, sequence in pairs) & _WORD_MASK


def compute_block(seed: int, index: int, sequence: int) -> bytes:
    """Return block `index` after the write `sequence`. With 0, it was never written."""
    if sequence == 0:
        return bytes(PAGE_SIZE)
    return sequence.to_bytes(8, "little") + _compute_content(seed, 1, index, sequence)[8:]


def compute_extent(seed: int, index: int, sequence: int) -> bytes:
    count = EXTENT_SIZE // PAGE_SIZE
    return b"".join(compute_block(seed, index * count + page, sequence) for page in range(count))


def get_block_sequence(block: bytes) -> int:
    return int.from_bytes(block[:8], "little")


def compute_stream(seed: int, size: int, offset: int = 0) -> bytes:
    """Return `size` bytes of a `STREAM`, from `offset`."""
    indexes = range(offset // PAGE_SIZE, -(-(offset + size) // PAGE_SIZE))
    content = b"".join(_compute_content(seed, 2, index, 0) for index in indexes)
    return content[offset % PAGE_SIZE :][:size]


# SplitMix64. All the words of a page are computed at once, as 128-bit lanes of one integer.
_GAMMA = 0x9E3779B97F4A7C15
_WORD_MASK = 2**64 - 1
_LANE_ONES = sum(1 << 128 * lane for lane in range(PAGE_SIZE // 8))
_LANE_MASK = _LANE_ONES * _WORD_MASK
_LANE_OFFSETS = sum(lane * _GAMMA << 128 * lane for lane in range(PAGE_SIZE // 8))


def _mix_words(words: int, mask: int = _WORD_MASK) -> int:
    words &= mask
    words = ((words ^ words >> 30) & mask) * 0xBF58476D1CE4E5B9 & mask
    words = ((words ^ words >> 27) & mask) * 0x94D049BB133111EB & mask
    return (words ^ words >> 31) & mask


def _compute_content(seed: int, domain: int, index: int, version: int) -> bytes:
    key = _mix_words(_mix_words(_mix_words(seed + domain * _GAMMA) + index) + version)
    lanes = _mix_words(key * _LANE_ONES + _LANE_OFFSETS, _LANE_MASK)
    return memoryview(lanes.to_bytes(2 * PAGE_SIZE, "little")).cast("Q")[::2].tobytes()
