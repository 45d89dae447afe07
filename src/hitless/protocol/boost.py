"""The priority of the processes that take part in a switch.

It shortens a host's maintenance by about 6 of 44 ms (journal/design/scheduler-tuning.md).
"""

import asyncio
import atexit
import signal
import threading

from hitless.linux import scheduling

# The guests on the same CPU wait meanwhile. A network agent with 200 guests ran for 35 ms without
# sleeping, so a signal enforces this limit, and not the event loop (journal/design/bulk-load.md).
MAX_BOOST_CPU_S = 0.01
_BOOST_DURATION_S = 0.1

# The interpreter restores SIGPROF's default action, which is fatal, before it exits.
atexit.register(signal.setitimer, signal.ITIMER_PROF, 0)


def boost_for_switch() -> None:
    """Run ahead of a busy host's guests for the expected length of a switch and its checks."""
    # Only the main thread runs signal handlers.
    if threading.current_thread() is threading.main_thread() and scheduling.boost_thread():
        signal.signal(signal.SIGPROF, lambda *_: scheduling.end_boost())
        signal.siginterrupt(signal.SIGPROF, False)  # A C library may not retry after EINTR.
        signal.setitimer(signal.ITIMER_PROF, MAX_BOOST_CPU_S)
        asyncio.get_running_loop().call_later(_BOOST_DURATION_S, _end_boost)


def _end_boost() -> None:
    signal.setitimer(signal.ITIMER_PROF, 0)
    scheduling.end_boost()
