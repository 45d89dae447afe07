"""Notices the ways of changing a guest's RAM that leave no mark in its one tracked mapping.

Two attributes of the RAM's file keep a trace of what has ended before the next scan. The kernel
clears its set-user-ID bit at an unprivileged `write` or `fallocate`, and updates its access time at
`mmap` and `read`. A store through a mapping changes neither. `mremap` duplicates a mapping without
a call into the file system, so a tracepoint counts its calls.
"""

import contextlib
import errno
import logging
import os
import stat
from collections.abc import Iterator
from pathlib import Path

from hitless_cloud.linux.fork_canary import ForkCanary, check_page_flag
from hitless_cloud.linux.process_tree import list_descendants
from hitless_cloud.linux.syscall_counter import SyscallCounter

_CHILD_FAULTS_INDEX = 8  # Of cminflt in /proc/PID/stat, after the command's name.
_UNWRITTEN_MODE = stat.S_ISUID | 0o666  # Not executable, so the bit grants nothing.
_NO_TRACEPOINT_ERRORS = (errno.ENOENT, errno.ENODEV, errno.ENOSYS, errno.EPERM, errno.EACCES)
_log = logging.getLogger(__name__)


def open_for_copy(memory: int) -> int:
    """Return a new descriptor of the RAM, whose reads do not count as the guest's."""
    return os.open(f"/proc/self/fd/{memory}", os.O_RDONLY | os.O_NOATIME)


class UntrackedWrites:
    """Its methods block."""

    def __init__(self, pid: int, memory: int, address: int) -> None:
        """`address` is that of the tracked mapping of the RAM's descriptor `memory`."""
        check_page_flag()
        status = os.fstat(memory)
        self._pid = pid
        self._file_id = (
            f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}",
            status.st_ino,
        )
        self._address, self._size = address, status.st_size
        self._children: set[int] = set()
        self._child_fault_count = 0
        self._cause = ""
        self._memory = memory
        self._fork_canary = ForkCanary(pid)
        os.fchmod(memory, _UNWRITTEN_MODE)
        os.utime(memory, ns=(0, 0))
        self._remap_count = 0
        self._remap_counter = _open_remap_counter(pid, address, status.st_size)

    def close(self) -> None:
        if self._remap_counter is not None:
            self._remap_counter.close()

    def find_cause(self, *, reset: bool) -> str:
        """Describe how any page may have changed since the last `reset`, or return ""."""
        lines = Path(f"/proc/{self._pid}/status").read_text(errors="replace").splitlines()
        status = dict(line.partition(":")[::2] for line in lines)
        has_new_children = self._has_new_children()
        file_status = os.fstat(self._memory)
        # These three last for another round: the call may not have finished, so /proc can lack it.
        lasting_cause = ""
        if file_status.st_atime_ns:
            os.utime(self._memory, ns=(0, 0))
            lasting_cause = "it maps its RAM again, or reads it through its descriptor"
        if self._has_new_remaps():
            lasting_cause = "it maps its RAM again with mremap"
        if self._fork_canary.consume_fork():
            lasting_cause = "it starts child processes"
        if status.get("VmPin", "0").split()[0] != "0":
            lasting_cause = "it has pinned pages, as for io_uring"
        else:
            lasting_cause = self._find_mapping_cause() or lasting_cause
        if not file_status.st_mode & stat.S_ISUID:
            os.fchmod(self._memory, _UNWRITTEN_MODE)
            self._cause = "it changes its RAM with pwrite or MADV_REMOVE"
        elif has_new_children:
            self._cause = "it starts child processes"
        cause = lasting_cause or self._cause
        self._cause = lasting_cause if reset else cause
        return cause

    def _has_new_remaps(self) -> bool:
        if self._remap_counter is None:
            return False
        earlier_count, self._remap_count = self._remap_count, self._remap_counter.read_count()
        return earlier_count != self._remap_count

    def _has_new_children(self) -> bool:
        # The children come first: one that is reaped meanwhile then adds to the fault count.
        earlier_children, self._children = self._children, list_descendants(self._pid)
        fields = Path(f"/proc/{self._pid}/stat").read_bytes().rpartition(b")")[2].split()
        earlier_count, self._child_fault_count = (
            self._child_fault_count,
            int(fields[_CHILD_FAULTS_INDEX]),
        )
        return bool(self._children - earlier_children) or earlier_count != self._child_fault_count

    def _find_mapping_cause(self) -> str:
        tracked_size = 0
        for pid in (self._pid, *self._children):
            for base_address, size in self._list_shared_mappings(pid):
                if (pid, base_address) != (self._pid, self._address):
                    return "it maps its RAM again, or shares it with a child process"
                tracked_size += size
        # `munmap` discards the marks of the pages that were written before it.
        return "it has unmapped a part of its RAM" if tracked_size < self._size else ""

    def _list_shared_mappings(self, pid: int) -> Iterator[tuple[int, int]]:
        """Yield the address of the RAM's offset 0, and the size, of each mapping in `pid`."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for line in Path(f"/proc/{pid}/maps").read_text(errors="replace").splitlines():
                addresses, permissions, offset, device, inode, *_ = line.split()
                # A read-only one can be writable between two scans.
                if (device, int(inode)) == self._file_id and permissions[3] == "s":
                    start, end = (int(address, 16) for address in addresses.split("-"))
                    yield start - int(offset, 16), end - start


def _open_remap_counter(pid: int, address: int, size: int) -> SyscallCounter | None:
    try:
        return SyscallCounter(pid, "mremap", f"addr >= {address} && addr < {address + size}")
    except OSError as error:
        if error.errno not in _NO_TRACEPOINT_ERRORS:
            raise
        _log.warning("cannot trace mremap in process %d: %s", pid, error)
        return None
