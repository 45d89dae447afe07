"""A short scheduler time slice, for the processes of a machine that runs many nodes."""

import ctypes
import os
import struct

from hitless_cloud.linux import libc

_SYS_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}
_SCHED_ATTR = struct.Struct("IIQiIQQQ")
_SHORT_TIME_SLICE_NS = 300_000


def shorten_time_slice() -> None:
    """Let the calling thread and its future children preempt others as soon as they wake up.

    Their share of the CPU stays the same. Kernels before 6.12 ignore the request.
    """
    nice = os.getpriority(os.PRIO_PROCESS, 0)
    fields = (_SCHED_ATTR.size, os.SCHED_OTHER, 0, nice, 0, _SHORT_TIME_SLICE_NS, 0, 0)
    number, zero = ctypes.c_long(_SYS_SCHED_SETATTR[os.uname().machine]), ctypes.c_long(0)
    result = libc.library.syscall(number, zero, _SCHED_ATTR.pack(*fields), zero)
    libc.check_result(result, "sched_setattr")
