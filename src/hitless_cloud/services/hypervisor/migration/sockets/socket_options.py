"""Reads and sets the options of a guest's socket, as the `options` of its `SocketState`.

A destination refuses a checkpoint with a name that it does not know. Only values that differ from a
new socket's are sent, so an earlier build accepts every guest whose options it can restore.
"""

import contextlib
import errno
import fcntl
import functools
import os
import socket
import struct
import sys
from collections.abc import Mapping
from pathlib import Path

import msgspec

from hitless_cloud.linux import socket_control, tcp_diag
from hitless_cloud.linux.packets import Address
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError

_Table = dict[str, tuple[int, int]]  # The level and the number, by name.
_SOCKET, _IP, _TCP, _UDP = socket.SOL_SOCKET, socket.SOL_IP, socket.SOL_TCP, socket.SOL_UDP
_IP_MSFILTER, _TCP_MD5SIG_EXT, _MD5_FLAG_PREFIX = 41, 32, 1
_MAX_VALUE_BYTES = 40  # Of IP_OPTIONS.
_MD5_KEY = struct.Struct("=BBH4s12x80s")  # tcp_diag_md5sig: family, prefix, size, address, key.
_MD5_OPTION = struct.Struct("=H2x4s120xBBH4x80s")  # tcp_md5sig.
_SOURCE_FILTER = struct.Struct("=4s4sII")  # ip_msfilter: group, interface, mode, source count.
_MAX_SOURCE_COUNT = 256
_ANY_SOURCE = bytes(8)  # The mode "exclude", and no sources.

# Each table is in the order of setting.
_COMMON_OPTIONS: _Table = {
    "reuse_address": (_SOCKET, socket.SO_REUSEADDR),
    "reuse_port": (_SOCKET, socket.SO_REUSEPORT),
    "receive_timeout": (_SOCKET, socket.SO_RCVTIMEO),
    "send_timeout": (_SOCKET, socket.SO_SNDTIMEO),
    "type_of_service": (_IP, socket.IP_TOS),
    "time_to_live": (_IP, socket.IP_TTL),
    "SO_PRIORITY": (_SOCKET, socket.SO_PRIORITY),
    "SO_DONTROUTE": (_SOCKET, socket.SO_DONTROUTE),
    "SO_BINDTODEVICE": (_SOCKET, socket.SO_BINDTODEVICE),
    "SO_TIMESTAMP": (_SOCKET, 29),
    "SO_TIMESTAMPNS": (_SOCKET, 35),
    "SO_TIMESTAMP_NEW": (_SOCKET, 63),
    "SO_TIMESTAMPNS_NEW": (_SOCKET, 64),
    "SO_TIMESTAMPING": (_SOCKET, 37),
    "SO_SELECT_ERR_QUEUE": (_SOCKET, 45),
    "SO_BUSY_POLL": (_SOCKET, 46),
    "SO_MAX_PACING_RATE": (_SOCKET, 47),
    "IP_OPTIONS": (_IP, socket.IP_OPTIONS),
    "IP_MTU_DISCOVER": (_IP, 10),
    "IP_RECVERR": (_IP, 11),
    "IP_FREEBIND": (_IP, 15),
    "IP_BIND_ADDRESS_NO_PORT": (_IP, 24),
    "IP_LOCAL_PORT_RANGE": (_IP, 51),
}
_OPTIONS: dict[str, _Table] = {
    "tcp": _COMMON_OPTIONS
    | {
        "keepalive": (_SOCKET, socket.SO_KEEPALIVE),
        "linger": (_SOCKET, socket.SO_LINGER),
        "receive_low_water": (_SOCKET, socket.SO_RCVLOWAT),
        "no_delay": (_TCP, socket.TCP_NODELAY),
        "cork": (_TCP, socket.TCP_CORK),
        "keepalive_idle": (_TCP, socket.TCP_KEEPIDLE),
        "keepalive_interval": (_TCP, socket.TCP_KEEPINTVL),
        "keepalive_count": (_TCP, socket.TCP_KEEPCNT),
        "user_timeout": (_TCP, socket.TCP_USER_TIMEOUT),
        "unsent_low_water": (_TCP, socket.TCP_NOTSENT_LOWAT),
        "SO_OOBINLINE": (_SOCKET, socket.SO_OOBINLINE),
        "TCP_MAXSEG": (_TCP, socket.TCP_MAXSEG),
        "TCP_SYNCNT": (_TCP, socket.TCP_SYNCNT),
        "TCP_LINGER2": (_TCP, socket.TCP_LINGER2),
        "TCP_DEFER_ACCEPT": (_TCP, socket.TCP_DEFER_ACCEPT),
        "TCP_CONGESTION": (_TCP, socket.TCP_CONGESTION),
        "TCP_THIN_LINEAR_TIMEOUTS": (_TCP, 16),
        "TCP_FASTOPEN": (_TCP, socket.TCP_FASTOPEN),
        "TCP_SAVE_SYN": (_TCP, 27),
        "TCP_FASTOPEN_CONNECT": (_TCP, 30),
        "TCP_FASTOPEN_NO_COOKIE": (_TCP, 34),
        "TCP_INQ": (_TCP, 36),
        "TCP_TX_DELAY": (_TCP, 37),
        "TCP_RTO_MAX_MS": (_TCP, 44),
        "TCP_RTO_MIN_US": (_TCP, 45),
        "TCP_DELACK_MAX_US": (_TCP, 46),
    },
    "udp": _COMMON_OPTIONS
    | {
        "broadcast": (_SOCKET, socket.SO_BROADCAST),
        "packet_information": (_IP, 8),
        "SO_NO_CHECK": (_SOCKET, 11),
        "SO_RXQ_OVFL": (_SOCKET, 40),
        "SO_RCVMARK": (_SOCKET, 75),
        "SO_RCVPRIORITY": (_SOCKET, 82),
        "IP_RECVOPTS": (_IP, socket.IP_RECVOPTS),
        "IP_RETOPTS": (_IP, socket.IP_RETOPTS),
        "IP_RECVTTL": (_IP, 12),
        "IP_RECVTOS": (_IP, socket.IP_RECVTOS),
        "IP_RECVORIGDSTADDR": (_IP, 20),
        "IP_CHECKSUM": (_IP, 23),
        "IP_RECVFRAGSIZE": (_IP, 25),
        "IP_RECVERR_RFC4884": (_IP, 26),
        "IP_MULTICAST_IF": (_IP, socket.IP_MULTICAST_IF),
        "IP_MULTICAST_TTL": (_IP, socket.IP_MULTICAST_TTL),
        "IP_MULTICAST_LOOP": (_IP, socket.IP_MULTICAST_LOOP),
        "IP_MULTICAST_ALL": (_IP, 49),
        "UDP_CORK": (_UDP, 1),
        "UDP_SEGMENT": (_UDP, 103),
        "UDP_GRO": (_UDP, 104),
    },
}
# These would reject or miscount the packets that restore a socket.
_FINAL_OPTIONS: _Table = {
    "IP_MINTTL": (_IP, 21),
    "SO_LOCK_FILTER": (_SOCKET, 44),
    "SO_PEEK_OFF": (_SOCKET, socket_control.SO_PEEK_OFF),
}
# These have state that the kernel does not return, or name an interface by its index.
_UNSUPPORTED_OPTIONS: _Table = {
    "SO_ZEROCOPY": (_SOCKET, 60),
    "SO_TXTIME": (_SOCKET, 61),
    "SO_TIMESTAMPING_NEW": (_SOCKET, 65),
    "IP_UNICAST_IF": (_IP, 50),
    "TCP_ULP": (_TCP, 31),
    "UDP_ENCAP": (_UDP, 100),
}
# They affect only a later handshake. A connection refuses some, or reports another value.
_HANDSHAKE_OPTIONS = (
    "IP_BIND_ADDRESS_NO_PORT",
    "IP_LOCAL_PORT_RANGE",
    "TCP_DEFER_ACCEPT",
    "TCP_FASTOPEN",
    "TCP_FASTOPEN_CONNECT",
    "TCP_FASTOPEN_NO_COOKIE",
    "TCP_MAXSEG",
    "TCP_SAVE_SYN",
)
_TIMESTAMPING_ID_FLAG = 1 << 7  # Numbers the packets with a counter that cannot be read.
_FILTER, _MD5_KEYS, _MEMBERSHIPS = "SO_ATTACH_FILTER", "TCP_MD5SIG", "IP_ADD_MEMBERSHIP"
_Default = tuple[str, int, int, bytes]  # Name, level, number, value.
_defaults: dict[tuple[str, bool], list[_Default]] = {}  # By the arguments of `_get_defaults`.


def read_options(
    protocol: str, connection: socket.socket, peer: Address | None
) -> dict[str, bytes]:
    """Return those that differ from a new socket's. Raises MigrationError if one cannot move."""
    options = {
        name: value
        for name, level, number, default in _get_defaults(protocol, bool(peer), connection)
        if (value := connection.getsockopt(level, number, _MAX_VALUE_BYTES)) != default
    }
    if service_type := options.get("type_of_service"):
        priority = connection.getsockopt(_SOCKET, socket.SO_PRIORITY, 4)
        options["SO_PRIORITY"] = priority
        if priority == _get_implied_priority(service_type):
            del options["SO_PRIORITY"]
    unsupported = [name for name in options if name in _UNSUPPORTED_OPTIONS]
    timestamping_flags = int.from_bytes(options.get("SO_TIMESTAMPING", b"")[:4], sys.byteorder)
    if timestamping_flags & _TIMESTAMPING_ID_FLAG:
        unsupported.append("SOF_TIMESTAMPING_OPT_ID")
    if fcntl.fcntl(connection, fcntl.F_GETFL) & os.O_ASYNC or fcntl.fcntl(
        connection, fcntl.F_GETOWN
    ):
        unsupported.append("signals (O_ASYNC or F_SETOWN)")
    if unsupported:
        raise _build_refusal(connection, ", ".join(unsupported))
    if socket_control.get_memory_usage(connection).option_bytes:
        options |= _read_allocated_options(protocol, connection, peer)
    return options


def is_filtering(listener: socket.socket) -> bool:
    """Return whether `listener` could reject a handshake that the hypervisor replays."""
    has_allocations = socket_control.get_memory_usage(listener).option_bytes > 0
    return has_allocations or listener.getsockopt(*_FINAL_OPTIONS["IP_MINTTL"]) > 0


def list_unknown_names(protocol: str, options: Mapping[str, bytes]) -> list[str]:
    known = (_OPTIONS[protocol], _FINAL_OPTIONS, (_FILTER, _MD5_KEYS, _MEMBERSHIPS))
    return [name for name in options if not any(name in names for names in known)]


def set_options(protocol: str, connection: socket.socket, options: Mapping[str, bytes]) -> None:
    """Set all but those of `set_final_options`. Names of other state are ignored."""
    _set_listed_options(connection, _OPTIONS[protocol], options)
    if _MEMBERSHIPS in options:
        for source_filter in msgspec.msgpack.decode(options[_MEMBERSHIPS], type=list[bytes]):
            connection.setsockopt(_IP, socket.IP_ADD_MEMBERSHIP, source_filter[:8])
            if source_filter[8:] != _ANY_SOURCE:
                connection.setsockopt(_IP, _IP_MSFILTER, source_filter)


def set_final_options(connection: socket.socket, options: Mapping[str, bytes]) -> None:
    """Call once every packet that restores `connection` has been injected."""
    for _, prefix, size, address, key in _MD5_KEY.iter_unpack(options.get(_MD5_KEYS, b"")):
        value = _MD5_OPTION.pack(socket.AF_INET, address, _MD5_FLAG_PREFIX, prefix, size, key)
        connection.setsockopt(_TCP, _TCP_MD5SIG_EXT, value)
    if _FILTER in options:
        socket_control.attach_filter(connection, options[_FILTER])
    _set_listed_options(connection, _FINAL_OPTIONS, options)


def _set_listed_options(
    connection: socket.socket, table: _Table, options: Mapping[str, bytes]
) -> None:
    if table.keys().isdisjoint(options):  # As for most connections, thousands in one pause.
        return
    for name in filter(options.__contains__, table):
        try:
            connection.setsockopt(*table[name], options[name])
        except OSError as error:
            raise OSError(f"cannot set {name} to {options[name]!r}: {error}") from None


def _get_defaults(protocol: str, has_peer: bool, connection: socket.socket) -> list[_Default]:
    """List the options that this kernel has. The host's namespace can have other defaults."""
    if (protocol, has_peer) not in _defaults:
        with socket_control.enter_socket_namespace(connection):
            unused = socket.socket(type=connection.type)
        defaults = []
        with unused:
            for name, key in (_OPTIONS[protocol] | _FINAL_OPTIONS | _UNSUPPORTED_OPTIONS).items():
                if not has_peer or name not in _HANDSHAKE_OPTIONS:
                    with contextlib.suppress(OSError):
                        defaults.append((name, *key, unused.getsockopt(*key, _MAX_VALUE_BYTES)))
        _defaults[protocol, has_peer] = defaults
    return _defaults[protocol, has_peer]


@functools.cache
def _get_implied_priority(service_type: bytes) -> bytes:
    """Return the SO_PRIORITY that setting IP_TOS to `service_type` selects."""
    with socket.socket() as unused:
        unused.setsockopt(_IP, socket.IP_TOS, service_type)
        return unused.getsockopt(_SOCKET, socket.SO_PRIORITY, 4)


def _read_allocated_options(
    protocol: str, connection: socket.socket, peer: Address | None
) -> dict[str, bytes]:
    """Read the options for which the kernel charges `connection` memory."""
    try:
        options = {_FILTER: socket_control.read_filter(connection)}
    except PermissionError:
        raise _build_refusal(connection, "an eBPF filter") from None
    with socket_control.enter_socket_namespace(connection):
        if protocol == "tcp":
            options[_MD5_KEYS] = tcp_diag.read_md5_keys(connection, peer)
        elif memberships := _list_memberships(connection):
            options[_MEMBERSHIPS] = msgspec.msgpack.encode(memberships)
    if not any(options.values()):
        raise _build_refusal(connection, "keys or other options that the kernel does not return")
    return {name: value for name, value in options.items() if value}


def _list_memberships(connection: socket.socket) -> list[bytes]:
    """Return an ip_msfilter for each group of the caller's namespace that `connection` joined."""
    memberships, interface = [], bytes(4)
    for line in Path("/proc/thread-self/net/igmp").read_text().splitlines()[1:]:
        if not line.startswith("\t"):  # The default route selects a guest's other interface.
            interface = socket.inet_aton("127.0.0.1" if line.split()[1] == "lo" else "0.0.0.0")
            continue
        group = int(line.split()[0], 16).to_bytes(4, sys.byteorder)
        request = _SOURCE_FILTER.pack(group, interface, 0, _MAX_SOURCE_COUNT)
        request += bytes(4 * _MAX_SOURCE_COUNT)
        try:
            memberships.append(socket_control.query_option(connection, _IP, _IP_MSFILTER, request))
        except OSError as error:
            if error.errno != errno.EADDRNOTAVAIL:
                raise
    return memberships


def _build_refusal(connection: socket.socket, feature: str) -> MigrationError:
    detail = f"a socket of port {connection.getsockname()[1]} uses {feature}"
    return MigrationError("not_migratable", detail)
