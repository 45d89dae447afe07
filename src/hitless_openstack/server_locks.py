"""Locks a host's servers while its nova-compute restarts.

A disabled service still gets the actions on its servers. A starting nova-compute takes each task
for an interrupted one: it sets a server that is to be rebuilt to ERROR, even if the request is
still in its queue. Nova refuses a tenant's action on a locked server with HTTP 409.
"""

import asyncio
from typing import Literal

import msgspec

from hitless.database.client import Database
from hitless.drivers.state import DocumentStore
from hitless_openstack.nova import Nova


class _Locks(msgspec.Struct, forbid_unknown_fields=True):
    """A task that is in progress saves its server without the lock's reason, so IDs are kept."""

    format_version: Literal[1]
    server_ids: dict[str, set[str]] = {}  # By the host for whose restart they are locked.


def _build_reason(host: str) -> str:
    return f"hitless is restarting the compute service of {host}; retry in a minute"


class ServerLocks:
    def __init__(self, nova: Nova, database: Database) -> None:
        self._nova = nova
        self._store = DocumentStore(database, "openstack_locks", _Locks(1))

    async def fence(self, epoch: int) -> None:
        await self._store.fence(epoch)

    async def lock_servers(self, host: str, server_ids: set[str]) -> None:
        """A server that is locked already keeps its lock."""
        unlocked_ids = server_ids - (await self._nova.list_lock_reasons(host=host)).keys()
        async with self._store.edit() as state:
            state.server_ids.setdefault(host, set()).update(unlocked_ids)
        reason = _build_reason(host)
        await asyncio.gather(*(self._nova.lock_server(key, reason) for key in unlocked_ids))

    async def unlock_servers(self, host: str) -> None:
        """Also those that have moved, and those that a restored backup does not record."""
        recorded_ids = self._store.state.server_ids.get(host, set())
        own_ids = (
            key
            for key, reason in (await self._nova.list_lock_reasons()).items()
            if reason == _build_reason(host) or (reason is None and key in recorded_ids)
        )
        await asyncio.gather(*map(self._nova.unlock_server, own_ids))
        if host in self._store.state.server_ids:
            async with self._store.edit() as state:
                state.server_ids.pop(host, None)
