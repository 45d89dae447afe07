"""Copies a running guest's RAM in rounds, until the rest is small enough for a pause."""

import asyncio
import functools
import time
from collections.abc import Callable, Mapping

from hitless.placement.convergence import MAX_FINAL_COPY_S, MAX_ROUND_COUNT, TARGET_FINAL_COPY_S
from hitless_cloud.linux.userfaultfd import PackedRanges
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.memory import pages
from hitless_cloud.services.hypervisor.migration.memory.copy_process import (
    CopyProcess,
    PageEndpoint,
)
from hitless_cloud.services.hypervisor.migration.memory.dirty import MIB, WriteTracker
from hitless_cloud.services.hypervisor.migration.protocol.link import Link
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError
from hitless_cloud.services.hypervisor.migration.protocol.parking import (
    Throttle,
    wait_for_volume_requests,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream, gather_or_cancel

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
        memory: int,
        tracker: WriteTracker,
        stream: Stream,
        processes: Mapping[Stream, CopyProcess],
        link: Link,
        link_mib_per_s: float,
        report_progress: Callable[[float], None],
    ) -> None:
        """`memory` is from `open_for_copy`. Without `processes`, the pages take `stream`."""
        self.bytes_per_s = 0.0  # What the first stream alone is expected to carry.
        self.throttle = Throttle(guest)
        self._guest = guest
        self._memory = memory
        self._tracker = tracker
        self._stream = stream
        self._processes = processes
        self._page_streams = list(processes) or [stream]
        # The last round waits for a process in the thread of `stream`.
        stream.on_end += [process.kill for process in processes.values()]
        self._link = link
        self._admitted_bytes_per_s = link_mib_per_s * MIB  # 0 for no limit.
        self._report_progress = report_progress
        self._sent_sizes = dict.fromkeys(self._page_streams, 0)  # Each thread updates its own.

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
        if remaining_s > MAX_FINAL_COPY_S and (cause := self._tracker.untracked_cause):
            detail = (
                f"{cause}, and copying all of its RAM would pause it {remaining_s * 1000:.0f} ms"
            )
            raise MigrationError("not_migratable", detail)
        if remaining_s > MAX_FINAL_COPY_S:
            raise MigrationError(
                "not_converging",
                f"after {self.copied_size / MIB:.0f} MiB, {remaining_size / MIB:.1f} MiB remain, "
                f"a pause of {remaining_s * 1000:.0f} ms at {self.bytes_per_s / MIB:.0f} MiB/s",
            )

    def send_last_round(self, ranges: PackedRanges) -> None:
        """Runs in the copy stream's thread. The checkpoint must not overtake another stream."""
        share = pages.Share(
            self._memory, ranges, _LAST_ROUND_BATCH_BYTES, 0, 1, None, bool(self._processes)
        )
        self._send_share(share)

    async def _copy_round(self) -> int:
        # The reset precedes the copy, so a page that changes while it is read is sent again.
        ranges = await self._stream.run(lambda: self._tracker.scan(reset=True))
        # A volume read that began before the reset fills its pages without a page fault.
        await wait_for_volume_requests(self._guest)
        if not self.copied_size:
            ranges = PackedRanges([(0, self._guest.spec.memory_mib * MIB)])
        start_time, start_size = time.monotonic(), self.copied_size
        batch_size, stream_count = self._choose_batch_size(), len(self._page_streams)
        memory, link_event = self._memory, self._link.available_event
        shares = [
            pages.Share(memory, ranges, batch_size, index, stream_count, link_event)
            for index in range(stream_count)
        ]
        reporter = asyncio.create_task(self._repeat_progress_reports())
        try:
            await gather_or_cancel(
                stream.run(functools.partial(self._send_share, share))
                for stream, share in zip(self._page_streams, shares, strict=True)
            )
        finally:
            reporter.cancel()
        round_size = self.copied_size - start_size
        if round_size >= _MIN_TIMED_ROUND_BYTES or not self.bytes_per_s:
            self.bytes_per_s = round_size / (time.monotonic() - start_time) / len(shares)
        return round_size

    async def _repeat_progress_reports(self) -> None:
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_S)
            self._report_progress(self.copied_size / MIB)

    def _choose_batch_size(self) -> int:
        bytes_per_s = self.bytes_per_s or self._admitted_bytes_per_s
        batch_size = int(bytes_per_s * _BATCH_DURATION_S) or pages.MAX_BATCH_BYTES
        batch_size = min(max(batch_size, _MIN_BATCH_BYTES), pages.MAX_BATCH_BYTES)
        return batch_size & -_MIN_BATCH_BYTES

    def _send_share(self, share: pages.Share) -> None:
        stream = self._page_streams[share.stream_index]

        def add_sent_size(size: int) -> None:
            self._sent_sizes[stream] += size

        if (process := self._processes.get(stream)) is None:
            pages.send_share(stream, share, add_sent_size)
        else:
            process.report_progress = add_sent_size
            process.call(PageEndpoint.send_share, share)
