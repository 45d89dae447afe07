"""Runs a QEMU process ahead of other work while its own guest is paused or catching up."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterable
from pathlib import Path

BOOST_DURATION_S = 0.4  # Bounds how long a busy guest can keep a core to itself.
_MIN_BOOST_CPU_COUNT = 4


class Booster:
    """Confines a boosted process to the half of the CPUs that was idle the longest.

    A real-time thread wakes on its previous CPU even while others are idle, and a guest that is
    queued there is paused until the kernel moves it (journal/qemu-runtime.md).
    """

    def __init__(self) -> None:
        self._idle_ticks: dict[int, int] = {}

    def start_measurement(self) -> None:
        """Count idle time from now on, instead of from the machine's boot."""
        self._idle_ticks = _read_idle_ticks()

    def boost_process(self, pid: int, pidfd: int) -> None:
        """Give every thread a real-time priority below the relay's, for `BOOST_DURATION_S`."""
        _set_scheduling(pid, pidfd, os.SCHED_RR, 1, self._select_idle_cpus())
        copy = os.dup(pidfd)

        def restore() -> None:
            restore_process(pid, copy)
            os.close(copy)

        asyncio.get_running_loop().call_later(BOOST_DURATION_S, restore)

    def _select_idle_cpus(self) -> list[int]:
        ticks, earlier_ticks = _read_idle_ticks(), self._idle_ticks
        cpus = sorted(
            os.sched_getaffinity(0), key=lambda cpu: earlier_ticks.get(cpu, 0) - ticks[cpu]
        )
        return cpus[: max(_MIN_BOOST_CPU_COUNT, len(cpus) // 2)]


def restore_process(pid: int, pidfd: int) -> None:
    _set_scheduling(pid, pidfd, os.SCHED_OTHER, 0, os.sched_getaffinity(0))


def _read_idle_ticks() -> dict[int, int]:
    rows = (line.split(maxsplit=5) for line in Path("/proc/stat").read_text().splitlines()[1:])
    return {int(row[0][3:]): int(row[4]) for row in rows if row[0].startswith("cpu")}


def _set_scheduling(pid: int, pidfd: int, policy: int, priority: int, cpus: Iterable[int]) -> None:
    with contextlib.suppress(OSError):
        signal.pidfd_send_signal(pidfd, 0)  # Otherwise `pid` may belong to another process.
        for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setscheduler(thread_id, policy, os.sched_param(priority))
                os.sched_setaffinity(thread_id, cpus)
