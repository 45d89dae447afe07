"""The conductor process."""

import asyncio
from collections.abc import Callable, Mapping

import msgspec

from hitless.database.client import Database
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.services.checks import PROBE_QUERY, ConductorProbe
from hitless_cloud.services.conductor.closing import ConnectionCounter
from hitless_cloud.services.conductor.probing import run_probe
from hitless_cloud.services.conductor.server import AgentServer, ServerSpec
from hitless_cloud.services.conductor.workers import WorkerPool
from hitless_cloud.services.service import ControlBase, adopt_listener


class Conductor(ControlBase):
    def __init__(
        self,
        context: ServiceContext,
        codec: Codec,
        create_session: Callable[[Database], HeartbeatSession] | None = None,
    ) -> None:
        super().__init__(context, codec.newest_version)
        self._codec = codec
        spec = ServerSpec(self.config, codec, create_session)
        self.server = AgentServer(spec, self.database)
        self.workers = WorkerPool(spec, self.database)

    async def prepare(self) -> None:
        await super().prepare()
        await self.workers.prepare()

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        connections = ConnectionCounter.adopt(self.context, stored)
        self._listener = adopt_listener(self.context, stored, self.control.conductor_listen)
        await self.server.start(self._listener, connections)
        self.workers.start(self._listener.fileno(), connections.descriptor)

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != PROBE_QUERY:
            return await super().answer_query(name, argument)
        if not argument:
            return b""
        probe = msgspec.msgpack.decode(argument, type=ConductorProbe)
        handler, cap = self.server.handle_request, self.membership.state.cap
        return await run_probe(handler, self._codec, cap, probe)

    async def stop(self) -> None:
        await asyncio.gather(self.workers.stop(), self.server.stop())
        self._listener.close()
        await self.tasks.cancel()
