"""Copies a running guest's RAM in rounds, until the rest is small enough for a pause."""

import asyncio
import time
from collections.abc import Callable

from hitless.cloud.hypervisor.guest import Guest
from hitless.cloud.hypervisor.migration import pages
from hitless.cloud.hypervisor.migration.dirty import MIB, WriteTracker
from hitless.cloud.hypervisor.migration.link import Link
from hitless.cloud.hypervisor.migration.messages import EndRound, MigrationError
from hitless.cloud.hypervisor.migration.parking import Throttle
from hitless.cloud.hypervisor.migration.stream import Stream
from hitless.placement.convergence import MAX_FINAL_COPY_S, MAX_ROUND_COUNT, TARGET_FINAL_COPY_S

_SHRINK_RATIO = 0.9  # A round that leaves more than this share of its size made no progress.
_MAX_STALLED_ROUNDS = 3
_BATCH_DURATION_S = 0.002  # How soon a stream yields the link to a paused guest.
_MIN_BATCH_BYTES = 64 << 10
_MIN_TIMED_ROUND_BYTES = 512 << 10  # A smaller round measures the round trip, not the bandwidth.
_PROGRESS_INTERVAL_S = 0.25


class Precopy:
    def __init__(
        self,
        guest: Guest,
        tracker: WriteTracker,
        stream: Stream,
        link: Link,
        report_progress: Callable[[float], None],
    ) -> None:
        self.copied_size = 0
        self.bytes_per_s = 0.0  # Measured in the last round of a useful size.
        self.throttle = Throttle(guest)
        self._guest = guest
        self._tracker = tracker
        self._stream = stream
        self._link = link
        self._report_progress = report_progress
        self._buffer = pages.create_buffer()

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

    def send_ranges(self, ranges: list[pages.Range], *, paused: bool) -> None:
        """Runs in the stream's thread."""
        batch_size = int(self.bytes_per_s * _BATCH_DURATION_S) or pages.MAX_BATCH_BYTES // 4
        batch_size = (
            min(max(batch_size, _MIN_BATCH_BYTES), pages.MAX_BATCH_BYTES) & -_MIN_BATCH_BYTES
        )
        with self._stream.coalesce_writes():
            for batch in pages.split_into_batches(ranges, batch_size):
                if not paused:
                    self._link.wait_until_available()
                pages.send_pages(self._stream, self._guest.memory, batch, self._buffer)
                self.copied_size += sum(size for _, size in batch)

    async def _copy_round(self) -> int:
        async def report_progress() -> None:
            while True:
                await asyncio.sleep(_PROGRESS_INTERVAL_S)
                self._report_progress(self.copied_size / MIB)

        reporter = asyncio.create_task(report_progress())
        try:
            return await self._stream.run(self._send_round)
        finally:
            reporter.cancel()

    def _send_round(self) -> int:
        # The reset precedes the copy, so a page that changes while it is read is sent again.
        ranges = self._tracker.scan(reset=True)
        if not self.copied_size:
            ranges = [(0, self._guest.spec.memory_mib * MIB)]
        start_time, start_size = time.monotonic(), self.copied_size
        self.send_ranges(ranges, paused=False)
        self._stream.call(EndRound())
        round_size = self.copied_size - start_size
        if round_size >= _MIN_TIMED_ROUND_BYTES or not self.bytes_per_s:
            self.bytes_per_s = round_size / (time.monotonic() - start_time)
        return round_size
