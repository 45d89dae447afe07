"""The hosts of a dry run. It has no tenants and no faults, so it accepts every reservation."""

import asyncio
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec.structs import replace

from hitless.orchestrator.driver import Member, Migration, MigrationAhead, Move
from hitless.orchestrator.planning.drain.guests import MIGRATION_OVERHEAD_S
from hitless.orchestrator.planning.drain.links import get_drain_rate
from hitless.placement.convergence import predict_precopy
from hitless.placement.model import Guest, Host

_IDLE_INTERVAL_S = 60.0  # A copy ahead lacks the writes of this long, within the working set.


class ModelCloud:
    """The part of `Driver` that the planner calls. A migration runs at its admitted rate."""

    def __init__(
        self, hosts: Mapping[str, Host], migration_factor: float, copy_ahead_obstacle: str
    ) -> None:
        self._copy_ahead_obstacle = copy_ahead_obstacle
        self._migration_factor = migration_factor
        self._guests = {guest.guest_id: guest for host in hosts.values() for guest in host.guests}
        self._changed_hosts = dict.fromkeys(hosts)
        self._unfinished: dict[str, Migration] = {}
        self._finished: dict[str, Migration] = {}
        self._changed_ids: list[str] = []
        self._changed = asyncio.Event()
        self.hosts = dict(hosts)
        self.migrated_mib = 0

    def update_host(self, name: str, **changes: object) -> None:
        host = self.hosts[name]
        self.hosts[name] = replace(host, revision=host.revision + 1, **changes)
        self._changed_hosts[name] = None

    async def list_members(self, unreachable_only: bool = False) -> list[Member]:
        return []

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        names, self._changed_hosts = self._changed_hosts, {}
        return {name: self.hosts[name] for name in names}

    async def get_host(self, name: str) -> Host | None:
        return self.hosts.get(name)

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        if cordon and self.hosts[cordon].incoming:
            return False
        for move in moves:
            guest, host = self._guests[move.guest_id], self.hosts[move.destination]
            claimed_mib = host.claimed_mib + guest.memory_mib
            self.update_host(host.name, claimed_mib=claimed_mib, incoming=(*host.incoming, guest))
            self._unfinished[move.migration_id] = Migration(move, "reserved")
        if cordon:
            self.update_host(cordon, cordons=(*self.hosts[cordon].cordons, owner))
        return True

    async def exchange_reservations(
        self, released_ids: Collection[str], moves: Sequence[Move]
    ) -> bool:
        for migration_id in released_ids:
            await self.cancel_migration(migration_id)
        return await self.reserve(moves, cordon=None, owner="")

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None:
        migration = self._unfinished.get(migration_id)
        if migration is None or migration.state != "reserved":
            return
        move = migration.move
        self._unfinished[migration_id] = Migration(move, "running", link_mib_per_s=link_mib_per_s)
        guest = self._guests[move.guest_id]
        is_copied = isinstance(migration, MigrationAhead) and migration.is_idle
        copied_mib = _predict_copied_mib(guest, link_mib_per_s, max_throttle_ratio, is_copied)
        self._schedule_copy(move, copied_mib, link_mib_per_s, self._complete_migration)

    async def find_copy_ahead_obstacle(self) -> str:
        return self._copy_ahead_obstacle

    async def copy_ahead(self, migration_id: str, link_mib_per_s: float) -> None:
        if (migration := self._unfinished.get(migration_id)) and migration.state == "reserved":
            move = migration.move
            self._unfinished[migration_id] = MigrationAhead(move, "reserved", 0, link_mib_per_s)
            memory_mib = self._guests[move.guest_id].memory_mib
            self._schedule_copy(move, memory_mib, link_mib_per_s, self._finish_first_round)

    async def cancel_migration(self, migration_id: str) -> None:
        if (migration := self._unfinished.get(migration_id)) and migration.state == "reserved":
            self._release_claim(migration.move.guest_id, migration.move.destination)
            self._finish_migration(Migration(migration.move, "aborted", reason="cancelled"))

    async def list_migrations(self, migration_ids: Collection[str] = ()) -> list[Migration]:
        finished = [self._finished[key] for key in migration_ids if key in self._finished]
        return [*self._unfinished.values(), *sorted(finished, key=lambda item: item.move.guest_id)]

    async def get_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        return [self._unfinished.get(key) or self._finished[key] for key in sorted(migration_ids)]

    async def wait_for_change(self, timeout_s: float) -> Collection[str]:
        """No change is ever missed, so it needs no timeout."""
        await self._changed.wait()
        self._changed.clear()
        changed_ids, self._changed_ids = self._changed_ids, []
        return changed_ids

    def _schedule_copy(
        self, move: Move, mib: float, link_mib_per_s: float, finish_copy: Callable[[Move], None]
    ) -> None:
        source = self.hosts[move.source]
        # The driver's overhead is time in which the whole link idles.
        idle_mib = source.migration_overhead_s * get_drain_rate(source)
        duration_s = MIGRATION_OVERHEAD_S + (mib + idle_mib) / link_mib_per_s
        duration_s *= self._migration_factor
        asyncio.get_running_loop().call_later(duration_s, finish_copy, move)

    def _finish_first_round(self, move: Move) -> None:
        if isinstance(migration := self._unfinished.get(move.migration_id), MigrationAhead):
            self._unfinished[move.migration_id] = replace(migration, is_idle=True)
            self._changed_ids.append(move.migration_id)
            self._changed.set()

    def _complete_migration(self, move: Move) -> None:
        guest, host = self._guests[move.guest_id], self.hosts[move.destination]
        incoming = _exclude_guest(host.incoming, move.guest_id)
        self.update_host(host.name, guests=(*host.guests, guest), incoming=incoming)
        self._release_claim(move.guest_id, move.source)
        self.migrated_mib += guest.memory_mib
        self._finish_migration(Migration(move, "completed"))

    def _release_claim(self, guest_id: str, name: str) -> None:
        host = self.hosts[name]
        self.update_host(
            name,
            claimed_mib=host.claimed_mib - self._guests[guest_id].memory_mib,
            guests=_exclude_guest(host.guests, guest_id),
            incoming=_exclude_guest(host.incoming, guest_id),
        )

    def _finish_migration(self, migration: Migration) -> None:
        del self._unfinished[key := migration.move.migration_id]
        self._finished[key] = migration
        self._changed_ids.append(key)
        self._changed.set()


def _predict_copied_mib(
    guest: Guest, link_mib_per_s: float, throttle_ratio: float, is_copied: bool
) -> float:
    dirty_mib_per_s = (guest.dirty_mib_per_s or 0) * (1 - throttle_ratio)
    working_set_mib = guest.memory_mib if guest.working_set_mib is None else guest.working_set_mib
    first_mib = (
        min(dirty_mib_per_s * _IDLE_INTERVAL_S, working_set_mib) if is_copied else guest.memory_mib
    )
    return predict_precopy(first_mib, dirty_mib_per_s, working_set_mib, link_mib_per_s).copied_mib


def _exclude_guest(guests: tuple[Guest, ...], guest_id: str) -> tuple[Guest, ...]:
    return tuple([guest for guest in guests if guest.guest_id != guest_id])
