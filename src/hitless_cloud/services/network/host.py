"""The network agent of a host: security rules, routes to its guests, and the uplink.

Everything that a guest sends goes to a network node, even for a neighbour on the same host: during
a migration both hosts have an interface for the guest, and only network nodes know where it runs.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import Peer, RemoteError
from hitless_cloud.compat.codec import Codec
from hitless_cloud.linux.links import read_link
from hitless_cloud.linux.routes import DEFAULT_DESTINATION, NextHop, PolicyRule, Routes, RouteTable
from hitless_cloud.services.hypervisor import messages as hypervisor_messages
from hitless_cloud.services.hypervisor.messages import WatchGuests, get_interface_name
from hitless_cloud.services.local import LocalClient, serve_locally
from hitless_cloud.services.messages import Acknowledgement, Port, ReportPorts, WatchPorts
from hitless_cloud.services.network import replies
from hitless_cloud.services.network.agent import (
    GATEWAY_MAC,
    HOST_MAC,
    LOAD_TIMEOUT_S,
    NetworkAgent,
    compare_routes,
    synchronize_routes,
)
from hitless_cloud.services.network.generation import Generation
from hitless_cloud.services.network.guard import build_recording_commands
from hitless_cloud.services.network.guest_sets import SAVE_INTERVAL_S, GuestSets
from hitless_cloud.services.network.health import GatewayProber, is_isolated
from hitless_cloud.services.network.layout import FlowLayout, build_host_base
from hitless_cloud.services.network.messages import SOCKET_NAME, ConnectPort, ListPorts, PortList
from hitless_cloud.services.network.peers import send_guest_list
from hitless_cloud.services.network.port_queue import PortQueue
from hitless_cloud.services.network.ruleset import Ruleset
from hitless_cloud.services.network.saved_ports import load_ports, save_ports
from hitless_cloud.services.network.settings import OVERLAY_RULE, UPLINK_TABLE_ID
from hitless_cloud.services.retry import repeat_forever

_CONNECT_TIMEOUT_S = 2.0
_ARRIVAL_POLL_INTERVAL_S, _ARRIVAL_TIMEOUT_S = 0.5, 2.0
_GUEST_LIST_INTERVAL_S = 5.0  # While a guest waits for its start, the list follows every probe.
_log = logging.getLogger(__name__)


class HostNetworkAgent(NetworkAgent):
    own_mac, peer_mac = HOST_MAC, GATEWAY_MAC
    audit_delay_s = 1.0

    def __init__(self, context: ServiceContext, codec: Codec, layout: FlowLayout) -> None:
        super().__init__(context, codec, layout)
        tunnel_address = self.config.node.tunnel_address
        self._uplink_table = RouteTable(self.netlink, UPLINK_TABLE_ID, tunnel_address)
        self._uplinks: set[str] = set()
        self._prober = GatewayProber()
        self._guest_list_due_at = 0.0
        self._listed_ports: tuple[Port, ...] = ()
        self._ports: dict[str, Port] = {}  # By address. An unknown guest's ID is empty.
        self._ports_path = Path(context.runtime_directory, "network-ports")
        self._queue = PortQueue()
        self._is_view_pending = False  # It arrived while earlier rules were loading.
        self._sets = GuestSets(self.nftables.netlink, context.runtime_directory)
        self._ports_in_sets: dict[str, Port] | None = None  # None until this agent serves.
        self._hypervisor = LocalClient(self, hypervisor_messages.SOCKET_NAME)
        self._arrived_guest_ids: set[str] = set()  # Listed as incoming, and running here.
        self._view_received = asyncio.Event()
        self._port_rulesets: dict[tuple[str, Port, bool], Ruleset] = {}  # From `_build_filter`.
        self._connected_guest_ids: set[str] = set()
        self._applied_rules_revisions: dict[str, int] = {}
        self._unreported_rules_revisions: dict[str, int] = {}

    async def prepare(self) -> None:
        self.tasks.spawn(repeat_forever(self._detect_arrivals))
        await super().prepare()

    async def register(self, *, sole: bool) -> None:
        """A sole agent starts whatever the answer, so a loaded one need not wait for the commit."""
        if sole and self._loaded.is_set():
            self.begin_sole_registration()
        else:
            await super().register(sole=sole)

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self._uplinks = self._read_uplinks()
        if self.revision < 0:
            self.gateways = self.read_applied_view().gateways
        await super().start(stored)
        self.tasks.spawn(repeat_forever(self._probe_gateways))
        self.tasks.spawn(repeat_forever(self._save_flows))
        self.listener = await serve_locally(
            self,
            stored,
            SOCKET_NAME,
            {ConnectPort: self._connect_port, ListPorts: self._list_ports},
        )
        await self.wait_for_sole_registration()

    async def stop(self) -> None:
        self.listener.close()
        await super().stop()

    def list_policy_rules(self) -> list[PolicyRule]:
        private_network = self.config.network.private_network
        return [OVERLAY_RULE, PolicyRule(101, UPLINK_TABLE_ID, source=private_network)]

    def list_sysctls(self) -> dict[str, int]:
        return {f"conf/{get_interface_name(address)}/forwarding": 1 for address in self._ports}

    def build_base(self, prefix: str) -> Ruleset:
        return build_host_base(self.config.network, prefix and prefix + replies.HOST_ENTRY_CHAIN)

    def build_guard(self, prefix: str) -> list[str]:
        return super().build_guard(prefix) + build_recording_commands(prefix)

    def update_rules(self, generation: Generation) -> bool:
        ports = self._ports
        if self.serving:
            self._apply_port_changes(generation)
        self._sets.create_sets(generation, ports)
        servers = self._sets.server_addresses
        prefix, built = generation.prefix, self._port_rulesets
        keys = [(prefix, port, address in servers) for address, port in ports.items()]
        deadline = time.monotonic() + LOAD_TIMEOUT_S
        for key in keys:
            if key not in built:
                if time.monotonic() > deadline:
                    return False
                built[key] = self._build_filter(*key)
        self._port_rulesets = {key: built[key] for key in keys}
        ruleset = self.layout.build_filter(prefix, ()).merge(
            *self._port_rulesets.values(), replies.build_host_rules(prefix)
        )
        return generation.update(ruleset, LOAD_TIMEOUT_S)

    def prepare_activation(self, generation: Generation) -> None:
        if self._apply_port_changes(generation):
            self._sets.create_sets(generation, self._ports)
        prefixes = generation.list_other_prefixes()
        if self._ports and not replies.is_filter_recording(self.nftables.netlink, prefixes):
            generation.commit_without_audit(replies.build_incomplete_commands(self._ports))

    def delete_unused_sets(self, generation: Generation, *, is_audit: bool) -> None:
        self._sets.delete_unused_sets(generation, self._ports, is_audit=is_audit)

    async def receive_state(self) -> None:
        state = await self.link.call(WatchPorts(self.revision))
        if state.revision > self.revision:
            self.revision, self._listed_ports = state.revision, state.ports
            self.gateways = state.gateways or self.gateways
            self._arrived_guest_ids &= self._list_incoming_ids()
            self._view_received.set()
            self.converge(rules_changed=self.refresh_view())

    def refresh_view(self) -> bool:
        """An unlisted port stays as long as its guest's interface exists."""
        self._is_view_pending = self._generation.active and self._ruleset_outdated
        if self._is_view_pending:  # Otherwise frequent changes would keep any from completing.
            return False
        listed_addresses = {port.address for port in self._listed_ports}
        ports = {
            address: replace(port, incoming=False) if port.incoming else port
            for address, port in self._ports.items()
            if address not in listed_addresses and self._find_guest_interface(address)
        }
        for port in self._listed_ports:
            if not port.deleted:
                has_arrived = port.guest_id in self._arrived_guest_ids
                ports[port.address] = replace(port, incoming=False) if has_arrived else port
        if self._generation.active:
            ports = self._queue.take_batch(self._ports, ports)
        else:
            self._queue.clear()
        previous_ports, self._ports = self._ports, ports
        return ports != previous_ports

    def has_pending_changes(self) -> bool:
        return self._is_view_pending or not self._queue.is_empty

    def adopt_omitted_guests(self) -> list[str]:
        """A guest whose port no predecessor has saved gets no rules: it receives only replies."""
        known = {port.address for port in self._listed_ports} | self._ports.keys()
        routes = self.guest_table.read()
        omitted = [
            address
            for address in (key.removesuffix("/32") for key in routes if key.endswith("/32"))
            if address not in known and self._find_guest_interface(address)
        ]
        if omitted:
            saved = load_ports(self._ports_path, self.read_applied_view().revision) or {}
            self._ports |= {key: saved.get(key) or Port("", key, (), 0) for key in omitted}
        return omitted

    def save_view(self) -> None:
        self._ports_path.unlink(missing_ok=True)  # A failed write must leave no outdated ports.
        super().save_view()
        save_ports(self._ports_path, self.revision, self._ports.values())

    def apply_routes(self, *, reread: bool) -> None:
        # Always read: the kernel removes a route with its interface.
        routes = self._build_guest_routes()
        synchronize_routes(self.guest_table, self.guest_table.read(), routes)
        if reread or not self._uplinks:
            self._set_uplinks(
                self._uplinks or {gateway.tunnel_address for gateway in self.gateways}
            )
        ports = [port for port in self._ports.values() if port.guest_id]
        connected_ids = {p.guest_id for p in ports if f"{p.address}/32" in routes}
        # A guest that this host gave back may have returned unseen, and lost its report meanwhile.
        started_ids, self._connected_guest_ids = (
            connected_ids - self._connected_guest_ids,
            connected_ids,
        )
        # An incoming port may belong to a new migration, which needs its own report.
        incoming_ids = self._list_incoming_ids() if self.applied_revision != self.revision else ()
        due_ids = started_ids.union(incoming_ids)
        for port in ports:
            applied_revision = self._applied_rules_revisions.get(port.guest_id)
            if applied_revision not in (None, port.rules_revision):
                self._sets.save_flows(port)  # No flush may readmit what the report calls closed.
            if applied_revision != port.rules_revision or port.guest_id in due_ids:
                self._unreported_rules_revisions[port.guest_id] = port.rules_revision
        self._applied_rules_revisions = {port.guest_id: port.rules_revision for port in ports}

    def find_route_problems(self) -> list[str]:
        problems = compare_routes(self.guest_table.read(), self._build_guest_routes())
        if not self._uplinks:
            return [*problems, "no network node is known"]
        return problems + compare_routes(self._uplink_table.read(), self._build_uplink_routes())

    async def report_state(self) -> None:
        if not (revisions := self._unreported_rules_revisions):
            await self.converged.wait(60)
            return
        self._unreported_rules_revisions = {}
        try:
            await self.link.call(ReportPorts(revisions))
        except RemoteError:
            self._unreported_rules_revisions = revisions | self._unreported_rules_revisions
            raise

    def _apply_port_changes(self, generation: Generation) -> bool:
        """Adapt the guests' sets to `_ports`. Return whether any were emptied."""
        previous = self._ports_in_sets
        if previous is None:
            previous = load_ports(self._ports_path, self.read_applied_view().revision)
        if previous is None:  # No current record says whose sets they are.
            previous = self._ports
        # Without an interface, a guest that is not migrating here has never run.
        unstarted = [
            address
            for address, port in self._ports.items()
            if generation.active
            and address not in previous
            and not port.incoming
            and read_link(self.netlink, get_interface_name(address)) is None
        ]
        is_emptied = self._sets.apply_changes(generation, previous, self._ports, unstarted)
        arrived = [
            address
            for address, port in self._ports.items()
            if address in previous and previous[address].incoming and not port.incoming
        ]
        if arrived and generation.active:
            generation.commit_without_audit(replies.build_untracked_commands(arrived))
        self._ports_in_sets = dict(self._ports)
        return is_emptied

    def _list_incoming_ids(self) -> set[str]:
        return {port.guest_id for port in self._listed_ports if port.incoming}

    async def _detect_arrivals(self) -> None:
        """A port is listed as incoming until every network node confirms, which can take hours."""
        self._view_received.clear()
        if not self._list_incoming_ids():
            await self._view_received.wait()
            return
        with contextlib.suppress(OSError, RemoteError):  # The hypervisor may be restarting.
            async with asyncio.timeout(_ARRIVAL_TIMEOUT_S):
                listing = await self._hypervisor.call(WatchGuests(-1))
            running_ids = {item.guest_id for item in listing.guests if item.state == "running"}
            if (arrived_ids := running_ids & self._list_incoming_ids()) != self._arrived_guest_ids:
                self._arrived_guest_ids = arrived_ids
                self.converge(rules_changed=self.refresh_view())
        await asyncio.sleep(_ARRIVAL_POLL_INTERVAL_S)

    async def _save_flows(self) -> None:
        await asyncio.sleep(SAVE_INTERVAL_S)
        for address in list(self._sets.server_addresses):
            if port := (self._ports_in_sets or {}).get(address):
                await self._sets.save_flows_throttled(port)

    async def _find_problems(self) -> list[str]:
        problems = [self._describe_isolation()] if await is_isolated(self.gateways) else []
        return problems + await super()._find_problems()

    def _describe_isolation(self) -> str:
        interface = self.config.network.tunnel_interface
        return f"no network node answers the pings of {self.context.node} on {interface}"

    def _build_filter(self, prefix: str, port: Port, is_server: bool) -> Ruleset:
        return self.layout.build_filter(prefix, [port]).merge(
            replies.build_guest_rules(prefix, port, is_server=is_server)
        )

    def _find_guest_interface(self, address: str) -> int | None:
        link = read_link(self.netlink, get_interface_name(address))
        return link.interface_index if link and link.is_up else None

    def _build_guest_routes(self) -> Routes:
        routes: dict[str, tuple[NextHop, ...]] = {self.config.network.private_network: ()}
        for address in self._ports:
            if index := self._find_guest_interface(address):
                routes[f"{address}/32"] = (NextHop(index),)
        return routes

    def _read_uplinks(self) -> set[str]:
        next_hops = self._uplink_table.read().get(DEFAULT_DESTINATION, ())
        return {next_hop.tunnel_destination for next_hop in next_hops}

    def _build_uplink_routes(self) -> Routes:
        return {DEFAULT_DESTINATION: tuple(sorted(map(self.build_overlay_hop, self._uplinks)))}

    def _set_uplinks(self, tunnel_addresses: set[str]) -> None:
        if not tunnel_addresses:
            return
        if self._uplinks and tunnel_addresses != self._uplinks:
            _log.info("guest traffic now leaves through %s", sorted(tunnel_addresses))
        self._uplinks = tunnel_addresses
        table = self._uplink_table
        synchronize_routes(table, table.read(), self._build_uplink_routes())

    async def _probe_gateways(self) -> None:
        await asyncio.sleep(self._prober.get_interval_s())
        uplinks = self._prober.probe(self.gateways, self._uplinks)
        if uplinks != self._uplinks or self.failure:  # After a failure, no audit reaches them.
            self._set_uplinks(uplinks)
        ports = [port for port in self._ports.values() if port.guest_id and not port.incoming]
        is_waiting = any(port.guest_id not in self._connected_guest_ids for port in ports)
        if is_waiting or time.monotonic() >= self._guest_list_due_at:
            self._guest_list_due_at = time.monotonic() + _GUEST_LIST_INTERVAL_S
            send_guest_list(
                self.config.node.tunnel_address,
                [gateway.tunnel_address for gateway in self.gateways],
                [port.address for port in ports],
            )

    async def _connect_port(self, peer: Peer, request: ConnectPort) -> Acknowledgement:
        # While rules load, the audit repeats this. One step for each of hundreds of requests
        # would block the event loop for minutes.
        if not self._is_loading():
            self.converge(rules_changed=False)
        deadline = time.monotonic() + _CONNECT_TIMEOUT_S
        while request.guest_id not in self._connected_guest_ids:
            if not await self.converged.wait(deadline - time.monotonic()):
                message = f"guest {request.guest_id} has no port or no interface on this host"
                raise RemoteError("unavailable", message)
        if request.guest_id in self._list_incoming_ids() and await is_isolated(self.gateways):
            raise RemoteError("unavailable", self._describe_isolation())
        return Acknowledgement()

    async def _list_ports(self, peer: Peer, request: ListPorts) -> PortList:
        return PortList(tuple(self._connected_guest_ids))
