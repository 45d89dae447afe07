"""Keeps the reported dirty rate and working set of each running guest up to date."""

import asyncio
import time
import weakref
from collections.abc import Sequence
from concurrent.futures import Executor

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.activity import (
    IDLE_MIB,
    Activity,
    ActivityMeter,
    measure_activity,
)
from hitless_cloud.services.hypervisor.migration.memory.sizing import discount_deltas
from hitless_cloud.services.hypervisor.migration.memory.tracking import WriteTracker
from hitless_cloud.services.hypervisor.migration.protocol.messages import FRAMES_VERSION
from hitless_cloud.services.hypervisor.priority import start_real_time_executor

SAMPLE_INTERVAL_S = 3.0
IDLE_SAMPLE_INTERVAL_S = 15.0  # For a guest that writes less than `IDLE_MIB` in this time.
_MAX_CPU_SHARE = 0.02  # Scans take up to 17 ms for each GiB, so large hosts sample less often.


def is_sample_due(dirty_mib_per_s: float | None, sample_age_s: float) -> bool:
    is_idle = dirty_mib_per_s is not None and dirty_mib_per_s * IDLE_SAMPLE_INTERVAL_S < IDLE_MIB
    return not is_idle or sample_age_s >= IDLE_SAMPLE_INTERVAL_S


class ActivityMonitor:
    def __init__(self, table: GuestTable) -> None:
        self._table = table
        self._executor = start_real_time_executor()
        self._meters: weakref.WeakKeyDictionary[Guest, ActivityMeter] = weakref.WeakKeyDictionary()
        self._measurements: dict[Guest, asyncio.Future[float]] = {}  # Those in progress.

    def get_meter(self, guest: Guest) -> ActivityMeter:
        if guest not in self._meters:
            self._meters[guest] = ActivityMeter(WriteTracker(guest.pid, guest.memory))
        return self._meters[guest]

    async def run(self) -> None:
        interval_s, start_time = SAMPLE_INTERVAL_S / 2, time.monotonic()

        def is_due(guest: Guest) -> bool:
            meter = self.get_meter(guest)
            sample_age_s = time.monotonic() - (meter.tracker.reset_time or start_time)
            return is_sample_due((meter.activity or guest).dirty_mib_per_s, sample_age_s)

        while True:
            await asyncio.sleep(interval_s)
            guests = [guest for guest in self._table.guests.values() if guest.state == "running"]
            guests = list(filter(is_due, guests))
            cpu_s = await self.update_guests(guests, self._executor) if guests else 0
            interval_s = max(SAMPLE_INTERVAL_S, cpu_s / _MAX_CPU_SHARE)

    async def update_guests(
        self, guests: Sequence[Guest], executor: Executor | None = None
    ) -> float:
        """Measure `guests` now, and return the CPU time that this took.

        A meter serves one thread, so a measurement in progress takes the place of a new one.
        """
        shared = {self._measurements[guest] for guest in guests if guest in self._measurements}
        guests = [guest for guest in guests if guest not in self._measurements]
        context, meters = self._table.context, list(map(self.get_meter, guests))
        has_deltas = context.membership.state.cap >= FRAMES_VERSION

        def measure_guests() -> float:
            start_time = time.thread_time()
            measure_activity(meters, measures_deltas=has_deltas)
            return time.thread_time() - start_time

        def end_measurement(_: object) -> None:
            for guest in guests:
                del self._measurements[guest]

        measurement = asyncio.get_running_loop().run_in_executor(executor, measure_guests)
        self._measurements |= dict.fromkeys(guests, measurement)
        measurement.add_done_callback(end_measurement)
        await asyncio.wait([measurement, *shared])  # A cancellation does not end the thread.
        cpu_s = measurement.result()
        for guest, meter in zip(guests, meters, strict=True):
            if (activity := meter.activity) is not None:
                if has_deltas:
                    link_mib_per_s = context.config.node.migration_mib_per_s
                    activity = discount_deltas(guest.spec.memory_mib, activity, link_mib_per_s)
                report_activity(self._table, guest, activity)
        return cpu_s

    def close(self) -> None:
        """Stop a sample in progress, since another process may now migrate these guests."""
        for meter in self._meters.values():
            meter.tracker.reserved = True
        self._executor.shutdown(wait=False)


def report_activity(table: GuestTable, guest: Guest, activity: Activity) -> None:
    """Report `activity` if it differs much from the last report, which is a database write."""
    values = (activity.dirty_mib_per_s, activity.working_set_mib)
    pairs = zip((guest.dirty_mib_per_s, guest.working_set_mib), values, strict=True)
    if any(old is None or abs(new - old) > 1 + 0.15 * old for old, new in pairs):
        guest.dirty_mib_per_s, guest.working_set_mib = (round(value, 3) for value in values)
        table.context.report_change()
