"""The servers that are on each compute host, or are moving to or from it.

Nova's listings cannot show that alone. They omit the servers of a cell whose database fails, still
with HTTP 200, and a server's host changes only late in a move. Placement has a database of its own,
and has an allocation on the destination from the start of a move, so each of a host's consumers is
compared with the listing.
"""

import asyncio
import dataclasses
import time
import uuid
from collections.abc import Collection

from hitless.orchestrator.driver import Move
from hitless_openstack.nova import Nova, Server
from hitless_openstack.providers import Providers
from hitless_openstack.servers import ServerCache
from hitless_openstack.state import StateStore

CLEANUP_TIMEOUT_S = 60.0  # A source that crashed never releases its allocation.
# Servers that arrive during a listing are fetched one by one. More mean that a cell was omitted.
_MAX_UNLISTED_COUNT = 100
_FETCH_BATCH_SIZE = 10


def get_reservation_id(move: Move) -> str:
    """Return the Placement consumer that reserves the destination of `move`."""
    return str(uuid.uuid5(uuid.NAMESPACE_URL, f"hitless:{move.migration_id}"))


@dataclasses.dataclass
class Occupancy:
    memory_mib: int
    resident: list[Server] = dataclasses.field(default_factory=list)
    arriving: list[Server] = dataclasses.field(default_factory=list)
    # Servers that name another host, while this one is still cleaning up after their migration.
    departing_ids: set[str] = dataclasses.field(default_factory=set)
    # Migrations, unconfirmed resizes and leaked allocations.
    other_consumer_ids: set[str] = dataclasses.field(default_factory=set)


class Occupancies:
    def __init__(self, nova: Nova, store: StateStore, providers: Providers) -> None:
        self._nova = nova
        self._store = store
        self._providers = providers
        self._cache = ServerCache(nova)
        self._cleanup_deadlines: dict[str, float] = {}  # By the UUID of Nova's migration.

    async def load_occupancy(self, host: str) -> Occupancy:
        return (await self.load_occupancies([host]))[host]

    async def load_occupancies(
        self, hosts: Collection[str], *, is_refresh: bool = False
    ) -> dict[str, Occupancy]:
        if len(hosts) == 1:
            servers = await self._cache.list_host_servers(*hosts)
        else:
            servers = await self._cache.list_all_servers(is_refresh=is_refresh)
        listed_ids: dict[str, set[str]] = {host: set() for host in hosts}
        for server in servers.values():
            if server.host in listed_ids:
                listed_ids[server.host].add(server.id)
        reserved = self._store.state.list_moves("reserved")
        reservation_ids = {get_reservation_id(move) for move in reserved}
        providers = await self._providers.load_providers(listed_ids, reservation_ids)
        unlisted_ids = {
            host: provider.consumer_ids - listed_ids[host] - reservation_ids
            for host, provider in providers.items()
        }
        moves = [m for m in self._store.state.list_moves() if m.destination in hosts]
        moving_ids = {move.guest_id for move in moves} - servers.keys()
        # A cached server with no allocation may be deleted and archived.
        unallocated_ids = (listed_ids[h] - providers[h].consumer_ids for h in hosts)
        await self._fetch_servers(
            moving_ids.union(*unlisted_ids.values(), *unallocated_ids), servers
        )
        occupancies = {host: Occupancy(item.memory_mib) for host, item in providers.items()}
        for server in servers.values():
            if server.host in occupancies and server.status != "SOFT_DELETED":
                occupancies[server.host].resident.append(server)
        for move in moves:
            if move.guest_id in servers and servers[move.guest_id].host == move.source:
                occupancies[move.destination].arriving.append(servers[move.guest_id])
        for host, occupancy in occupancies.items():
            for consumer_id in sorted(unlisted_ids[host]):
                _add_consumer(occupancy, host, consumer_id, servers.get(consumer_id))
            await self._add_departures(occupancy, host)
        return occupancies

    async def _fetch_servers(self, server_ids: set[str], servers: dict[str, Server]) -> None:
        """Update `servers`. Unlike a listing, a request for one server fails with its cell."""
        pending, unlisted_ids = sorted(server_ids), []
        for start in range(0, len(pending), _FETCH_BATCH_SIZE):
            batch = pending[start : start + _FETCH_BATCH_SIZE]
            results = await asyncio.gather(*map(self._nova.find_server, batch))
            for server_id, server in zip(batch, results, strict=True):
                if server is None:
                    servers.pop(server_id, None)
                    self._cache.remove_server(server_id)
                    continue
                if server_id not in servers and server.status != "SOFT_DELETED":
                    unlisted_ids.append(server_id)
                servers[server_id] = server
                self._cache.add_server(server)
            if len(unlisted_ids) > _MAX_UNLISTED_COUNT:
                self._cache.invalidate()
                raise ConnectionError(
                    f"Nova's listing lacks more than {_MAX_UNLISTED_COUNT} servers that have"
                    f" allocations, such as {unlisted_ids[0]}: a cell's database is failing"
                )

    async def _add_departures(self, occupancy: Occupancy, host: str) -> None:
        moves = self._store.state.list_moves("running")
        resident_ids = {server.id for server in occupancy.resident}
        occupancy.departing_ids = {m.guest_id for m in moves if m.source == host} - resident_ids
        if not occupancy.other_consumer_ids:
            return
        now = time.monotonic()
        for record in await self._nova.list_migrations(source_compute=host, status="running"):
            if (
                record.uuid in occupancy.other_consumer_ids
                and record.instance_uuid not in resident_ids
                and now < self._cleanup_deadlines.setdefault(record.uuid, now + CLEANUP_TIMEOUT_S)
            ):
                occupancy.departing_ids.add(record.instance_uuid)


def _add_consumer(occupancy: Occupancy, host: str, consumer_id: str, server: Server | None) -> None:
    if server is not None and (server.host == host or server in occupancy.arriving):
        return
    if server is not None and (server.task_state is not None or server.status == "BUILD"):
        occupancy.arriving.append(server)
    else:
        occupancy.other_consumer_ids.add(consumer_id)
