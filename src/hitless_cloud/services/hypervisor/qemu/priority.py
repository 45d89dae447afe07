"""Gives a QEMU process more CPU than other guests while its own guest is paused or catching up.

A real-time priority would stop the guests that are queued on its CPU for up to the whole boost
(journal/design/qemu-runtime.md).
"""

import asyncio
import contextlib
import functools
import os
import signal

from hitless.linux.scheduling import set_session_nice
from hitless_cloud.linux.cgroups import compute_weight
from hitless_cloud.services.hypervisor import cpu_shares
from hitless_cloud.services.hypervisor.launcher import QEMU_NICE

BOOST_DURATION_S = 0.25
BOOST_NICE = -15  # Three times the weight of another QEMU process.
_find_parent_group = functools.cache(cpu_shares.find_parent_group)


def boost_process(pid: int, pidfd: int) -> None:
    """Give every thread `BOOST_NICE`, for `BOOST_DURATION_S`."""
    _set_nice(pid, pidfd, BOOST_NICE)
    copy = os.dup(pidfd)

    def restore() -> None:
        restore_process(pid, copy)
        os.close(copy)

    asyncio.get_running_loop().call_later(BOOST_DURATION_S, restore)


def restore_process(pid: int, pidfd: int) -> None:
    _set_nice(pid, pidfd, QEMU_NICE)


def _set_nice(pid: int, pidfd: int, nice: int) -> None:
    with contextlib.suppress(OSError):
        signal.pidfd_send_signal(pidfd, 0)  # Otherwise `pid` may belong to another process.
        set_session_nice(pid, nice)
        if (parent := _find_parent_group()) is not None:
            cpu_shares.get_guest_group(parent, pid).set_weight(compute_weight(nice))
