"""The priority of the processes that take part in a switch.

It shortens a host's maintenance by about 6 of 44 ms (journal/scheduler-tuning.md).
"""

import asyncio

from hitless.linux import scheduling

_BOOST_DURATION_S = 0.1


def boost_for_switch() -> None:
    """Run ahead of a busy host's guests for the expected length of a switch and its checks."""
    if scheduling.boost_thread():
        asyncio.get_running_loop().call_later(_BOOST_DURATION_S, scheduling.end_boost)
