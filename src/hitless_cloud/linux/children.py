"""Child processes that do work for an event loop."""

import asyncio
import os
import subprocess
from collections.abc import Sequence
from typing import Any

from hitless.linux.scheduling import start_normal_process


def start_background_process(command: Sequence[str], **options: Any) -> subprocess.Popen[bytes]:
    """Start a process with the normal priority. The running event loop reaps it."""
    process = start_normal_process(command, **options)
    loop, pidfd = asyncio.get_running_loop(), os.pidfd_open(process.pid)

    def reap() -> None:
        loop.remove_reader(pidfd)
        os.close(pidfd)
        process.wait()

    loop.add_reader(pidfd, reap)
    return process
