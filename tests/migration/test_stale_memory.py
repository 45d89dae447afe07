"""The tracker, the senders and the writers together, on the RAM of a real unprivileged process."""

import contextlib
import os
import random
import subprocess
import sys

import pytest

from hitless_cloud.linux import userfaultfd
from hitless_cloud.linux.sparse_files import find_data
from hitless_cloud.services.hypervisor.migration.memory import tracking
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB
from hitless_cloud.services.hypervisor.migration.memory.sender import PageSender
from tests.migration.test_page_path import (
    OPTIONS,
    PAGE,
    connect_encoder,
    create_memory,
    create_pacer,
)

SLICE_BYTES = 4 * MIB  # Whole page tables, like the real size.
MEMORY_BYTES = 24 * SLICE_BYTES
PROGRAM = """
import ctypes, mmap, os, sys, random
from hitless_cloud.linux import libc
memory = int(sys.argv[1])
mapping = libc.map_aligned(memory, os.fstat(memory).st_size, 2 << 20)
ram, address = memoryview(mapping).cast("B"), ctypes.addressof(mapping)
os.dup2(libc.library.syscall({"x86_64": 323}.get(os.uname().machine, 282), 1), 6)
os.setresuid(65534, 65534, 65534)  # Like a guest, it lacks CAP_FSETID.
random.seed(1)
def call(name, offset, *arguments):
    return getattr(libc.library, name)(*map(ctypes.c_long, (address + offset, *arguments)))
for line in sys.stdin:
    exec(line)
    print(flush=True)
"""
STORE = "ram[{offset} : {offset} + {size}] = random.randbytes({size})"
REMOVE = "assert call('madvise', {offset}, {size}, mmap.MADV_REMOVE) == 0"
DISCARD = "assert call('madvise', {offset}, {size}, mmap.MADV_DONTNEED) == 0"
PUNCH_HOLE = "libc.punch_hole(memory, {offset}, {size})"
UNMAP = "assert call('munmap', {offset}, {size}) == 0"
TRACKED_CHANGES = [
    STORE,
    "ram[{offset} + 200] ^= 1",
    "ram[{offset} : {offset} + {size}] = bytes({size})",
    "bytes(ram[{offset} : {offset} + {size}])",
    f"{STORE}; {DISCARD}",
    f"{STORE}; call('madvise', {{offset}}, {{size}}, 21)",  # MADV_PAGEOUT.
    f"{STORE}; call('madvise', {{offset}}, {{size}}, 25)",  # MADV_COLLAPSE.
    "assert call('madvise', {offset}, {size}, 23) == 0",  # MADV_POPULATE_WRITE.
    f"{STORE}; [call('mprotect', {{offset}}, {{size}}, mode) for mode in (0, 3)]",
    "open('/dev/urandom', 'rb', 0).readinto(ram[{offset} : {offset} + {size}])",
]
UNTRACKED_CHANGES = [REMOVE, "os.pwrite(memory, random.randbytes({size}), {offset})"]


class MemoryCopy:
    """Makes the tracker's calls of `Precopy` and `Switchover`."""

    def __init__(self, stack, page_format, stream_count):
        self.stack = stack
        self.source, self.destination = (create_memory(stack, MEMORY_BYTES) for _ in range(2))
        command = [sys.executable, "-c", PROGRAM, str(self.source)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = subprocess.Popen(command, pass_fds=[self.source], text=True, **pipes)
        self.process = stack.enter_context(process)
        self.change_memory("pass", 0)
        self.tracker = tracking.WriteTracker(process.pid, self.source)
        self.tracker.reserved = True
        self.memory, self.senders = stack.enter_context(self.tracker.open_memory()), []
        for index in range(stream_count):
            pacer = create_pacer(stack, [])
            encoder = connect_encoder(stack, page_format, pacer, self.destination)
            self.senders.append(PageSender(self.memory, encoder, pacer, index, stream_count))

    def change_memory(self, statement, offset, size=PAGE):
        print(statement.format(offset=offset, size=size), file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "\n"

    def copy_first_round(self):
        self.tracker.get_written_size()
        self.tracker.watch_untracked_writes()
        self.stack.callback(self.tracker._untracked.close)  # `release` needs an event loop.
        self.tracker.scan(reset=True)
        self.send_pages(self.tracker.list_tracked_pages())

    def copy_round(self, *, is_last=False):
        self.send_pages(self.tracker.scan(reset=not is_last))

    def send_pages(self, pages):
        for sender in self.senders:
            sender.send_round(pages, OPTIONS._replace(cache_size=MIB))

    def list_stale_slices(self):
        def has_data(file, offset):
            data_offset = find_data(file, offset)
            return data_offset is not None and data_offset < offset + SLICE_BYTES

        files = (self.memory, self.destination)
        return [
            offset // SLICE_BYTES
            for offset in range(0, MEMORY_BYTES, SLICE_BYTES)
            if any(has_data(file, offset) for file in files)
            and len({os.pread(file, SLICE_BYTES, offset) for file in files}) > 1
        ]


@pytest.fixture
def start_copy(monkeypatch):
    monkeypatch.setattr(tracking, "SLICE_BYTES", SLICE_BYTES)
    with contextlib.ExitStack() as stack:
        yield lambda page_format, stream_count=1: MemoryCopy(stack, page_format, stream_count)


@pytest.fixture(params=["this kernel", "kernel that omits absent page tables"])
def kernel(request, monkeypatch):
    """The second omits each page without an entry from the written ones, and does not reset it."""
    if request.param != "this kernel":
        inverted, required, _, returned = userfaultfd._WRITTEN_MASKS
        masks = (inverted, required, userfaultfd._PAGE_HAS_ENTRY, returned)
        monkeypatch.setattr(userfaultfd, "_WRITTEN_MASKS", masks)
    userfaultfd.reports_absent_page_tables.cache_clear()
    yield
    userfaultfd.reports_absent_page_tables.cache_clear()


def test_store_before_the_release_of_its_page_table_is_copied_once(start_copy, kernel):
    copy = start_copy("frames")
    copy.change_memory(STORE, SLICE_BYTES, SLICE_BYTES)
    copy.copy_first_round()
    copy.change_memory(f"{STORE}; {DISCARD}", SLICE_BYTES, SLICE_BYTES)
    copy.copy_round()
    assert copy.list_stale_slices() == []
    assert copy.tracker.get_written_size() == 0


@pytest.mark.parametrize("page_format", ["messages", "frames"])
def test_slice_that_only_a_cancelled_last_round_sent_can_become_a_hole(start_copy, page_format):
    copy = start_copy(page_format)
    copy.copy_first_round()
    copy.change_memory(STORE, 5 * SLICE_BYTES)
    copy.copy_round(is_last=True)  # The switchover is delayed, and the guest resumes.
    copy.change_memory(REMOVE, 5 * SLICE_BYTES)
    copy.copy_round()
    copy.copy_round(is_last=True)
    assert copy.list_stale_slices() == []


@pytest.mark.parametrize(("offset", "size"), [(SLICE_BYTES + PAGE, PAGE), (0, MEMORY_BYTES)])
def test_store_to_a_page_that_is_then_unmapped_is_copied(start_copy, offset, size):
    copy = start_copy("frames")
    copy.change_memory(STORE, SLICE_BYTES)
    copy.copy_first_round()
    copy.change_memory(STORE, SLICE_BYTES + PAGE)
    copy.change_memory(UNMAP, offset, size)
    copy.copy_round(is_last=True)
    assert copy.list_stale_slices() == []


@pytest.mark.parametrize("seed", [2, 45, 49])
def test_destination_equals_the_source_after_each_last_round(start_copy, seed):
    generator = random.Random(seed)
    copy = start_copy("frames" if seed % 3 else "messages", generator.randint(1, 3))
    changes = TRACKED_CHANGES + UNTRACKED_CHANGES * (seed % 2)

    def change_pages(count):
        for _ in range(count):
            size = generator.choice([PAGE, PAGE, 3 * PAGE, 2 * MIB, SLICE_BYTES])
            offset = generator.randrange(0, MEMORY_BYTES - SLICE_BYTES, 2 * MIB)
            copy.change_memory(generator.choice(changes), offset, size)

    change_pages(10)
    copy.copy_first_round()
    for round_number in range(20):
        change_pages(generator.choice([0, 2, 8]))
        pages = copy.tracker.scan(reset=(reset := generator.random() < 0.6))
        if reset:  # The guest runs between a scan and its round.
            change_pages(generator.choice([0, 2]))
        copy.send_pages(pages)
        assert reset or copy.list_stale_slices() == [], f"round {round_number}"


@pytest.mark.parametrize("seed", range(4))
def test_destination_equals_the_source_after_each_of_repeated_switchovers(start_copy, kernel, seed):
    """Changes hit few slices, so each is often written, freed and written again."""
    generator = random.Random(seed)
    copy = start_copy("frames" if seed % 2 else "messages", generator.randint(1, 3))
    changes = [STORE, DISCARD, f"{STORE}; {DISCARD}", "ram[{offset}]"]
    changes += [REMOVE, PUNCH_HOLE, f"{STORE}; {REMOVE}"] * (seed // 2)

    def change_pages(slice_count):
        for _ in range(generator.choice([0, 1, 3])):
            size = generator.choice([PAGE, 2 * MIB, SLICE_BYTES])
            offset = generator.randrange(0, slice_count * SLICE_BYTES, 2 * MIB)
            offset += generator.choice([0, 0, PAGE])
            copy.change_memory(generator.choice(changes), offset, size)

    change_pages(2)
    copy.copy_first_round()
    for attempt_number in range(24):
        slice_count = 2 + attempt_number // 4
        for _ in range(generator.choice([0, 1, 2])):  # Also the rounds of a copy ahead.
            change_pages(slice_count)
            pages = copy.tracker.scan(reset=True)
            change_pages(slice_count)
            copy.send_pages(pages)
        change_pages(slice_count)
        copy.copy_round(is_last=True)
        assert copy.list_stale_slices() == [], f"attempt {attempt_number}"
