"""The conductor process."""

from collections.abc import Mapping

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.dispatch import create_handler
from hitless_cloud.compat.gateway import MembershipGateway
from hitless_cloud.services.conductor.handlers import AgentRequests
from hitless_cloud.services.service import ControlBase, adopt_listener


class Conductor(ControlBase):
    def __init__(self, context: ServiceContext, codec: Codec) -> None:
        super().__init__(context, codec.newest_version)
        self._codec = codec

    async def prepare(self) -> None:
        await super().prepare()
        self._tls_context = create_context(self.config.tls, server_side=True)

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        requests = AgentRequests(self.database, self.tasks)
        self._gateway = MembershipGateway(self.database)
        handler = self._gateway.wrap(create_handler(self._codec, requests.handlers))
        with adopt_listener(self.context, stored, self.control.conductor_listen) as listener:
            self._listener = await serve(listener, handler, self._tls_context)

    async def stop(self) -> None:
        """Close every connection: requests are idempotent, and agents repeat them."""
        self._listener.close()
        await self._gateway.close()
        await self.tasks.cancel()
