"""Answers the requests of `cloud.messages`. The certificate's name selects the node's data."""

import functools
import ipaddress
import typing
import weakref

from hitless.database.client import Database
from hitless.rpc.peer import Peer, RemoteError
from hitless.rpc.tasks import TaskSet
from hitless_cloud.compat.connection import MEMBERSHIP_TIMEOUT_S
from hitless_cloud.compat.dispatch import RequestHandlers
from hitless_cloud.compat.gateway import REQUEST_QUEUE_TIMEOUT_S, MembershipGateway
from hitless_cloud.services import messages
from hitless_cloud.services.conductor.revisions import RevisionTracker
from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.messages import Acknowledgement, HostState, PortState, RouteState
from hitless_cloud.services.store import desired_state, unlisted_guests, unverified_volumes
from hitless_cloud.services.store.reports import Report, ReportRecorder, Sender, UnregisteredError
from hitless_cloud.services.store.transactions import GUESTS_KEY_SUFFIX, ROUTES_KEY

REPORT_METHODS = [item.__name__ for item in typing.get_args(Report)]


def _authorize_node(peer: Peer, role: str) -> str:
    if peer.identity is None or peer.identity.role != role:
        raise RemoteError("refused", f"this request needs the role {role}, not {peer.identity}")
    return peer.identity.name


class AgentRequests:
    def __init__(
        self, database: Database, tasks: TaskSet, network: NetworkConfig, gateway: MembershipGateway
    ) -> None:
        self._gateway = gateway
        self._database = database
        self._network = network
        self._tracker = RevisionTracker(database, network.private_network)
        gateway.on_newer_epoch = self._tracker.request_epoch_check
        self._states = desired_state.StateReader(database)
        self._reports = ReportRecorder(database, tasks)
        self._sent_ports = weakref.WeakKeyDictionary[Peer, PortState]()
        tasks.spawn(self._tracker.follow_revisions())
        self.handlers: RequestHandlers = {
            messages.WatchHost: self._watch_host,
            messages.WatchPorts: self._watch_ports,
            messages.WatchRoutes: self._watch_routes,
            messages.ReportGuests: self._accept_report,
            messages.ReportPorts: self._accept_report,
            messages.ReportRoutes: self._accept_report,
        }

    async def _watch_host(self, peer: Peer, request: messages.WatchHost) -> HostState:
        host = _authorize_node(peer, "host")

        async def load_state() -> HostState:
            return await desired_state.load_host_state(self._states, host)

        state = await self._tracker.watch_state(
            host, request.after_revision, load_state, GUESTS_KEY_SUFFIX
        )
        return state or HostState(request.after_revision, ())

    async def _watch_ports(self, peer: Peer, request: messages.WatchPorts) -> PortState:
        host = _authorize_node(peer, "host")

        async def load_state() -> PortState:
            sent = self._sent_ports.get(peer)
            known_ports = sent.ports if sent else ()
            state = await desired_state.load_port_state(self._states, host, known_ports)
            self._sent_ports[peer] = state
            if sent and sent.revision == request.after_revision:
                return await desired_state.omit_enforced_ports(self._database, host, state, sent)
            return state

        state = await self._tracker.watch_state(host, request.after_revision, load_state)
        return state or PortState(request.after_revision, (), ())

    async def _watch_routes(self, peer: Peer, request: messages.WatchRoutes) -> RouteState:
        node, revision = _authorize_node(peer, "network"), request.after_revision
        if request.after_address:
            try:
                address = str(ipaddress.IPv4Address(request.after_address))
            except ValueError as error:
                raise RemoteError("refused", f"invalid after_address: {error}") from None
            return await desired_state.load_route_page(self._database, revision, address)

        async def load_state() -> RouteState:
            return await desired_state.load_route_state(
                self._database, node, revision, accepts_pages=request.accepts_pages
            )

        state = await self._tracker.watch_state(ROUTES_KEY, revision, load_state)
        return state or await load_state()  # It lists the gateways at any revision.

    async def _accept_report(self, peer: Peer, report: Report) -> Acknowledgement:
        """Reports that arrive during a commit share the next transaction."""
        role = "network" if isinstance(report, messages.ReportRoutes) else "host"
        node, incarnation = _authorize_node(peer, role), self._gateway.get_sender(peer)
        confirm_request = functools.partial(peer.confirm_request, MEMBERSHIP_TIMEOUT_S)
        try:
            if isinstance(report, messages.ReportGuests) and (
                report.unlisted_guests or report.volume_usage or report.unlisted_copy
            ):
                await self._gateway.require_registration(node, incarnation or "")
                async with self._database.admit_request(REQUEST_QUEUE_TIMEOUT_S):
                    await self._record_unlisted(node, report)
            sender = Sender(node, incarnation)
            await self._reports.record_report(sender, report, confirm_request)
        except UnregisteredError as error:
            # This also has the member's next heartbeat tell it to register again.
            await self._gateway.require_registration(node, incarnation or "")
            raise RemoteError("unregistered", str(error)) from None
        except ValueError as error:
            raise RemoteError("refused", f"invalid {type(report).__name__}: {error}") from None
        return Acknowledgement()

    async def _record_unlisted(self, host: str, report: messages.ReportGuests) -> None:
        """Record what `host` has although its desired state does not list it."""
        database = self._database
        for guest in report.unlisted_guests:
            await unlisted_guests.adopt_guest(database, self._network, host, guest)
        if report.volume_usage:
            await unverified_volumes.record_volume_usage(database, host, report.volume_usage)
        if (copy := report.unlisted_copy) and (
            phase := await unlisted_guests.fetch_final_phase(database, host, copy.migration_id)
        ):
            code = messages.ABORTED_CODE if phase == "aborted" else messages.COMPLETED_CODE
            raise RemoteError(code, f"{copy.migration_id!r} is {phase}")
