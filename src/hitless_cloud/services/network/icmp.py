"""Translates the packet that an ICMP error quotes, so that its sender recognizes it.

The rules follow routing, and so also cover the errors that the network node itself sends about a
packet that it has already translated. They need no map: both addresses of a guest have the same
offset in their networks. They are netlink expressions, because nft's syntax has no way to
update the quoted header's checksum.
"""

import ipaddress
import socket
from collections.abc import Iterator

from hitless_cloud.linux.nftables import Nftables
from hitless_cloud.linux.nftables_netlink import (
    IPV4_FAMILY,
    ChainContent,
    Hook,
    Table,
    pack_expression,
    pack_number,
    pack_value,
)
from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.network.ruleset import compute_digest, declare_chain
from hitless_cloud.services.network.settings import Drift

_TABLE_ID = Table(IPV4_FAMILY, "hitless_icmp")
_TABLE = f"ip {_TABLE_ID.name}"
_CHAIN, _HOOK = "errors", Hook("postrouting", 0, "accept")
# Destination unreachable, source quench and redirect; time exceeded and parameter problem.
_ERROR_TYPE_RANGES = ((3, 5), (11, 12))
_NETWORK_HEADER, _TRANSPORT_HEADER = 1, 2
_PROTOCOL, _DESTINATION = (_NETWORK_HEADER, 9), (_NETWORK_HEADER, 16)
_ICMP_TYPE, _ICMP_CHECKSUM = (_TRANSPORT_HEADER, 0), (_TRANSPORT_HEADER, 2)
_QUOTED_SOURCE, _QUOTED_DESTINATION = (_TRANSPORT_HEADER, 20), (_TRANSPORT_HEADER, 24)
_QUOTED_CHECKSUM = (_TRANSPORT_HEADER, 18)
_EQUAL, _NOT_EQUAL, _AT_MOST, _AT_LEAST = 0, 1, 3, 5
_REGISTER, _SPARE_REGISTER, _INTERNET_CHECKSUM = 1, 2, 1

_Field = tuple[int, int]  # Header and offset.


class ErrorTranslation:
    def __init__(self, nftables: Nftables, config: NetworkConfig) -> None:
        self._nftables = nftables
        self._rules = {compute_digest(rule.hex()): rule for rule in _build_rules(config)}
        self._content: ChainContent | None = None  # As first read, or as installed.

    def find_drift(self) -> Iterator[Drift]:
        netlink = self._nftables.netlink
        content = netlink.read_rules(_TABLE_ID, _CHAIN)
        self._content = self._content or content
        if not (
            netlink.is_enabled(_TABLE_ID)
            and netlink.list_chains(_TABLE_ID) == {_CHAIN: _HOOK}
            and content.comments == tuple(self._rules)
            and content == self._content
        ):
            yield Drift(f"table {_TABLE} differs from the desired rules", self._install_rules)

    def _install_rules(self) -> None:
        netlink, commit = self._nftables.netlink, self._nftables.commit
        commit([f"add table {_TABLE}"])  # Also clears the flag `dormant`.
        if netlink.list_chains(_TABLE_ID) != {_CHAIN: _HOOK}:
            commit(
                [
                    f"delete table {_TABLE}",
                    f"add table {_TABLE}",
                    declare_chain(_TABLE, _CHAIN, _HOOK),
                ]
            )
        netlink.replace_rules(_TABLE_ID, _CHAIN, self._rules)
        self._content = netlink.read_rules(_TABLE_ID, _CHAIN)


def _build_rules(config: NetworkConfig) -> list[bytes]:
    private = ipaddress.IPv4Network(config.private_network)
    floating = ipaddress.IPv4Network(config.floating_network)
    # The quoted packet went to a floating address, unless it passed between two private ones.
    from_guest = (
        _match_network(_QUOTED_SOURCE, private, _NOT_EQUAL)
        + _match_network(_QUOTED_DESTINATION, private)
        + _replace_network(_QUOTED_DESTINATION, floating)
    )
    to_guest = (
        _match_network(_DESTINATION, private)
        + _match_network(_QUOTED_SOURCE, floating)
        + _replace_network(_QUOTED_SOURCE, private)
    )
    return [
        _load_field(_PROTOCOL, 1)
        + _compare_register(_EQUAL, bytes((socket.IPPROTO_ICMP,)))
        + _load_field(_ICMP_TYPE, 1)
        + _compare_register(_AT_LEAST, bytes((first_type,)))
        + _compare_register(_AT_MOST, bytes((last_type,)))
        + translation
        for translation in (from_guest, to_guest)
        for first_type, last_type in _ERROR_TYPE_RANGES
    ]


def _pack_field(field: _Field, size: int) -> bytes:
    return pack_number(2, field[0]) + pack_number(3, field[1]) + pack_number(4, size)


def _load_field(field: _Field, size: int, register: int = _REGISTER) -> bytes:
    return pack_expression("payload", pack_number(1, register), _pack_field(field, size))


def _store_field(
    field: _Field, size: int, register: int = _REGISTER, options: bytes = b""
) -> bytes:
    return pack_expression("payload", pack_number(5, register), _pack_field(field, size), options)


def _compare_register(operator: int, value: bytes) -> bytes:
    operands = pack_number(1, _REGISTER), pack_number(2, operator), pack_value(3, value)
    return pack_expression("cmp", *operands)


def _load_address(field: _Field, and_mask: bytes, xor_mask: bytes) -> bytes:
    registers = pack_number(1, _REGISTER) + pack_number(2, _REGISTER)
    operands = pack_number(3, 4), pack_value(4, and_mask), pack_value(5, xor_mask)
    return _load_field(field, 4) + pack_expression("bitwise", registers, *operands)


def _match_network(field: _Field, network: ipaddress.IPv4Network, operator: int = _EQUAL) -> bytes:
    masked = _load_address(field, network.netmask.packed, bytes(4))
    return masked + _compare_register(operator, network.network_address.packed)


def _replace_network(field: _Field, network: ipaddress.IPv4Network) -> bytes:
    """The kernel updates only the ICMP checksum's field, so that holds the quoted one meanwhile.

    The new address and quoted checksum have the sum of the old ones. The ICMP checksum stays valid.
    """
    update_checksum = pack_number(6, _INTERNET_CHECKSUM) + pack_number(7, _ICMP_CHECKSUM[1])
    return (
        _load_field(_ICMP_CHECKSUM, 2, _SPARE_REGISTER)
        + _load_field(_QUOTED_CHECKSUM, 2)
        + _store_field(_ICMP_CHECKSUM, 2)
        + _load_address(field, network.hostmask.packed, network.network_address.packed)
        + _store_field(field, 4, options=update_checksum)
        + _load_field(_ICMP_CHECKSUM, 2)
        + _store_field(_QUOTED_CHECKSUM, 2)
        + _store_field(_ICMP_CHECKSUM, 2, _SPARE_REGISTER)
    )
