"""The rounds that are copied while a guest waits for its volume, and cannot park."""

import asyncio
import contextlib
import os
import types
from unittest import mock

import pytest

from hitless_cloud.services.hypervisor.migration.memory import precopy
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB, split_into_batches
from hitless_cloud.services.hypervisor.migration.protocol import switchover
from tests.migration.test_tracking import PAGE, track_process

ROUND_COUNT = 6
MEMORY_BYTES = 4 * MIB


class SlowVolumeCopy(precopy.Precopy):
    """Copies a real process to `destination`. Its guest writes one page for each round."""

    def __init__(self, memory, tracker, run_statement, read_round):
        volume = types.SimpleNamespace(read_count=0, client=types.SimpleNamespace(pending_bytes=1))
        stream = mock.Mock(run=asyncio.to_thread, on_end=[])
        super().__init__(
            mock.Mock(volume=volume), memory, tracker, stream, {stream: mock.Mock()}, None, 0, None
        )
        self.bytes_per_s, self._round_count = 1e12, 1
        self.memory, self.run_statement, self.read_round = memory, run_statement, read_round
        self.destination = bytearray(os.pread(memory, MEMORY_BYTES, 0))
        self.sent_count, self.has_volume_replied = 0, asyncio.Event()

    def predict_pause_s(self, size):
        return 0

    def write_next_page(self):
        self.run_statement(f"ram[{self.sent_count * PAGE}] = 1")
        self._guest.volume.read_count += self.sent_count == self.read_round

    def copy_pages(self, pages):
        for batch in split_into_batches(pages, MIB, 0, 1):
            for offset, size in batch:
                self.destination[offset : offset + size] = os.pread(self.memory, size, offset)

    async def _send_pages(self, pages, options):
        self.copy_pages(pages)
        self.sent_count += 1
        if self.sent_count < ROUND_COUNT:
            self.write_next_page()
        elif not self.has_volume_replied.is_set():
            # The read fills pages without a mark. It may have pinned them long before its request.
            for index in range(0 if self.read_round is None else self.read_round + 1):
                os.pwrite(self.memory, b"disk", index * PAGE)
            self._guest.volume.client.pending_bytes = 0
            self.has_volume_replied.set()


@contextlib.contextmanager
def start_copy(read_round):
    with track_process(MEMORY_BYTES) as (memory, tracker, run_statement):
        run_statement(f"ram[:] = b'o' * {MEMORY_BYTES}")
        tracker.scan(reset=True)
        copy = SlowVolumeCopy(memory, tracker, run_statement, read_round)
        copy.write_next_page()
        yield copy, tracker
        copy.copy_pages(tracker.scan(reset=False))
        is_equal = copy.destination == os.pread(memory, MEMORY_BYTES, 0)
        assert is_equal


@pytest.mark.parametrize(("read_round", "page_count"), [(None, 1), (0, 1), (2, 3), (5, 6)])
async def test_pause_repeats_only_the_pages_that_a_read_may_have_filled(read_round, page_count):
    with start_copy(read_round) as (copy, tracker):
        await copy.copy_until_parked(copy.has_volume_replied.wait())
        assert tracker.get_written_size() == page_count * PAGE


@pytest.mark.parametrize("read_round", [None, 0, 3])
async def test_slow_volume_does_not_enlarge_the_next_round(monkeypatch, read_round):
    with start_copy(read_round) as (copy, tracker):
        monkeypatch.setattr(
            precopy, "wait_for_volume_requests", lambda _: copy.has_volume_replied.wait()
        )
        await copy._copy_round(tracker._list_pages([]))
        assert tracker.get_written_size() == 0


async def test_all_rounds_are_repeated_if_the_guest_does_not_park():
    async def fail_to_park():
        await copy.has_volume_replied.wait()
        raise TimeoutError

    with start_copy(4) as (copy, tracker):
        with pytest.raises(TimeoutError):
            await copy.copy_until_parked(fail_to_park())
        assert tracker.get_written_size() == ROUND_COUNT * PAGE


def test_page_of_several_repeated_rounds_counts_once():
    with track_process(MEMORY_BYTES) as (_, tracker, run_statement):
        run_statement(f"ram[:] = b'o' * {MEMORY_BYTES}")
        tracker.scan(reset=True)
        rounds = []
        for index in range(1, ROUND_COUNT):
            run_statement(f"ram[0] = ram[{index * PAGE}] = 1")
            rounds.append(tracker.scan(reset=True))
        for pages in rounds:
            tracker.repeat_pages(pages)
        assert tracker.get_written_size() == ROUND_COUNT * PAGE


async def test_unconfirmed_rounds_are_sent_as_one(monkeypatch):
    with start_copy(ROUND_COUNT - 1) as (copy, tracker):
        monkeypatch.setattr(
            precopy, "wait_for_volume_requests", lambda _: copy.has_volume_replied.wait()
        )
        await copy._copy_round(tracker._list_pages([]))
        assert copy.sent_count == ROUND_COUNT + 2  # Their union, and the round itself.


@pytest.mark.parametrize("is_parked", [True, False])
async def test_pause_deadline_cancels_a_stalled_round(monkeypatch, is_parked):
    has_round_begun = asyncio.Event()

    async def stall_round(pages, options):
        has_round_begun.set()
        await asyncio.Event().wait()

    async def park_during_round(_):
        await has_round_begun.wait()
        if not is_parked:
            raise switchover.NotTransferableError("the guest did not park")

    monkeypatch.setattr(switchover, "park_after_volume_requests", park_during_round)
    monkeypatch.setattr(switchover, "count_incomplete_packets", lambda _: 0)
    for name in ("Interceptor", "Orphans", "handshakes"):
        monkeypatch.setattr(switchover, name, mock.Mock())
    with start_copy(None) as (copy, tracker):
        copy._send_pages = stall_round
        stream = mock.Mock(run=asyncio.to_thread, version=1)
        attempt = switchover.Switchover(None, copy._guest, tracker, stream, copy, *[None] * 4)
        with pytest.raises(TimeoutError, match=r"the switchover took over 0\.35 s"):
            await asyncio.wait_for(attempt.pause(), 60)
