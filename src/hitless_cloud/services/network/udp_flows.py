"""Moves the state of `replies.py` with a migrating guest.

In a migration, the source's hypervisor sends the paused guest's flows to the destination's. Until
every route has changed, the source also receives replies on flows that the guest has opened since.
Its filter marks each packet that could be one, and the destination's hypervisor looks it up.
"""

import contextlib
import functools
import logging
import socket
import sys
import threading
import time
from collections.abc import Iterator, Sequence

from hitless_cloud.linux.nftables_netlink import NftablesNetlink
from hitless_cloud.linux.packets import compute_checksum
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.network.names import (
    COMPLETE_MARKER_KEY,
    DEPARTED_SET,
    EXCEPTIONS,
    EXTRA_EXCEPTIONS,
    FIRST_EPHEMERAL_PORT,
    HANDSHAKE_TIMEOUT_S,
    MAX_EXCEPTION_COUNT,
    MAX_UDP_FLOW_COUNT,
    SERVED_PORTS,
    SHARED_SET,
    TABLE_ID,
    TCP_PEERS,
    UDP_FLOWS,
    UNVERIFIED_TTL,
)

_KEY_SIZE = 16
# An exported key starts with the guest's address, and its size identifies its set.
_EXCEPTION_SIZE = 20
_SETS_BY_EXPORTED_SIZE = {12: SERVED_PORTS, _EXCEPTION_SIZE: EXCEPTIONS}
_RESTORED_TTL = 64
_RECORD_INTERVAL_S = 1
_log = logging.getLogger(__name__)


def _list_set_names(address: str) -> list[str]:
    return [SHARED_SET, UDP_FLOWS + address]


@contextlib.contextmanager
def _open_netlink() -> Iterator[NftablesNetlink]:
    netlink = NftablesNetlink()
    try:
        yield netlink
    finally:
        threading.Thread(target=netlink.close, daemon=True).start()  # It can block for 260 ms.


def export_flows(address: str) -> list[tuple[bytes, int]]:
    """Return the key of each flow of the guest at `address`, and the milliseconds that it has."""
    packed_address = socket.inet_aton(address)
    flows: dict[bytes, int] = {}
    with _open_netlink() as netlink:
        for name in _list_set_names(address):
            flows |= netlink.list_expiring_keys(TABLE_ID, name, packed_address, _KEY_SIZE)
        keys = netlink.list_expiring_keys(TABLE_ID, SERVED_PORTS + address, b"", 8)
        keys |= _list_exceptions(netlink, address)
    flows = _select_longest_lived(flows, MAX_UDP_FLOW_COUNT)
    flows |= {packed_address + key: time_ms for key, time_ms in keys.items()}
    return [item for item in flows.items() if item[1]]


def _list_exceptions(netlink: NftablesNetlink, address: str) -> dict[bytes, int]:
    """Return no more keys than fit into EXCEPTIONS, where `import_flows` puts all of them."""
    keys = netlink.list_expiring_keys(TABLE_ID, EXCEPTIONS + address, b"", _KEY_SIZE)
    extra_keys = netlink.list_expiring_keys(TABLE_ID, EXTRA_EXCEPTIONS + address, b"", _KEY_SIZE)
    keys |= {key: time_ms for key, time_ms in extra_keys.items() if not _has_guest_port(key)}
    return _select_longest_lived(keys, MAX_EXCEPTION_COUNT)


def _select_longest_lived(keys: dict[bytes, int], max_count: int) -> dict[bytes, int]:
    if len(keys) <= max_count:
        return keys
    by_lifetime = sorted(keys.items(), key=lambda item: item[1], reverse=True)
    return dict(by_lifetime[:max_count])


def _has_guest_port(key: bytes) -> bool:
    return key[4:6] != bytes(2)


def _is_extra_exception(key: bytes, time_ms: int) -> bool:
    """Return whether `key` is a peer's TCP endpoint, or a connection that is closing."""
    is_closing = time_ms <= HANDSHAKE_TIMEOUT_S * 1000
    return key[0] == socket.IPPROTO_TCP and (is_closing or not _has_guest_port(key))


def import_flows(address: str, flows: Sequence[tuple[bytes, int]]) -> None:
    """Add the result of `export_flows` on another host."""
    packed_address = socket.inet_aton(address)
    by_size: dict[int, list[tuple[bytes, int]]] = {
        size: [] for size in (_KEY_SIZE, *_SETS_BY_EXPORTED_SIZE)
    }
    for key, expiration_ms in flows:
        if len(key) not in by_size or not key.startswith(packed_address) or expiration_ms <= 0:
            raise ValueError(f"key={key.hex()} with {expiration_ms=} is no flow of {address}")
        by_size[len(key)].append((key, expiration_ms))
    with _open_netlink() as netlink:
        try:
            netlink.add_keys(TABLE_ID, UDP_FLOWS + address, by_size[_KEY_SIZE])
            for size, kind in _SETS_BY_EXPORTED_SIZE.items():
                keys = [(key[4:], time_ms) for key, time_ms in by_size[size]]
                netlink.add_keys(TABLE_ID, kind + address, keys)
        except FileNotFoundError:  # The network agent has yet to create the guest's sets.
            netlink.add_keys(TABLE_ID, SHARED_SET, by_size[_KEY_SIZE])
        keys = [(key[4:], time_ms) for key, time_ms in by_size[_EXCEPTION_SIZE]]
        keys = [item for item in keys if _is_extra_exception(*item)]
        with contextlib.suppress(FileNotFoundError):
            netlink.add_keys(TABLE_ID, EXTRA_EXCEPTIONS + address, keys)


def admit_unknown_peers(address: str) -> None:
    """Call before a migration: its source must pass replies to what the guest opens elsewhere."""
    with _open_netlink() as netlink:
        if netlink.has_element(TABLE_ID, TCP_PEERS + address, COMPLETE_MARKER_KEY):
            netlink.delete_keys(TABLE_ID, TCP_PEERS + address, [COMPLETE_MARKER_KEY])


def mark_departed(address: str) -> None:
    """Make the filter pass the guest's unknown packets with a mark, until its interface ends."""
    try:
        key = socket.if_nametoindex(get_interface_name(address)).to_bytes(4, sys.byteorder)
        with _open_netlink() as netlink:
            netlink.add_keys(TABLE_ID, DEPARTED_SET, [(key, 0)])
    except OSError as error:  # The guest must start on its destination nevertheless.
        _log.warning("replies on new flows of %s are not forwarded: %s", address, error)


def filter_forwarded_packets(packets: list[bytes]) -> list[bytes]:
    """Return `packets` without their marks, and without the marked ones that are in no flow."""
    _record_peer_flows(packets)
    if not any(map(_is_unverified, packets)):
        return packets
    with _open_netlink() as netlink:
        return [
            _remove_mark(packet) if _is_unverified(packet) else packet
            for packet in packets
            if not _is_unverified(packet) or _is_reply(netlink, packet)
        ]


@functools.lru_cache(maxsize=1)
def _get_recorded_flows(interval_index: float) -> set[bytes]:
    return set()


def _record_peer_flows(packets: list[bytes]) -> None:
    """Only the source's filter has seen `packets`, so an answer would open a flow of the guest."""
    recorded = _get_recorded_flows(time.monotonic() // _RECORD_INTERVAL_S)
    datagrams = []
    for packet in {packet[9:10] + packet[12:24]: packet for packet in reversed(packets)}.values():
        if len(packet) >= 28 and packet[9] == socket.IPPROTO_UDP and not _is_unverified(packet):
            key = packet[16:20] + _pack_flow(packet)
            if int.from_bytes(key[4:6]) >= FIRST_EPHEMERAL_PORT and key not in recorded:
                recorded.add(key)
                datagrams.append(packet)
    if datagrams:
        # The set can be full, or missing after a flush of the ruleset.
        with _open_netlink() as netlink, contextlib.suppress(OSError):
            prefix = bytes((socket.IPPROTO_UDP, 0, 0, 0))
            keys = [
                (prefix + _pack_flow(x), 30_000) for x in datagrams if not _is_reply(netlink, x)
            ]
            netlink.add_keys(TABLE_ID, EXCEPTIONS + socket.inet_ntoa(datagrams[0][16:20]), keys)


def _pack_flow(packet: bytes) -> bytes:
    """Return the guest's port, and the peer's address and port, as the sets' keys end."""
    header = b"" if packet[9] == socket.IPPROTO_ICMP else packet[(packet[0] & 0xF) * 4 :]
    ports = header[:4].ljust(4, b"\0")
    return ports[2:] + bytes(2) + packet[12:16] + ports[:2] + bytes(2)


def _is_unverified(packet: bytes) -> bool:
    return len(packet) >= 20 and packet[8] == UNVERIFIED_TTL


def _is_reply(netlink: NftablesNetlink, packet: bytes) -> bool:
    protocol, address = packet[9], socket.inet_ntoa(packet[16:20])
    flow = _pack_flow(packet)
    if protocol == socket.IPPROTO_UDP:
        key = packet[16:20] + flow
        return any(netlink.has_element(TABLE_ID, name, key) for name in _list_set_names(address))
    key = bytes((protocol, 0, 0, 0)) + flow
    if protocol == socket.IPPROTO_TCP and not netlink.has_element(
        TABLE_ID, SERVED_PORTS + address, key[:8]
    ):
        return True
    return netlink.has_element(TABLE_ID, EXCEPTIONS + address, key) or netlink.has_element(
        TABLE_ID, EXTRA_EXCEPTIONS + address, key[:4] + bytes(4) + key[8:]
    )


def _remove_mark(packet: bytes) -> bytes:
    header = bytearray(packet[: (packet[0] & 0xF) * 4])
    header[8] = _RESTORED_TTL
    header[10:12] = compute_checksum(bytes(header[:10] + header[12:]))
    return bytes(header) + packet[len(header) :]
