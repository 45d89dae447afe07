"""The host filter's only connection state: the UDP flows that guests have opened.

The sets are outside the generations, so they outlast a switch. Each guest has its own, so that it
cannot fill another's. The flow layouts also record every flow in one shared set, which is all that
an earlier build of the network agent reads.

In a migration, the source's hypervisor sends the paused guest's flows to the destination's. Until
every route has changed, the source also receives replies on flows that the guest has opened since.
Its filter marks each datagram that could be one, and the destination's hypervisor looks it up.
"""

import contextlib
import logging
import socket
import sys
import threading
from collections.abc import Collection, Iterator, Sequence

from hitless.linux.nftables_netlink import NftablesNetlink
from hitless.linux.packets import compute_checksum
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.network.generation import ENTRY_CHAIN
from hitless_cloud.services.network.layout import CREATE_UDP_FLOWS, EPHEMERAL_PORTS, OVERLAY
from hitless_cloud.services.network.ruleset import TABLE, TABLE_ID, Ruleset

HOST_ENTRY_CHAIN = "host"  # Runs the layout's entry chain between the rules of this module.
_SHARED_SET, _DEPARTED_SET, _GUEST_SET_PREFIX = "udp_flows", "departed_guests", "udp_flows_"
_OUTBOUND_KEY = "ip saddr . udp sport . ip daddr . udp dport"
_INBOUND_KEY = "ip daddr . udp dport . ip saddr . udp sport"
_KEY_SIZE = 16
_UNVERIFIED_TTL, _RESTORED_TTL = 0, 64  # The mark. No router forwards a packet with it.
_log = logging.getLogger(__name__)


def build_set_commands(installed: Collection[str], addresses: Collection[str]) -> list[str]:
    """Create those sets of the guests at `addresses` that are not `installed`, and change none."""
    commands = [] if _SHARED_SET in installed else [CREATE_UDP_FLOWS]
    if _DEPARTED_SET not in installed:
        # An interface's index is not reused, so the timeout only frees memory.
        commands.append(f"add set {TABLE} {_DEPARTED_SET} {{ type iface_index; timeout 7d; }}")
    for name in (_GUEST_SET_PREFIX + address for address in addresses):
        if name not in installed:
            command = CREATE_UDP_FLOWS.replace(_SHARED_SET, name)
            # With a size from the start, the kernel would allocate 256 KiB of buckets.
            commands += [command.partition(" size ")[0] + " }", command]
    return commands


def list_unused_sets(installed: Collection[str], addresses: Collection[str]) -> list[str]:
    names = (name for name in installed if name.startswith(_GUEST_SET_PREFIX))
    return [name for name in names if name.removeprefix(_GUEST_SET_PREFIX) not in addresses]


def build_flow_rules(prefix: str, addresses: Collection[str]) -> Ruleset:
    """Return the chain HOST_ENTRY_CHAIN, and what it needs for the guests at `addresses`."""
    ruleset = Ruleset()
    for address in addresses:
        own_set = f"@{_GUEST_SET_PREFIX}{address}"
        refresh = f"update {own_set} {{ {_INBOUND_KEY} }} accept"
        ruleset.add_chain(
            f"{prefix}udp_{address}",
            f"iifname {get_interface_name(address)} update {own_set} {{ {_OUTBOUND_KEY} }}",
            f"iifname {OVERLAY} {_INBOUND_KEY} {own_set} {refresh}",
            f"iifname {OVERLAY} {_INBOUND_KEY} @{_SHARED_SET} {refresh}",
        )
    targets = (f"{address} : jump {prefix}udp_{address}" for address in addresses)
    ruleset.add_set(f"{prefix}udp_guests", "ipv4_addr : verdict", targets)
    inbound_udp = f"iifname {OVERLAY} udp dport {EPHEMERAL_PORTS}"
    ruleset.add_chain(
        prefix + HOST_ENTRY_CHAIN,
        f"oifname {OVERLAY} udp sport {EPHEMERAL_PORTS} ip saddr vmap @{prefix}udp_guests",
        f"{inbound_udp} ip daddr vmap @{prefix}udp_guests",
        f"jump {prefix}{ENTRY_CHAIN}",
        f"iifname {OVERLAY} icmp type parameter-problem ip daddr @{prefix}udp_guests accept",
        f"{inbound_udp} oif @{_DEPARTED_SET} ip ttl set {_UNVERIFIED_TTL} accept",
    )
    return ruleset


def _list_set_names(address: str) -> list[str]:
    return [_SHARED_SET, _GUEST_SET_PREFIX + address]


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
    return [item for item in flows.items() if item[1]]


def import_flows(address: str, flows: Sequence[tuple[bytes, int]]) -> None:
    """Add the result of `export_flows` on another host."""
    packed_address = socket.inet_aton(address)
    for key, expiration_ms in flows:
        if len(key) != _KEY_SIZE or not key.startswith(packed_address) or expiration_ms <= 0:
            raise ValueError(f"key={key.hex()} with {expiration_ms=} is no flow of {address}")
    with _open_netlink() as netlink:
        try:
            netlink.add_keys(TABLE_ID, _GUEST_SET_PREFIX + address, flows)
        except FileNotFoundError:  # The network agent is an earlier build.
            netlink.add_keys(TABLE_ID, _SHARED_SET, flows)


def mark_departed(address: str) -> None:
    """Make the filter pass the guest's unknown datagrams with a mark, until its interface ends."""
    try:
        key = socket.if_nametoindex(get_interface_name(address)).to_bytes(4, sys.byteorder)
        with _open_netlink() as netlink:
            netlink.add_keys(TABLE_ID, _DEPARTED_SET, [(key, 0)])
    except OSError as error:  # The guest must start on its destination nevertheless.
        _log.warning("replies on new UDP flows of %s are not forwarded: %s", address, error)


def filter_forwarded_packets(packets: list[bytes]) -> list[bytes]:
    """Return `packets` without their marks, and without the marked ones that are in no flow."""
    if not any(map(_is_unverified, packets)):
        return packets
    with _open_netlink() as netlink:
        return [
            _remove_mark(packet) if _is_unverified(packet) else packet
            for packet in packets
            if not _is_unverified(packet) or _is_reply(netlink, packet)
        ]


def _is_unverified(packet: bytes) -> bool:
    return len(packet) >= 20 and (packet[8], packet[9]) == (_UNVERIFIED_TTL, socket.IPPROTO_UDP)


def _is_reply(netlink: NftablesNetlink, packet: bytes) -> bool:
    ports = packet[(packet[0] & 0xF) * 4 :][:4].ljust(4, b"\0")
    key = packet[16:20] + ports[2:] + bytes(2) + packet[12:16] + ports[:2] + bytes(2)
    names = _list_set_names(socket.inet_ntoa(packet[16:20]))
    return any(netlink.has_element(TABLE_ID, name, key) for name in names)


def _remove_mark(packet: bytes) -> bytes:
    header = bytearray(packet[: (packet[0] & 0xF) * 4])
    header[8] = _RESTORED_TTL
    header[10:12] = compute_checksum(bytes(header[:10] + header[12:]))
    return bytes(header) + packet[len(header) :]
