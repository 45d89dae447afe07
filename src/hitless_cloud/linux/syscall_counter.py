"""Counts another process's system calls, with perf events on the call's tracepoint.

The process notices nothing, and the events end with their descriptors. The tracepoints omit the
calls of a 32-bit ABI.
"""

import contextlib
import ctypes
import fcntl
import functools
import os
import struct

from hitless_cloud.linux import libc

_SYS_PERF_EVENT_OPEN = 298 if os.uname().machine == "x86_64" else 241
_SYS_FSOPEN, _SYS_FSCONFIG, _SYS_FSMOUNT = 430, 431, 432  # The same on every architecture.
_MOUNT_CLOEXEC, _FSCONFIG_CREATE = 1, 6
_ATTRIBUTES = struct.Struct("=IIQ24xQ16x")  # perf_event_attr: type, size, config, flags.
_TYPE_TRACEPOINT, _FLAG_DISABLED, _FLAG_INHERIT, _EVENT_CLOEXEC = 2, 1, 2, 8
_IOC_ENABLE, _IOC_SET_FILTER = 0x2400, 0x4008_2406
_COUNT = struct.Struct("=Q")
# A new thread inherits its creator's event. A further listing finds those that were too early.
_LISTING_COUNT = 3


class SyscallCounter:
    """Its methods block. Opening the first event and closing the last wait for RCU."""

    def __init__(self, pid: int, name: str, condition: str) -> None:
        """`condition` is a tracepoint filter on the call's arguments."""
        self._events: dict[int, int] = {}  # By thread ID.
        tracepoint_id = _read_tracepoint_id(name)
        try:
            for _ in range(_LISTING_COUNT):
                for thread_id in {*map(int, os.listdir(f"/proc/{pid}/task"))} - {*self._events}:
                    with contextlib.suppress(ProcessLookupError):
                        self._open_event(thread_id, tracepoint_id, condition)
        except OSError:
            self.close()
            raise

    def read_count(self) -> int:
        """Return a number that grows when a thread or descendant enters the call."""
        return sum(_COUNT.unpack(os.read(event, _COUNT.size))[0] for event in self._events.values())

    def close(self) -> None:
        while self._events:
            os.close(self._events.popitem()[1])

    def _open_event(self, thread_id: int, tracepoint_id: int, condition: str) -> None:
        flags = _FLAG_DISABLED | _FLAG_INHERIT
        attributes = _ATTRIBUTES.pack(_TYPE_TRACEPOINT, _ATTRIBUTES.size, tracepoint_id, flags)
        arguments = (attributes, thread_id, -1, -1, _EVENT_CLOEXEC)
        event = _call_kernel("perf_event_open", _SYS_PERF_EVENT_OPEN, *arguments)
        self._events[thread_id] = event
        fcntl.ioctl(event, _IOC_SET_FILTER, condition.encode() + b"\0")
        fcntl.ioctl(event, _IOC_ENABLE)


@functools.cache
def _read_tracepoint_id(name: str) -> int:
    """Use a detached mount, since a host need not have mounted tracefs."""
    with contextlib.ExitStack() as stack:
        context = _call_kernel("fsopen(tracefs)", _SYS_FSOPEN, b"tracefs", _MOUNT_CLOEXEC)
        stack.callback(os.close, context)
        _call_kernel("fsconfig(tracefs)", _SYS_FSCONFIG, context, _FSCONFIG_CREATE, 0, 0, 0)
        root = _call_kernel("fsmount(tracefs)", _SYS_FSMOUNT, context, _MOUNT_CLOEXEC, 0)
        stack.callback(os.close, root)
        descriptor = os.open(f"events/syscalls/sys_enter_{name}/id", os.O_RDONLY, dir_fd=root)
        stack.callback(os.close, descriptor)
        return int(os.read(descriptor, 32))


def _call_kernel(name: str, *arguments: int | bytes) -> int:
    values = (ctypes.c_long(item) if isinstance(item, int) else item for item in arguments)
    return libc.check_result(libc.library.syscall(*values), name)
