"""Lists the whole cloud's servers once, and afterwards only those that have changed."""

import asyncio
import datetime

from hitless_openstack.nova import Nova, Server

# A change's time comes from the clock of a conductor, and precedes its commit.
_CHANGE_OVERLAP = datetime.timedelta(seconds=10)


class ServerCache:
    """Only planning reads the cache. Every check of one host lists that host's servers anew."""

    def __init__(self, nova: Nova) -> None:
        self._nova = nova
        self._servers: dict[str, Server] = {}
        self._last_change: datetime.datetime | None = None
        self._lock = asyncio.Lock()

    async def list_all_servers(self, *, is_refresh: bool = False) -> dict[str, Server]:
        """With `is_refresh`, also drop the archived servers, which no listing of changes has."""
        async with self._lock:
            if is_refresh and self._servers:
                for server_id in set(self._servers) - await self._nova.list_server_ids():
                    self.remove_server(server_id)
            filters = {}
            if self._last_change:
                filters["changes-since"] = (self._last_change - _CHANGE_OVERLAP).isoformat()
            # Before the listing, since a server on an early page can change during a later one.
            last_change = await self._nova.find_last_change()
            for server in await self._nova.list_servers(**filters):
                self._servers[server.id] = server
                if server.status == "DELETED":
                    del self._servers[server.id]
            self._last_change = last_change
            return dict(self._servers)

    async def list_host_servers(self, host: str) -> dict[str, Server]:
        servers = {server.id: server for server in await self._nova.list_servers(host=host)}
        self._servers = {
            k: item for k, item in self._servers.items() if item.host != host
        } | servers
        return servers

    def add_server(self, server: Server) -> None:
        self._servers[server.id] = server

    def remove_server(self, server_id: str) -> None:
        self._servers.pop(server_id, None)

    def invalidate(self) -> None:
        self._last_change = None
