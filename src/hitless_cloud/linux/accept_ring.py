"""Accepts a connection so that it outlives the accepting process.

`accept` puts the only reference into the caller's descriptor table, so its death resets the
connection. io_uring puts it into the ring's file table instead, and a second process has the ring
open. That one exists because no Unix socket can carry a ring. Needs Linux 6.8.
"""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
import socket
import struct
import subprocess
import threading

from hitless_cloud.linux import libc

_SETUP, _ENTER, _REGISTER = 425, 426, 427  # The same on every architecture.
_REGISTER_FILES, _ENTER_GETEVENTS, _OFF_SQES = 2, 1, 0x1000_0000
_OP_ACCEPT, _OP_CLOSE, _OP_FIXED_FD_INSTALL, _FIXED_FILE = 13, 19, 54, 1
# In io_uring_params: the offsets of the submissions' head and tail, and of the completions' head,
# tail and entries.
_PARAMETERS = struct.Struct("=40xII32xII12xI16x")
_SUBMISSION = struct.Struct("=BBxxi36xI16x")  # Opcode, flags, descriptor, file index plus one.
_COMPLETION = struct.Struct("=8xi4x")
_COMPLETION_COUNT = 2  # For one submission entry.
_HOLDER_LIFETIME_S = 300


def _call_kernel(number: int, *arguments: int) -> int:
    result = libc.library.syscall(*map(ctypes.c_long, (number, *arguments)))
    return libc.check_result(result, f"io_uring system call {number}")


class AcceptRing:
    """Keeps at most one connection. `holder` is a pidfd, with which another process adopts it."""

    def __init__(self, holder: int | None = None) -> None:
        parameters, no_file = ctypes.create_string_buffer(_PARAMETERS.size), ctypes.c_int(-1)
        self._ring = _call_kernel(_SETUP, 1, ctypes.addressof(parameters))
        self._offsets = _PARAMETERS.unpack(parameters.raw)
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, self._ring)
            if holder is not None:  # The new ring only told the layout.
                self.holder, self._ring = holder, libc.pidfd_getfd(holder, 0)
                return
            _call_kernel(_REGISTER, self._ring, _REGISTER_FILES, ctypes.addressof(no_file), 1)
            self.open_connection()  # Fails on a kernel without that operation.
            command = ["sleep", str(_HOLDER_LIFETIME_S)]
            process = subprocess.Popen(command, stdin=self._ring, env={}, start_new_session=True)
            self.holder = os.pidfd_open(process.pid)
            threading.Thread(target=process.wait, daemon=True).start()
            stack.pop_all()

    def close(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.holder, signal.SIGKILL)
        os.close(self.holder)
        os.close(self._ring)

    def accept_connection(self, listener: socket.socket) -> None:
        """`listener` must have one in its queue."""
        self._execute_request(_OP_ACCEPT, 0, listener.fileno(), 1)

    def open_connection(self) -> socket.socket | None:
        try:
            return socket.socket(
                fileno=self._execute_request(_OP_FIXED_FD_INSTALL, _FIXED_FILE, 0, 0)
            )
        except OSError as error:
            if error.errno != errno.EBADF:
                raise
            return None

    def discard_connection(self) -> None:
        self._execute_request(_OP_CLOSE, 0, 0, 1)

    def _execute_request(self, *fields: int) -> int:
        head, tail, completion_head, completion_tail = (item // 4 for item in self._offsets[:4])
        with mmap.mmap(self._ring, _SUBMISSION.size, offset=_OFF_SQES) as submission:
            _SUBMISSION.pack_into(submission, 0, *fields)
        with mmap.mmap(self._ring, mmap.PAGESIZE) as ring, memoryview(ring).cast("I") as words:
            # A predecessor may have left a submission or a completion.
            words[tail] = words[head] + 1
            index = words[completion_head] = words[completion_tail]
            _call_kernel(_ENTER, self._ring, 1, 1, _ENTER_GETEVENTS, 0, 0)
            offset = self._offsets[4] + index % _COMPLETION_COUNT * _COMPLETION.size
            result: int = _COMPLETION.unpack_from(ring, offset)[0]
        if result < 0:
            raise OSError(-result, f"io_uring opcode {fields[0]}: {os.strerror(-result)}")
        return result
