"""The network agent of a network node: stateless 1:1 NAT, and a route to each guest's host."""

import asyncio
import contextlib
import errno
import ipaddress
import logging
import random
import socket
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.compat.codec import Codec
from hitless_cloud.linux.links import limit_address_lifetime
from hitless_cloud.linux.netlink import RTM_DELADDR, RTM_NEWADDR, Netlink, build_address_change
from hitless_cloud.linux.routes import DEFAULT_DESTINATION, NextHop, PolicyRule, RouteTable
from hitless_cloud.services.messages import ReportRoutes, Route
from hitless_cloud.services.network.agent import (
    GATEWAY_MAC,
    HOST_MAC,
    NO_VIEW_PROBLEM,
    NetworkAgent,
    UnusableViewError,
    compare_routes,
    synchronize_routes,
)
from hitless_cloud.services.network.generation import ENTRY_CHAIN, Generation
from hitless_cloud.services.network.health import (
    MAX_DETECTION_S,
    LinkProber,
    PathFlusher,
    PeerProber,
)
from hitless_cloud.services.network.icmp import ErrorTranslation
from hitless_cloud.services.network.layout import FlowLayout, build_gateway_base
from hitless_cloud.services.network.peers import (
    ANNOUNCEMENT_INTERVAL_S,
    RevisionExchange,
    decode_guest_list,
)
from hitless_cloud.services.network.ruleset import Ruleset
from hitless_cloud.services.network.settings import (
    GUEST_TABLE_ID,
    OVERLAY_RULE,
    Drift,
    build_interface_sysctls,
)
from hitless_cloud.services.retry import repeat_forever
from hitless_cloud.services.route_pages import fetch_routes

HEALTH_LIFETIME_S = 6
# Twice the time in which a host notices that a health address has appeared or disappeared.
TRAFFIC_SETTLE_S = 2 * MAX_DETECTION_S
ISOLATION_TIMEOUT_S = 2.5  # Without a conductor for this long, the node takes routes from hosts.
_UNLISTED_TIMEOUT_S = 12.0  # Over two of a host's intervals between its lists of guests.
_PROBED_HOST_COUNT = 3  # In each round, beside the peers.
_REQUIRED_KEYS = ("public_interface", "public_health_address", "public_gateway")
_log = logging.getLogger(__name__)


def _is_local_address(address: str) -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((address, 0))
        except OSError:
            return False
    return True


def _write_routes(table: RouteTable, changes: Mapping[str, tuple[NextHop, ...] | None]) -> None:
    """A destination with None is deleted."""
    table.delete([key for key, next_hops in changes.items() if next_hops is None])
    table.replace({key: next_hops for key, next_hops in changes.items() if next_hops is not None})


class GatewayNetworkAgent(NetworkAgent):
    own_mac, peer_mac = GATEWAY_MAC, HOST_MAC
    always_follows_commits = True
    # Reading back the routes blocks their changes. The audit also deletes the predecessor's
    # generation, which must not hold a deleted guest's addresses for 5 s.
    audit_delay_s = 3.0

    def __init__(self, context: ServiceContext, codec: Codec, layout: FlowLayout) -> None:
        super().__init__(context, codec, layout)
        if missing := [key for key in _REQUIRED_KEYS if not getattr(self.config.network, key)]:
            raise ConfigurationError(f"{context.config_path}: [network] lacks {missing}")
        # The frequent changes wait for the RTNL in a thread, so that heartbeats and pings go on.
        self._writer, self._writer_netlink = ThreadPoolExecutor(1), Netlink()
        self._writer_table = RouteTable(
            self._writer_netlink, GUEST_TABLE_ID, self.config.node.tunnel_address
        )
        self.own_netlinks.append(self._writer_netlink)
        self._error_translation = ErrorTranslation(self.nftables, self.config.network)
        self._private_network = ipaddress.IPv4Network(self.config.network.private_network)
        self._floating_network = ipaddress.IPv4Network(self.config.network.floating_network)
        self._floating_addresses: dict[str, str] = {}  # By private address.
        # What the rules have for each address that changed since their update; None for nothing.
        self._previous_floating_addresses: dict[str, str | None] = {}
        self._routes: dict[str, tuple[NextHop, ...]] = {self.config.network.private_network: ()}
        self._routed_overlay_index = self.settings.overlay_index  # The one in `_routes`.
        self._deleted_destinations: set[str] = set()
        self._changed_destinations: set[str] = set()
        self._replaced_routes: dict[str, Route] = {}  # By address, where a host's list prevails.
        # By address, since when only hosts other than the routed one have listed it.
        self._disputed_since: dict[str, float] = {}
        self._listing_hosts: set[str] = set()  # Those that have sent a list of guests.
        self._host_addresses: set[str] = set()  # Tunnel addresses.
        # For each unreported move of a route, its revision and the previous tunnel address.
        self._moves: set[tuple[int, str]] = set()
        self._link_problem = ""  # Why this node cannot forward, whatever its routes.
        self._draining = False
        self._superseded = False  # A peer has routes that this node does not receive.
        self._is_last_resort = False  # No peer forwards, so this node does even if it is draining.
        self._is_provisional = False  # The view is from the kernel, not from a conductor.
        self._announced_draining: bool | None = None
        self._renewal_due = asyncio.Event()
        self._reported_revision = -1
        self._traffic_settled_at = 0.0

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self._peers = RevisionExchange(self.config.node.tunnel_address)
        is_suspect = not _is_local_address(self.config.node.health_address)
        self._peer_prober = PeerProber()
        self._is_last_resort = not is_suspect  # Until a healthy peer is heard.
        self._tunnel_link, self._public_link = (
            LinkProber(Path(self.context.runtime_directory, name), is_suspect=is_suspect)
            for name in ("tunnel-link-answered", "public-link-answered")
        )
        self._link_problem = self._probe_links()
        await super().start(stored)
        self.tasks.spawn(repeat_forever(self._renew_health))
        self.tasks.spawn(repeat_forever(self._check_health))

    async def stop(self) -> None:
        await super().stop()
        await asyncio.to_thread(self._writer.shutdown)  # No write may follow the successor's.
        self._writer_netlink.close()
        for item in self._peers, self._peer_prober, self._tunnel_link, self._public_link:
            item.close()

    def list_policy_rules(self) -> list[PolicyRule]:
        network = self.config.network
        return [
            OVERLAY_RULE,
            PolicyRule(101, GUEST_TABLE_ID, network.public_interface),
            # This node's ICMP errors about a guest's packets return through the upstream router.
            PolicyRule(102, GUEST_TABLE_ID, "lo", destination=network.floating_network),
        ]

    def list_sysctls(self) -> dict[str, int]:
        public = self.config.network.public_interface
        # The upstream router can return this node's ICMP errors to this node.
        return build_interface_sysctls(public) | {f"conf/{public}/accept_local": 1}

    def find_table_drift(self) -> Iterator[Drift]:
        yield from super().find_table_drift()
        yield from self._error_translation.find_drift()

    def build_base(self, prefix: str) -> Ruleset:
        return build_gateway_base(self.config.network, prefix and prefix + ENTRY_CHAIN)

    def update_rules(self, generation: Generation) -> bool:
        def build_ruleset(addresses: Mapping[str, str | None]) -> Ruleset:
            present = {private: floating for private, floating in addresses.items() if floating}
            return self.layout.build_translation(generation.prefix, self.config.network, present)

        if generation.is_loaded:
            changed = {
                key: self._floating_addresses.get(key) for key in self._previous_floating_addresses
            }
            generation.replace_elements(
                build_ruleset(self._previous_floating_addresses), build_ruleset(changed)
            )
        else:
            generation.update(build_ruleset(self._floating_addresses))
        self._previous_floating_addresses = {}
        return True

    async def receive_state(self) -> None:
        state = await fetch_routes(self.link, -1 if self._is_provisional else self.revision)
        self.gateways = state.gateways or self.gateways
        if self._is_provisional and state.revision < self.revision:
            raise UnusableViewError(
                f"revision {state.revision} is older than the installed {self.revision}"
            )
        is_newer = state.revision > self.revision or self._is_provisional
        if not (is_newer or self._replaced_routes):
            return
        while self._replaced_routes:  # The reply has those that have changed.
            self._set_route(self._replaced_routes.popitem()[1])
        if is_newer:
            for route in state.routes:
                previous = self._get_routed_host(route.address)
                if previous and route.tunnel_address not in ("", previous):
                    self._moves.add((state.revision, previous))
                self._set_route(route)
            if self.applied_revision == self.revision >= 0 and not self.failure:
                await self._write_changed_routes()
            self.revision, self._draining = state.revision, state.draining
            self._is_provisional = False
        self.converge(rules_changed=bool(self._previous_floating_addresses))

    def adopt_omitted_guests(self) -> list[str]:
        self._resolve_interfaces()
        installed, omitted = self.guest_table.read(), []
        for destination in installed.keys() - self._routes.keys() - self._deleted_destinations:
            address, _, prefix_length = destination.partition("/")
            for next_hop in installed[destination][:1]:
                if prefix_length == "32" and self._derive_route(
                    address, next_hop.tunnel_destination
                ):
                    omitted.append(address)
        # The view is about to be activated, and only these differences are left to install.
        differences = installed.items() ^ self._routes.items()
        self._changed_destinations = {destination for destination, _ in differences}
        return omitted

    def apply_routes(self, *, reread: bool) -> None:
        if reread:
            self._resolve_interfaces()
            synchronize_routes(self.guest_table, self.guest_table.read(), self._routes)
        else:
            _write_routes(self.guest_table, self._get_route_changes())
        self._changed_destinations = set()
        if self._announced_draining != self._draining or (reread and self._find_health_problems()):
            self._move_traffic()

    def find_route_problems(self) -> list[str]:
        problems = compare_routes(self.guest_table.read(), self._routes)
        problems += [NO_VIEW_PROBLEM] * self._is_provisional
        return [*filter(None, [self._link_problem]), *problems, *self._find_health_problems()]

    async def report_state(self) -> None:
        if (remaining_s := self._traffic_settled_at - time.monotonic()) > 0:
            # The report of a drain permits a reboot, and that of a return permits the next drain.
            await asyncio.sleep(remaining_s)
        elif self._is_provisional or (
            self._draining and len(self.gateways) > 1 and not self._is_replaced()
        ):
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_S)
        elif (revision := self.applied_revision) > self._reported_revision:
            await self._flush_previous_paths(revision)
            await self.link.call(ReportRoutes(revision))
            self._reported_revision = revision
        else:
            await self.converged.wait(60)

    async def _flush_previous_paths(self, revision: int) -> None:
        """The report of `revision` ends a source's forwarding, so its packets must arrive first."""
        if moves := {move for move in self._moves if move[0] <= revision}:
            with contextlib.closing(PathFlusher()) as flusher:
                if silent := await flusher.flush_paths({address for _, address in moves}):
                    _log.warning("packets to %s may be lost: no reply to pings", sorted(silent))
            self._moves -= moves

    def _get_routed_host(self, address: str) -> str:
        """Return the tunnel address to which the guest `address` is routed, or ""."""
        next_hops = self._routes.get(f"{address}/32")
        return next_hops[0].tunnel_destination if next_hops else ""

    def _get_route_changes(self) -> dict[str, tuple[NextHop, ...] | None]:
        return {key: self._routes.get(key) for key in self._changed_destinations}

    async def _write_changed_routes(self) -> None:
        """Leaves to `apply_routes` what fails, or changes again meanwhile."""
        if changes := self._get_route_changes():
            loop = asyncio.get_running_loop()
            with contextlib.suppress(OSError):
                await loop.run_in_executor(self._writer, _write_routes, self._writer_table, changes)
                self._changed_destinations |= changes.keys()
                self._changed_destinations -= {
                    key for key, next_hops in changes.items() if self._routes.get(key) == next_hops
                }

    def _is_replaced(self) -> bool:
        """Return whether another node has taken this draining node's traffic."""
        return self._peers.has_healthy_peer() and not self._is_last_resort

    def _adopt_installed_view(self) -> None:
        """Go on with the predecessor's routes. Since the node may be cordoned, it is on standby."""
        view = self.read_applied_view()
        if view.revision >= 0:
            self.revision, self.gateways = view.revision, view.gateways
            self._is_provisional = self._draining = True
            self.converge(rules_changed=True)

    def _set_route(self, route: Route) -> None:
        destination = f"{route.address}/32"
        previous_address = self._floating_addresses.pop(route.address, None)
        if route.tunnel_address:
            self._floating_addresses[route.address] = route.floating_address
            self._routes[destination] = (self.build_overlay_hop(route.tunnel_address),)
            self._deleted_destinations.discard(destination)
            self._host_addresses.add(route.tunnel_address)
        else:
            self._routes.pop(destination, None)
            self._deleted_destinations.add(destination)
        self._changed_destinations.add(destination)
        if previous_address != self._floating_addresses.get(route.address):
            self._previous_floating_addresses.setdefault(route.address, previous_address)

    def _derive_route(self, address: str, tunnel_address: str) -> bool:
        """Set a route that no conductor has sent. Return False if it can be no guest's."""
        offset = int(ipaddress.IPv4Address(address)) - int(self._private_network[0])
        if not (tunnel_address and 0 <= offset < self._private_network.num_addresses):
            return False
        self._set_route(Route(address, str(self._floating_network[offset]), tunnel_address))
        return True

    def _add_unknown_guests(self, guest_lists: Mapping[str, bytes]) -> None:
        for tunnel_address, content in guest_lists.items():
            for address in decode_guest_list(content):
                self._follow_listed_guest(address, tunnel_address)
        if self._changed_destinations:
            self.converge(rules_changed=True)

    def _restore_conductor_routes(self) -> None:
        """A watch returns an unchanged revision only at its timeout. New guests' routes stay."""
        self._disputed_since.clear()
        if routes := [item for item in self._replaced_routes.values() if item.tunnel_address]:
            for route in routes:
                self._set_route(self._replaced_routes.pop(route.address))
            self.converge(rules_changed=False)

    def _follow_listed_guest(self, address: str, tunnel_address: str) -> None:
        """A route stays while its host lists the guest, as a migration's forwarding source does."""
        routed_host, now = self._get_routed_host(address), time.monotonic()
        replaced = self._replaced_routes.get(address)
        if replaced and replaced.tunnel_address == tunnel_address:
            self._set_route(self._replaced_routes.pop(address))
        elif routed_host != tunnel_address:
            # No migration completes without a node that is not cordoned, so its routes hold.
            is_confirmed = not self._draining and (replaced is None or replaced.tunnel_address)
            if routed_host and (
                is_confirmed
                or routed_host not in self._listing_hosts
                or now < self._disputed_since.setdefault(address, now) + _UNLISTED_TIMEOUT_S
            ):
                return
            route = Route(address, self._floating_addresses.get(address, ""), routed_host)
            if self._derive_route(address, tunnel_address):
                self._replaced_routes.setdefault(address, route)
        self._disputed_since.pop(address, None)

    def _resolve_interfaces(self) -> None:
        """An interface has a new index once it is created again."""
        network = self.config.network
        public_index = socket.if_nametoindex(network.public_interface)
        self._routes[DEFAULT_DESTINATION] = (NextHop(public_index, network.public_gateway),)
        if self._routed_overlay_index != self.settings.overlay_index:
            self._routed_overlay_index = self.settings.overlay_index
            for destination, next_hops in self._routes.items():
                if next_hops and (address := next_hops[0].tunnel_destination):
                    self._routes[destination] = (self.build_overlay_hop(address),)

    def _list_health_addresses(self) -> list[tuple[str, str]]:
        network = self.config.network
        return [
            (network.tunnel_interface, self.config.node.health_address),
            (network.public_interface, network.public_health_address),
        ]

    def _find_health_problems(self) -> list[str]:
        is_healthy = self._is_healthy()
        return [
            f"the health address {address} is {'missing' if is_healthy else 'still'} on {interface}"
            for interface, address in self._list_health_addresses()
            if _is_local_address(address) != is_healthy
        ]

    async def _renew_health(self) -> None:
        await wait_for_event(self._renewal_due, HEALTH_LIFETIME_S / 3)
        self._renewal_due.clear()
        is_healthy = self._is_healthy()
        if not self.failure and (is_healthy or self._find_health_problems()):
            await asyncio.get_running_loop().run_in_executor(
                self._writer, self._write_health_addresses, self._writer_netlink, is_healthy
            )
            if self._is_healthy() != is_healthy:
                self._announce_health()

    async def _check_health(self) -> None:
        await asyncio.sleep(ANNOUNCEMENT_INTERVAL_S)
        is_isolated = self.link.get_heartbeat_age_s() > ISOLATION_TIMEOUT_S
        if is_isolated and self.revision < 0:
            self._adopt_installed_view()
        link_problem = self._probe_links()
        own_address = self.config.node.tunnel_address
        peers = [item for item in self.gateways if item.tunnel_address != own_address]
        silent_peers = self._peer_prober.probe(peers)
        self._peers.set_silent_peers(silent_peers)
        # When the upstream router fails, all nodes must know of each other before any withdraws.
        is_usable = self._can_forward() and not self.failure and self._public_link.missed_count < 2
        # A last resort does not count as healthy, or two would withdraw for each other in turn.
        guest_lists = self._peers.exchange(
            [peer.tunnel_address for peer in peers],
            self.applied_revision,
            is_healthy=is_usable and not self._draining,
            is_standby=is_usable and self._draining,
        )
        self._listing_hosts |= guest_lists.keys() & self._host_addresses
        if self.revision >= 0 and is_isolated:
            self._add_unknown_guests(guest_lists)
        else:
            self._restore_conductor_routes()
        if self.failure:
            return
        was_healthy, previous = self._is_healthy(), (self._superseded, self._link_problem)
        self._superseded = self._peers.is_superseded(self.applied_revision, is_isolated=is_isolated)
        self._link_problem = link_problem
        is_alone = self._is_last_resort or len(silent_peers) == len(peers)
        self._is_last_resort = (
            is_alone and bool(self.gateways) and not self._peers.has_healthy_peer()
        )
        if (self._superseded, link_problem) != previous or self._is_healthy() != was_healthy:
            _log.warning(
                "route revision %d: superseded=%s last_resort=%s %s",
                self.applied_revision,
                self._superseded,
                self._is_last_resort,
                link_problem,
            )
            self._move_traffic()

    def _probe_links(self) -> str:
        """Hosts see only the tunnel link, and the upstream router only the public one."""
        network, hosts = self.config.network, list(self._host_addresses)
        targets = random.sample(hosts, min(len(hosts), _PROBED_HOST_COUNT))
        peers = {item.tunnel_address for item in self.gateways} - {self.config.node.tunnel_address}
        self._tunnel_link.probe(targets and [*targets, *peers])
        self._public_link.probe([network.public_gateway])
        if self._tunnel_link.is_down():
            return f"no host or network node answers pings on {network.tunnel_interface}"
        if self._public_link.is_down() and self._peers.may_have_substitute():
            return f"{network.public_gateway} answers no pings on {network.public_interface}"
        return ""

    def _is_healthy(self) -> bool:
        """Return whether the node must hold its health addresses."""
        return self._can_forward() and (self._is_last_resort or not self._draining)

    def _can_forward(self) -> bool:
        return not (self._superseded or self.link.fenced.is_set() or self._link_problem)

    def _move_traffic(self) -> None:
        was_announced = _is_local_address(self.config.node.health_address)
        self._announce_health()
        if self._draining or not was_announced:
            self._traffic_settled_at = time.monotonic() + TRAFFIC_SETTLE_S

    def _announce_health(self) -> None:
        if self._find_health_problems():
            self._write_health_addresses(self.netlink, self._is_healthy())
        else:  # So a successor's start does not wait for the RTNL.
            self._renewal_due.set()
        self._announced_draining = self._draining

    def _write_health_addresses(self, netlink: Netlink, is_healthy: bool) -> None:
        """The kernel answers the probes, so a restart of this agent moves no traffic.

        The addresses expire unless they are renewed: without its agent a node learns no routes.
        """
        for interface, address in self._list_health_addresses():
            kind = RTM_NEWADDR if is_healthy else RTM_DELADDR
            message = build_address_change(kind, socket.if_nametoindex(interface), address)
            message = limit_address_lifetime(message, HEALTH_LIFETIME_S)
            netlink.execute(message, tolerated_codes=[errno.EADDRNOTAVAIL])
