"""Scheduling policies and CPU affinity."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any, Literal

_MIN_BOOST_CPU_COUNT = 16
_BOOST = os.sched_param(1)


def set_real_time_priority(thread_id: int, priority: int) -> None:
    """Make `thread_id` (0: the caller) real-time, but not its children. Raises OSError."""
    os.sched_setscheduler(thread_id, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(priority))


def iterate_throttled_chunks(start: int, end: int, chunk_size: int) -> Iterator[tuple[int, int]]:
    """Yield the start and end of each chunk.

    After each chunk a real-time thread sleeps for as long as it ran, so it takes half of a CPU.
    """
    is_real_time = os.sched_getparam(0).sched_priority > 0
    for chunk_start in range(start, end, chunk_size):
        started_cpu_s = time.thread_time()
        yield chunk_start, min(chunk_start + chunk_size, end)
        if is_real_time:
            time.sleep(time.thread_time() - started_cpu_s)


def start_normal_process(command: Sequence[str], **options: Any) -> subprocess.Popen[bytes]:
    """Start a process with the normal policy from a real-time thread.

    Popen holds the GIL until the child's exec, so the child has the caller's priority until then.
    It must lower that by itself: on the same CPU, the caller could not preempt it.
    """
    policy, parameter = os.sched_getscheduler(0), os.sched_getparam(0)
    nice = os.getpriority(os.PRIO_PROCESS, 0)
    # The child inherits this value, which has no effect on a real-time caller.
    os.setpriority(os.PRIO_PROCESS, 0, max(0, nice))
    os.sched_setscheduler(0, policy & ~os.SCHED_RESET_ON_FORK, parameter)
    try:
        return subprocess.Popen(["chrt", "--other", "0", *command], **options)
    finally:
        os.sched_setscheduler(0, policy, parameter)
        os.setpriority(os.PRIO_PROCESS, 0, nice)


def can_boost() -> bool:
    """Return whether a few real-time threads would leave most CPUs to the guests."""
    return len(os.sched_getaffinity(0)) >= _MIN_BOOST_CPU_COUNT


def boost_thread() -> bool:
    """Make the calling thread real-time, at the lowest level. Return whether `end_boost` is due."""
    if not can_boost() or os.sched_getparam(0).sched_priority:
        return False
    try:
        set_real_time_priority(0, _BOOST.sched_priority)
    except PermissionError:
        return False
    return True


def end_boost() -> None:
    if os.sched_getparam(0) == _BOOST:  # Otherwise the thread has chosen its own priority.
        _set_thread_policy(0, os.SCHED_OTHER)


def replace_policy(pid: int, old_policy: int, new_policy: int) -> None:
    """Change the threads of `pid` that have `old_policy`. Raises OSError."""

    def replace(thread_id: int) -> None:
        if os.sched_getscheduler(thread_id) & ~os.SCHED_RESET_ON_FORK == old_policy:
            _set_thread_policy(thread_id, new_policy)

    _apply_to_threads(pid, replace)


def set_session_nice(pid: int, nice: int) -> None:
    """Set the nice value of the process group and session that `pid` leads. Raises OSError."""
    os.setpriority(os.PRIO_PGRP, pid, nice)
    set_autogroup_nice(pid, nice)


def set_autogroup_nice(pid: int | Literal["self"], nice: int) -> None:
    """With CONFIG_SCHED_AUTOGROUP, only this value counts between sessions. Raises OSError."""
    with contextlib.suppress(FileNotFoundError), open(f"/proc/{pid}/autogroup", "r+b", 0) as file:
        file.write(b"%d" % nice)


def set_cpus(pid: int, cpus: Collection[int]) -> None:
    """Set the affinity of every thread of `pid`. Raises OSError."""
    _apply_to_threads(pid, lambda thread_id: os.sched_setaffinity(thread_id, cpus))


def _set_thread_policy(thread_id: int, policy: int) -> None:
    """SCHED_RR gets the lowest real-time priority."""
    os.sched_setscheduler(thread_id, policy, _BOOST if policy == os.SCHED_RR else os.sched_param(0))


def _apply_to_threads(pid: int, function: Callable[[int], None]) -> None:
    for name in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):  # A thread may exit meanwhile.
            function(int(name))
