"""Network nodes tell each other their route revisions over the tenant network.

A node that hears no conductor cannot tell a partition from an outage of the control plane. A peer
with newer routes proves the partition, and can take the traffic. The forwarding node with the
highest revision is never superseded, so they cannot all withdraw
(journal/design/network-node-health.md).

Hosts tell the network nodes their guests' addresses on the same port. So a node that hears no
conductor still reaches new guests when it has to forward.

A node that is cordoned, but could forward, also announces that it is on standby.
"""

import contextlib
import socket
import struct
import time
from collections.abc import Collection
from typing import NamedTuple

PEER_PORT = 4791
ANNOUNCEMENT_INTERVAL_S = 0.25
# With the hosts' probes, traffic leaves a node well within routes.FIRST_ROUTE_TIMEOUT_S.
MAX_ROUTE_LAG_S = 3.0
ANNOUNCEMENT_LIFETIME_S = 3.0  # Outlasts a restart of the sender.
_FORMAT_VERSION = 1
_GUEST_LIST_VERSION = b"\x81"  # Followed by packed addresses.
_STANDBY_NOTICE = b"\x82"  # A datagram of its own, which earlier bundles ignore.
_MAX_LISTED_GUEST_COUNT = 256  # In one datagram.
_ANNOUNCEMENT = struct.Struct("!Bq?")  # Format version, applied revision, holds health addresses.
_MAX_DATAGRAMS_PER_EXCHANGE = 1024


class _Announcement(NamedTuple):
    revision: int
    is_healthy: bool
    received_at: float


class RevisionExchange:
    def __init__(self, tunnel_address: str) -> None:
        self._address = tunnel_address
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._socket.bind((tunnel_address, PEER_PORT))
        self._announcements: dict[str, _Announcement] = {}
        self._standby_times: dict[str, float] = {}  # By peer, of its last notice.
        self._known_peers: set[str] = set()  # Includes those that have been removed.
        self._silent_peers: Collection[str] = ()
        self._created_at = time.monotonic()
        self._first_unapplied: _Announcement | None = None

    def close(self) -> None:
        self._socket.close()

    def exchange(
        self, addresses: Collection[str], revision: int, *, is_healthy: bool, is_standby: bool
    ) -> dict[str, bytes]:
        """Announce this node's state to the tunnel `addresses`, and read their announcements.

        Returns what each host has sent, for `decode_guest_list`.
        """
        guest_lists: dict[str, bytes] = {}
        peers = set(addresses) - {self._address}
        self._known_peers |= peers
        for address in self._announcements.keys() - peers:  # A removed node is about to withdraw.
            del self._announcements[address]
        strangers = set()
        for address in peers:
            self._send(_ANNOUNCEMENT.pack(_FORMAT_VERSION, revision, is_healthy), address)
            if is_standby:
                self._send(_STANDBY_NOTICE, address)
        if self._first_unapplied and self._first_unapplied.revision <= revision:
            self._first_unapplied = None
        with contextlib.suppress(BlockingIOError):
            for _ in range(_MAX_DATAGRAMS_PER_EXCHANGE):
                content, (address, _) = self._socket.recvfrom(1 + 4 * _MAX_LISTED_GUEST_COUNT)
                if content.startswith(_GUEST_LIST_VERSION) and len(content) % 4 == 1:
                    guest_lists[address] = guest_lists.get(address, b"") + content[1:]
                elif address not in peers:
                    if _decode_announcement(content):
                        strangers.add(address)
                elif content == _STANDBY_NOTICE:
                    self._standby_times[address] = time.monotonic()
                elif announcement := _decode_announcement(content):
                    self._announcements[address] = announcement
                    if announcement.revision > revision:
                        self._first_unapplied = self._first_unapplied or announcement
        for address in strangers:
            # A removed node that hears no conductor learns only here that it must stay withdrawn.
            # No migration waits for it any more, so it counts as outdated before a route changes.
            newest = revision + (address in self._known_peers)
            self._send(
                _ANNOUNCEMENT.pack(_FORMAT_VERSION, newest, is_healthy or is_standby), address
            )
        return guest_lists

    def set_silent_peers(self, silent: Collection[str]) -> None:
        """Pings of the health addresses show a peer's death sooner than its announcements."""
        self._silent_peers = silent

    def is_superseded(self, revision: int, *, is_isolated: bool) -> bool:
        """Return whether a healthy peer is ahead, and `revision` will not catch up at once.

        That is so if this node hears no conductor, or has lagged for MAX_ROUTE_LAG_S.
        """
        now, unapplied = time.monotonic(), self._first_unapplied
        if not unapplied or (now - unapplied.received_at < MAX_ROUTE_LAG_S and not is_isolated):
            return False
        return any(item.revision > revision for item in self._list_healthy_peers())

    def has_healthy_peer(self) -> bool:
        return bool(self._list_healthy_peers())

    def may_have_substitute(self) -> bool:
        """Return whether another node forwards, or will once this one withdraws."""
        oldest_time = time.monotonic() - ANNOUNCEMENT_LIFETIME_S
        is_recent = max([self._created_at, *self._standby_times.values()]) > oldest_time
        return is_recent or self.has_healthy_peer()

    def _send(self, datagram: bytes, address: str) -> None:
        with contextlib.suppress(OSError):  # The peer's copy expires.
            self._socket.sendto(datagram, (address, PEER_PORT))

    def _list_healthy_peers(self) -> list[_Announcement]:
        oldest_time = time.monotonic() - ANNOUNCEMENT_LIFETIME_S
        return [
            item
            for address, item in self._announcements.items()
            if item.is_healthy
            and item.received_at > oldest_time
            and address not in self._silent_peers
        ]


def send_guest_list(source: str, destinations: Collection[str], addresses: Collection[str]) -> None:
    """Send the guests' private `addresses` between the tunnel addresses."""
    packed_addresses = list(map(socket.inet_aton, addresses))
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sender:
        sender.bind((source, 0))
        for start in range(0, len(packed_addresses), _MAX_LISTED_GUEST_COUNT):
            content = b"".join(packed_addresses[start : start + _MAX_LISTED_GUEST_COUNT])
            for destination in destinations:
                with contextlib.suppress(OSError):  # The list is sent again.
                    sender.sendto(_GUEST_LIST_VERSION + content, (destination, PEER_PORT))


def decode_guest_list(content: bytes) -> list[str]:
    return [socket.inet_ntoa(content[start : start + 4]) for start in range(0, len(content), 4)]


def _decode_announcement(content: bytes) -> _Announcement | None:
    if len(content) != _ANNOUNCEMENT.size or content[0] != _FORMAT_VERSION:
        return None
    _, revision, is_healthy = _ANNOUNCEMENT.unpack(content)
    return _Announcement(revision, is_healthy, time.monotonic())
