"""Limits the CPU time of real-time threads, which the kernel never preempts for a normal thread.

A limited thread calls `throttle_thread` after about every millisecond of work.
"""

import threading
import time
from collections.abc import Iterator, Sequence

_MAX_CREDIT_S = 0.001  # From idle time. It makes up for a late wake-up.
_MIN_SLEEP_S = 0.0003  # A shorter sleep gives the normal threads little but context switches.


class CpuBudget:
    """A token bucket of `cpu_count` CPUs, which several threads can share."""

    def __init__(self, cpu_count: float) -> None:
        self._cpu_count = cpu_count
        self._balanced_time = 0.0
        self._lock = threading.Lock()

    def charge_time(self, cpu_s: float, now: float) -> float:
        """Return the seconds to sleep after `cpu_s` of work that ended at `now`."""
        with self._lock:
            start_time = max(self._balanced_time, now - cpu_s - _MAX_CREDIT_S)
            self._balanced_time = start_time + cpu_s / self._cpu_count
            return self._balanced_time - now


class _ThreadState(threading.local):
    budgets: Sequence[CpuBudget] = ()
    charged_cpu_s = 0.0


_thread = _ThreadState()


def limit_thread(*budgets: CpuBudget) -> None:
    """Make `throttle_thread` charge the calling thread's CPU time to each of `budgets`."""
    _thread.budgets = budgets


def throttle_thread() -> None:
    """Sleep until the calling thread is within its budgets, if it has any."""
    if budgets := _thread.budgets:
        total_cpu_s, now = time.thread_time(), time.monotonic()
        cpu_s, _thread.charged_cpu_s = total_cpu_s - _thread.charged_cpu_s, total_cpu_s
        delay_s = max([budget.charge_time(cpu_s, now) for budget in budgets])
        if delay_s >= _MIN_SLEEP_S:
            time.sleep(delay_s)


def iterate_throttled_chunks(start: int, end: int, chunk_size: int) -> Iterator[tuple[int, int]]:
    """Yield the start and end of each chunk, and call `throttle_thread` after it."""
    for chunk_start in range(start, end, chunk_size):
        yield chunk_start, min(chunk_start + chunk_size, end)
        throttle_thread()
