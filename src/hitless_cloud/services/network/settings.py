"""The kernel state that forwarding needs beside generations and routes, and notices of changes.

Each `find_*` method only reads, and yields what differs. A caller that repairs each difference
before it takes the next one ends with all settings in effect.
"""

import asyncio
import errno
import functools
import os
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from hitless_cloud.linux import links
from hitless_cloud.linux.netlink import (
    LINK_HEADER,
    ROUTE_HEADER,
    RTM_DELNEIGH,
    RTM_DELROUTE,
    RTM_NEWADDR,
    RTM_NEWLINK,
    RTM_NEWNEIGH,
    RTM_NEWROUTE,
    Message,
    Netlink,
    build_link_deletion,
)
from hitless_cloud.linux.routes import PolicyRule, add_policy_rule, list_policy_rules
from hitless_cloud.services.network.layout import OVERLAY, VXLAN_PORT

GUEST_TABLE_ID = 100  # Routes to guests, for packets from the overlay or the public network.
UPLINK_TABLE_ID = 101  # On a host, the default route of guests.
OVERLAY_NEXT_HOP = "169.254.100.1"  # Resolves to the other role's MAC address.
# With a realm on its reverse path, a packet to the overlay gets an uncached route. Any route change
# can release a cached one, and the tunnel address with it, in flight
# (journal/design/flow-generations.md).
OVERLAY_RULE = PolicyRule(100, GUEST_TABLE_ID, OVERLAY, realm=1)
_OVERLAY_MTU = 1500
_TABLE_IDS = (GUEST_TABLE_ID, UPLINK_TABLE_ID)
_RULE_PRIORITIES = range(100, 103)
# RTNLGRP_LINK, _NEIGH, _IPV4_IFADDR, _IPV4_ROUTE, _IPV4_RULE and _IPV4_NETCONF.
_NOTIFICATION_GROUPS = (1, 3, 5, 7, 8, 24)


class Drift(NamedTuple):
    problem: str
    repair: Callable[[], object]


class NodeSettings:
    def __init__(self, netlink: Netlink, own_mac: bytes, peer_mac: bytes) -> None:
        self.overlay_index = 0  # Of the device whose immutable options are known to be right.
        self._netlink = netlink
        self._own_mac = own_mac
        self._peer_mac = peer_mac
        self.is_master_unknown = True  # Reading it takes the RTNL, so a notification sets this.
        if self._read_overlay():  # Takes the RTNL now, instead of during the switch.
            self.is_master_unknown = links.has_master(netlink, self.overlay_index)

    def find_overlay_drift(self) -> Iterator[Drift]:
        if self._read_overlay() is None:
            yield Drift(f"the VXLAN device {OVERLAY} is missing", self._create_overlay)
        if (link := self._read_overlay()) is None:
            return
        netlink, index = self._netlink, link.interface_index
        self.is_master_unknown = self.is_master_unknown and links.has_master(netlink, index)
        if self.is_master_unknown:
            problem = f"{OVERLAY} is a port of another interface"
            yield Drift(problem, lambda: links.remove_master(netlink, index))
        if link != (expected := links.Link(index, True, _OVERLAY_MTU, self._own_mac)):
            yield Drift(
                f"{OVERLAY} is {link}, expected {expected}",
                lambda: links.configure_link(netlink, index, self._own_mac, _OVERLAY_MTU),
            )
        if links.list_permanent_neighbours(netlink, index).get(OVERLAY_NEXT_HOP) != self._peer_mac:
            yield Drift(
                f"{OVERLAY} lacks the neighbour {OVERLAY_NEXT_HOP} at {self._peer_mac.hex(':')}",
                lambda: links.set_permanent_neighbour(
                    netlink, index, OVERLAY_NEXT_HOP, self._peer_mac
                ),
            )

    def find_rule_drift(self, desired: Collection[PolicyRule]) -> Iterator[Drift]:
        installed = list_policy_rules(self._netlink)
        missing = [rule for rule in desired if rule not in installed]
        for rule in missing:
            problem = f"{rule} is missing"
            if rule._replace(realm=0) in installed:
                problem = f"policy rule {rule.priority} has no realm, so route changes can drop"
                problem += " packets; the kernel needs CONFIG_IP_ROUTE_CLASSID"
            yield Drift(problem, functools.partial(add_policy_rule, self._netlink, rule))
        if missing:
            return  # Another rule may be in use in its place. The addition causes a further pass.
        # An earlier build's rules differ only in their protocol, and it adds them again.
        tolerated = {rule._replace(protocol=0) for rule in desired}
        for rule, deletion in installed.items():
            is_owned = rule.table_id in _TABLE_IDS or rule.priority in _RULE_PRIORITIES
            if is_owned and rule._replace(protocol=0) not in tolerated:
                delete_rule = functools.partial(self._netlink.execute, deletion)
                yield Drift(f"{rule} is not expected", delete_rule)

    def _read_overlay(self) -> links.Link | None:
        link = links.read_link(self._netlink, OVERLAY)
        if link is not None and link.interface_index != self.overlay_index:
            if not links.is_vxlan_device(self._netlink, link.interface_index, VXLAN_PORT):
                return None
            self.overlay_index = link.interface_index
        return link

    def _create_overlay(self) -> None:
        renamed = links.list_vxlan_devices(self._netlink, VXLAN_PORT, self._own_mac)
        deletions = map(build_link_deletion, (OVERLAY, *renamed))
        self._netlink.execute(*deletions, tolerated_codes=[errno.ENODEV])
        links.create_vxlan_device(self._netlink, OVERLAY, VXLAN_PORT)


def build_interface_sysctls(*names: str) -> dict[str, int]:
    """A reply may pass another network node than its request, so no reverse path is checked."""
    values = {"forwarding": 1, "rp_filter": 0, "send_redirects": 0}
    return {f"conf/{name}/{key}": value for name in names for key, value in values.items()}


def find_sysctl_drift(desired: Mapping[str, int]) -> Iterator[Drift]:
    """`desired` has paths under /proc/sys/net/ipv4. A write takes the global RTNL."""
    for name, value in desired.items():
        path = f"/proc/sys/net/ipv4/{name}"
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except FileNotFoundError:  # Its interface does not exist.
            continue
        try:
            installed = int(os.read(descriptor, 16))
        finally:
            os.close(descriptor)
        if installed != value:
            write_value = functools.partial(Path(path).write_text, str(value))
            yield Drift(f"{path} is {installed}, expected {value}", write_value)


class ChangeMonitor:
    """Sets `changed` when the kernel reports a change that may affect a setting or a route."""

    def __init__(
        self, settings: NodeSettings, own_netlinks: Collection[Netlink], changed: asyncio.Event
    ):
        self._settings = settings
        self._own_sockets = [netlink.socket for netlink in own_netlinks]
        self._changed = changed
        self._netlink = Netlink()
        self._netlink.socket.bind((0, sum(1 << group - 1 for group in _NOTIFICATION_GROUPS)))
        asyncio.get_running_loop().add_reader(self._netlink.socket, self._receive_notifications)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._netlink.socket)
        self._netlink.close()

    def _receive_notifications(self) -> None:
        try:
            messages = self._netlink.receive_pending()
        except OSError:  # The queue overflowed.
            self._settings.is_master_unknown = True
            self._changed.set()
            return
        if any(map(self._is_about_overlay, messages)):
            self._settings.is_master_unknown = True
        if any(map(self._is_relevant, messages)):
            self._changed.set()

    def _is_about_overlay(self, message: Message) -> bool:
        is_link = message.kind == RTM_NEWLINK
        return (
            is_link and LINK_HEADER.unpack_from(message.payload)[2] == self._settings.overlay_index
        )

    def _is_relevant(self, message: Message) -> bool:
        is_foreign = all(message.port_id != item.getsockname()[0] for item in self._own_sockets)
        if message.kind in (RTM_NEWROUTE, RTM_DELROUTE):
            is_own_table = ROUTE_HEADER.unpack_from(message.payload)[4] in _TABLE_IDS
            return is_own_table and is_foreign
        if message.kind in (RTM_NEWNEIGH, RTM_DELNEIGH):
            index: int = links.NEIGHBOUR_HEADER.unpack_from(message.payload)[1]
            return index == self._settings.overlay_index
        return message.kind != RTM_NEWADDR or is_foreign
