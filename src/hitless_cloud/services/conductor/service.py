"""The conductor process."""

import asyncio
import gc
from collections.abc import Mapping

import msgspec

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import Listener, serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.dispatch import create_handler
from hitless_cloud.compat.gateway import MembershipGateway
from hitless_cloud.services.checks import PROBE_QUERY, ConductorProbe
from hitless_cloud.services.conductor.handlers import AgentRequests
from hitless_cloud.services.conductor.probing import run_probe
from hitless_cloud.services.service import ControlBase, adopt_listener

# A full collection visits every connection's objects, and stalls all heartbeats meanwhile.
_GC_THRESHOLDS = (20_000, 10, 100)
# The successor needs about 1.5 ms for each member that returns, and a member waits 2.5 s.
IMMEDIATE_CLOSE_COUNT = 640
_CLOSE_BATCH_SIZE = 20
_CLOSE_INTERVAL_S = 0.05
_MAX_CLOSE_BATCH_COUNT = 400  # Ends before the manifest's stop_timeout_s.


async def close_gradually(listener: Listener) -> None:
    """Close connections no faster than the successor accepts them, and serve the rest meanwhile."""
    listener.stop_accepting()
    peers = list(listener.peers)
    batch_size = max(_CLOSE_BATCH_SIZE, 1 + len(peers) // _MAX_CLOSE_BATCH_COUNT)
    for index, peer in enumerate(peers):
        if index >= IMMEDIATE_CLOSE_COUNT and index % batch_size == 0:
            await asyncio.sleep(_CLOSE_INTERVAL_S)
        peer.close()
    listener.close()


class Conductor(ControlBase):
    def __init__(self, context: ServiceContext, codec: Codec) -> None:
        super().__init__(context, codec.newest_version)
        self._codec = codec

    async def prepare(self) -> None:
        await super().prepare()
        gc.set_threshold(*_GC_THRESHOLDS)
        self._tls_context = create_context(self.config.tls, server_side=True)

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        requests = AgentRequests(self.database, self.tasks)
        self._gateway = MembershipGateway(self.database)
        self._handle_request = create_handler(self._codec, requests.handlers)
        handler = self._gateway.wrap(self._handle_request)
        with adopt_listener(self.context, stored, self.control.conductor_listen) as listener:
            self._listener = await serve(
                listener, handler, self._tls_context, self._gateway.accept_heartbeat
            )

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != PROBE_QUERY:
            return await super().answer_query(name, argument)
        if not argument:
            return b""
        probe = msgspec.msgpack.decode(argument, type=ConductorProbe)
        return await run_probe(self._handle_request, self._codec, self.membership.state.cap, probe)

    async def stop(self) -> None:
        """Close every connection: requests are idempotent, and agents repeat them."""
        await close_gradually(self._listener)
        await self._gateway.close()
        await self.tasks.cancel()
