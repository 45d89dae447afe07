"""Real-time priorities of the threads for which the guests' packets and disk requests wait.

That is every thread but those of a migration, since one that is preempted with the GIL stops all
the others until it runs again (journal/cpu-scheduling.md).
"""

import functools
import logging
import threading
from concurrent.futures import ThreadPoolExecutor

from hitless.linux.scheduling import set_real_time_priority

WORKER_PRIORITY = 2
EVENT_LOOP_PRIORITY = 3  # A busy worker on the same core must not delay a handoff.
# Where real-time threads are refused, as in a control group under CONFIG_RT_GROUP_SCHED.
FALLBACK_NICE = -10
_log = logging.getLogger(__name__)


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
    _log.warning(
        "real-time scheduling is not permitted; busy cores will delay the guests. On a kernel with "
        "CONFIG_RT_GROUP_SCHED, set Delegate=no in a drop-in of hitless-node.service"
    )


def start_real_time_executor() -> ThreadPoolExecutor:
    """Return an executor for blocking calls, which must sleep after about 1 ms of CPU time.

    Its one thread starts now, since a new thread has the normal priority at first.
    """
    executor = ThreadPoolExecutor(max_workers=1)
    raise_priority(executor.submit(threading.get_native_id).result(), WORKER_PRIORITY)
    return executor
