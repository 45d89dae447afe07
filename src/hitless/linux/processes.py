"""Identifies a process by its PID and its start time, so that a reused PID is never mistaken."""

import os
from pathlib import Path


def read_start_time(pid: int) -> int:
    """Return the start time in clock ticks since the boot."""
    return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19])


def open_process(pid: int, start_time: int) -> int:
    """Return a pidfd, or raise ProcessLookupError if that process no longer exists."""
    pidfd = os.pidfd_open(pid)
    try:
        if read_start_time(pid) == start_time:
            return pidfd
    except (FileNotFoundError, ProcessLookupError):
        pass
    os.close(pidfd)
    raise ProcessLookupError(f"no process has pid={pid} and start_time={start_time}")
