"""Records when the physical host of a virtual machine withheld one of the lab's CPUs."""

import asyncio
import time

from hitless_lab.checker.history import History, save_history
from hitless_lab.cpu_usage import read_stolen_times_s
from hitless_lab.probes.worker import ObserverTasks
from hitless_lab.report import StolenPeriod

_INTERVAL_S = 0.05
_MIN_STOLEN_MS = 20  # The kernel reports multiples of 10 ms, so one step proves nothing.


class StolenTimeMonitor:
    def __init__(self, directory: str, cpus: set[int]) -> None:
        self._directory, self._cpus = directory, cpus
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        self._tasks.spawn(self._record_periods())

    async def finish(self) -> None:
        await self._tasks.cancel()
        save_history(self._history, self._directory, "stolen-time")

    async def _record_periods(self) -> None:
        start, before = time.time(), read_stolen_times_s()
        while True:
            await asyncio.sleep(_INTERVAL_S)
            end, after = time.time(), read_stolen_times_s()
            times_ms = [round((after[cpu] - before[cpu]) * 1000) for cpu in self._cpus]
            if cpu_count := sum(value >= _MIN_STOLEN_MS for value in times_ms):
                self._history.stolen_periods.append(
                    StolenPeriod(start, end, cpu_count, max(times_ms))
                )
            start, before = end, after
