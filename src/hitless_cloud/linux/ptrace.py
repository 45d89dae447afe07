"""Stops one thread of another process, which no signal can do."""

import contextlib
import ctypes
import os
from collections.abc import Iterator

from hitless_cloud.linux import libc

_PTRACE_DETACH, _PTRACE_SEIZE, _PTRACE_INTERRUPT = 17, 0x4206, 0x4207
_WAIT_ALL = 0x4000_0000  # __WALL


@contextlib.contextmanager
def suspend_thread(thread_id: int) -> Iterator[None]:
    """Stop the thread during the block, or until the calling thread exits. Blocks.

    After an OSError the calling thread must exit, which detaches it from `thread_id`.
    """
    _call_ptrace(_PTRACE_SEIZE, thread_id)
    _call_ptrace(_PTRACE_INTERRUPT, thread_id)
    status = os.waitpid(thread_id, _WAIT_ALL)[1]
    if not os.WIFSTOPPED(status):
        raise ProcessLookupError(f"thread {thread_id} has exited")
    # Without an event, the thread has stopped to receive a signal, which it must still get.
    signal_number = 0 if status >> 16 else os.WSTOPSIG(status)
    try:
        yield
    finally:
        _call_ptrace(_PTRACE_DETACH, thread_id, signal_number)


def _call_ptrace(request: int, thread_id: int, argument: int = 0) -> None:
    arguments = map(ctypes.c_long, (request, thread_id, 0, argument))
    libc.check_result(libc.library.ptrace(*arguments), "ptrace")
