"""Notices the ways of changing a guest's RAM that leave no mark in its one tracked mapping."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from hitless.linux import inotify

_CHILD_FAULTS_INDEX = 8  # Of cminflt in /proc/PID/stat, after the command's name.
_PROBE_TIMEOUT_S = 5.0


class UntrackedWrites:
    """Its methods block. The caller closes `watch`."""

    def __init__(self, pid: int, memory: int, address: int) -> None:
        """`address` is that of the tracked mapping of the RAM's descriptor `memory`."""
        status = os.fstat(memory)
        self._pid = pid
        self._file_id = (
            f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}",
            status.st_ino,
        )
        self._address = address
        self._children: set[int] = set()
        self._child_fault_count = self._last_pid = 0
        self._cause = ""
        self.watch = inotify.watch_modifications(memory)

    def find_cause(self, *, reset: bool) -> str:
        """Describe how any page may have changed since the last `reset`, or return ""."""
        lines = Path(f"/proc/{self._pid}/status").read_text(errors="replace").splitlines()
        status = dict(line.partition(":")[::2] for line in lines)
        has_forked = self._has_forked(int(status["SigIgn"], 16))
        lasting_cause = ""
        if status.get("VmPin", "0").split()[0] != "0":
            lasting_cause = "it has pinned pages, as for io_uring"
        elif any(map(self._has_other_mapping, (self._pid, *self._children))):
            lasting_cause = "it maps its RAM again, shares it with a child process, or uses AIO"
        if inotify.consume_events(self.watch):
            self._cause = "it changes its RAM with pwrite or MADV_REMOVE"
        elif has_forked:
            self._cause = "it starts child processes"
        cause = lasting_cause or self._cause
        self._cause = lasting_cause if reset else cause
        return cause

    def _has_forked(self, ignored_signals: int) -> bool:
        # The children come first: one that is reaped meanwhile then adds to the fault count.
        earlier_children, self._children = self._children, _list_descendants(self._pid)
        fields = Path(f"/proc/{self._pid}/stat").read_bytes().rpartition(b")")[2].split()
        earlier_count, self._child_fault_count = (
            self._child_fault_count,
            int(fields[_CHILD_FAULTS_INDEX]),
        )
        has_forked = (
            bool(self._children - earlier_children) or earlier_count != self._child_fault_count
        )
        if ignored_signals >> signal.SIGCHLD - 1 & 1:  # The kernel reaps them, and keeps no count.
            earlier_pid, self._last_pid = self._last_pid, _allocate_pid(self._pid)
            has_forked |= self._last_pid != earlier_pid + 1
        return has_forked

    def _has_other_mapping(self, pid: int) -> bool:
        """That of an AIO context counts too: its writes cause no inotify event."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for line in Path(f"/proc/{pid}/maps").read_text(errors="replace").splitlines():
                addresses, permissions, offset, device, inode, *names = line.split()
                base_address = int(addresses.split("-")[0], 16) - int(offset, 16)
                is_tracked = (pid, base_address) == (self._pid, self._address)
                # A read-only one can be writable between two scans.
                is_shared = (device, int(inode)) == self._file_id and permissions[3] == "s"
                if (is_shared and not is_tracked) or names[:1] == ["/[aio]"]:
                    return True
        return False


def _list_descendants(pid: int) -> set[int]:
    children: set[int] = set()
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children.update(
                    map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
                )
    return children.union(*map(_list_descendants, children))


def _allocate_pid(pid: int) -> int:
    """Return the next process ID of the namespace of `pid`. Only a member can read it."""
    command = ["nsenter", f"--pid=/proc/{pid}/ns/pid", "cat", "/proc/sys/kernel/ns_last_pid"]
    return int(subprocess.check_output(command, timeout=_PROBE_TIMEOUT_S))
