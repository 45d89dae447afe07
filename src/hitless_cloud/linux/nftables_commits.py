"""The kernel's notifications of nftables transactions, which name every changed object."""

import select
import socket
from collections.abc import Callable, Collection

from hitless_cloud.linux.netlink import Netlink, parse_attributes, split_messages

_NETLINK_NETFILTER, _NFTABLES_GROUP = 12, 7
_SOL_NETLINK, _ADD_MEMBERSHIP, _DROP_MEMBERSHIP = 270, 1, 2
_NEW_GENERATION = 10 << 8 | 15  # The last datagram of each transaction.
_HEADER_SIZE = 4
_RECEIVE_BYTES = 1 << 16
_SO_RCVBUFFORCE = 33
# Only a limit. It holds the notifications of a successor's load of 500,000 elements.
_QUEUE_BYTES = 1 << 27
_COMMIT_TIMEOUT_MS = 200


class CommitFeed:
    """While it is subscribed, each transaction of the namespace builds a message for each item."""

    def __init__(self, get_commit_count: Callable[[], int]) -> None:
        self._get_commit_count = get_commit_count
        self._netlink = Netlink(_NETLINK_NETFILTER)
        self._netlink.socket.bind((0, 0))
        self._netlink.socket.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _QUEUE_BYTES)
        self._poller = select.poll()
        self._poller.register(self._netlink.socket, select.POLLIN)
        self._is_subscribed = False
        self._last_count = 0  # Of the latest notified transaction, or at the subscription.

    def close(self) -> None:
        self._netlink.close()

    def set_subscribed(self, *, is_subscribed: bool) -> None:
        if is_subscribed != self._is_subscribed:
            option = _ADD_MEMBERSHIP if is_subscribed else _DROP_MEMBERSHIP
            self._netlink.socket.setsockopt(_SOL_NETLINK, option, _NFTABLES_GROUP)
            self._is_subscribed, self._last_count = is_subscribed, self._get_commit_count()

    def rule_out_changes(self, name: bytes, commit_count: int, own_ports: Collection[int]) -> bool:
        """Return True if no other socket's transaction since the previous call contains `name`.

        Without complete evidence up to the kernel's `commit_count`, the result is False.
        """
        if not self._is_subscribed:
            return False
        is_unaffected = True
        while True:
            try:
                datagram = self._netlink.socket.recv(_RECEIVE_BYTES, socket.MSG_DONTWAIT)
            except BlockingIOError:
                # The kernel counts a transaction before it has sent the notifications.
                is_pending = is_unaffected and self._last_count < commit_count
                if not (is_pending and self._poller.poll(_COMMIT_TIMEOUT_MS)):
                    return is_unaffected and self._last_count >= commit_count
            except OSError:  # The queue has overflowed, and drops everything until it is empty.
                is_unaffected = False
            else:
                is_unaffected &= self._read_datagram(datagram, name, own_ports)

    def _read_datagram(self, datagram: bytes, name: bytes, own_ports: Collection[int]) -> bool:
        """Return False if another socket's message has `name`. Most datagrams need no parsing."""
        kind, _, payload, _ = next(split_messages(datagram))
        if kind == _NEW_GENERATION:
            self._last_count = int.from_bytes(parse_attributes(payload, _HEADER_SIZE)[1])
        return name not in datagram or not any(
            name in content and port_id not in own_ports
            for _, _, content, port_id in split_messages(datagram)
        )


def read_port_id(descriptor: int) -> int:
    with socket.fromfd(descriptor, socket.AF_NETLINK, socket.SOCK_RAW) as copy:
        port_id: int = copy.getsockname()[0]
    return port_id
