"""Real-time priorities of the threads for which the guests' packets and disk requests wait."""

import logging

from hitless.linux.scheduling import set_real_time_priority

FORWARDER_PRIORITY = 2
EVENT_LOOP_PRIORITY = 3  # A saturated forwarder on the same core must not delay a handoff.
_log = logging.getLogger(__name__)


def raise_priority(thread_id: int, priority: int) -> None:
    """Run `thread_id` (0: the caller) ahead of the guests.

    A nice value would not do: it has no effect between sessions or control groups.
    """
    try:
        set_real_time_priority(thread_id, priority)
    except PermissionError:
        _log.warning("real-time scheduling is not permitted; busy cores will delay the guests")
