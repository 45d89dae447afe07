"""Keeps the multifd channels of an outgoing migration intact until QEMU has ended it.

QEMU does not survive their failure: 10.0 can wait forever for a channel's thread, and 7.2 resumes
the guest with inactive disks (journal/bugs/aborted-multifd-migration.md). So an abort fails only
the main channel, and discards what the others carry. QEMU itself holds a copy of the hypervisor's
ends, so they outlive the hypervisor, and a successor finds them by their address.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterable, Iterator

from hitless_cloud.linux import libc
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor

LISTENER_HOST = "127.0.0.2"  # QEMU's own sockets have the local address 127.0.0.1.
_MAIN_CHANNEL_MAGIC = b"QEVM"
_DISCARD_BYTES = 1 << 20
_SEARCH_INTERVAL_S = 0.05


def create_listener(guest: Guest) -> socket.socket:
    """Return a socket that the QEMU process of `guest` can connect to."""
    with enter_network_namespace(guest.pidfd):
        return socket.create_server((LISTENER_HOST, 0))


async def retain_socket(monitor: Monitor, connection: socket.socket) -> None:
    """Give QEMU a copy, which makes `connection` blocking. `ChannelDrain` releases it."""
    await monitor.execute("getfd", {"fdname": _get_name(connection)}, [connection.fileno()])


class ChannelDrain:
    """Discards the output of a migration that is being aborted, until `close`."""

    def __init__(self, guest: Guest, monitor: Monitor) -> None:
        self._guest = guest
        self._monitor = monitor
        self._loop = asyncio.get_running_loop()
        self._buffer = bytearray()
        self._sockets: dict[str, socket.socket] = {}  # By their names in QEMU.
        self._timer: asyncio.TimerHandle | None = None

    @property
    def has_sockets(self) -> bool:
        return bool(self._sockets)

    def start(self) -> None:
        """Drain the sockets that QEMU retains, including those that it has yet to receive."""
        if self._timer is None:
            self._search_sockets()

    def add_channels(self, channels: Iterable[socket.socket]) -> None:
        """Drain copies of `channels`. QEMU receives none while it holds its global lock."""
        for channel in channels:
            self._add_socket(channel.dup())

    def release_sockets(self) -> None:
        """Call once QEMU has reported the end of its migration."""
        self._add_retained_sockets()
        for name in self._sockets:
            self._monitor.post("closefd", {"fdname": name})

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        while self._sockets:
            with self._sockets.popitem()[1] as connection:
                self._loop.remove_reader(connection)

    def _search_sockets(self) -> None:
        self._timer = self._loop.call_later(_SEARCH_INTERVAL_S, self._search_sockets)
        self._add_retained_sockets()

    def _add_retained_sockets(self) -> None:
        for connection in _open_retained_sockets(self._guest):
            self._add_socket(connection)

    def _add_socket(self, connection: socket.socket, *, is_new: bool = False) -> None:
        if self._sockets.setdefault(_get_name(connection), connection) is not connection:
            connection.close()
        elif connection.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
            self._loop.add_reader(connection, self._accept_channel, connection)
        else:
            callback = self._classify_channel if is_new else self._discard_output
            self._loop.add_reader(connection, callback, connection)

    def _accept_channel(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        with contextlib.suppress(BlockingIOError, ConnectionError):
            self._add_socket(listener.accept()[0], is_new=True)

    def _classify_channel(self, channel: socket.socket) -> None:
        start = b""
        with contextlib.suppress(OSError):
            start = channel.recv(len(_MAIN_CHANNEL_MAGIC), socket.MSG_PEEK | socket.MSG_DONTWAIT)
        name = _get_name(channel)
        if start == _MAIN_CHANNEL_MAGIC:
            self._loop.remove_reader(channel)
            self._sockets.pop(name).close()
        else:
            self._monitor.post("getfd", {"fdname": name}, [channel.fileno()])
            self._loop.add_reader(channel, self._discard_output, channel)

    def _discard_output(self, channel: socket.socket) -> None:
        self._buffer = self._buffer or bytearray(_DISCARD_BYTES)
        try:  # With MSG_TRUNC, TCP copies nothing.
            is_open = channel.recv_into(self._buffer, 0, socket.MSG_TRUNC | socket.MSG_DONTWAIT) > 0
        except OSError as error:
            is_open = isinstance(error, BlockingIOError)
        if not is_open:
            self._loop.remove_reader(channel)


def _get_name(connection: socket.socket) -> str:
    return f"retained-{os.fstat(connection.fileno()).st_ino}"


def _open_retained_sockets(guest: Guest) -> Iterator[socket.socket]:
    directory = f"/proc/{guest.pid}/fd"
    try:
        numbers = os.listdir(directory)
    except (FileNotFoundError, ProcessLookupError):
        return
    for number in numbers:
        with contextlib.suppress(OSError):  # QEMU has closed it, or has exited.
            # Closing a copy of any other file could block, for example on the guest's volume.
            if os.readlink(f"{directory}/{number}").startswith("socket:"):
                connection = socket.socket(fileno=libc.pidfd_getfd(guest.pidfd, int(number)))
                is_tcp = (connection.family, connection.type) == (
                    socket.AF_INET,
                    socket.SOCK_STREAM,
                )
                if is_tcp and connection.getsockname()[0] == LISTENER_HOST:
                    yield connection
                else:
                    connection.close()
