"""The page format from `FRAMES_VERSION` on: AES-256-GCM records on a plain TCP connection.

Python's `ssl` takes a system call and a copy for every 16 KiB. Only copy processes import this.

A record is a ciphertext and its tag. Each direction has its own key, which the source creates for
this connection and sends over mutual TLS, and a record's nonce is its number in that direction. So
a record that is changed, repeated, reordered, omitted or from another stream fails to decrypt. The
earlier records give a record's size, so nothing is read before it is authenticated. A frame is:

    header    one record: kind, round, number of ranges, size of the content, size of its records
    ranges    one record, unless there are none: the offset and size of each, in 64 bits
    content   as many records as it takes: whole pages for PAGES, or a delta for DELTA

ZEROS replaces its ranges by holes. The destination answers END_ROUND with the same frame once its
RAM has the round, so a truncated stream is never acknowledged. Integers are little-endian.

A channel of QEMU's multifd has no frames: each piece is a record with its size, and one with it.
"""

import contextlib
import enum
import functools
import itertools
import socket
import struct
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hitless_cloud.services.hypervisor.migration.memory import deltas
from hitless_cloud.services.hypervisor.migration.memory.ranges import STRIPE_BYTES, Range
from hitless_cloud.services.hypervisor.migration.memory.sender import Pacer, RoundOptions
from hitless_cloud.services.hypervisor.migration.memory.writer import MemoryWriter

TAG_SIZE = 16
MAX_RECORD_BYTES = 512 << 10
HEADER = struct.Struct("<B4I")
_RANGE = struct.Struct("<2Q")
_NONCE_SIZE = 12
_SIZE_BYTES = 4
_PROGRESS_BYTES = 4 << 20


class Kind(enum.IntEnum):
    PAGES = 1
    DELTA = 2
    ZEROS = 3
    END_ROUND = 4


class Header(NamedTuple):
    kind: int
    round_number: int
    range_count: int = 0
    content_size: int = 0
    record_size: int = 0


class RecordChannel:
    """Its methods block. They raise ValueError for a record that fails authentication."""

    def __init__(
        self, connection: socket.socket, send_key: bytes, receive_key: bytes, timeout_s: float
    ) -> None:
        """`timeout_s` limits each wait for the peer; 0 means no limit."""
        self._socket = connection
        self._timeout_s = timeout_s
        connection.setblocking(True)  # Python's own timeout adds a `poll` to each call.
        timeout = struct.pack("ll", int(timeout_s), int(timeout_s % 1 * 1e6))
        for option in (socket.SO_SNDTIMEO, socket.SO_RCVTIMEO):
            connection.setsockopt(socket.SOL_SOCKET, option, timeout)
        self._encrypt = AESGCM(send_key).encrypt_into
        self._decrypt = AESGCM(receive_key).decrypt_into
        self._send_numbers, self._receive_numbers = itertools.count(), itertools.count()
        self._buffer = memoryview(bytearray(MAX_RECORD_BYTES + TAG_SIZE))

    def send_record(self, content: bytes | memoryview, *, has_more: bool = True) -> None:
        record = self._buffer[: len(content) + TAG_SIZE]
        self._encrypt(next(self._send_numbers).to_bytes(_NONCE_SIZE), content, None, record)
        try:
            self._socket.sendall(record, socket.MSG_MORE if has_more else 0)
        except BlockingIOError:
            self._raise_timeout()

    def receive_record_into(self, output: memoryview) -> None:
        record = rest = self._buffer[: len(output) + TAG_SIZE]
        while rest:
            try:
                size = self._socket.recv_into(rest, 0, socket.MSG_WAITALL)
            except BlockingIOError:
                self._raise_timeout()
            if not size:
                raise ConnectionError("the other hypervisor closed the connection")
            rest = rest[size:]
        number = next(self._receive_numbers)
        try:
            self._decrypt(number.to_bytes(_NONCE_SIZE), record, None, output)
        except InvalidTag:
            raise ValueError(f"record {number} of a page stream failed authentication") from None

    def receive_record(self, size: int) -> bytearray:
        self.receive_record_into(memoryview(content := bytearray(size)))
        return content

    def receive_header(self) -> Header:
        return Header._make(HEADER.unpack(self.receive_record(HEADER.size)))

    def _raise_timeout(self) -> NoReturn:
        raise TimeoutError(f"the other hypervisor was silent for {self._timeout_s:g} s") from None


class FrameEncoder:
    def __init__(self, channel: RecordChannel, pacer: Pacer) -> None:
        self._channel = channel
        self._pacer = pacer
        self._round_number = 0
        self._cache: deltas.PageCache | None = None

    def start_round(self, options: RoundOptions) -> None:
        if options.cache_size and self._cache is None:
            self._cache = deltas.PageCache(options.cache_size)
        if self._cache is not None:
            self._cache.start_round()

    def write_pages(self, ranges: list[Range], content: memoryview) -> None:
        if self._cache is None:
            self._send_frame(Kind.PAGES, ranges, content)
            return
        batch = self._cache.encode_pages(ranges, content)
        self._send_frame(Kind.DELTA, batch.delta_ranges, memoryview(batch.delta))
        self._send_frame(Kind.PAGES, batch.whole_ranges, memoryview(batch.whole_content))

    def write_zeros(self, ranges: list[Range]) -> None:
        if self._cache is not None:
            self._cache.discard_pages(ranges)
        self._send_frame(Kind.ZEROS, ranges, memoryview(b""))

    def end_round(self, options: RoundOptions) -> None:
        header = Header(Kind.END_ROUND, self._round_number)
        self._channel.send_record(HEADER.pack(*header), has_more=False)
        if (reply := self._channel.receive_header()) != header:
            raise ValueError(f"expected the acknowledgement {header}, received {reply}")
        self._round_number += 1

    def _send_frame(self, kind: Kind, ranges: list[Range], content: memoryview) -> None:
        if not ranges:
            return
        sizes = (len(ranges), len(content), self._pacer.options.write_size)
        self._channel.send_record(HEADER.pack(kind, self._round_number, *sizes))
        self._channel.send_record(b"".join(itertools.starmap(_RANGE.pack, ranges)))
        for part in self._pacer.split_content(content):
            self._channel.send_record(part)


def receive_frames(channel: RecordChannel, memory: int) -> NoReturn:
    """Write pages to the RAM `memory` until the connection ends."""
    round_number = 0
    with contextlib.closing(MemoryWriter(memory)) as writer:
        while True:
            header = channel.receive_header()
            if header == Header(Kind.END_ROUND, round_number):
                writer.flush()
                channel.send_record(HEADER.pack(*header), has_more=False)
                round_number += 1
            elif header.round_number == round_number and _has_valid_sizes(header):
                _receive_frame(channel, header, writer)
            else:
                raise ValueError(f"invalid frame in round {round_number}: {header}")


def send_bytes(
    channel: RecordChannel, source: socket.socket, report_progress: Callable[[int], None]
) -> None:
    """Send all that `source` receives until its end."""
    buffer, unreported_size = memoryview(bytearray(MAX_RECORD_BYTES)), 0
    while size := source.recv_into(buffer):
        channel.send_record(size.to_bytes(_SIZE_BYTES, "little"))
        channel.send_record(buffer[:size], has_more=False)
        if (unreported_size := unreported_size + size) >= _PROGRESS_BYTES:
            report_progress(unreported_size)
            unreported_size = 0
    report_progress(unreported_size)


def receive_bytes(channel: RecordChannel, output: socket.socket) -> NoReturn:
    """Pass what `send_bytes` has sent to `output`, until the connection ends."""
    buffer = memoryview(bytearray(MAX_RECORD_BYTES))
    while True:
        size = int.from_bytes(channel.receive_record(_SIZE_BYTES), "little")
        if size > MAX_RECORD_BYTES:
            raise ValueError(f"a record of {size=} exceeds {MAX_RECORD_BYTES} bytes")
        channel.receive_record_into(buffer[:size])
        output.sendall(buffer[:size])


def _has_valid_sizes(header: Header) -> bool:
    return (
        0 < header.range_count * _RANGE.size <= MAX_RECORD_BYTES
        and 0 < header.record_size <= MAX_RECORD_BYTES
        and header.content_size <= STRIPE_BYTES
    )


def _receive_frame(channel: RecordChannel, header: Header, writer: MemoryWriter) -> None:
    ranges = list(_RANGE.iter_unpack(channel.receive_record(header.range_count * _RANGE.size)))
    receive_content = functools.partial(_receive_content, channel, header)
    if header.kind == Kind.PAGES:
        writer.write_pages(ranges, receive_content)
    elif header.kind == Kind.DELTA:
        receive_content(memoryview(delta := bytearray(header.content_size)))
        deltas.apply_delta(writer.update_pages(ranges), ranges, bytes(delta))
    elif header.kind == Kind.ZEROS and not header.content_size:
        writer.remove_pages(ranges)
    else:
        raise ValueError(f"invalid frame: {header}")


def _receive_content(channel: RecordChannel, header: Header, output: memoryview) -> None:
    if len(output) != header.content_size:
        raise ValueError(f"the ranges have {len(output)} bytes, unlike their frame: {header}")
    for start in range(0, len(output), header.record_size):
        channel.receive_record_into(output[start : start + header.record_size])
