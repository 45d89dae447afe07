"""The conductor process."""

import gc
from collections.abc import Mapping

import msgspec

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import Frame, Peer, serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.dispatch import create_handler
from hitless_cloud.compat.gateway import MembershipGateway
from hitless_cloud.services.checks import PROBE_QUERY, ConductorProbe
from hitless_cloud.services.conductor.closing import ConnectionCounter, close_gradually
from hitless_cloud.services.conductor.handlers import AgentRequests
from hitless_cloud.services.conductor.heartbeat_pacing import compute_heartbeat_interval_s
from hitless_cloud.services.conductor.probing import run_probe
from hitless_cloud.services.conductor.reachability import extend_reachability
from hitless_cloud.services.service import ControlBase, adopt_listener

# A full collection visits every connection's objects, and stalls all heartbeats meanwhile.
_GC_THRESHOLDS = (20_000, 10, 100)


class Conductor(ControlBase):
    def __init__(self, context: ServiceContext, codec: Codec) -> None:
        super().__init__(context, codec.newest_version)
        self._codec = codec

    async def prepare(self) -> None:
        await super().prepare()
        gc.set_threshold(*_GC_THRESHOLDS)
        self._tls_context = create_context(self.config.tls, server_side=True)

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        requests = AgentRequests(self.database, self.tasks, self.config.network)
        self._connections = ConnectionCounter(self.context, stored)
        self._gateway = MembershipGateway(self.database)
        self._handle_request = create_handler(self._codec, requests.handlers)
        handler = self._gateway.wrap(self._handle_request)
        with adopt_listener(self.context, stored, self.control.conductor_listen) as listener:
            self._listener = await serve(listener, handler, self._tls_context, self._inspect_frame)
        self.tasks.spawn(extend_reachability(self.database, self._listener.get_queue_delay_s))

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != PROBE_QUERY:
            return await super().answer_query(name, argument)
        if not argument:
            return b""
        probe = msgspec.msgpack.decode(argument, type=ConductorProbe)
        return await run_probe(self._handle_request, self._codec, self.membership.state.cap, probe)

    async def stop(self) -> None:
        """Close every connection: requests are idempotent, and agents repeat them."""
        await close_gradually(self._listener, self._connections)
        await self._gateway.close()
        await self.tasks.cancel()

    def _inspect_frame(self, peer: Peer, frame: Frame) -> bool:
        if frame.method == "identify":
            self._connections.increment()
        interval_s = compute_heartbeat_interval_s(self._listener)
        return self._gateway.accept_heartbeat(peer, frame, interval_s)
