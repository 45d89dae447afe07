"""The priority of a successor while it warms up: guests and requests come first."""

import contextlib
import os

from hitless.linux.scheduling import replace_policy, set_session_nice

MAX_LOW_PRIORITY_S = 5.0  # A busy node must still get ready.
_NICE_INCREMENT = _MAX_NICE = 19


def set_priority(pid: int, *, is_low: bool) -> None:
    """Lower the priority of the session leader `pid`, or give it the node agent's.

    Whatever the nice values, a process that wakes up waits for the end of the current time slice,
    except that of a SCHED_IDLE process.
    """
    if os.geteuid() != 0:  # Only root could raise it again.
        return
    nice = min(os.getpriority(os.PRIO_PROCESS, 0) + is_low * _NICE_INCREMENT, _MAX_NICE)
    policies = (os.SCHED_OTHER, os.SCHED_IDLE) if is_low else (os.SCHED_IDLE, os.SCHED_OTHER)
    with contextlib.suppress(OSError):
        replace_policy(pid, *policies)
    with contextlib.suppress(OSError):
        set_session_nice(pid, nice)
