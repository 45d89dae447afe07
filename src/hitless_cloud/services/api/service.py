"""The API process."""

import contextlib
import gc
from collections.abc import Mapping, Sequence

from hitless.linux.files import read_secret
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.http_server import HttpServer
from hitless.rpc.tls import create_https_context
from hitless_cloud.services.api import administration, groups, volumes
from hitless_cloud.services.api.application import Application
from hitless_cloud.services.api.draining import DrainMonitor
from hitless_cloud.services.api.operation import ApiOperation
from hitless_cloud.services.api.rows import RowFormat
from hitless_cloud.services.api.servers import Servers
from hitless_cloud.services.service import ControlBase, adopt_listener


class Api(ControlBase):
    def __init__(
        self,
        context: ServiceContext,
        row_formats: Mapping[int, RowFormat],
        features: Sequence[ApiOperation],
    ) -> None:
        super().__init__(context, max(row_formats))
        admin_token = read_secret(self.control.admin_token_file)
        if not admin_token:
            raise ConfigurationError(f"{self.control.admin_token_file}: the token is empty")
        self._servers = Servers(
            row_formats, self.config.network, self.control.storage_addresses, self.history
        )
        self._drain = DrainMonitor(self.database, self.config.node.name)
        operations = [
            *self._servers.list_operations(),
            *volumes.list_operations(self.control.storage_addresses),
            *groups.OPERATIONS,
            *administration.list_operations(self._drain),
            *features,
        ]
        application = Application(
            operations, self.database, self.membership, admin_token, self._drain
        )
        self._access, self._quota = application.access, application.quota
        self._server = HttpServer(application.router, create_https_context(self.config.tls))

    async def prepare(self) -> None:
        await super().prepare()
        self.tasks.spawn(self._access.refresh_tokens())
        await self.membership.state_known.wait()
        with contextlib.suppress(ConnectionError):
            await self.database.warm_up(self.control.database.pool_size)
            await self._servers.warm_up(self.database, self.membership.state.cap)

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        gc.freeze()  # Keeps the imported modules out of full collections, which stall requests.
        self.tasks.spawn(self._drain.follow_cordon())
        self.tasks.spawn(self._quota.follow_usage())
        self._server.start(adopt_listener(self.context, stored, self.control.api_listen))

    async def stop(self) -> None:
        await self._server.stop()
        await self.tasks.cancel()
