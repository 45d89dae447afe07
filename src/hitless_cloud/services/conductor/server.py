"""Serves agents on a listening socket. Each process of a conductor runs one such server."""

import dataclasses
import gc
import socket
from collections.abc import Callable

from hitless.database.client import Database
from hitless.rpc.peer import Frame, Peer, serve
from hitless.rpc.tasks import TaskSet
from hitless.rpc.tls import create_context
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.dispatch import create_handler
from hitless_cloud.compat.gateway import MembershipGateway
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.services.conductor.closing import ConnectionCounter, close_gradually
from hitless_cloud.services.conductor.handlers import REPORT_METHODS, AgentRequests
from hitless_cloud.services.conductor.heartbeat_pacing import HeartbeatPacer
from hitless_cloud.services.conductor.reachability import extend_reachability
from hitless_cloud.services.config import CloudConfig

# A full collection visits every connection's objects, and stalls all heartbeats meanwhile.
_GC_THRESHOLDS = (20_000, 10, 100)


@dataclasses.dataclass(frozen=True)
class ServerSpec:
    """The node's configuration and the release's formats. A worker receives it pickled."""

    config: CloudConfig
    codec: Codec
    # None for a release whose schema has only a row for each member's heartbeat.
    create_session: Callable[[Database], HeartbeatSession] | None


class AgentServer:
    def __init__(self, spec: ServerSpec, database: Database) -> None:
        gc.set_threshold(*_GC_THRESHOLDS)
        self._spec = spec
        self._database = database
        self._tls_context = create_context(spec.config.tls, server_side=True)
        self._tasks = TaskSet()

    async def start(self, listening_socket: socket.socket, connections: ConnectionCounter) -> None:
        spec, database = self._spec, self._database
        session = spec.create_session(database) if spec.create_session else None
        self._connections = connections
        self._gateway = MembershipGateway(database, session)
        requests = AgentRequests(database, self._tasks, spec.config.network, self._gateway)
        self.handle_request = create_handler(spec.codec, requests.handlers)
        handler = self._gateway.wrap(self.handle_request, REPORT_METHODS)
        self.listener = await serve(
            listening_socket, handler, self._tls_context, self._inspect_frame
        )
        self._pacer = HeartbeatPacer(self.listener)
        self._tasks.spawn(self._pacer.follow_lag())

        def get_queue_delay_s() -> float:
            """A session covers the time of a reconnection."""
            return 0 if session and session.is_effective else self.listener.get_queue_delay_s()

        self._tasks.spawn(extend_reachability(database, get_queue_delay_s))

    async def stop(self) -> None:
        """Close every connection: requests are idempotent, and agents repeat them."""
        await close_gradually(self.listener, self._connections)
        await self._gateway.close()
        await self._tasks.cancel()

    def _inspect_frame(self, peer: Peer, frame: Frame) -> bool:
        if frame.method == "identify" and not self._gateway.is_identified(peer):
            self._connections.increment()
        interval_s = self._pacer.compute_interval_s(has_fixed_timeout=frame.version == 0)
        return self._gateway.accept_heartbeat(peer, frame, interval_s)
