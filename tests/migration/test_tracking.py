"""The written pages and the activity of a real process."""

import asyncio
import contextlib
import os
import random
import subprocess
import sys
import threading
from unittest import mock

import pytest

from hitless_cloud.services.hypervisor.migration.memory import monitor
from hitless_cloud.services.hypervisor.migration.memory.activity import WINDOWS_S, ActivityMeter
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB
from hitless_cloud.services.hypervisor.migration.memory.tracking import SLICE_BYTES, WriteTracker
from hitless_cloud.services.hypervisor.migration.memory.writer import MemoryWriter
from tests.support.waiting import wait_until

PAGE = 4096
PROGRAM = """
import os, sys
from hitless_cloud.linux import libc
memory = int(sys.argv[1])
ram = memoryview(libc.map_aligned(memory, os.fstat(memory).st_size, 2 << 20)).cast("B")
os.dup2(libc.library.syscall({"x86_64": 323}.get(os.uname().machine, 282), 1), 6)
for line in sys.stdin:
    exec(line)
    print(flush=True)
"""


@contextlib.contextmanager
def track_process(size):
    """Yield the RAM, its tracker, and a function that runs a statement in the process."""
    memory = os.memfd_create("ram")
    os.ftruncate(memory, size)
    command = [sys.executable, "-c", PROGRAM, str(memory)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with open(memory), subprocess.Popen(command, pass_fds=[memory], text=True, **pipes) as process:

        def run_statement(statement):
            print(statement, file=process.stdin, flush=True)
            assert process.stdout.readline() == "\n"

        run_statement("pass")
        yield memory, WriteTracker(process.pid, memory), run_statement


@pytest.mark.parametrize("seed", range(3))
def test_scan_reports_each_write_to_tracked_and_untouched_slices(seed):
    generator, size, offsets = random.Random(seed), 100 * SLICE_BYTES + MIB, set()
    with track_process(size) as (_, tracker, run_statement):
        tracker.reserved = True  # So that it scans in threads.
        assert not tracker.scan(reset=True).boundaries
        for _ in range(12):
            edges = [generator.randrange(1, 101) * SLICE_BYTES - item for item in (0, PAGE)]
            offsets |= {size - PAGE, *edges, *generator.sample(range(0, size, PAGE), 12)}
            run_statement(f"for offset in {offsets}: ram[offset] = 1")
            pages = tracker.scan(reset=(reset := generator.random() < 0.6))
            assert all(map(pages.has_offset, offsets))
            assert list(pages.boundaries) == sorted(pages.boundaries)
            assert len(offsets) <= pages.data_size / PAGE <= 2 * len(offsets)
            if reset:
                assert all(map(tracker.list_tracked_pages().has_offset, offsets))
                assert not tracker.scan(reset=False).boundaries
                offsets = set()
        assert 32 < len(tracker.tracked_slices) < 101


@pytest.mark.parametrize("is_reserved", [False, True])
def test_scan_of_every_other_page_is_complete_and_ascending(is_reserved):
    """The most ranges that a scan can have. The kernel returns them in batches of 512."""
    size = SLICE_BYTES + 8 * MIB
    with track_process(size) as (_, tracker, run_statement):
        tracker.reserved = is_reserved
        for _ in range(2):
            run_statement(f"for offset in range(0, {size}, {2 * PAGE}): ram[offset] = 1")
            pages = tracker.scan(reset=True)
        offsets = [address - pages.base_address for address in pages.boundaries]
        is_equal = offsets == list(range(0, size, PAGE))
        assert is_equal


def test_mapping_that_the_guest_has_split_is_tracked():
    with track_process(8 * MIB) as (_, tracker, run_statement):
        address = "import ctypes, mmap; address = ctypes.addressof(ctypes.c_char.from_buffer(ram))"
        run_statement(f"{address}; libc.madvise(address + {MIB}, {MIB}, mmap.MADV_DONTDUMP)")
        run_statement(f"libc.library.mprotect(ctypes.c_long(address), {PAGE}, mmap.PROT_READ)")
        for _ in range(2):
            run_statement(f"ram[{MIB}] = ram[{3 * MIB}] = 1")
            pages = tracker.scan(reset=True)
        assert pages.has_offset(MIB) and pages.has_offset(3 * MIB) and pages.data_size == 2 * PAGE


async def test_guest_is_measured_by_one_thread_at_a_time(monkeypatch):
    measured, may_finish = [], threading.Event()

    def measure_activity(meters, **_):
        measured.extend(meters)
        assert may_finish.wait(60)

    monkeypatch.setattr(monitor, "measure_activity", measure_activity)
    table, guest = mock.Mock(), mock.Mock()
    table.context.membership.state.cap = 1
    with contextlib.closing(monitor.ActivityMonitor(table)) as activity, track_process(MIB) as ram:
        guest.memory = ram[0]
        updates = [asyncio.create_task(activity.update_guests([guest])) for _ in range(2)]
        await wait_until(lambda: measured)
        assert not any(update.done() for update in updates)
        may_finish.set()
        await asyncio.gather(*updates)
        assert len(measured) == 1
        await activity.update_guests([guest])
        assert len(measured) == 2


def test_write_to_a_huge_page_marks_only_its_small_page():
    with track_process(8 * MIB) as (memory, tracker, run_statement):
        with contextlib.closing(MemoryWriter(memory)) as writer:
            writer.write_pages([(0, 4 * MIB)], lambda _: None)
            writer.flush()
        run_statement(f"ram[0] = ram[{2 * MIB}] = 1")
        tracker.scan(reset=True)
        for offset in (PAGE, 3 * MIB, 2 * PAGE):
            run_statement(f"ram[{offset}] = 2")
            pages = tracker.scan(reset=True)
            assert pages.has_offset(offset) and pages.data_size == PAGE


@pytest.mark.parametrize(("changed_size", "expected_ratio"), [(8, 0.04), (PAGE, 1)])
def test_meter_finds_a_working_set_that_takes_several_samples(changed_size, expected_ratio):
    with track_process(64 * MIB) as (_, tracker, run_statement):
        run_statement(f"ram[:] = os.urandom({64 * MIB}); cursor = 0")
        write = f"cursor = (cursor + {PAGE}) % {40 * MIB}; "
        write += f"ram[cursor : cursor + {changed_size}] = os.urandom({changed_size})"
        meter = ActivityMeter(tracker)
        for _ in range(8):
            assert meter.start_sample(measures_deltas=True)
            for _ in WINDOWS_S:
                run_statement(f"for _ in range(128): {write}")
                meter.add_window()
            meter.finish_sample()
            run_statement(f"for _ in range(5800): {write}")
        assert meter.activity.working_set_mib == pytest.approx(40, rel=0.05)
        assert meter.activity.delta_ratio == pytest.approx(expected_ratio, abs=0.01)
