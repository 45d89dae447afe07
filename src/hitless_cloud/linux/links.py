"""Network interfaces, their addresses and neighbours, veth pairs, and an external VXLAN device."""

import errno
import fcntl
import os
import socket
import struct
import time
from typing import NamedTuple

from hitless_cloud.linux.netlink import (
    IFF_UP,
    IFLA_AF_SPEC,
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
_IFLA_MASTER = 10
_IFLA_NET_NS_FD, _IFLA_NUM_TX_QUEUES, _IFLA_NUM_RX_QUEUES, _VETH_INFO_PEER = 28, 31, 32, 1
_IFLA_INET6_ADDR_GEN_MODE = 8
_IFF_RUNNING = 0x40
_RUNNING_TIMEOUT_S = 5.0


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


def build_activation(index: int) -> list[Message]:
    """Set the interface up, without an IPv6 address."""
    # Writing the equivalent sysctl for each interface makes mass creation superlinear.
    ipv6_options = pack_attribute(socket.AF_INET6, pack_attribute(_IFLA_INET6_ADDR_GEN_MODE, b"\1"))
    return [
        build_link_change(index, pack_attribute(IFLA_AF_SPEC, ipv6_options)),
        build_link_change(index, up=True),
    ]


def wait_until_running(netlink: Netlink, index: int) -> None:
    """Block until the kernel has processed the interface's carrier. Before, it drops packets."""
    deadline = time.monotonic() + _RUNNING_TIMEOUT_S
    request = Message(RTM_GETLINK, 0, LINK_HEADER.pack(0, 0, index, 0, 0))
    while (reply := netlink.get(request)) and not LINK_HEADER.unpack_from(reply)[3] & _IFF_RUNNING:
        if time.monotonic() > deadline:
            raise TimeoutError(f"interface {index} has no carrier after {_RUNNING_TIMEOUT_S:g} s")
        time.sleep(0.001)


def build_veth_pair(name: str, peer_name: str, peer_namespace: int) -> Message:
    link = LINK_HEADER.pack(0, 0, 0, 0, 0)
    for attribute in (_IFLA_NUM_TX_QUEUES, _IFLA_NUM_RX_QUEUES):  # The default is one for each CPU.
        link += pack_attribute(attribute, U32.pack(1))
    peer = link + pack_attribute(_IFLA_NET_NS_FD, U32.pack(peer_namespace))
    peer += pack_attribute(IFLA_IFNAME, peer_name.encode() + b"\0")
    link += pack_attribute(IFLA_IFNAME, name.encode() + b"\0")
    kind = pack_attribute(_IFLA_INFO_KIND, b"veth")
    kind += pack_attribute(_IFLA_INFO_DATA, pack_attribute(_VETH_INFO_PEER, peer))
    payload = link + pack_attribute(_IFLA_LINKINFO, kind)
    return Message(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL, payload)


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
    return _has_vxlan_options(_read_attributes(netlink, index), port)


def list_vxlan_devices(netlink: Netlink, port: int, mac: bytes) -> list[str]:
    """Return the name of each interface with `mac` and the options of `create_vxlan_device`."""
    payloads = netlink.dump(RTM_GETLINK, LINK_HEADER.pack(0, 0, 0, 0, 0))
    return [
        os.fsdecode(attributes[IFLA_IFNAME].rstrip(b"\0"))
        for attributes in (parse_attributes(payload, LINK_HEADER.size) for payload in payloads)
        if attributes.get(_IFLA_ADDRESS) == mac and _has_vxlan_options(attributes, port)
    ]


def has_master(netlink: Netlink, index: int) -> bool:
    """Return whether the interface is a port of another one, such as a bridge or a VRF."""
    return _IFLA_MASTER in _read_attributes(netlink, index)


def remove_master(netlink: Netlink, index: int) -> None:
    netlink.execute(build_link_change(index, pack_attribute(_IFLA_MASTER, U32.pack(0))))


def _read_attributes(netlink: Netlink, index: int) -> dict[int, bytes]:
    reply = netlink.get(Message(RTM_GETLINK, 0, LINK_HEADER.pack(0, 0, index, 0, 0))) or b""
    return parse_attributes(reply, LINK_HEADER.size)


def _has_vxlan_options(attributes: dict[int, bytes], port: int) -> bool:
    kind = parse_attributes(attributes.get(_IFLA_LINKINFO, b""))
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
