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

from hitless.linux.links import read_link
from hitless.linux.nftables_netlink import NftablesError
from hitless.linux.routes import DEFAULT_DESTINATION, NextHop, PolicyRule, Routes, RouteTable
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import Peer, RemoteError
from hitless_cloud.compat.codec import Codec
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.local import serve_locally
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
from hitless_cloud.services.network.health import GatewayProber
from hitless_cloud.services.network.layout import FlowLayout, build_host_base
from hitless_cloud.services.network.messages import SOCKET_NAME, ConnectPort, ListPorts, PortList
from hitless_cloud.services.network.names import TABLE_ID
from hitless_cloud.services.network.peers import send_guest_list
from hitless_cloud.services.network.ruleset import TABLE, Ruleset
from hitless_cloud.services.network.saved_ports import load_ports, save_ports
from hitless_cloud.services.network.settings import OVERLAY_RULE, UPLINK_TABLE_ID
from hitless_cloud.services.retry import repeat_forever

_CONNECT_TIMEOUT_S = 2.0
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
        self._server_addresses: set[str] = set()  # See `replies.py`.
        self._port_rulesets: dict[tuple[str, Port, bool], Ruleset] = {}  # From `_build_filter`.
        self._unused_sets: list[str] = []
        self._connected_guest_ids: set[str] = set()
        self._applied_rules_revisions: dict[str, int] = {}
        self._unreported_rules_revisions: dict[str, int] = {}

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self._uplinks = self._read_uplinks()
        if self.revision < 0:
            self.gateways = self.read_applied_view().gateways
        await super().start(stored)
        self.tasks.spawn(repeat_forever(self._probe_gateways))
        self.listener = await serve_locally(
            self,
            stored,
            SOCKET_NAME,
            {ConnectPort: self._connect_port, ListPorts: self._list_ports},
        )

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

    def update_rules(self, generation: Generation) -> bool:
        installed_sets = self.nftables.netlink.list_sets(TABLE_ID)
        self._unused_sets = replies.list_unused_sets(installed_sets, self._ports)
        incoming = {port.address for _, port, _ in self._port_rulesets if port.incoming}
        arrived = [
            key for key, port in self._ports.items() if key in incoming and not port.incoming
        ]
        commands = replies.build_set_commands(installed_sets, self._ports)
        netlink, ports = self.nftables.netlink, self._ports
        marked = {address for address in ports if replies.is_marked_as_server(netlink, address)}
        self._server_addresses = servers = marked | {
            key
            for key, port in ports.items()
            if any(map(replies.covers_ephemeral_port, port.rules))
        }
        commands += replies.build_marker_commands(servers - marked)
        if commands := commands + replies.build_untracked_commands(arrived):
            generation.commit_beside(commands)
        prefix, built = generation.prefix, self._port_rulesets
        keys = [(prefix, port, address in servers) for address, port in ports.items()]
        self._port_rulesets = {key: built.get(key) or self._build_filter(*key) for key in keys}
        ruleset = self.layout.build_filter(prefix, ()).merge(
            *self._port_rulesets.values(), replies.build_host_rules(prefix)
        )
        return generation.update(ruleset, LOAD_TIMEOUT_S)

    def prepare_activation(self, generation: Generation) -> None:
        prefixes = generation.list_other_prefixes()
        if self._ports and replies.is_filter_stateless(self.nftables.netlink, prefixes):
            generation.commit_beside(
                replies.build_reset_commands(self._ports, self._server_addresses)
            )

    def delete_unused_sets(self, generation: Generation, *, reread: bool) -> None:
        if reread:
            installed_sets = self.nftables.netlink.list_sets(TABLE_ID)
            self._unused_sets = replies.list_unused_sets(installed_sets, self._ports)
        for name in list(self._unused_sets):
            with contextlib.suppress(NftablesError):  # Another generation still refers to it.
                generation.commit_beside([f"delete set {TABLE} {name}"])
                self._unused_sets.remove(name)

    async def receive_state(self) -> None:
        state = await self.link.call(WatchPorts(self.revision))
        if state.revision > self.revision:
            self.revision, self._listed_ports = state.revision, state.ports
            self.gateways = state.gateways or self.gateways
            self.converge(rules_changed=self.refresh_view())

    def refresh_view(self) -> bool:
        """An unlisted port stays as long as its guest's interface exists."""
        listed_addresses = {port.address for port in self._listed_ports}
        ports = {
            address: port
            for address, port in self._ports.items()
            if address not in listed_addresses and self._find_guest_interface(address)
        }
        ports |= {port.address: port for port in self._listed_ports if not port.deleted}
        previous_ports, self._ports = self._ports, ports
        return ports != previous_ports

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
        self._connected_guest_ids = {p.guest_id for p in ports if f"{p.address}/32" in routes}
        for port in ports:
            # An incoming port may belong to a new migration, which needs its own report.
            if self._applied_rules_revisions.get(port.guest_id) != port.rules_revision or (
                port.incoming and self.applied_revision != self.revision
            ):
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
        self.converge(rules_changed=False)
        deadline = time.monotonic() + _CONNECT_TIMEOUT_S
        while request.guest_id not in self._connected_guest_ids:
            if not await self.converged.wait(deadline - time.monotonic()):
                message = f"guest {request.guest_id} has no port or no interface on this host"
                raise RemoteError("unavailable", message)
        return Acknowledgement()

    async def _list_ports(self, peer: Peer, request: ListPorts) -> PortList:
        return PortList(tuple(self._connected_guest_ids))
