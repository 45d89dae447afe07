"""Runs the probes of the observed nodes, and deletes whatever they have created."""

import asyncio
import contextlib
import functools
import hashlib
import logging
import secrets
import ssl
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NamedTuple

import asyncpg

from hitless.database.client import Database
from hitless.protocol.node_api import StaleEpochError
from hitless.rpc.tasks import TaskSet
from hitless_cloud.driver.probes.api import ApiProber
from hitless_cloud.driver.probes.conductors import probe_conductor
from hitless_cloud.driver.probes.context import OpenChange, ProbeContext
from hitless_cloud.driver.probes.flows import FlowProber
from hitless_cloud.driver.probes.guests import GuestProber
from hitless_cloud.driver.probes.lost_guests import count_lost_guests
from hitless_cloud.driver.probes.placement import probe_anti_affinity
from hitless_cloud.driver.probes.traffic import TrafficProber
from hitless_cloud.services.store import probes

MAX_HOST_COUNT = 16
_MIN_HOST_COUNT = 2  # The other roles are probed through hosts, and one of those may be defective.
_SWEEP_INTERVAL_S = 5.0  # Outlasts a create.
_RETRY_INTERVAL_S = 0.5
_MAX_CLEANUP_INTERVAL_S = 30.0
_NODES_SQL = """
SELECT name, role, agent_address FROM nodes
WHERE NOT removed AND (role <> 'host' OR name = ANY ($1)) ORDER BY array_position($1, name), name"""
# Hosts that are already probed come first, and then those that an upgrade reaches last.
_SPARE_HOSTS_SQL = f"""
SELECT name FROM nodes JOIN node_state USING (name)
WHERE role = 'host' AND NOT removed AND cordons = '{{}}' AND name <> ALL ($1)
  AND NOT EXISTS (SELECT FROM member_status WHERE node = name AND NOT reachable)
ORDER BY name = ANY ($2) DESC, name DESC LIMIT {_MIN_HOST_COUNT}"""
_GUESTS_SQL = "SELECT id::text FROM guests WHERE tenant = $1 AND NOT deleted"
_HOST_GUESTS_SQL = "SELECT id::text FROM guests WHERE tenant = $1 AND $2 IN (host, spare_host)"
_log = logging.getLogger(__name__)


class _ProbedNode(NamedTuple):
    name: str
    role: str
    agent_address: str


async def _restart_after_errors(run_probes: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            await run_probes()
        except StaleEpochError:
            return
        except ConnectionError:
            pass
        except Exception:  # A defective release can make any statement fail.
            _log.exception("a probe failed, and is restarted")
        await asyncio.sleep(_RETRY_INTERVAL_S)


class ProbeSession:
    def __init__(
        self,
        context: ProbeContext,
        tls_context: ssl.SSLContext,
        api_port: int,
        memory_sizes_mib: Sequence[int],
    ) -> None:
        self.context = context
        self._api_port = api_port
        self._token = secrets.token_urlsafe(32)
        self._api = ApiProber(context, tls_context, self._token)
        self._traffic = TrafficProber(context)
        self._flows = FlowProber(context, self._traffic)
        self.guests = GuestProber(context, self._api, self._traffic, self._flows, memory_sizes_mib)
        self._tasks_by_node: dict[str, TaskSet] = {}
        self._tasks = TaskSet()

    async def start(self) -> None:
        async with self.context.open_change() as connection:
            await probes.delete_guests(connection, None)
            await probes.create_tenant(connection, hashlib.sha256(self._token.encode()).digest())
        traffic = self._traffic
        flows = self._flows.probe_forever
        for run in (traffic.send_forever, traffic.settle_forever, flows, self._sweep_guests):
            self._tasks.spawn_isolated(_restart_after_errors(run))

    async def stop(self) -> None:
        await asyncio.gather(*(t.cancel() for t in (self._tasks, *self._tasks_by_node.values())))

    async def select_nodes(self, names: Sequence[str], excluded: Collection[str]) -> None:
        """Probe the first hosts in `names`, and every node of the other roles."""
        rows = await self.context.database.fetch(_NODES_SQL, list(names))
        nodes = [_ProbedNode(*row) for row in rows if row["name"] not in excluded]
        hosts = [node.name for node in nodes if node.role == "host"][:MAX_HOST_COUNT]
        if len(hosts) < _MIN_HOST_COUNT:
            arguments = [*hosts, *excluded], list(self._tasks_by_node)
            rows = await self.context.database.fetch(_SPARE_HOSTS_SQL, *arguments)
            hosts = [*hosts, *(row["name"] for row in rows)][:_MIN_HOST_COUNT]
        self._traffic.gateways = [node.name for node in nodes if node.role == "network"]
        self._api.addresses = {
            node.name: f"{node.agent_address.rpartition(':')[0]}:{self._api_port}"
            for node in nodes
            if node.role == "control"
        }
        for name in self._tasks_by_node.keys() - {*hosts, *self._api.addresses}:
            self._tasks_by_node.pop(name).request_cancellation()
        for name in hosts:
            guests, losses = self.guests, functools.partial(count_lost_guests, self.context)
            self._start_probes(name, guests.keep_resident, guests.repeat_lifecycles, losses)
        for name in self._api.addresses:
            conductor = functools.partial(probe_conductor, self.context)
            scheduler = functools.partial(probe_anti_affinity, self.context, self._api)
            self._start_probes(name, self._api.probe_replica, conductor, scheduler)

    async def release_node(self, name: str) -> None:
        self._api.addresses.pop(name, None)
        if tasks := self._tasks_by_node.pop(name, None):
            await tasks.cancel()

    def _start_probes(self, name: str, *functions: Callable[[str], Awaitable[None]]) -> None:
        if name not in self._tasks_by_node:
            tasks = self._tasks_by_node[name] = TaskSet()
            for function in functions:
                tasks.spawn_isolated(_restart_after_errors(functools.partial(function, name)))

    async def _sweep_guests(self) -> None:
        """Delete the guests that no probe has used during a whole interval."""
        previous_ids: set[str] = set()
        while True:
            rows = await self.context.database.fetch(_GUESTS_SQL, probes.PROBE_TENANT)
            unused_ids = {row[0] for row in rows} - self._api.server_ids
            if expired_ids := unused_ids & previous_ids:
                async with self.context.open_change() as connection:
                    await probes.delete_guests(connection, expired_ids)
            previous_ids = unused_ids
            await asyncio.sleep(_SWEEP_INTERVAL_S)


async def delete_host_guests(database: Database, open_change: OpenChange, host: str) -> bool:
    """Begin to delete the probe guests of `host`. Return whether none is left."""
    if rows := await database.fetch(_HOST_GUESTS_SQL, probes.PROBE_TENANT, host):
        async with open_change() as connection:
            await probes.delete_guests(connection, [row[0] for row in rows])
    return not rows


async def delete_probe_tenant(database: Database, open_change: OpenChange) -> None:
    """Return once nothing of any session is left, which waits for every host that has a guest."""
    started_at = time.monotonic()
    while True:
        with contextlib.suppress(ConnectionError, asyncpg.ForeignKeyViolationError):
            if not await database.fetch("SELECT FROM tenants WHERE name = $1", probes.PROBE_TENANT):
                return
            async with open_change() as connection:
                await probes.delete_guests(connection, None)
            async with open_change() as connection:
                if await probes.delete_tenant(connection):
                    return
        elapsed_s = time.monotonic() - started_at
        await asyncio.sleep(min(0.1 + elapsed_s / 4, _MAX_CLEANUP_INTERVAL_S))
