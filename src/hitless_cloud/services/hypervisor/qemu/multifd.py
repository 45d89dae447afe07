"""The connections of QEMU's parallel migration, which it opens only to a socket address.

A QEMU process has no network, so they end on the loopback interface of its own namespace. The first
is the main channel. Each of the others has a copy process, which encrypts it.
"""

import socket
from pathlib import Path
from typing import NamedTuple

from hitless_cloud.linux import netlink
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.protocol.stream import STALL_TIMEOUT_S

INCOMING_PORT = 4444
FIRST_VERSION_WITH_ZERO_RANGES = 9
_HOST = "127.0.0.1"
_LOOPBACK_INDEX = 1
# QEMU takes buffered bytes as sent when it decides to stop the guest, so they lengthen the pause.
_BUFFER_SIZES = f"4096 {256 << 10} {1 << 20}"


class Multifd(NamedTuple):
    port: int
    channel_count: int  # Without the main channel.
    # Otherwise the main channel names each zero page in 8 bytes, and the destination's one thread
    # allocates it. That thread can then be seconds behind when the guest stops.
    has_zero_ranges: bool = False
    listener: socket.socket | None = None  # The hypervisor's, if QEMU is the source.

    @property
    def uri(self) -> str:
        host = _HOST if self.listener is None else self.listener.getsockname()[0]
        return f"tcp:{host}:{self.port}"


def prepare_loopback(guest: Guest) -> None:
    """Blocks. A replaced QEMU process has another namespace than `guest.network_namespace`."""
    with enter_network_namespace(guest.pidfd), netlink.Netlink() as connection:
        connection.execute(netlink.build_link_change(_LOOPBACK_INDEX, up=True))
        for name in ("tcp_rmem", "tcp_wmem"):
            Path("/proc/sys/net/ipv4", name).write_text(_BUFFER_SIZES)


def connect_channel(guest: Guest) -> socket.socket:
    """Return a connection to a QEMU process that listens on `INCOMING_PORT`. Blocks."""
    with enter_network_namespace(guest.pidfd):
        connection = socket.create_connection((_HOST, INCOMING_PORT), STALL_TIMEOUT_S)
    connection.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
    return connection
