"""Real-time priorities of the threads for which the guests' packets and disk requests wait.

That is every thread but those of a migration, since one that is preempted with the GIL stops all
the others until it runs again (journal/measurements/cpu-scheduling.md).
"""

import functools
import logging
import threading
from concurrent.futures import ThreadPoolExecutor

from hitless.linux.scheduling import set_real_time_priority
from hitless_cloud.services.hypervisor import cpu_shares

WORKER_PRIORITY = 2
EVENT_LOOP_PRIORITY = 3  # A busy worker on the same core must not delay a handoff.
FALLBACK_NICE = -10  # Where real-time threads are refused, as in some containers.
_log = logging.getLogger(__name__)


def obtain_real_time_permission() -> None:
    """Leave a control group that refuses real-time threads. Call before any thread needs that.

    With CONFIG_RT_GROUP_SCHED every group but the root does, and cgroup v2 cannot give it a budget
    (journal/bugs/real-time-in-control-group.md).
    """
    if _is_real_time_permitted():
        return
    try:
        cpu_shares.leave_parent_group()
        if not _is_real_time_permitted():
            cpu_shares.rejoin_parent_group()
    except OSError as error:
        _log.warning("cannot change the control group: %s", error)


def _is_real_time_permitted() -> bool:
    """Tries it in a new thread, as the node agent may be changing the caller's policy."""
    with ThreadPoolExecutor(max_workers=1) as executor:
        return executor.submit(set_real_time_priority, 0, WORKER_PRIORITY).exception() is None


def raise_priority(thread_id: int, priority: int) -> None:
    """Run `thread_id` (0: the caller) ahead of the guests.

    A nice value would not do: it has no effect between sessions or control groups.
    """
    try:
        set_real_time_priority(thread_id, priority)
    except PermissionError:
        _warn_once()


@functools.cache
def _warn_once() -> None:
    _log.warning("real-time scheduling is not permitted; busy cores will delay the guests")


def start_real_time_executor() -> ThreadPoolExecutor:
    """Return an executor for blocking calls, which must sleep after about 1 ms of CPU time.

    Its one thread starts now, since a new thread has the normal priority at first.
    """
    executor = ThreadPoolExecutor(max_workers=1)
    raise_priority(executor.submit(threading.get_native_id).result(), WORKER_PRIORITY)
    return executor
