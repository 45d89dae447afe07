"""The senders, formats and writers of pages, between two memfds in one process."""

import array
import contextlib
import os
import queue
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless_cloud.linux import libc
from hitless_cloud.linux.sparse_files import get_resident_size
from hitless_cloud.services.hypervisor.migration.memory import deltas, frames, pages
from hitless_cloud.services.hypervisor.migration.memory.ranges import (
    MIB,
    STRIPE_BYTES,
    PageSet,
    list_page_offsets,
    merge_pages,
    split_into_batches,
)
from hitless_cloud.services.hypervisor.migration.memory.sender import (
    ZERO_PAGE,
    Pacer,
    PageSender,
    RoundOptions,
)
from hitless_cloud.services.hypervisor.migration.memory.writer import MemoryWriter

PAGE = len(ZERO_PAGE)
BASE_ADDRESS = 0x7F00_0000_3000
KEYS = (b"s" * 32, b"d" * 32)
OPTIONS = RoundOptions(STRIPE_BYTES, 64 << 10, yields_link=False)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def create_memory(stack, size):
    descriptor = os.memfd_create("test-memory")
    stack.callback(os.close, descriptor)
    os.ftruncate(descriptor, size)
    return descriptor


def build_page_set(offsets):
    ranges = merge_pages(sorted(offsets))
    addresses = (BASE_ADDRESS + item for start, size in ranges for item in (start, start + size))
    return PageSet(array.array("Q", addresses), BASE_ADDRESS, len(offsets) * PAGE)


def create_pacer(stack, sent_sizes):
    stack.callback(os.close, link_event := os.eventfd(1))
    return Pacer(link_event, sent_sizes.append)


class QueueStream:
    """Both ends of a `Stream`, without a socket."""

    def __init__(self):
        self.requests, self.replies = queue.SimpleQueue(), queue.SimpleQueue()
        self.send = self.requests.put

    def set_corked(self, is_corked):
        pass

    def send_bytes(self, content):
        self.requests.put(bytes(content))

    def call(self, request):
        self.send(request)
        self.replies.get(timeout=30)

    def receive(self):
        return self.requests.get(timeout=30)

    def accept_and_receive(self):
        self.replies.put(None)
        return self.receive()

    def receive_into(self, buffer):
        while buffer:
            content = self.receive()
            buffer[: len(content)], buffer = content, buffer[len(content) :]


def connect_encoder(stack, page_format, pacer, destination):
    """Return an encoder whose receiver writes to `destination` in a thread."""
    executor = stack.enter_context(ThreadPoolExecutor(1))
    if page_format == "messages":
        stream = QueueStream()
        executor.submit(pages.receive_rounds, stream, destination, lambda: "incoming")
        stream.replies.get(timeout=30)
        stack.callback(stream.send, None)
        return pages.MessageEncoder(stream, pacer)
    near_end, far_end = map(stack.enter_context, socket.socketpair())
    executor.submit(
        frames.receive_frames, frames.RecordChannel(far_end, *KEYS[::-1], 0), destination
    )
    stack.callback(near_end.shutdown, socket.SHUT_RDWR)
    return frames.FrameEncoder(frames.RecordChannel(near_end, *KEYS, 30), pacer)


def change_page(generator, memory, offset, history):
    """Apply one of the changes after which a sender's idea of the destination could be wrong."""
    history.setdefault(offset, []).append(os.pread(memory, PAGE, offset))
    match generator.randrange(8):
        case 0:
            libc.punch_hole(memory, offset, PAGE)
        case 1:
            os.pwrite(memory, ZERO_PAGE, offset)
        case 2:
            os.pwrite(memory, generator.randbytes(PAGE), offset)
        case 3:  # A delta against an outdated cache entry would be empty.
            os.pwrite(memory, generator.choice(history[offset]), offset)
        case 4:  # Zero, except for one byte.
            os.pwrite(memory, ZERO_PAGE, offset)
            os.pwrite(memory, b"\1", offset + generator.choice([0, 1, PAGE - 1]))
        case _:
            for _ in range(generator.choice([0, 1, 4, 60])):
                os.pwrite(memory, generator.randbytes(8), offset + generator.randrange(PAGE - 8))


@pytest.mark.parametrize("page_format", ["messages", "frames"])
@pytest.mark.parametrize("seed", range(8))
def test_destination_equals_the_source_after_every_round(stack, page_format, seed):
    generator, size, stream_count = random.Random(seed), 13 * MIB, seed % 3 + 1
    source, destination = create_memory(stack, size), create_memory(stack, size)
    os.pwrite(source, generator.randbytes(6 * MIB), generator.choice([0, 3 * MIB + PAGE]))
    os.pwrite(source, bytes(MIB), 11 * MIB)
    senders, history, all_offsets = [], {}, range(0, size, PAGE)
    for index in range(stream_count):
        pacer = create_pacer(stack, [])
        encoder = connect_encoder(stack, page_format, pacer, destination)
        senders.append(PageSender(source, encoder, pacer, index, stream_count))
    hot_offsets, written_offsets = generator.sample(all_offsets, 200), set(all_offsets)
    cache_size = generator.choice([20, 1000]) * PAGE
    for round_number in range(14):
        batch_size = generator.choice([4 * PAGE, 256 << 10, STRIPE_BYTES])
        options = OPTIONS._replace(batch_size=batch_size, cache_size=round_number and cache_size)
        source_size = get_resident_size(source)
        for sender in senders:
            sender.send_round(build_page_set(written_offsets), options)
        content = os.pread(source, size, 0)
        is_equal = os.pread(destination, size, 0) == content
        assert is_equal, f"round {round_number}"
        assert get_resident_size(source) == source_size
        if page_format == "frames" or not round_number:
            data_count = sum(not content.startswith(ZERO_PAGE, item) for item in all_offsets)
            assert get_resident_size(destination) == data_count * PAGE
        written_offsets = set(generator.sample(hot_offsets, generator.choice([5, 150])))
        for offset in sorted(written_offsets):
            change_page(generator, source, offset, history)
        start = generator.randrange(size // MIB - 4) * MIB
        if round_number % 4 == 1:
            libc.punch_hole(source, start, 4 * MIB)
        elif round_number % 4 == 3:
            os.pwrite(source, generator.randbytes(4 * MIB), start)
        if round_number % 2:
            written_offsets.update(range(start, start + 4 * MIB, PAGE))


def test_cached_pages_cost_only_their_changed_lines_and_the_cache_is_bounded(stack):
    generator, sent_sizes, offsets = random.Random(1), [], range(0, MIB, PAGE)
    source, destination = create_memory(stack, MIB), create_memory(stack, MIB)
    os.pwrite(source, generator.randbytes(MIB), 0)
    pacer = create_pacer(stack, sent_sizes)
    sender = PageSender(source, connect_encoder(stack, "frames", pacer, destination), pacer, 0, 1)

    def send_round(written_offsets):
        sent_sizes.clear()
        for offset in written_offsets:
            os.pwrite(source, generator.randbytes(8), offset + 1024)
        sender.send_round(build_page_set(written_offsets), OPTIONS._replace(cache_size=MIB // 2))
        return sum(sent_sizes)

    delta_size = 128 * (deltas.LINE_SIZE + PAGE // deltas.LINE_SIZE)
    assert [send_round(offsets) for _ in range(3)] == [MIB, *[MIB // 2 + delta_size] * 2]
    # The cache adopts a new working set once the old one has been unused for a round.
    assert [send_round(offsets[128:]) for _ in range(3)] == [MIB // 2, MIB // 2, delta_size]
    assert os.pread(source, MIB, 0) == os.pread(destination, MIB, 0)


class RecordingChannel(frames.RecordChannel):
    """Keeps each record that it would send, and acknowledges each round by itself."""

    def __init__(self, stack, keys):
        near_end, self.far_end = map(stack.enter_context, socket.socketpair())
        super().__init__(near_end, *keys, 5)
        self.records = []

    def send_record(self, content, *, has_more=True):
        super().send_record(content)
        self.last_content = content
        self.records.append(self.far_end.recv(1 << 20))

    def receive_header(self):
        return frames.Header._make(frames.HEADER.unpack(self.last_content))


def record_stream(stack, keys=KEYS):
    """Return the records of two rounds with each kind of frame, and the RAM's final content."""
    source, channel = create_memory(stack, MIB), RecordingChannel(stack, keys)
    pacer = create_pacer(stack, [])
    sender = PageSender(source, frames.FrameEncoder(channel, pacer), pacer, 0, 1)
    options = OPTIONS._replace(write_size=PAGE, cache_size=MIB)
    os.pwrite(source, random.Random(1).randbytes(3 * PAGE), 0)
    sender.send_round(build_page_set(range(0, MIB, PAGE)), options)
    os.pwrite(source, bytes(PAGE) + b"changed", 0)
    sender.send_round(build_page_set([0, PAGE]), options)
    return channel.records, os.pread(source, MIB, 0)


def replay_stream(records):
    """Return the destination's error, the number of rounds that it acknowledged, and its RAM."""
    with contextlib.ExitStack() as stack:
        destination = create_memory(stack, MIB)
        near_end, far_end = map(stack.enter_context, socket.socketpair())
        near_end.sendall(b"".join(records))
        near_end.shutdown(socket.SHUT_WR)
        with pytest.raises((ValueError, ConnectionError)) as error:
            frames.receive_frames(frames.RecordChannel(far_end, *KEYS[::-1], 5), destination)
        far_end.shutdown(socket.SHUT_WR)
        round_count = len(near_end.recv(4096)) / (frames.HEADER.size + frames.TAG_SIZE)
        return error.value, round_count, os.pread(destination, MIB, 0)


def flip_bit(record, index):
    content = bytearray(record)
    content[index] ^= 1
    return bytes(content)


# Each returns the replacement of a record and its successors.
DAMAGES = {
    "changed content": lambda rest: [flip_bit(rest[0], 0), *rest[1:]],
    "changed tag": lambda rest: [flip_bit(rest[0], -1), *rest[1:]],
    "repeated": lambda rest: [rest[0], *rest],
    "reordered": lambda rest: [rest[1], rest[0], *rest[2:]],
    "omitted": lambda rest: rest[1:],
    "shortened": lambda rest: [rest[0][:-1], *rest[1:]],
    "truncated in a record": lambda rest: [rest[0][:-1]],
    "truncated between records": lambda rest: rest[:1],
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_record_prevents_the_last_acknowledgement(stack, damage):
    records, content = record_stream(stack)
    assert replay_stream(records)[1:] == (2, content)
    for index in range(len(records) - 1):
        error, round_count, _ = replay_stream(records[:index] + DAMAGES[damage](records[index:]))
        assert round_count < 2, index
        assert "failed authentication" in str(error) or isinstance(error, ConnectionError)


@pytest.mark.parametrize("keys", [KEYS[::-1], (b"x" * 32, b"y" * 32)], ids=["reflected", "other"])
def test_records_of_another_direction_or_stream_write_nothing(stack, keys):
    error, round_count, content = replay_stream(record_stream(stack, keys)[0])
    assert (str(error), round_count) == ("record 0 of a page stream failed authentication", 0)
    assert content == bytes(MIB)


@pytest.mark.parametrize(
    ("header", "offset", "size", "expected_error"),
    [
        ((frames.Kind.PAGES, 1, 1, PAGE, PAGE), 0, PAGE, "invalid frame in round 0"),
        ((frames.Kind.END_ROUND, 1, 0, 0, 0), 0, PAGE, "invalid frame in round 0"),
        ((frames.Kind.PAGES, 0, 1 << 30, PAGE, PAGE), 0, PAGE, "invalid frame in round 0"),
        ((9, 0, 1, PAGE, PAGE), 0, PAGE, "invalid frame"),
        ((frames.Kind.PAGES, 0, 1, PAGE, PAGE), MIB, PAGE, "invalid range"),
        ((frames.Kind.ZEROS, 0, 1, 0, PAGE), 8, PAGE, "invalid range"),
        ((frames.Kind.PAGES, 0, 1, PAGE, PAGE), 0, 2 * PAGE, "unlike their frame"),
        ((frames.Kind.DELTA, 0, 1, PAGE, PAGE), 0, PAGE, "delta for an absent page"),
    ],
)
def test_authentic_but_invalid_frame_is_refused(stack, header, offset, size, expected_error):
    channel = RecordingChannel(stack, KEYS)
    for content in (frames.HEADER.pack(*header), array.array("Q", (offset, size)), b"\1" * PAGE):
        channel.send_record(bytes(content))
    error, _, content = replay_stream(channel.records)
    assert expected_error in str(error)
    assert content == bytes(MIB)


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.tuples(st.integers(0, 8000), st.sampled_from([1, 2, 1024, 2500])), max_size=6),
    st.sampled_from([PAGE, 64 * PAGE, STRIPE_BYTES]),
    st.integers(1, 5),
)
def test_batches_give_each_page_once_to_the_stream_of_its_stripe(runs, batch_size, stream_count):
    offsets = sorted({(first + index) * PAGE for first, count in runs for index in range(count)})
    for index in range(stream_count):
        batches = split_into_batches(build_page_set(offsets), batch_size, index, stream_count)
        parts = list(map(list_page_offsets, batches))
        expected = [item for item in offsets if item // STRIPE_BYTES % stream_count == index]
        assert [offset for part in parts for offset in part] == expected
        assert all(0 < len(part) * PAGE <= batch_size for part in parts)


def test_overlapping_writes_reach_the_file_in_order(stack):
    generator, size = random.Random(1), 67 * MIB
    expected, memory = bytearray(size), create_memory(stack, size)
    writer = stack.enter_context(contextlib.closing(MemoryWriter(memory)))
    for _ in range(60):
        content = generator.randbytes(generator.choice([PAGE, MIB, 4 * MIB]))
        offset = generator.randrange(0, size - len(content) + 1, min(len(content), 2 * MIB))
        expected[offset : offset + len(content)] = content
        ranges = [(offset, len(content))]
        writer.write_pages(ranges, lambda buffer, c=content: buffer.__setitem__(slice(None), c))
    writer.flush()
    is_equal = os.pread(memory, size, 0) == expected
    assert is_equal


@pytest.mark.parametrize("size", [PAGE, STRIPE_BYTES])
def test_failed_allocation_raises_instead_of_sigbus(stack, size):
    memory = create_memory(stack, STRIPE_BYTES)
    writer = stack.enter_context(contextlib.closing(MemoryWriter(memory)))
    os.ftruncate(memory, 0)
    with pytest.raises(OSError, match="madvise"):
        writer.write_pages([(0, size)], lambda _: None)
        writer.flush()
