"""Reads and sets the options of a guest's socket, as the `options` of its `SocketState`.

Only values that differ from a new socket's are sent, and a destination refuses a name that it does
not know. Any other option that this kernel can both return and set makes the source refuse, unless
it has a new socket's value.
"""

import contextlib
import errno
import fcntl
import functools
import os
import socket
import struct
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from hitless_cloud.linux import socket_control, tcp_diag
from hitless_cloud.linux.packets import Address
from hitless_cloud.services.hypervisor.launcher import GUEST_INTERFACE
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError

_Table = dict[str, tuple[int, int]]  # The level and the number, by name.
_SOCKET, _IP, _TCP, _UDP = socket.SOL_SOCKET, socket.SOL_IP, socket.SOL_TCP, socket.SOL_UDP
_IP_MSFILTER, _TCP_MD5SIG_EXT, _MD5_FLAG_PREFIX = 41, 32, 1
_MAX_VALUE_BYTES = 40  # Of IP_OPTIONS.
_MD5_KEY = struct.Struct("=BBH4s12x80s")  # tcp_diag_md5sig: family, prefix, size, address, key.
_MD5_OPTION = struct.Struct("=H2x4s120xBBH4x80s")  # tcp_md5sig.
_SOURCE_FILTER = struct.Struct("=4s4sII")  # ip_msfilter: group, interface, mode, source count.
_MULTICAST_REQUEST = struct.Struct("=4x4si")  # ip_mreqn: address, interface index.
_LOOPBACK_INDEX = 1
_MAX_SOURCE_COUNT = 256
_ANY_SOURCE = bytes(8)  # The mode "exclude", and no sources.

# In the order of setting. A protocol has those that its sockets accept.
_OPTIONS: _Table = {
    "reuse_address": (_SOCKET, socket.SO_REUSEADDR),
    "reuse_port": (_SOCKET, socket.SO_REUSEPORT),
    "receive_timeout": (_SOCKET, socket.SO_RCVTIMEO),
    "send_timeout": (_SOCKET, socket.SO_SNDTIMEO),
    "type_of_service": (_IP, socket.IP_TOS),
    "time_to_live": (_IP, socket.IP_TTL),
    "keepalive": (_SOCKET, socket.SO_KEEPALIVE),
    "linger": (_SOCKET, socket.SO_LINGER),
    "receive_low_water": (_SOCKET, socket.SO_RCVLOWAT),
    "broadcast": (_SOCKET, socket.SO_BROADCAST),
    "SO_PRIORITY": (_SOCKET, socket.SO_PRIORITY),
    "SO_DONTROUTE": (_SOCKET, socket.SO_DONTROUTE),
    "SO_BINDTODEVICE": (_SOCKET, socket.SO_BINDTODEVICE),
    "SO_OOBINLINE": (_SOCKET, socket.SO_OOBINLINE),
    "SO_NO_CHECK": (_SOCKET, 11),
    "SO_TIMESTAMP": (_SOCKET, 29),
    "SO_TIMESTAMPNS": (_SOCKET, 35),
    "SO_TIMESTAMP_NEW": (_SOCKET, 63),
    "SO_TIMESTAMPNS_NEW": (_SOCKET, 64),
    "SO_TIMESTAMPING": (_SOCKET, 37),
    "SO_RXQ_OVFL": (_SOCKET, 40),
    "SO_SELECT_ERR_QUEUE": (_SOCKET, 45),
    "SO_BUSY_POLL": (_SOCKET, 46),
    "SO_MAX_PACING_RATE": (_SOCKET, 47),
    "SO_INCOMING_CPU": (_SOCKET, 49),
    "SO_TXREHASH": (_SOCKET, 74),
    "SO_RCVMARK": (_SOCKET, 75),
    "SO_RCVPRIORITY": (_SOCKET, 82),
    "packet_information": (_IP, socket_control.IP_PKTINFO),
    "IP_OPTIONS": (_IP, socket.IP_OPTIONS),
    "IP_RECVOPTS": (_IP, socket.IP_RECVOPTS),
    "IP_RETOPTS": (_IP, socket.IP_RETOPTS),
    "IP_MTU_DISCOVER": (_IP, 10),
    "IP_RECVERR": (_IP, 11),
    "IP_RECVTTL": (_IP, 12),
    "IP_RECVTOS": (_IP, socket.IP_RECVTOS),
    "IP_FREEBIND": (_IP, 15),
    "IP_RECVORIGDSTADDR": (_IP, 20),
    "IP_CHECKSUM": (_IP, 23),
    "IP_BIND_ADDRESS_NO_PORT": (_IP, 24),
    "IP_RECVFRAGSIZE": (_IP, 25),
    "IP_RECVERR_RFC4884": (_IP, 26),
    "IP_MULTICAST_IF": (_IP, socket.IP_MULTICAST_IF),
    "IP_MULTICAST_TTL": (_IP, socket.IP_MULTICAST_TTL),
    "IP_MULTICAST_LOOP": (_IP, socket.IP_MULTICAST_LOOP),
    "IP_MULTICAST_ALL": (_IP, 49),
    "IP_LOCAL_PORT_RANGE": (_IP, 51),
    "no_delay": (_TCP, socket.TCP_NODELAY),
    "cork": (_TCP, socket.TCP_CORK),
    "keepalive_idle": (_TCP, socket.TCP_KEEPIDLE),
    "keepalive_interval": (_TCP, socket.TCP_KEEPINTVL),
    "keepalive_count": (_TCP, socket.TCP_KEEPCNT),
    "user_timeout": (_TCP, socket.TCP_USER_TIMEOUT),
    "unsent_low_water": (_TCP, socket.TCP_NOTSENT_LOWAT),
    "TCP_MAXSEG": (_TCP, socket.TCP_MAXSEG),
    "TCP_SYNCNT": (_TCP, socket.TCP_SYNCNT),
    "TCP_LINGER2": (_TCP, socket.TCP_LINGER2),
    "TCP_DEFER_ACCEPT": (_TCP, socket.TCP_DEFER_ACCEPT),
    "TCP_CONGESTION": (_TCP, socket.TCP_CONGESTION),
    "TCP_THIN_LINEAR_TIMEOUTS": (_TCP, 16),
    "TCP_FASTOPEN": (_TCP, socket.TCP_FASTOPEN),
    "TCP_SAVE_SYN": (_TCP, 27),
    "TCP_FASTOPEN_CONNECT": (_TCP, 30),
    "TCP_FASTOPEN_KEY": (_TCP, 33),
    "TCP_FASTOPEN_NO_COOKIE": (_TCP, 34),
    "TCP_INQ": (_TCP, 36),
    "TCP_TX_DELAY": (_TCP, 37),
    "TCP_RTO_MAX_MS": (_TCP, 44),
    "TCP_RTO_MIN_US": (_TCP, 45),
    "TCP_DELACK_MAX_US": (_TCP, 46),
    "UDP_CORK": (_UDP, 1),
    "UDP_SEGMENT": (_UDP, 103),
    "UDP_GRO": (_UDP, 104),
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
# Other code reads these, or they are another name of a listed option.
_SEPARATE_OPTIONS = {
    (_SOCKET, socket.SO_SNDBUF),
    (_SOCKET, socket.SO_RCVBUF),
    (_SOCKET, socket_control.SO_BUF_LOCK),
    (_SOCKET, 62),  # SO_BINDTOIFINDEX.
    (_SOCKET, 66),  # SO_RCVTIMEO_NEW.
    (_SOCKET, 67),  # SO_SNDTIMEO_NEW.
    (_TCP, socket.TCP_WINDOW_CLAMP),
    (_TCP, socket.TCP_QUICKACK),  # Not a setting: the kernel changes it with each exchange.
}
# The numbers to probe. Those of the level IP from 64 on belong to netfilter.
_LEVELS = {
    _SOCKET: ("SOL_SOCKET", 128),
    _IP: ("SOL_IP", 64),
    _TCP: ("SOL_TCP", 128),
    _UDP: ("SOL_UDP", 128),
}
# They affect only a socket without a peer. A connection refuses some, or reports another value.
_HANDSHAKE_OPTIONS = (
    "SO_INCOMING_CPU",
    "IP_BIND_ADDRESS_NO_PORT",
    "IP_LOCAL_PORT_RANGE",
    "TCP_DEFER_ACCEPT",
    "TCP_FASTOPEN",
    "TCP_FASTOPEN_CONNECT",
    "TCP_FASTOPEN_KEY",
    "TCP_FASTOPEN_NO_COOKIE",
    "TCP_MAXSEG",
    "TCP_SAVE_SYN",
)
_TIMESTAMPING_ID_FLAG = 1 << 7  # Numbers the packets with a counter that cannot be read.
_FILTER, _MD5_KEYS, _MEMBERSHIPS = "SO_ATTACH_FILTER", "TCP_MD5SIG", "IP_ADD_MEMBERSHIP"
ECN = "TCP_ECN"  # Without a value, and from ECN_VERSION on. See `tcp_ecn.py`.
_KNOWN_NAMES = {*_OPTIONS, *_FINAL_OPTIONS, _FILTER, _MD5_KEYS, _MEMBERSHIPS, ECN}
_ALWAYS_READ = {*_UNSUPPORTED_OPTIONS, "TCP_FASTOPEN_KEY"}  # Some refuse their empty default.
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
    unsupported = [name for name in options if name not in _KNOWN_NAMES]
    timestamping_flags = int.from_bytes(options.get("SO_TIMESTAMPING", b"")[:4], sys.byteorder)
    if timestamping_flags & _TIMESTAMPING_ID_FLAG:
        unsupported.append("SOF_TIMESTAMPING_OPT_ID")
    if fcntl.fcntl(connection, fcntl.F_GETFL) & os.O_ASYNC or fcntl.fcntl(
        connection, fcntl.F_GETOWN
    ):
        unsupported.append("signals (O_ASYNC or F_SETOWN)")
    if unsupported:
        raise _build_refusal(connection, ", ".join(unsupported))
    if protocol == "udp":
        options |= _read_multicast_interface(connection, options)
    if socket_control.get_memory_usage(connection).option_bytes:
        options |= _read_allocated_options(protocol, connection, peer)
    return options


def is_filtering(listener: socket.socket) -> bool:
    """Return whether `listener` could reject a handshake that the hypervisor replays."""
    has_allocations = socket_control.get_memory_usage(listener).option_bytes > 0
    return has_allocations or listener.getsockopt(*_FINAL_OPTIONS["IP_MINTTL"]) > 0


def list_unknown_names(options: Mapping[str, bytes]) -> list[str]:
    return [name for name in options if name not in _KNOWN_NAMES]


def has_final_options(options: Mapping[str, bytes]) -> bool:
    return not options.keys().isdisjoint((*_FINAL_OPTIONS, _FILTER, _MD5_KEYS))


def set_options(connection: socket.socket, options: Mapping[str, bytes]) -> None:
    """Set all but those of `set_final_options`."""
    _set_listed_options(connection, _OPTIONS, options)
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
            defaults = list(_probe_options(connection.type))
        _defaults[protocol, False] = defaults
        _defaults[protocol, True] = [item for item in defaults if item[0] not in _HANDSHAKE_OPTIONS]
    return _defaults[protocol, has_peer]


def _probe_options(socket_type: int) -> Iterator[_Default]:
    """Yield each option that a new socket returns and accepts, whether or not a table lists it.

    The others are not settings, and reading one can change the socket, as with SO_ERROR.
    """
    names = {key: name for name, key in (_OPTIONS | _FINAL_OPTIONS | _UNSUPPORTED_OPTIONS).items()}
    for level in (_SOCKET, _IP, _TCP if socket_type == socket.SOCK_STREAM else _UDP):
        level_name, number_count = _LEVELS[level]
        with socket.socket(type=socket_type) as unused:
            values = {}
            for number in range(1, number_count):
                if (level, number) not in _SEPARATE_OPTIONS:
                    with contextlib.suppress(OSError):
                        values[number] = unused.getsockopt(level, number, _MAX_VALUE_BYTES)
            for number, value in values.items():
                name = names.get((level, number), f"option {number} of {level_name}")
                if name in _ALWAYS_READ or _is_settable(unused, level, number, value):
                    yield name, level, number, value


def _is_settable(unused: socket.socket, level: int, number: int, value: bytes) -> bool:
    try:
        unused.setsockopt(level, number, value)
    except OSError:
        return False
    return True


def _read_multicast_interface(
    connection: socket.socket, options: Mapping[str, bytes]
) -> dict[str, bytes]:
    """Return IP_MULTICAST_IF with its interface index, which `getsockopt` omits."""
    if "SO_BINDTODEVICE" in options:  # That interface takes precedence.
        return {}
    if (interface := socket_control.probe_multicast_interface(connection)) is None:
        return {}
    index = _LOOPBACK_INDEX
    if interface != "loopback":
        with socket_control.enter_socket_namespace(connection):
            index = socket.if_nametoindex(GUEST_INTERFACE)
    address = options.get("IP_MULTICAST_IF", bytes(4))
    return {"IP_MULTICAST_IF": _MULTICAST_REQUEST.pack(address, index)}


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
