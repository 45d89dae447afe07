"""Enlarges a process guest's UDP receive buffers while it receives a backlog.

The packets of a pause arrive at once, and UDP has no flow control. Waiting for the guest instead
would delay all of its other packets behind one slow socket (journal/design/kernel-packet-path.md).

The original sizes are in a file of the runtime directory, so that a successor can restore them.
"""

import asyncio
import contextlib
import logging
import os
import socket
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from hitless.linux.files import write_file
from hitless_cloud.linux import libc
from hitless_cloud.services.hypervisor.poller import Poller

RECEIVE_BUFFERS_FEATURE = b"receive-buffers/1"  # Without it, hitless 0.2.1 restores the sizes.
ENLARGED_BYTES = 96 << 20  # What the kernel charges for MIGRATION_QUEUE_LENGTH full packets.
RESTORE_TIMEOUT_S = 2.0  # Then the guest reads too slowly, with or without a backlog.
_POLL_INTERVAL_S = 0.1
_MAX_SOCKET_COUNT = 256
_SO_RCVBUFFORCE, _SO_MEMINFO = 33, 55
_FILE_PREFIX = "receive-buffers-1-"  # With the version of the format. The guest's PID follows.
_log = logging.getLogger(__name__)


class _Original(NamedTuple):
    inode: int
    size: int


def _count_bound_sockets(pid: int) -> int:
    """Return how many UDP sockets in the network namespace of `pid` have a port."""
    return int(Path(f"/proc/{pid}/net/sockstat").read_text().partition("UDP: inuse")[2].split()[0])


def _read_buffer(connection: socket.socket) -> tuple[int, ...]:
    """Return the bytes in use and the size."""
    return tuple(memoryview(connection.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, 8)).cast("I"))


def _set_size(connection: socket.socket, size: int) -> None:
    connection.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, size // 2)  # The kernel doubles it.


class ReceiveBuffers:
    """The guest is running, so it may close or resize a socket, or exit, at any time."""

    def __init__(self, pid: int, pidfd: int, runtime_directory: str, poller: Poller) -> None:
        self._pid = pid
        self._pidfd = pidfd
        self._path = f"{runtime_directory}/{_FILE_PREFIX}{pid}"
        self._poller = poller
        self._has_scanned = False  # For sockets to enlarge, since the last `restore`.
        self._originals: dict[int, _Original] = {}  # By the guest's descriptor.
        self._last_backlog_time = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def enlarge(self) -> None:
        """Call before each part of a backlog. The sizes return once the guest has read it."""
        self._last_backlog_time = time.monotonic()
        if self._has_scanned:
            return
        self._has_scanned = True
        self._schedule_poll()
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            connections, bound_inodes = [], set[int]()
            bound_count = _count_bound_sockets(self._pid)  # Thousands of connections may follow.
            for entry in stack.enter_context(os.scandir(f"/proc/{self._pid}/fd")):
                if len(self._originals) == _MAX_SOCKET_COUNT or len(bound_inodes) == bound_count:
                    break
                with contextlib.suppress(OSError):
                    descriptor = int(entry.name)
                    connection = stack.enter_context(self._open_udp_socket(descriptor))
                    inode = os.fstat(connection.fileno()).st_ino
                    if connection.getsockname()[1]:
                        bound_inodes.add(inode)
                    if (size := _read_buffer(connection)[1]) < ENLARGED_BYTES:
                        self._originals[descriptor] = _Original(inode, size)
                        connections.append(connection)
            if connections:
                self._save_originals()
            for connection in connections:
                _set_size(connection, ENLARGED_BYTES)

    def adopt(self) -> None:
        """Take over the buffers that a predecessor has enlarged."""
        content = Path(self._path).read_bytes()
        self._originals = msgspec.msgpack.decode(content, type=dict[int, _Original])
        self._last_backlog_time = time.monotonic()
        self._schedule_poll()

    async def wait_until_read(self) -> None:
        """Return once no socket holds a backlog, or after RESTORE_TIMEOUT_S."""
        deadline = time.monotonic() + RESTORE_TIMEOUT_S
        while self._has_backlog() and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_INTERVAL_S)

    def restore(self) -> None:
        """Restore the sizes now. The queued datagrams stay."""
        for connection, size in self._iterate_enlarged():
            _set_size(connection, size)
        if self._originals:
            Path(self._path).unlink(missing_ok=True)
        self.detach()

    def detach(self) -> None:
        """Leave the sizes and their file to a successor."""
        if self._timer is not None:
            self._timer.cancel()
        self._has_scanned = False
        self._originals.clear()

    def _save_originals(self) -> None:
        try:
            write_file(Path(self._path), msgspec.msgpack.encode(self._originals), sync=False)
        except OSError as error:  # Losing the backlog would be worse.
            _log.warning("a crash would leave the buffers of PID %d enlarged: %s", self._pid, error)

    def _schedule_poll(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(_POLL_INTERVAL_S, self._poll)

    def _poll(self) -> None:
        elapsed_s = time.monotonic() - self._last_backlog_time
        if (
            not self._poller.running  # A successor may have adopted the buffers.
            or elapsed_s < _POLL_INTERVAL_S
            or (elapsed_s < RESTORE_TIMEOUT_S and self._has_backlog())
        ):
            self._schedule_poll()
        else:
            self.restore()

    def _has_backlog(self) -> bool:
        return any(_read_buffer(item)[0] > size // 2 for item, size in self._iterate_enlarged())

    def _iterate_enlarged(self) -> Iterator[tuple[socket.socket, int]]:
        """Yield each socket with its original size. A kept copy would keep its port bound."""
        for descriptor, (inode, size) in self._originals.items():
            with contextlib.suppress(OSError), self._open_udp_socket(descriptor) as connection:
                is_same = os.fstat(connection.fileno()).st_ino == inode
                if is_same and _read_buffer(connection)[1] == ENLARGED_BYTES:
                    yield connection, size

    def _open_udp_socket(self, descriptor: int) -> socket.socket:
        path = f"/proc/{self._pid}/fd/{descriptor}"
        # The link is read first, since an attribute of the volume is a request to this process.
        if not os.readlink(path).startswith("socket:") or (
            os.getxattr(path, "system.sockprotoname") != b"UDP\0"
        ):
            raise OSError(f"descriptor {descriptor} of PID {self._pid} is not a UDP socket")
        return socket.socket(fileno=libc.pidfd_getfd(self._pidfd, descriptor))


def adopt_enlarged_buffers(runtime_directory: str, by_pid: Mapping[int, ReceiveBuffers]) -> None:
    """Adopt the original sizes of the guests in `by_pid`, and delete the files of any other."""
    for name in os.listdir(runtime_directory):
        if name.startswith(_FILE_PREFIX):
            try:
                if buffers := by_pid.get(int(name.removeprefix(_FILE_PREFIX))):
                    buffers.adopt()
                else:
                    os.unlink(f"{runtime_directory}/{name}")
            except (OSError, ValueError, msgspec.DecodeError) as error:
                _log.warning("cannot adopt the receive buffers in %s: %s", name, error)
