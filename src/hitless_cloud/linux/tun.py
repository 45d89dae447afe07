"""TUN interfaces, which carry bare IPv4 packets, and TAP interfaces."""

import errno
import fcntl
import os
import socket
import struct

from hitless_cloud.linux import links, netlink
from hitless_cloud.linux.netlink import U32, Message, Netlink, pack_attribute

_TUNSETIFF = 0x400454CA
_TUNSETPERSIST = 0x400454CB
_TUNGETIFF = 0x800454D2
_IFF_TUN_NO_PI, _IFF_TAP_NO_PI = 0x1001, 0x1002
_INTERFACE_REQUEST = struct.Struct("=16sH22x")
_TC_H_ROOT = 0xFFFFFFFF
_RTA_OIF = 4


def create_tun(name: str, mtu: int, queue_length: int, device_directory: int) -> int:
    """Create the interface `name`, set it up, and return its non-blocking descriptor.

    `device_directory` is a descriptor of /dev. The interface lives until its last descriptor is
    closed, which blocks for tens of milliseconds.
    """
    descriptor = os.open("net/tun", os.O_RDWR | os.O_NONBLOCK, dir_fd=device_directory)
    fcntl.ioctl(descriptor, _TUNSETIFF, _INTERFACE_REQUEST.pack(name.encode(), _IFF_TUN_NO_PI))
    activate_interface(socket.if_nametoindex(name), mtu, queue_length)
    return descriptor


def create_tap(descriptor: int, name_pattern: str) -> str:
    """Give a new `descriptor` of /dev/net/tun an interface that is down, and return its name."""
    request = _INTERFACE_REQUEST.pack(name_pattern.encode(), _IFF_TAP_NO_PI)
    return fcntl.ioctl(descriptor, _TUNSETIFF, request)[:16].partition(b"\0")[0].decode()


def activate_interface(index: int, mtu: int, queue_length: int) -> None:
    sizes = pack_attribute(netlink.IFLA_MTU, U32.pack(mtu))
    sizes += pack_attribute(netlink.IFLA_TXQLEN, U32.pack(queue_length))
    # The TUN has a queue of its own, so a qdisc would only cost memory.
    qdisc = netlink.TC_HEADER.pack(0, index, 0, _TC_H_ROOT, 0)
    qdisc += pack_attribute(netlink.TCA_KIND, b"noqueue\0")
    with Netlink() as connection:
        connection.execute(
            netlink.build_link_change(index, sizes),
            Message(netlink.RTM_NEWQDISC, netlink.NLM_F_CREATE | netlink.NLM_F_REPLACE, qdisc),
            *links.build_activation(index),
        )


def set_queue_length(index: int, queue_length: int) -> None:
    """The interface drops what it is asked to queue during this call."""
    attribute = pack_attribute(netlink.IFLA_TXQLEN, U32.pack(queue_length))
    with Netlink() as connection:
        connection.execute(netlink.build_link_change(index, attribute))


def bind_to_namespace(descriptor: int) -> None:
    """Let the interface outlive its descriptors. The kernel removes namespaces in batches."""
    fcntl.ioctl(descriptor, _TUNSETPERSIST, 1)


def configure_default_interface(name: str, address: str) -> None:
    """Give `name` the IPv4 `address` and the default route, and set the loopback interface up."""
    index = socket.if_nametoindex(name)
    # The main table, protocol "static", scope "link", type "unicast".
    route = netlink.ROUTE_HEADER.pack(socket.AF_INET, 0, 0, 0, 254, 4, 253, 1, 0)
    route += pack_attribute(_RTA_OIF, U32.pack(index))
    with Netlink() as connection:
        connection.execute(
            netlink.build_link_change(1, up=True),
            netlink.build_address_change(netlink.RTM_NEWADDR, index, address),
            Message(netlink.RTM_NEWROUTE, netlink.NLM_F_CREATE, route),
        )


def read_write_counts() -> dict[str, int]:
    """Return the packets received by each interface of the caller's namespace.

    For a TUN, that is the number of successful writes to its descriptor.
    """
    with open("/proc/thread-self/net/dev", "rb") as file:
        rows = [line.split(maxsplit=3) for line in file.readlines()[2:]]
    return {os.fsdecode(row[0][:-1]): int(row[2]) for row in rows}


def delete_tun(descriptor: int) -> None:
    """Delete the interface of `descriptor`, if it still exists, from the caller's namespace.

    Other copies of the descriptor then close without an RCU grace period.
    """
    try:
        request = fcntl.ioctl(descriptor, _TUNGETIFF, bytes(_INTERFACE_REQUEST.size))
    except OSError as error:
        if error.errno == errno.EBADFD:
            return
        raise
    with Netlink() as connection:
        name = request[:16].rstrip(b"\0").decode()
        (code,) = connection.execute_batch([netlink.build_link_deletion(name)])
    if code not in (0, errno.ENODEV):  # Another holder may have deleted it meanwhile.
        raise OSError(code, f"cannot delete the interface {name}: {os.strerror(code)}")
