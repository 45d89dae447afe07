"""Runs a QEMU process ahead of other guests while its own guest is paused or catching up."""

import asyncio
import contextlib
import os
import signal

from hitless.linux.scheduling import set_policy

BOOST_DURATION_S = 0.25  # Bounds how long a busy guest can keep a core to itself.


def boost_process(pid: int, pidfd: int) -> None:
    """Give every thread a real-time priority below the relay's, for `BOOST_DURATION_S`."""
    _set_policy(pid, pidfd, os.SCHED_RR)
    copy = os.dup(pidfd)

    def restore() -> None:
        restore_process(pid, copy)
        os.close(copy)

    asyncio.get_running_loop().call_later(BOOST_DURATION_S, restore)


def restore_process(pid: int, pidfd: int) -> None:
    _set_policy(pid, pidfd, os.SCHED_OTHER)


def _set_policy(pid: int, pidfd: int, policy: int) -> None:
    with contextlib.suppress(OSError):
        signal.pidfd_send_signal(pidfd, 0)  # Otherwise `pid` may belong to another process.
        set_policy(pid, policy)
