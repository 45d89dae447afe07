"""The machine's CPU use. It shows whether a slow run had the CPUs that it needed."""

import os
import time
from pathlib import Path
from typing import NamedTuple

from hitless_lab.report import CpuUsage

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class CpuTimes(NamedTuple):
    """Seconds of all CPUs together, since the boot."""

    computing_s: float
    interrupt_s: float  # Mostly the kernel's processing of packets.
    disk_wait_s: float
    idle_s: float
    stolen_s: float


class CpuMeter:
    def __init__(self) -> None:
        self._started_at, self._start_times = time.monotonic(), read_cpu_times()

    def get_usage(self) -> CpuUsage:
        """Return the mean since the construction."""
        elapsed_s = time.monotonic() - self._started_at
        computing, interrupt, disk_wait, idle, stolen = (
            (end - start) / elapsed_s
            for start, end in zip(self._start_times, read_cpu_times(), strict=True)
        )
        return CpuUsage(*(round(x, 1) for x in (computing + interrupt, disk_wait + idle, stolen)))


def read_stolen_times_s() -> dict[int, float]:
    """Return each CPU's stolen time since the boot."""
    lines = Path("/proc/stat").read_text().splitlines()[1:]
    rows = (line.split() for line in lines if line.startswith("cpu"))
    return {int(fields[0][3:]): int(fields[8]) / TICKS_PER_S for fields in rows}


def read_cpu_times() -> CpuTimes:
    fields = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = (int(x) / TICKS_PER_S for x in fields)
    return CpuTimes(user + nice + system, irq + softirq, iowait, idle, steal)
