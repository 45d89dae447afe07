"""Limits the journal's format to what the other running servers can read."""

import asyncio
import contextlib
import math
from typing import NoReturn

from hitless.database.client import Database
from hitless.orchestrator.model.state import JournalState
from hitless.server.storage import directory

_CHECK_INTERVAL_S = 2.0
_CONNECT_TIMEOUT_S = 3.0
_RESTART_TIMEOUT_S = 60.0  # A server that is silent for longer may be retired.


class OlderServers:
    def __init__(self, database: Database, name: str, url: str) -> None:
        self._database = database
        self._name, self._url = name, url
        self._seen_times_s: dict[str, float] = {}  # By name.
        self._format_version: int | None = None
        self._is_checked = asyncio.Event()

    async def run(self, state: JournalState) -> NoReturn:
        """A standby runs it too, so that a takeover needs no request for it."""
        state.standby_format_version = self._format_version
        while True:
            with contextlib.suppress(ConnectionError):
                if not self._is_checked.is_set():  # No election waits for a silent server's probe.
                    servers = await directory.list_older_servers(self._database)
                    versions = (server.format_version for server in servers.values())
                    self._format_version = min(versions, default=None)
                    state.standby_format_version = self._format_version
                    self._is_checked.set()
                self._format_version = await self.find_format_version()
                state.standby_format_version = self._format_version
            await asyncio.sleep(_CHECK_INTERVAL_S if self._is_checked.is_set() else 0.1)

    async def wait_for_first_check(self) -> None:
        await self._is_checked.wait()

    async def find_format_version(self) -> int | None:
        """Return the newest one that all of them read, or None without any older server."""
        servers, loop = (
            await directory.list_older_servers(self._database),
            asyncio.get_running_loop(),
        )
        if servers.pop(self._name, None):  # A restore has replaced the directory.
            await directory.publish_url(self._database, self._name, self._url)

        async def probe_server(name: str) -> None:
            with contextlib.suppress(OSError, ValueError):
                await directory.probe_port(servers[name].url, _CONNECT_TIMEOUT_S)
                self._seen_times_s[name] = loop.time()

        await asyncio.gather(*map(probe_server, servers))
        versions = (
            server.format_version
            for name, server in servers.items()
            if loop.time() - self._seen_times_s.get(name, -math.inf) < _RESTART_TIMEOUT_S
        )
        return min(versions, default=None)
