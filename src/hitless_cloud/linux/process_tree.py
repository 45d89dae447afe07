"""Lists the descendants of another process."""

import contextlib
import functools
import os
from pathlib import Path


def list_children(pid: int) -> list[int]:
    """Return the children of all threads of `pid`, and none if it has exited."""
    if not has_children_files():
        return [child for child in _list_pids("/proc") if _read_parent_pid(child) == pid]
    children: list[int] = []
    for thread_id in _list_pids(f"/proc/{pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
            children += map(int, Path(f"/proc/{pid}/task/{thread_id}/children").read_text().split())
    return children


def list_descendants(pid: int) -> set[int]:
    children = list_children(pid)
    return set(children).union(*map(list_descendants, children))


@functools.cache
def has_children_files() -> bool:
    """Return whether the kernel has CONFIG_PROC_CHILDREN."""
    return Path("/proc/thread-self/children").exists()


def _list_pids(directory: str) -> list[int]:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return [int(name) for name in os.listdir(directory) if name.isdigit()]
    return []


def _read_parent_pid(pid: int) -> int | None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return None
