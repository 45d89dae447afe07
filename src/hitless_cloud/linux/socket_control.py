"""Inspects and adjusts a socket in ways that the `socket` module does not offer."""

import contextlib
import ctypes
import errno
import fcntl
import os
import select
import socket
import struct
from collections.abc import Iterator
from typing import Literal, NamedTuple

from hitless_cloud.linux import libc
from hitless_cloud.linux.namespaces import enter_network_namespace

SO_SNDBUFFORCE, SO_RCVBUFFORCE, SO_PEEK_OFF, SO_BUF_LOCK = 32, 33, 42, 72
IP_PKTINFO, IP_TRANSPARENT = 8, 19
_ROUTE_ONLY_FLAGS = socket.MSG_CONFIRM | 0x10  # With MSG_PROBE, an empty datagram is not sent.
_PROBE_GROUP = ("239.0.0.1", 9)
_FOREIGN_ADDRESS = socket.inet_aton("192.0.2.255")
_SO_ATTACH_FILTER = _SO_GET_FILTER = 26
_SO_DETACH_FILTER = 27
_LOOPBACK_ADDRESS = socket.inet_aton("127.0.0.1")
_SO_ATTACH_REUSEPORT_CBPF, _SO_MEMINFO, _SO_DETACH_REUSEPORT_BPF = 51, 55, 68
_SIOCGSKNS = 0x894C
_MEMORY_USAGE = struct.Struct("=I4xI12xI")
_INSTRUCTION = struct.Struct("HBBI")
_RETURN, _MAX_INSTRUCTION_COUNT = 6, 4096


class MemoryUsage(NamedTuple):
    receive_bytes: int  # An empty datagram also counts.
    send_bytes: int
    option_bytes: int  # Filters, keys and multicast memberships.


def get_memory_usage(connection: socket.socket) -> MemoryUsage:
    content = connection.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMORY_USAGE.size)
    return MemoryUsage(*_MEMORY_USAGE.unpack(content))


def poll_events(connection: socket.socket) -> int:
    """Return POLLERR, POLLHUP and POLLRDHUP. Reading SO_ERROR instead would clear the error."""
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return sum(events for _, events in poller.poll(0))


@contextlib.contextmanager
def enter_socket_namespace(connection: socket.socket) -> Iterator[None]:
    namespace = fcntl.ioctl(connection, _SIOCGSKNS)
    try:
        with enter_network_namespace(namespace):
            yield
    finally:
        os.close(namespace)


def send_local_packet(connection: socket.socket, protocol: int, packet: bytes, host: str) -> None:
    """Send `packet` from a raw socket in the namespace of `connection` to its address `host`."""
    with enter_socket_namespace(connection):
        sender = socket.socket(type=socket.SOCK_RAW, proto=protocol)
    with sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        if protocol == socket.IPPROTO_RAW and packet[12] == _LOOPBACK_ADDRESS[0]:  # Its source.
            sender.setsockopt(socket.SOL_IP, socket.IP_MULTICAST_IF, _LOOPBACK_ADDRESS)
        sender.sendto(packet, (host, 0))


@contextlib.contextmanager
def override_option(
    connection: socket.socket, level: int, option: int, value: int
) -> Iterator[None]:
    original = connection.getsockopt(level, option)
    connection.setsockopt(level, option, value)
    try:
        yield
    finally:
        connection.setsockopt(level, option, original)


def probe_multicast_interface(connection: socket.socket) -> Literal["loopback", "other"] | None:
    """Return the kind of interface that IP_MULTICAST_IF has selected for a UDP socket, if any.

    Only route lookups show it, and they send nothing. Without a selection, the source address
    selects the interface, so a foreign one fails. A loopback address fails on any other interface.
    The socket must have no corked datagram, and must not be bound to a device.
    """

    def get_route_error(source: bytes) -> int | None:
        information = [(socket.SOL_IP, IP_PKTINFO, bytes(4) + source + bytes(4))]
        try:
            connection.sendmsg([], information, _ROUTE_ONLY_FLAGS, _PROBE_GROUP)
        except OSError as error:
            return error.errno
        return None

    is_bound = bool(connection.getsockname()[1])
    try:
        with override_option(connection, socket.SOL_IP, IP_TRANSPARENT, 1):
            if get_route_error(_FOREIGN_ADDRESS) == errno.ENETUNREACH:
                return None
        return "other" if get_route_error(_LOOPBACK_ADDRESS) == errno.EINVAL else "loopback"
    finally:
        if not is_bound:  # The lookup has bound it to a port. AF_UNSPEC undoes that.
            address = bytes(16)
            result = libc.library.connect(connection.fileno(), address, len(address))
            libc.check_result(result, "connect(AF_UNSPEC)")


def query_option(connection: socket.socket, level: int, option: int, request: bytes) -> bytes:
    """Call `getsockopt` with a buffer that holds `request`."""
    buffer = ctypes.create_string_buffer(request)
    size = _call_getsockopt(connection, level, option, buffer, len(request))
    return buffer.raw[:size]


def read_filter(connection: socket.socket) -> bytes:
    """Return the instructions of SO_ATTACH_FILTER. Raises PermissionError for an eBPF program."""
    buffer = ctypes.create_string_buffer(_MAX_INSTRUCTION_COUNT * _INSTRUCTION.size)
    # This option's length is a count of instructions.
    count = _call_getsockopt(
        connection, socket.SOL_SOCKET, _SO_GET_FILTER, buffer, _MAX_INSTRUCTION_COUNT
    )
    return buffer.raw[: count * _INSTRUCTION.size]


def attach_filter(connection: socket.socket, code: bytes) -> None:
    _attach_program(connection, _SO_ATTACH_FILTER, code)


@contextlib.contextmanager
def select_group_member(connection: socket.socket, index: int) -> Iterator[None]:
    """Deliver all packets of a SO_REUSEPORT group to the member that joined it as `index`."""
    _attach_program(connection, _SO_ATTACH_REUSEPORT_CBPF, _INSTRUCTION.pack(_RETURN, 0, 0, index))
    try:
        yield
    finally:
        connection.setsockopt(socket.SOL_SOCKET, _SO_DETACH_REUSEPORT_BPF, 0)


@contextlib.contextmanager
def drop_packets(connection: socket.socket) -> Iterator[None]:
    """Make a socket without a filter receive nothing."""
    attach_filter(connection, _INSTRUCTION.pack(_RETURN, 0, 0, 0))
    try:
        yield
    finally:
        connection.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)


def _attach_program(connection: socket.socket, option: int, code: bytes) -> None:
    buffer = ctypes.create_string_buffer(code)
    program = struct.pack("HP", len(code) // _INSTRUCTION.size, ctypes.addressof(buffer))
    connection.setsockopt(socket.SOL_SOCKET, option, program)


def _call_getsockopt(
    connection: socket.socket,
    level: int,
    option: int,
    buffer: ctypes.Array[ctypes.c_char],
    size: int,
) -> int:
    length = ctypes.c_uint(size)
    result = libc.library.getsockopt(
        connection.fileno(), level, option, buffer, ctypes.byref(length)
    )
    libc.check_result(result, f"getsockopt(level={level}, option={option})")
    return length.value
