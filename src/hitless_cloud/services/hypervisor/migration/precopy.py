"""Copies a running guest's RAM in rounds, until the rest is small enough for a pause."""

import asyncio
import functools
import math
import time
from collections.abc import Callable, Iterable, Sequence

from hitless.placement.convergence import MAX_FINAL_COPY_S, MAX_ROUND_COUNT, TARGET_FINAL_COPY_S
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration import pages
from hitless_cloud.services.hypervisor.migration.dirty import MIB, WriteTracker
from hitless_cloud.services.hypervisor.migration.link import Link
from hitless_cloud.services.hypervisor.migration.messages import EndRound, MigrationError
from hitless_cloud.services.hypervisor.migration.parking import Throttle
from hitless_cloud.services.hypervisor.migration.stream import Stream, finish_despite_cancellation

_SHRINK_RATIO = 0.9  # A round that leaves more than this share of its size made no progress.
_MAX_STALLED_ROUNDS = 3
_BATCH_DURATION_S = 0.002  # How soon a stream yields the link to a paused guest.
_MIN_BATCH_BYTES = 64 << 10
_LAST_ROUND_BATCH_BYTES = 256 << 10  # Small, so that both ends work in parallel.
_MIN_TIMED_ROUND_BYTES = 512 << 10  # A smaller round measures the round trip, not the bandwidth.
_PROGRESS_INTERVAL_S = 0.25


class Precopy:
    def __init__(
        self,
        guest: Guest,
        tracker: WriteTracker,
        streams: Sequence[Stream],
        link: Link,
        link_mib_per_s: float,
        report_progress: Callable[[float], None],
    ) -> None:
        self.bytes_per_s = 0.0  # What the first stream alone is expected to carry.
        self.throttle = Throttle(guest)
        self._guest = guest
        self._tracker = tracker
        self._stream = streams[0]
        self._link = link
        self._admitted_bytes_per_s = link_mib_per_s * MIB  # 0 for no limit.
        self._report_progress = report_progress
        self._buffers = {stream: pages.create_buffer() for stream in streams}
        self._sent_sizes = dict.fromkeys(streams, 0)  # Each thread updates its own.

    @property
    def copied_size(self) -> int:
        return sum(self._sent_sizes.values())

    async def converge(self, max_throttle_ratio: float) -> None:
        """Copy at least one round. Raises MigrationError if the rest stays too large."""
        stalled_count = 0
        for _ in range(MAX_ROUND_COUNT):
            with self.throttle.apply():
                round_size = await self._copy_round()
            remaining_size = await self._stream.run(self._tracker.get_written_size)
            remaining_s = remaining_size / self.bytes_per_s
            stalled = remaining_size > _SHRINK_RATIO * round_size
            if remaining_s <= (MAX_FINAL_COPY_S if stalled else TARGET_FINAL_COPY_S):
                return
            stalled_count = stalled_count + 1 if stalled else 0
            if stalled_count > 1 and self.throttle.ratio < max_throttle_ratio:
                self.throttle.ratio, stalled_count = max_throttle_ratio, 0
            if stalled_count == _MAX_STALLED_ROUNDS:
                break
        if remaining_s > MAX_FINAL_COPY_S:
            raise MigrationError(
                "not_converging",
                f"after {self.copied_size / MIB:.0f} MiB, {remaining_size / MIB:.1f} MiB remain, "
                f"a pause of {remaining_s * 1000:.0f} ms at {self.bytes_per_s / MIB:.0f} MiB/s",
            )

    def send_last_round(self, ranges: list[pages.Range]) -> None:
        """Runs in the first stream's thread."""
        batches = pages.split_into_batches(ranges, _LAST_ROUND_BATCH_BYTES)
        self._send_batches(self._stream, batches, wait_for_link=lambda: None)

    async def _copy_round(self) -> int:
        batches = await self._stream.run(self._collect_batches)
        start_time, start_size = time.monotonic(), self.copied_size
        share_length = math.ceil(len(batches) / len(self._buffers))

        def send_share(index: int, stream: Stream) -> None:
            # Contiguous, because the destination allocates the RAM ahead of each stream.
            share = batches[index * share_length : (index + 1) * share_length]
            self._send_batches(stream, share, self._link.wait_until_available)
            stream.call(EndRound())

        shares = [
            asyncio.create_task(stream.run(functools.partial(send_share, index, stream)))
            for index, stream in enumerate(self._buffers)
        ]
        reporter = asyncio.create_task(self._repeat_progress_reports())
        try:
            await asyncio.gather(*shares)
        finally:
            for task in (reporter, *shares):
                task.cancel()
            await finish_despite_cancellation(asyncio.gather(*shares, return_exceptions=True))
        round_size = self.copied_size - start_size
        if round_size >= _MIN_TIMED_ROUND_BYTES or not self.bytes_per_s:
            self.bytes_per_s = round_size / (time.monotonic() - start_time) / len(shares)
        return round_size

    async def _repeat_progress_reports(self) -> None:
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_S)
            self._report_progress(self.copied_size / MIB)

    def _collect_batches(self) -> list[list[pages.Range]]:
        # The reset precedes the copy, so a page that changes while it is read is sent again.
        ranges = self._tracker.scan(reset=True)
        if not self.copied_size:
            ranges = [(0, self._guest.spec.memory_mib * MIB)]
        bytes_per_s = self.bytes_per_s or self._admitted_bytes_per_s
        batch_size = int(bytes_per_s * _BATCH_DURATION_S) or pages.MAX_BATCH_BYTES
        batch_size = min(max(batch_size, _MIN_BATCH_BYTES), pages.MAX_BATCH_BYTES)
        return list(pages.split_into_batches(ranges, batch_size & -_MIN_BATCH_BYTES))

    def _send_batches(
        self,
        stream: Stream,
        batches: Iterable[list[pages.Range]],
        wait_for_link: Callable[[], None],
    ) -> None:
        with stream.coalesce_writes():
            for batch in batches:
                wait_for_link()
                pages.send_pages(stream, self._guest.memory, batch, self._buffers[stream])
                self._sent_sizes[stream] += sum(size for _, size in batch)
