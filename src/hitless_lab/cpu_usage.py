"""The machine's CPU use. It shows whether a slow run had the CPUs that it needed."""

import os
import time
from pathlib import Path

from hitless_lab.report import CpuUsage

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class CpuMeter:
    def __init__(self) -> None:
        self._started_at, self._start_ticks = time.monotonic(), _read_ticks()

    def get_usage(self) -> CpuUsage:
        """Return the mean since the construction."""
        tick_count = (time.monotonic() - self._started_at) * _TICKS_PER_S
        busy, idle, stolen = (
            round((end - start) / tick_count, 1)
            for start, end in zip(self._start_ticks, _read_ticks(), strict=True)
        )
        return CpuUsage(busy, idle, stolen)


def read_stolen_times_s() -> dict[int, float]:
    """Return each CPU's stolen time since the boot."""
    lines = Path("/proc/stat").read_text().splitlines()[1:]
    rows = (line.split() for line in lines if line.startswith("cpu"))
    return {int(fields[0][3:]): int(fields[8]) / _TICKS_PER_S for fields in rows}


def _read_ticks() -> tuple[int, int, int]:
    """Return the busy, idle and stolen time of all CPUs."""
    fields = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, fields)
    return user + nice + system + irq + softirq, idle + iowait, steal
