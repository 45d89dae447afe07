"""Copies a running guest's RAM in rounds, until the rest is small enough for a pause."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping

from hitless.placement.convergence import (
    MAX_FINAL_COPY_S,
    MAX_ROUND_COUNT,
    SHRINK_RATIO,
    TARGET_FINAL_COPY_S,
    compute_copy_rate,
)
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.memory.copy_process import CopyProcess
from hitless_cloud.services.hypervisor.migration.memory.endpoint import PageEndpoint
from hitless_cloud.services.hypervisor.migration.memory.pages import MessageEncoder
from hitless_cloud.services.hypervisor.migration.memory.ranges import (
    MIB,
    STRIPE_BYTES,
    PageSet,
    unite_page_sets,
)
from hitless_cloud.services.hypervisor.migration.memory.sender import (
    Pacer,
    PageSender,
    RoundOptions,
)
from hitless_cloud.services.hypervisor.migration.memory.tracking import WriteTracker
from hitless_cloud.services.hypervisor.migration.protocol.link import Link
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError
from hitless_cloud.services.hypervisor.migration.protocol.parking import (
    Throttle,
    wait_for_volume_requests,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import (
    Stream,
    finish_despite_cancellation,
    gather_or_cancel,
)

MAX_PREDICTED_PAUSE_S = 0.2  # For the last scan, the last round and the TCP queues.
_LAST_RESORT_RATIO = 0.9  # Of that limit, which is checked again just before the pause.
_PROGRESS_RATIO = 0.98  # A round above this share of the smallest so far has stalled.
_MAX_STALLED_ROUND_COUNT = 3
# A guest whose stalled rounds are this short gets the whole link for them, as in its pause.
MAX_RESERVED_ROUND_S = 2.0
_MAX_RESERVATION_S = 3.0  # The host's other copies and switchovers wait meanwhile.
_MAX_OVERLAPPED_ROUND_S = 0.5  # The end of a longer round is hard to predict.
_WRITE_DURATION_S = 0.002  # How soon a stream yields the link to a paused guest.
_MIN_WRITE_BYTES, _MAX_WRITE_BYTES = 64 << 10, 256 << 10
# Stays in the CPU's cache, and lets both ends work in parallel on a small round. Only the first
# round of a copy process takes whole stripes, which become huge pages.
_SMALL_BATCH_BYTES = 256 << 10
_MIN_TIMED_ROUND_BYTES = 512 << 10  # A smaller round measures the round trip, not the bandwidth.
_PROGRESS_INTERVAL_S = 0.25
_SLOW_VOLUME_INTERVAL_S = 0.05  # Between the rounds that are copied while a guest cannot park.
# It doubles with each round, since a guest that rewrites its working set makes them all alike.
_MIN_IDLE_INTERVAL_S, _MAX_IDLE_INTERVAL_S = 5.0, 60.0
_MAX_IDLE_DUTY_RATIO = 0.05  # The share of the time in which a held copy scans or sends.
_log = logging.getLogger(__name__)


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
        self.bytes_per_s = 0.0  # Of written pages, whatever their size on the link.
        self.cache_size = 0  # Of all streams, for deltas after the first round. 0 disables them.
        self.throttle = Throttle(guest)
        self._guest = guest
        self._tracker = tracker
        self._stream = stream
        self._processes = processes
        self._link = link
        self._needs_whole_link = False  # Its rounds have stalled on a share of the link.
        self._admitted_bytes_per_s = link_mib_per_s * MIB  # 0 for no limit.
        self._report_progress = report_progress
        self._round_count = self._cached_round_count = self._round_size = 0
        self._scan_s = 0.0
        self._uncopied_pages: PageSet | None = None  # Their scan has reset them.
        self._sent_sizes = dict.fromkeys(processes or [stream], 0)  # Each thread updates its own.
        for page_stream, process in processes.items():
            process.report_progress = functools.partial(self._add_sent_size, page_stream)
            stream.on_end.append(process.kill)  # The last round waits in the thread of `stream`.
        if not processes:
            pacer = Pacer(link.available_event, functools.partial(self._add_sent_size, stream))
            self._sender = PageSender(memory, MessageEncoder(stream, pacer), pacer, 0, 1)

    @property
    def copied_size(self) -> int:
        """The bytes of pages and deltas that have been sent."""
        return sum(self._sent_sizes.values())

    def predict_pause_s(self, size: int) -> float:
        """Return the time for the last scan, and for sending `size` bytes."""
        return self._scan_s + size / self.bytes_per_s

    async def converge(self, max_throttle_ratio: float) -> None:
        """Copy at least one round. Raises MigrationError if the rest stays too large."""
        with self._keep_reporting_progress():
            if not self._round_count:
                await self._copy_first_round()
            if not self._needs_whole_link:
                if not (remaining_size := await self._copy_later_rounds(max_throttle_ratio)):
                    return
                if remaining_size / self.bytes_per_s > MAX_RESERVED_ROUND_S:
                    raise self._report_divergence(remaining_size)
                self._needs_whole_link = True
            async with self._link.reserve_for_rounds():
                deadline = time.monotonic() + _MAX_RESERVATION_S
                if remaining_size := await self._copy_later_rounds(max_throttle_ratio, deadline):
                    raise self._report_divergence(remaining_size)

    async def idle_until(
        self, released: asyncio.Event, report_idle_copy: Callable[[float], None]
    ) -> None:
        """Copy the first round, and then only an occasional one, until `released` is set."""
        with self._keep_reporting_progress():
            await self._copy_first_round()
        round_s, interval_s = 0.0, _MIN_IDLE_INTERVAL_S
        while not released.is_set():
            report_idle_copy(self.copied_size / MIB)
            if await wait_for_event(released, max(interval_s, round_s / _MAX_IDLE_DUTY_RATIO)):
                return
            interval_s = min(2 * interval_s, _MAX_IDLE_INTERVAL_S)
            start_time = time.monotonic()
            await self._copy_round(await self._scan_for_round())
            round_s = time.monotonic() - start_time

    async def copy_until_parked(self, parking: Awaitable[None]) -> None:
        """Await the final `parking`. A round in progress at its end lengthens the pause."""
        for pages in await self._copy_during(parking, MAX_FINAL_COPY_S):
            self._tracker.repeat_pages(pages)

    @contextlib.contextmanager
    def send_last_round(self, pages: PageSet) -> Iterator[None]:
        """Send `pages` on all streams during the block. Runs in the copy stream's thread.

        On exit they have reached the destination's RAM, or precede the stream's next message.
        """
        options = self._choose_options()._replace(
            yields_link=False, needs_acknowledgement=bool(self._processes)
        )
        if not self._processes:
            self._sender.send_round(pages, options)
        for process in self._processes.values():
            process.start_call(PageEndpoint.send_round, pages, options)
        try:
            yield
        finally:
            for process in self._processes.values():
                process.finish_call()

    async def _copy_first_round(self) -> None:
        await self._scan_for_round()
        await self._copy_round(self._tracker.list_tracked_pages())

    async def _copy_later_rounds(
        self, max_throttle_ratio: float, deadline: float = math.inf
    ) -> int:
        """Return 0, or the size of a round that is too long for a pause and does not shrink."""
        slow_count = stalled_count = 0
        smallest_size = self._round_size
        pages = self._uncopied_pages or await self._scan_for_round()
        self._uncopied_pages = None
        for remaining_round_count in reversed(range(MAX_ROUND_COUNT)):
            size, remaining_s = pages.data_size, pages.data_size / self.bytes_per_s
            # The round that fills the cache is no faster, but those after it are.
            is_comparable = not self.cache_size or self._cached_round_count > 1
            is_slow = is_comparable and size > SHRINK_RATIO * self._round_size
            is_stalled = is_comparable and size > _PROGRESS_RATIO * smallest_size
            slow_count = slow_count + 1 if is_slow else 0
            stalled_count = stalled_count + 1 if is_stalled else 0
            smallest_size = min(smallest_size, size)
            if slow_count > 1 and self.throttle.ratio < max_throttle_ratio:
                self.throttle.ratio, stalled_count, smallest_size = max_throttle_ratio, 0, size
            is_final = stalled_count == _MAX_STALLED_ROUND_COUNT or not remaining_round_count
            is_final |= time.monotonic() > deadline
            if is_final and self._needs_whole_link and self._fits_longest_pause(size):
                break
            if is_final and remaining_s > MAX_FINAL_COPY_S:
                self._uncopied_pages = pages
                return size
            if remaining_s <= (MAX_FINAL_COPY_S if is_slow or is_final else TARGET_FINAL_COPY_S):
                break
            pages = await self._copy_round_and_scan(pages, remaining_s)
        await self._copy_round(pages)
        return 0

    def _fits_longest_pause(self, size: int) -> bool:
        """The last resort of a guest that was admitted, and whose path has turned out slower."""
        return self.predict_pause_s(size) <= _LAST_RESORT_RATIO * MAX_PREDICTED_PAUSE_S

    async def _copy_round_and_scan(self, pages: PageSet, expected_s: float) -> PageSet:
        """Copy `pages`, and return those of the next round.

        The link idles during a scan, which would keep a busy guest's short rounds from shrinking.
        So the scan ends with the round. A page written after its reset is at worst sent twice.
        """
        if not self._processes or not self._scan_s < expected_s < _MAX_OVERLAPPED_ROUND_S:
            await self._copy_round(pages)
            return await self._scan_for_round()

        async def scan_near_the_end() -> PageSet:
            await wait_for_event(is_copied, expected_s - self._scan_s)
            return await self._scan_for_round()

        async def copy_round() -> PageSet:
            await self._copy_round(pages)
            is_copied.set()
            return pages

        is_copied = asyncio.Event()
        return (await gather_or_cancel([copy_round(), scan_near_the_end()]))[1]

    async def _scan_for_round(self) -> PageSet:
        """The caller must copy the result, or abort the migration."""

        def scan_pages() -> PageSet:
            start_time = time.monotonic()
            # The reset precedes the copy, so a page that changes while it is read is sent again.
            pages = self._tracker.scan(reset=True)
            self._scan_s = time.monotonic() - start_time
            return pages

        return await self._stream.run(scan_pages)

    async def _copy_round(self, pages: PageSet) -> None:
        # A volume read that began before the reset fills its pages without a page fault.
        waiting = wait_for_volume_requests(self._guest)
        if self._round_count:
            if rounds := await self._copy_during(waiting, math.inf):
                unconfirmed_pages = await self._stream.run(lambda: unite_page_sets(rounds))
                await self._send_pages(unconfirmed_pages, self._choose_options())
        else:
            await waiting
        options, start_time, start_size = self._choose_options(), time.monotonic(), self.copied_size
        await self._send_pages(pages, options)
        duration_s, sent_size = time.monotonic() - start_time, self.copied_size - start_size
        # The first round omits zero pages, which says nothing about the pages that are written.
        timed_size = pages.data_size if self._round_count else sent_size
        bytes_per_s = max(timed_size, _MIN_WRITE_BYTES) / duration_s
        if timed_size >= _MIN_TIMED_ROUND_BYTES or bytes_per_s > self.bytes_per_s:
            self.bytes_per_s = bytes_per_s
        if not self._round_count and sent_size < max(pages.data_size / 2, _MIN_TIMED_ROUND_BYTES):
            # It has timed the omitted pages or the round trip. A later round may measure the link.
            link_mib_per_s = self._admitted_bytes_per_s / MIB or math.inf
            self.bytes_per_s = max(bytes_per_s, compute_copy_rate(link_mib_per_s) * MIB)
        self._round_count, self._round_size = self._round_count + 1, pages.data_size
        self._cached_round_count += options.cache_size > 0
        _log.debug(
            "round %d of %s: written_mib=%.1f sent_mib=%.1f scan_ms=%.1f copy_ms=%.1f",
            *(self._round_count, self._guest.spec.guest_id, pages.data_size / MIB, sent_size / MIB),
            *(self._scan_s * 1000, duration_s * 1000),
        )

    async def _copy_during(self, parking: Awaitable[None], max_round_s: float) -> list[PageSet]:
        """Copy the guest's writes while `parking` waits for a slow volume. Return what to repeat.

        A volume read marks its pages as written before its request arrives, and fills them without
        a mark. So a round is valid if the last read had arrived before the preceding scan.
        """
        volume = self._guest.volume
        rounds: list[tuple[PageSet, int | None]] = []  # With `read_count` before that scan.
        earlier_count: int | None = None

        async def count_reads_at_park() -> int:
            await parking
            return volume.read_count

        task = asyncio.create_task(count_reads_at_park())
        try:
            while not (await asyncio.wait([task], timeout=_SLOW_VOLUME_INTERVAL_S))[0]:
                if not volume.client.pending_bytes:
                    continue
                read_count, pages = volume.read_count, await self._scan_for_round()
                if task.done() or self.predict_pause_s(pages.data_size) > max_round_s:
                    self._tracker.repeat_pages(pages)  # The guest may have begun another read.
                    break
                rounds.append((pages, earlier_count))
                earlier_count = read_count
                await self._send_pages(pages, self._choose_options())
            final_count = await task
        except BaseException:
            task.cancel()
            for pages, _ in rounds:
                self._tracker.repeat_pages(pages)
            await finish_despite_cancellation(asyncio.gather(task, return_exceptions=True))
            raise
        return [pages for pages, count in rounds if count != final_count]

    async def _send_pages(self, pages: PageSet, options: RoundOptions) -> None:
        with self.throttle.apply():
            await gather_or_cancel(
                stream.run(functools.partial(self._send_round, stream, pages, options))
                for stream in self._sent_sizes
            )

    def _send_round(self, stream: Stream, pages: PageSet, options: RoundOptions) -> None:
        if self._processes:
            self._processes[stream].call(PageEndpoint.send_round, pages, options)
        else:
            self._sender.send_round(pages, options)

    def _choose_options(self) -> RoundOptions:
        stream_count = len(self._sent_sizes)
        bytes_per_s = self._admitted_bytes_per_s or self.bytes_per_s
        write_size = int(bytes_per_s / stream_count * _WRITE_DURATION_S) or _MAX_WRITE_BYTES
        write_size = min(max(write_size, _MIN_WRITE_BYTES), _MAX_WRITE_BYTES) & -_MIN_WRITE_BYTES
        is_bulk = bool(self._processes) and not self._round_count
        return RoundOptions(
            STRIPE_BYTES if is_bulk else _SMALL_BATCH_BYTES,
            write_size,
            yields_link=not self._needs_whole_link,
            cache_size=self.cache_size // stream_count if self._round_count else 0,
        )

    def _add_sent_size(self, stream: Stream, size: int) -> None:
        self._sent_sizes[stream] += size

    @contextlib.contextmanager
    def _keep_reporting_progress(self) -> Iterator[None]:
        async def repeat_reports() -> None:
            while True:
                await asyncio.sleep(_PROGRESS_INTERVAL_S)
                self._report_progress(self.copied_size / MIB)

        reporter = asyncio.create_task(repeat_reports())
        try:
            yield
        finally:
            reporter.cancel()

    def _report_divergence(self, remaining_size: int) -> MigrationError:
        self._report_progress(self.copied_size / MIB)
        pause_ms = self.predict_pause_s(remaining_size) * 1000
        if cause := self._tracker.untracked_cause:
            detail = f"{cause}, and copying all of its RAM would pause it {pause_ms:.0f} ms"
            return MigrationError("not_migratable", detail)
        return MigrationError(
            "not_converging",
            f"after {self.copied_size / MIB:.0f} MiB, {remaining_size / MIB:.1f} MiB remain, "
            f"a pause of {pause_ms:.0f} ms at {self.bytes_per_s / MIB:.0f} MiB/s",
        )
