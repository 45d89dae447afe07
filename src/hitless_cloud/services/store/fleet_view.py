"""A scheduler's cache of the hosts, from which it proposes placements without a lock."""

import collections
import random
import time
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import asyncpg
import msgspec
from msgspec.structs import replace

from hitless.database.client import Connection, Database
from hitless.placement import rules
from hitless.placement.model import Guest, Host
from hitless_cloud.services.limits import MAX_GUESTS_PER_HOST
from hitless_cloud.services.store import ledger
from hitless_cloud.services.store.host_revisions import PAGE_SIZE, HostRevisions
from hitless_cloud.services.store.placement_index import PlacementIndex

SLOW_START_S = 5.0  # A host with a longer start gets only the guests that fit nowhere else.
SLOW_HOST_TIMEOUT_S = 60.0  # Outlasts that start, so that its guest is placed on another host.
# Keeps the share of a CPU constant that checks of many hosts take: 1 s between two at 4,000 hosts.
_CHECK_INTERVAL_S_PER_HOST = 0.00025
_SAMPLED_HOST_COUNT = 100

STARTING_GUESTS_SQL = """
SELECT id, host FROM guests WHERE state = 'starting' AND unrouted_since IS NULL AND NOT deleted"""

_GUEST_COUNTS_SQL = """
SELECT host, json_object_agg(tenant, count) FROM (
    SELECT host, tenant, count(*) FROM guests
    WHERE host = ANY ($1) AND state <> 'exited' AND NOT deleted GROUP BY 1, 2
) counts GROUP BY host"""


class PendingGuest(NamedTuple):
    key: int
    tenant: str
    requested_host: str | None
    guest: Guest


class FleetView:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._host_revisions = HostRevisions(database)
        self._index = PlacementIndex()  # Its hosts list no guests.
        self._revisions: dict[str, int] = {}  # -1 for a host with a proposal, to load it again.
        self._guest_counts: dict[str, dict[str, int]] = {}  # By host and tenant.
        self._unresponsive_hosts: set[str] = set()
        self._next_recheck_time = self._next_scan_time = 0.0
        self._start_times: dict[tuple[object, str], float] = {}  # By guest ID and host.
        self._slow_until: dict[str, float] = {}  # By host.

    def record_starting_guests(self, rows: Iterable[asyncpg.Record]) -> None:
        """Takes the rows of `STARTING_GUESTS_SQL`."""
        now, keys = time.monotonic(), [(row[0], row[1]) for row in rows]
        self._start_times = {key: self._start_times.get(key, now) for key in keys}
        for (_, host), since in self._start_times.items():
            if now - since >= SLOW_START_S:
                self._slow_until[host] = now + SLOW_HOST_TIMEOUT_S

    async def refresh_hosts(self) -> None:
        """Load the hosts that have changed."""
        changed, removed = await self._host_revisions.list_changes(self._revisions)
        for name in removed:
            self._index.remove_host(name)
            self._unresponsive_hosts.discard(name)
            del self._revisions[name], self._guest_counts[name]
        for start in range(0, len(changed), PAGE_SIZE):
            async with self._database.transaction() as connection:
                await self._load_hosts(connection, changed[start : start + PAGE_SIZE])

    async def propose_hosts(
        self, connection: Connection, pending: Sequence[PendingGuest]
    ) -> dict[Guest, str]:
        """A guest that fits nowhere stays pending, and does not hold up those behind it."""
        if self._unresponsive_hosts and time.monotonic() >= self._next_recheck_time:
            self._next_recheck_time = _compute_next_check_time(self._unresponsive_hosts)
            self._unresponsive_hosts -= {
                *await ledger.list_responsive_hosts(connection, self._unresponsive_hosts)
            }
        groups = await ledger.load_capacity(connection, [item.guest for item in pending], ())
        occupants = collections.defaultdict(list)  # The hosts of each group.
        for host in groups.hosts.values():
            for group_id in {guest.group_id for guest in (*host.guests, *host.incoming)}:
                occupants[group_id].append(host)
        proposals = {}
        unplaceable: set[tuple[object, ...]] = set()  # Claims only reduce the capacity.
        for _, tenant, requested_host, guest in pending:
            is_probe = guest.pool.startswith(ledger.PROBE_POOL_PREFIX)
            if is_probe and (requested := self._index.hosts.get(requested_host or "")):
                guest = replace(guest, pool=requested.pool, memory_mib=0)
            demand = (tenant, guest.memory_mib, guest.pool, guest.group_id, requested_host)
            if demand in unplaceable:
                continue
            occupied = rules.find_occupied_domains(guest, occupants[guest.group_id])
            if name := self._select_host(guest, tenant, requested_host, occupied):
                proposals[guest] = name
                claimed_host = self._claim_host(name, guest, tenant)
                if guest.group_id:
                    occupants[guest.group_id].append(claimed_host)
            else:
                unplaceable.add(demand)
        return proposals

    async def find_unresponsive_hosts(self, connection: Connection, names: set[str]) -> set[str]:
        """Check the hosts `names`. Later proposals avoid the unresponsive ones."""
        if not names:
            return set()
        unresponsive = names.difference(await ledger.list_responsive_hosts(connection, names))
        self._unresponsive_hosts |= unresponsive
        if unresponsive and time.monotonic() >= self._next_scan_time:  # A whole rack may be down.
            self._next_scan_time = _compute_next_check_time(self._revisions)
            self._unresponsive_hosts = set(self._revisions).difference(
                await ledger.list_responsive_hosts(connection)
            )
        return unresponsive

    async def sample_responsive_hosts(self, connection: Connection) -> list[str]:
        names = random.sample(list(self._revisions), min(len(self._revisions), _SAMPLED_HOST_COUNT))
        return await ledger.list_responsive_hosts(connection, names)

    async def _load_hosts(self, connection: Connection, names: list[str]) -> None:
        # The revisions are read first, so a change between these statements is loaded again.
        capacity = await ledger.load_capacity(connection, (), names)
        counts = {row[0]: row[1] for row in await connection.fetch(_GUEST_COUNTS_SQL, names)}
        for host in capacity.hosts.values():
            self._index.put_host(host, capacity.free_slots[host.name])
            self._revisions[host.name] = host.revision
            self._guest_counts[host.name] = msgspec.json.decode(counts.get(host.name, "{}"))

    def _select_host(
        self, guest: Guest, tenant: str, requested_host: str | None, occupied: Collection[str]
    ) -> str | None:
        if requested_host:
            is_allowed = self._index.can_take_guest(requested_host, guest, occupied)
            return requested_host if is_allowed else None
        now = time.monotonic()

        def is_open(name: str) -> bool:
            has_quota = self._guest_counts[name].get(tenant, 0) < MAX_GUESTS_PER_HOST
            return has_quota and name not in self._unresponsive_hosts

        return self._index.find_best_host(
            guest, occupied, lambda name: is_open(name) and now >= self._slow_until.get(name, 0)
        ) or self._index.find_best_host(guest, occupied, is_open)

    def _claim_host(self, name: str, guest: Guest, tenant: str) -> Host:
        host = ledger.add_claim(self._index.hosts[name], guest)
        self._index.put_host(host, self._index.free_slots[name] - ledger.needs_slot(guest))
        self._revisions[name] = -1
        counts = self._guest_counts[name]
        counts[tenant] = counts.get(tenant, 0) + 1
        return host


def _compute_next_check_time(hosts: Collection[str]) -> float:
    return time.monotonic() + len(hosts) * _CHECK_INTERVAL_S_PER_HOST
