"""Network interfaces, their addresses and neighbours, and a VXLAN device in external mode."""

import errno
import fcntl
import socket
import struct
from typing import NamedTuple

from hitless.linux.netlink import (
    IFF_UP,
    IFLA_IFNAME,
    IFLA_MTU,
    LINK_HEADER,
    NLM_F_CREATE,
    NLM_F_EXCL,
    NLM_F_REPLACE,
    RTM_GETLINK,
    RTM_NEWLINK,
    RTM_NEWNEIGH,
    U32,
    Message,
    Netlink,
    build_link_change,
    pack_attribute,
    parse_attributes,
)

NEIGHBOUR_HEADER = struct.Struct("=BxxxiHBB")  # ndmsg: family, index, state, flags, type.

_RTM_GETNEIGH = 30
_IFLA_ADDRESS, _IFLA_LINKINFO, _IFLA_INFO_KIND, _IFLA_INFO_DATA = 1, 18, 1, 2
_IFLA_VXLAN_LEARNING, _IFLA_VXLAN_PORT, _IFLA_VXLAN_COLLECT_METADATA = 7, 15, 25
_NDA_DST, _NDA_LLADDR, _NDA_IFINDEX, _NUD_PERMANENT = 1, 2, 8, 0x80
_SIOCGIFFLAGS, _SIOCGIFMTU, _SIOCGIFHWADDR, _SIOCGIFINDEX = 0x8913, 0x8921, 0x8927, 0x8933
_IFA_CACHEINFO = 6


class Link(NamedTuple):
    interface_index: int
    is_up: bool
    mtu: int
    mac: bytes


def read_link(netlink: Netlink, name: str) -> Link | None:
    """Return the interface `name` if it exists. Unlike RTM_GETLINK, this takes no RTNL."""
    request = struct.pack("=16s24x", name.encode())  # ifreq.
    try:
        index, flags, mtu, address = (
            fcntl.ioctl(netlink.socket, command, request)[16:]
            for command in (_SIOCGIFINDEX, _SIOCGIFFLAGS, _SIOCGIFMTU, _SIOCGIFHWADDR)
        )
    except OSError as error:
        if error.errno != errno.ENODEV:
            raise
        return None
    is_up = bool(U32.unpack_from(flags)[0] & IFF_UP)
    return Link(U32.unpack_from(index)[0], is_up, U32.unpack_from(mtu)[0], address[2:8])


def configure_link(netlink: Netlink, index: int, mac: bytes, mtu: int) -> None:
    attributes = pack_attribute(_IFLA_ADDRESS, mac) + pack_attribute(IFLA_MTU, U32.pack(mtu))
    netlink.execute(build_link_change(index, attributes, up=True))


def _list_vxlan_options(port: int) -> dict[int, bytes]:
    return {
        _IFLA_VXLAN_COLLECT_METADATA: b"\1",
        _IFLA_VXLAN_LEARNING: b"\0",
        _IFLA_VXLAN_PORT: port.to_bytes(2),
    }


def create_vxlan_device(netlink: Netlink, name: str, port: int) -> None:
    options = b"".join(pack_attribute(*item) for item in _list_vxlan_options(port).items())
    kind = pack_attribute(_IFLA_INFO_KIND, b"vxlan") + pack_attribute(_IFLA_INFO_DATA, options)
    payload = (
        LINK_HEADER.pack(0, 0, 0, 0, 0)
        + pack_attribute(IFLA_IFNAME, name.encode() + b"\0")
        + pack_attribute(_IFLA_LINKINFO, kind)
    )
    netlink.execute(Message(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL, payload))


def is_vxlan_device(netlink: Netlink, index: int, port: int) -> bool:
    """Return whether the interface has the options of `create_vxlan_device`."""
    reply = netlink.get(Message(RTM_GETLINK, 0, LINK_HEADER.pack(0, 0, index, 0, 0))) or b""
    kind = parse_attributes(parse_attributes(reply, LINK_HEADER.size).get(_IFLA_LINKINFO, b""))
    options = parse_attributes(kind.get(_IFLA_INFO_DATA, b""))
    is_vxlan = kind.get(_IFLA_INFO_KIND) == b"vxlan\0"
    return is_vxlan and _list_vxlan_options(port).items() <= options.items()


def list_permanent_neighbours(netlink: Netlink, index: int) -> dict[str, bytes]:
    request = NEIGHBOUR_HEADER.pack(socket.AF_INET, 0, 0, 0, 0)
    request += pack_attribute(_NDA_IFINDEX, U32.pack(index))
    neighbours = {}
    for payload in netlink.dump(_RTM_GETNEIGH, request):
        if NEIGHBOUR_HEADER.unpack_from(payload)[2] & _NUD_PERMANENT:
            attributes = parse_attributes(payload, NEIGHBOUR_HEADER.size)
            neighbours[socket.inet_ntoa(attributes[_NDA_DST])] = attributes[_NDA_LLADDR]
    return neighbours


def set_permanent_neighbour(netlink: Netlink, index: int, address: str, mac: bytes) -> None:
    payload = (
        NEIGHBOUR_HEADER.pack(socket.AF_INET, index, _NUD_PERMANENT, 0, 0)
        + pack_attribute(_NDA_DST, socket.inet_aton(address))
        + pack_attribute(_NDA_LLADDR, mac)
    )
    netlink.execute(Message(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE, payload))


def limit_address_lifetime(message: Message, lifetime_s: int) -> Message:
    """Make the kernel remove the address of an RTM_NEWADDR `message` after `lifetime_s`."""
    lifetimes = pack_attribute(_IFA_CACHEINFO, struct.pack("=II8x", lifetime_s, lifetime_s))
    return message._replace(payload=message.payload + lifetimes)
