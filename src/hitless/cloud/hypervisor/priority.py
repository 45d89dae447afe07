"""Real-time priorities of the threads for which the guests' packets and disk requests wait.

That is every thread, since one that is preempted with the GIL stops all the others until it runs
again (journal/cpu-scheduling.md, journal/migration.md).
"""

import functools
import logging
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, TypeVar

from hitless.linux.scheduling import pass_priority_to_children, set_real_time_priority
from hitless.linux.throttling import CpuBudget, limit_thread

P = ParamSpec("P")
T = TypeVar("T")

MIGRATION_PRIORITY = 1
FORWARDER_PRIORITY = 2
EVENT_LOOP_PRIORITY = 3  # A saturated forwarder on the same core must not delay a handoff.
_WORKER_CPU_SHARE = 0.5
_MIGRATION_THREAD_CPU_SHARE = 0.75
_MIGRATION_HOST_CPU_SHARE = 0.5  # Guests on the same CPUs must keep half of their work rate.
_log = logging.getLogger(__name__)


def raise_priority(thread_id: int, priority: int) -> bool:
    """Run `thread_id` (0: the caller) ahead of the guests. Return whether that is permitted.

    A nice value would not do: it has no effect between sessions or control groups.
    """
    try:
        set_real_time_priority(thread_id, priority)
    except PermissionError:
        _warn_once()
        return False
    return True


@functools.cache
def _warn_once() -> None:
    _log.warning("real-time scheduling is not permitted; busy cores will delay the guests")


def start_real_time_executor() -> ThreadPoolExecutor:
    """Return an executor for blocking calls, which must sleep or call `throttle_thread` every 1 ms.

    Its one thread starts now, since a new thread has the normal priority at first.
    """
    executor = ThreadPoolExecutor(max_workers=1)
    if raise_priority(executor.submit(threading.get_native_id).result(), FORWARDER_PRIORITY):
        executor.submit(limit_thread, CpuBudget(_WORKER_CPU_SHARE))
    return executor


class MigrationExecutor(ThreadPoolExecutor):
    """Its calls must sleep or call `throttle_thread` after about 1 ms of CPU time."""

    def __init__(self, thread_count: int | None = None) -> None:
        super().__init__(thread_count, "migration", _initialize_migration_thread)

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        with pass_priority_to_children():  # This may start a thread, and wait until it runs.
            return super().submit(function, *args, **kwargs)


def _initialize_migration_thread() -> None:
    if raise_priority(0, MIGRATION_PRIORITY):
        limit_thread(CpuBudget(_MIGRATION_THREAD_CPU_SHARE), _get_migration_budget())


@functools.cache
def _get_migration_budget() -> CpuBudget:
    return CpuBudget(len(os.sched_getaffinity(0)) * _MIGRATION_HOST_CPU_SHARE)
