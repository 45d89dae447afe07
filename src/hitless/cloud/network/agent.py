"""What the network agent does on every node: follow the desired state and replace generations.

    prepare   load an inactive generation, compare it, and keep it current
    start     activate it, which is one small transaction
    later     delete the predecessor's generation; compare the kernel's state periodically

The installed rules and routes stay as they are until a view is known to be complete and no older
than the one that they were built from.
"""

import abc
import asyncio
import logging
import os
import random
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from hitless.cloud.checks import FLOWS_QUERY, answer_check
from hitless.cloud.messages import Gateway
from hitless.cloud.network.generation import Generation
from hitless.cloud.network.layout import OVERLAY, VXLAN_PORT, FlowLayout
from hitless.cloud.network.ruleset import TABLE, Ruleset, build_commands
from hitless.cloud.retry import repeat_forever
from hitless.cloud.service import AgentBase
from hitless.compat.codec import Codec
from hitless.linux.files import write_file
from hitless.linux.netlink import Netlink
from hitless.linux.nftables import Nftables, NftablesError
from hitless.linux.routes import (
    NextHop,
    Routes,
    RouteTable,
    ensure_policy_rule,
    ensure_vxlan_device,
    set_permanent_neighbour,
)
from hitless.protocol.configuration import Strict
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.channel import close_descriptors
from hitless.rpc.tasks import Signal, wait_for_event

GUEST_TABLE_ID = 100  # Routes to guests, for packets from the overlay or the public network.
# VXLAN discards frames from the device's own address. A tunnel joins a host and a network node.
HOST_MAC, GATEWAY_MAC = bytes.fromhex("02686c000001"), bytes.fromhex("02686c000002")
AUDIT_INTERVAL_S = 15.0
_SOCKETS_KEY = "netfilter_sockets"
_OVERLAY_NEXT_HOP = "169.254.100.1"  # Resolves to the other role's MAC address.
_OVERLAY_MTU = 1500
# With a realm on its reverse path, a packet to the overlay gets an uncached route. Any route change
# can release a cached one, and the tunnel address with it, in flight (journal/flow-generations.md).
_REALM = 1
_SYSCTLS = {
    "ip_forward": "1",
    "conf/all/rp_filter": "0",  # A reply may pass another network node than its request.
    "conf/all/send_redirects": "0",
    f"conf/{OVERLAY}/rp_filter": "0",
    f"conf/{OVERLAY}/send_redirects": "0",
    "conf/default/rp_filter": "0",
}
_log = logging.getLogger(__name__)


class AppliedView(Strict, frozen=True):
    """Kept in the runtime directory, so that it lasts exactly as long as the kernel's rules."""

    format_version: Literal[1]
    revision: int
    gateways: tuple[Gateway, ...]


class UnusableViewError(OSError):
    """The desired state is missing, stale or incomplete."""


class NetworkAgent(AgentBase, abc.ABC):
    own_mac: bytes
    peer_mac: bytes
    audit_delay_s: float  # Keeps the read-back and the deletion out of maintenance.
    audits_each_change: bool  # Otherwise only while `Generation.needs_audit`.

    def __init__(self, context: ServiceContext, codec: Codec, layout: FlowLayout) -> None:
        super().__init__(context, codec)
        self.layout = layout
        self.netlink = Netlink()
        self.nftables = Nftables()
        self.guest_table = RouteTable(self.netlink, GUEST_TABLE_ID, self.config.node.tunnel_address)
        self.revision = -1
        self.gateways: tuple[Gateway, ...] = ()
        self.serving = False
        self.applied_revision = -1  # What packets see; set only while serving.
        self.failure = ""  # Why the view is not applied.
        self.converged = Signal()
        self._generation = self._create_generation()
        self._ruleset_outdated = True
        self._loaded = asyncio.Event()
        self._audit_due = asyncio.Event()
        self._view_path = Path(context.runtime_directory, "network-view")

    @abc.abstractmethod
    async def receive_state(self) -> None:
        """Wait for one reply of a conductor, and call `converge` if the view changed."""

    @abc.abstractmethod
    async def report_state(self) -> None:
        """Wait for applied state that no conductor knows of, and report it."""

    @abc.abstractmethod
    def configure_role(self) -> None:
        """Add the role's policy rules, fixed routes and shared sets. Idempotent."""

    @abc.abstractmethod
    def build_base(self, entry_chain: str) -> Ruleset: ...

    @abc.abstractmethod
    def update_rules(self, generation: Generation) -> None:
        """Load the view's rules into `generation`, which may be a new one."""

    @abc.abstractmethod
    def find_omitted_routes(self) -> list[str]:
        """Return the installed guest routes that the view neither contains nor marks deleted."""

    @abc.abstractmethod
    def apply_routes(self, *, reread: bool) -> None:
        """Install the desired routes. Without `reread`, assume that nothing else changed them."""

    @abc.abstractmethod
    def find_route_problems(self) -> list[str]: ...

    def refresh_view(self) -> bool:
        """Update what the view derives from the kernel. Return whether the rules must change."""
        return False

    async def prepare(self) -> None:
        self._configure_node()
        self.tasks.spawn(repeat_forever(self.receive_state))
        self.tasks.spawn(repeat_forever(self._audit))
        await asyncio.gather(super().prepare(), wait_for_event(self._loaded, self.conductor_wait_s))

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self.serving = True
        self.converge(rules_changed=False)
        self.tasks.spawn(repeat_forever(self.report_state))
        self.tasks.spawn(self._store_sockets(stored.get(_SOCKETS_KEY)))

    async def stop(self) -> None:
        await self.tasks.cancel()

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != FLOWS_QUERY:
            return await super().answer_query(name, argument)
        return await answer_check(self._find_problems)

    def converge(self, *, rules_changed: bool) -> None:
        """Bring the kernel to the current view. After a failure the audit tries again."""
        self._ruleset_outdated |= rules_changed
        self._apply(audit=False)
        if self.audits_each_change or self.failure or self._generation.needs_audit():
            self._audit_due.set()

    def build_overlay_hop(self, tunnel_address: str) -> NextHop:
        return NextHop(self._overlay_index, _OVERLAY_NEXT_HOP, tunnel_address)

    def read_applied_view(self) -> AppliedView:
        try:
            return msgspec.json.decode(self._view_path.read_bytes(), type=AppliedView)
        except (FileNotFoundError, ValueError):
            return AppliedView(1, -1, ())

    async def _store_sockets(self, previous: StoredEntry | None) -> None:
        """Leave the last close of each netfilter socket to the node agent, which uses a thread.

        After a rule change it waits for an RCU grace period. In this process's exit, that would
        keep the node in maintenance for up to 400 ms (journal/flow-generations.md).
        """
        await asyncio.sleep(self.audit_delay_s)  # Until the predecessor has exited.
        close_descriptors(previous.descriptors if previous else ())
        copies = [os.dup(descriptor) for descriptor in self.nftables.socket_descriptors]
        self.context.descriptors.store(_SOCKETS_KEY, b"", copies)

    def _create_generation(self) -> Generation:
        return Generation(self.nftables, self.context.release, self.build_base)

    def _configure_node(self) -> None:
        """Set up what is the same in every release. This changes nothing beside a predecessor."""
        self.nftables.commit([f"add table {TABLE}"])
        try:
            self.nftables.list_objects(f"chain {TABLE} dispatch")
        except NftablesError:  # Deny before forwarding is enabled, and before any view arrives.
            self.nftables.commit(build_commands(Ruleset(), self.build_base("")))
        self._overlay_index = ensure_vxlan_device(
            self.netlink, OVERLAY, self.own_mac, _OVERLAY_MTU, VXLAN_PORT
        )
        set_permanent_neighbour(self.netlink, self._overlay_index, _OVERLAY_NEXT_HOP, self.peer_mac)
        ensure_policy_rule(self.netlink, 100, GUEST_TABLE_ID, interface=OVERLAY, realm=_REALM)
        self.guest_table.replace({self.config.network.private_network: ()})
        self.configure_role()
        for name, value in _SYSCTLS.items():
            set_sysctl(name, value)

    def _apply(self, *, audit: bool) -> None:
        try:
            self._apply_view(audit=audit)
        except OSError as error:
            if isinstance(error, NftablesError):
                # The damaged generation keeps serving until its replacement is activated.
                self._generation.abandon()
                self._generation = self._create_generation()
                self._ruleset_outdated = True
            if str(error) != self.failure and self.revision >= 0:
                _log.warning("the desired state is not applied: %s", error)
            self.failure = str(error)
        else:
            self.failure = ""
            self.converged.notify()

    def _apply_view(self, *, audit: bool) -> None:
        if self.revision < 0:
            raise UnusableViewError("no conductor has sent the desired state")
        generation = self._generation
        if self.failure and audit:
            self._configure_node()
        if self._ruleset_outdated:
            self.update_rules(generation)
            self._ruleset_outdated = False
        if audit or not self._loaded.is_set():
            generation.verify()
        if not self._loaded.is_set():
            self.guest_table.read()  # The switch then parses only the routes that changed.
            self._loaded.set()
        if not self.serving:
            return
        if not generation.active:
            self._check_view()
            generation.activate()
        if self.applied_revision != self.revision:
            view = AppliedView(1, self.revision, self.gateways)
            write_file(self._view_path, msgspec.json.encode(view), sync=False)
        self.apply_routes(reread=audit)
        self.applied_revision = self.revision
        if audit:
            generation.delete_abandoned()

    def _check_view(self) -> None:
        if self.revision < (installed_revision := self.read_applied_view().revision):
            raise UnusableViewError(
                f"revision {self.revision} is older than the installed {installed_revision}"
            )
        if omitted := self.find_omitted_routes():
            raise UnusableViewError(
                f"revision {self.revision} omits {len(omitted)} installed routes: {omitted[:3]}"
            )

    async def _audit(self) -> None:
        interval_s = AUDIT_INTERVAL_S * random.uniform(0.8, 1)  # So that nodes drift apart.
        if self.failure:
            await asyncio.sleep(0.2)
        elif await wait_for_event(self._audit_due, interval_s):
            await asyncio.sleep(self.audit_delay_s)
        self._audit_due.clear()
        self._ruleset_outdated |= self.refresh_view()
        self._apply(audit=True)

    async def _find_problems(self) -> list[str]:
        if self.failure:
            return [self.failure]
        try:
            self._generation.verify()
        except NftablesError as error:
            return [str(error)]
        return self.find_route_problems()


def set_sysctl(name: str, value: str) -> None:
    """Write /proc/sys/net/ipv4/`name` only if it differs, since a write takes the global RTNL."""
    path = Path("/proc/sys/net/ipv4", name)
    if path.read_text().strip() != value:
        path.write_text(value)


def compare_routes(installed: Routes, desired: Routes) -> list[str]:
    if installed == desired:
        return []
    return [
        f"the route to {destination} is {installed.get(destination)},"
        f" expected {desired.get(destination)}"
        for destination in sorted(installed.keys() | desired.keys())
        if installed.get(destination) != desired.get(destination)
    ]


def synchronize_routes(table: RouteTable, installed: Routes, desired: Routes) -> None:
    table.delete(list(installed.keys() - desired.keys()))
    table.replace({key: hops for key, hops in desired.items() if installed.get(key) != hops})
