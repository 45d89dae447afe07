"""Follows the cloud's unfinished migrations, and admits reserved ones against link bandwidth.

A migration's end costs work only for its drain, and for those that wait for one of its links.
"""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
from collections.abc import Collection, Iterable, Iterator
from typing import Literal

from msgspec.structs import replace

from hitless.orchestrator.driver import Blocker, Migration, Move
from hitless.orchestrator.model.drain_protocol import DrainContext
from hitless.orchestrator.model.records import MigrationFinished, MigrationStarted
from hitless.orchestrator.planning.drain.bandwidth import Bandwidth
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import (
    MIGRATION_OVERHEAD_S,
    BusyGuests,
    compute_demand,
    describe_busy_guest,
)
from hitless.orchestrator.planning.drain.links import (
    Link,
    Path,
    find_path,
    get_path_rate,
)
from hitless.orchestrator.planning.drain.refusals import MAX_CAUSE_LENGTH
from hitless.orchestrator.planning.drain.speeds import MIN_DELAY_S, SLOW_FACTOR
from hitless.placement.model import Guest, Host

# A migration is cancelled after this multiple of its expected duration, plus the constant, without
# reported progress.
_TIMEOUT_FACTOR = 20
_TIMEOUT_BASE_S = 25.0
# A cancelled migration is overdue after this time without progress, since its end needs both hosts.
_CANCELLATION_TIMEOUT_S = 20.0
# Of its rate, a migration keeps this for forwarded packets from its switchover to its completion.
# That also bounds how many guests depend on forwarding while a network node is silent.
_FORWARDING_RATE_RATIO = 0.25
_MAX_IMMEDIATE_RETRY_COUNT = 2
TransferState = Literal["reserved", "admitted", "running", "cancelling"]


@dataclasses.dataclass
class Transfer:
    move: Move
    guest: Guest
    path: Path
    drained_host: str  # The source; for an eviction, the host that needs the space.
    state: TransferState = "reserved"
    link_mib_per_s: float = 0
    counted_mib_per_s: float = 0  # What `Bandwidth` has of it.
    throttle_ratio: float = 0
    started_time: float | None = None  # Unknown for an adopted migration.
    slow_factor: float = 1  # As in `Speeds.compute_factor`.
    cancellation_cause: str = ""
    copied_mib: float = 0
    has_switched: bool = False
    deadline: float = float("inf")
    cancellation_deadline: float = float("inf")

    def is_overdue(self) -> bool:
        return asyncio.get_running_loop().time() > self.cancellation_deadline


@dataclasses.dataclass
class Drain:
    """A host whose reserved migrations are being started."""

    host: str
    priority: int  # The oldest drain has the lowest, and is admitted first.
    changed: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)
    completed_count: int = 0
    redirected_ids: set[str] = dataclasses.field(default_factory=set)  # Guests, once each.
    has_aborted: bool = False  # A guest lost its reservation since this was last cleared.
    failures: list[Migration] = dataclasses.field(default_factory=list)


class Migrations:
    def __init__(self, context: DrainContext, fleet: Fleet, busy_guests: BusyGuests) -> None:
        self._context = context
        self._fleet = fleet
        self._busy_guests = busy_guests
        self._poll_lock = asyncio.Lock()
        self._by_host: dict[str, dict[str, Transfer]] = {}
        self._bandwidth = Bandwidth()
        self._drains: dict[str, Drain] = {}
        self._drains_by_priority: dict[int, Drain] = {}
        self._priorities = itertools.count()
        self._has_listed_all = False
        self._slow_abort_counts: collections.Counter[str] = collections.Counter()  # By guest.
        self.transfers: dict[str, Transfer] = {}
        self.started: dict[str, Transfer] = {}  # Those that are no longer only reserved.
        self.cancelling: dict[str, Transfer] = {}
        self.guest_counts: collections.Counter[str] = collections.Counter()  # Of all transfers.
        self.backlog_mib: collections.Counter[Link] = collections.Counter()  # Of all transfers.
        self.tracked = asyncio.Event()  # Set when a migration is added.

    def list_transfers(self, drained_host: str) -> list[Transfer]:
        return list(self._by_host.get(drained_host, {}).values())

    @contextlib.contextmanager
    def register_drain(self, host: str) -> Iterator[Drain]:
        drain = Drain(host, next(self._priorities))
        self._drains[host] = self._drains_by_priority[drain.priority] = drain
        try:
            yield drain
        finally:
            del self._drains[host], self._drains_by_priority[drain.priority]
            self._bandwidth.hold_links(drain.priority, ())

    def forget_failures(self) -> None:
        self._slow_abort_counts.clear()
        for drain in self._drains.values():
            drain.failures.clear()

    def track(self, move: Move, drained_host: str) -> Transfer:
        self._forget(move.migration_id)
        source, destination = map(self._fleet.hosts.get, (move.source, move.destination))
        guests = source.guests if source else ()
        guest = next((item for item in guests if item.guest_id == move.guest_id), None)
        path = find_path(source, destination) if source and destination else ()
        transfer = Transfer(move, guest or Guest(move.guest_id, 0), path, drained_host)
        self.transfers[move.migration_id] = transfer
        self._by_host.setdefault(drained_host, {})[move.migration_id] = transfer
        self.guest_counts[move.guest_id] += 1
        for link in path:
            self.backlog_mib[link] += transfer.guest.memory_mib
        self._wake_drain(drained_host)
        self.tracked.set()
        return transfer

    async def refresh_host(self, name: str) -> None:
        self._fleet.update({name: await self._context.driver.get_host(name)})

    async def poll(self, migration_ids: Collection[str] | None = None) -> None:
        """Retire finished migrations, and admit what then fits.

        Without `migration_ids`, and the first time, it reads all and adopts the unknown ones.
        """
        driver = self._context.driver
        async with self._poll_lock:
            if migration_ids is None or not self._has_listed_all:
                known_ids = self.transfers.keys() | self._context.unfinished_migrations.keys()
                migrations = await driver.list_migrations(known_ids)
                self._has_listed_all = True
            else:
                known_ids = {key for key in migration_ids if key in self.transfers}
                migrations = await driver.get_migrations(known_ids) if known_ids else []
            finished = []
            for migration in migrations:
                known_ids.discard(migration.move.migration_id)
                if migration.state in ("completed", "aborted"):
                    self._measure_speed(migration)
                    finished.append(self._add_cause(migration))
                elif migration.move.migration_id not in self.transfers:
                    await self._adopt(migration)
                else:
                    self._measure_speed(migration)
                    self._observe_progress(migration)
            finished += [self._describe_missing(migration_id) for migration_id in sorted(known_ids)]
            for migration in finished:
                self._retire(migration)
            self.admit()
            await asyncio.gather(*map(self._record_outcome, finished))

    async def poll_started(self, drained_host: str = "") -> None:
        """Also reads the reservations of `drained_host`."""
        await self.poll([*self.started, *self._by_host.get(drained_host, ())])

    def admit(self, drained_host: str = "") -> None:
        """Give free bandwidth to `drained_host` and the drains that wait for it, oldest first."""
        self._wake_drain(drained_host)
        while woken := self._bandwidth.woken:
            woken.remove(priority := min(woken))
            if (drain := self._drains_by_priority.get(priority)) and self._admit_drain(drain):
                drain.changed.set()

    async def start(self, transfer: Transfer) -> None:
        context, move = self._context, transfer.move
        await context.wait_until_running()
        await self.refresh_host(move.destination)
        destination = self._fleet.hosts.get(move.destination)
        if destination is None or destination.cordons:
            await self.cancel([transfer])
        if transfer.state != "admitted":
            return
        if move.migration_id not in context.unfinished_migrations:
            await context.record(MigrationStarted(move, transfer.guest.memory_mib))
        await context.driver.start_migration(
            move.migration_id, transfer.link_mib_per_s, transfer.throttle_ratio
        )
        transfer.started_time = asyncio.get_running_loop().time()
        self._mark_running(transfer)

    async def cancel(self, transfers: Iterable[Transfer], cause: str = "") -> None:
        for transfer in transfers:
            if transfer.state != "cancelling":
                transfer.cancellation_cause = cause
                await self._context.driver.cancel_migration(transfer.move.migration_id)
                self._mark_cancelling(transfer)

    def list_overdue_transfers(self) -> list[Transfer]:
        return [transfer for transfer in self.cancelling.values() if transfer.is_overdue()]

    def _wake_drain(self, host: str) -> None:
        if drain := self._drains.get(host):
            self._bandwidth.woken.add(drain.priority)

    def _admit_drain(self, drain: Drain) -> bool:
        bandwidth, priority = self._bandwidth, drain.priority
        transfers = self.list_transfers(drain.host)
        waiting = [item for item in transfers if item.state == "reserved" and item.path]
        is_idle, has_admitted = len(waiting) == len(transfers), False
        # A guest that was busy before goes first, because its quiet period may end.
        waiting.sort(
            key=lambda item: (item.move.guest_id not in self._busy_guests, -item.guest.memory_mib)
        )
        full_sources: set[str] = set()
        starved: tuple[Path, float] | None = None
        for transfer in waiting:
            if (source := transfer.move.source) in full_sources:
                continue
            if not bandwidth.has_spare_rate(transfer.path[0], priority):
                full_sources.add(source)
            elif rate := self.choose_rate(transfer):
                if busy_links := bandwidth.find_busy_links(transfer.path, rate, priority):
                    starved = starved or (busy_links, rate)
                else:
                    transfer.link_mib_per_s, has_admitted = rate, True
                    self._set_state(transfer, "admitted")
        bandwidth.hold_links(
            priority, *(starved if starved and is_idle and not has_admitted else ((), 0))
        )
        return has_admitted

    def _set_state(self, transfer: Transfer, state: TransferState) -> None:
        transfer.state, key = state, transfer.move.migration_id
        if self.transfers.get(key) is transfer:  # It may have ended during a call to the driver.
            self.started[key] = transfer
            if state == "cancelling":
                self.cancelling[key] = transfer
            self._count_rate(transfer)

    def _count_rate(self, transfer: Transfer, *, has_ended: bool = False) -> None:
        mib_per_s = transfer.link_mib_per_s * (
            _FORWARDING_RATE_RATIO if transfer.has_switched else 1
        )
        if has_ended or transfer.is_overdue():
            mib_per_s = 0
        if mib_per_s != transfer.counted_mib_per_s:
            self._bandwidth.add_rate(transfer.path, mib_per_s - transfer.counted_mib_per_s)
            transfer.counted_mib_per_s = mib_per_s

    def choose_rate(self, transfer: Transfer) -> float:
        """Return 0 for a guest that cannot be migrated now."""
        source = self._fleet.hosts.get(transfer.move.source)
        guests = source.guests if source else ()
        guest = next((item for item in guests if item.guest_id == transfer.move.guest_id), None)
        now = asyncio.get_running_loop().time()
        if source is None or guest is None or not guest.running:
            return 0
        if self._busy_guests.find_blocker(guest, source, now):
            return 0
        transfer.throttle_ratio = self._busy_guests.get_throttle_ratio(guest, now)
        rate = get_path_rate(transfer.path)
        demand = compute_demand(guest, rate, transfer.throttle_ratio)
        if not demand.converges:
            return 0
        return rate if guest.guest_id in self._busy_guests else rate * demand.link_share

    def _mark_running(self, transfer: Transfer) -> None:
        copy_s = transfer.guest.memory_mib / (transfer.link_mib_per_s or float("inf"))
        timeout_s = _TIMEOUT_BASE_S + _TIMEOUT_FACTOR * copy_s
        transfer.deadline = asyncio.get_running_loop().time() + timeout_s
        self._set_state(transfer, "running")

    def _mark_cancelling(self, transfer: Transfer) -> None:
        transfer.cancellation_deadline = asyncio.get_running_loop().time() + _CANCELLATION_TIMEOUT_S
        self._set_state(transfer, "cancelling")

    def _observe_progress(self, migration: Migration) -> None:
        transfer = self.transfers[migration.move.migration_id]
        transfer.has_switched = migration.has_switched
        has_progressed = migration.is_waiting or migration.copied_mib > transfer.copied_mib
        if transfer.state == "running" and has_progressed:
            transfer.copied_mib = migration.copied_mib
            self._mark_running(transfer)
        elif transfer.state == "cancelling" and has_progressed:
            transfer.copied_mib = migration.copied_mib
            self._mark_cancelling(transfer)
        else:
            self._count_rate(transfer)

    def _measure_speed(self, migration: Migration) -> None:
        """Compare a running or just finished migration with one at its admitted rate."""
        move, now = migration.move, asyncio.get_running_loop().time()
        transfer = self.started.get(move.migration_id)
        if not transfer or transfer.state != "running" or transfer.started_time is None:
            return
        if migration.is_waiting:
            transfer.started_time = now
        elapsed_s, is_completed = now - transfer.started_time, migration.state == "completed"
        source, destination = map(self._fleet.hosts.get, (move.source, move.destination))
        # Without progress, the driver may not report any, or the migration failed in its set-up.
        has_sample = is_completed or elapsed_s >= MIN_DELAY_S
        if not (source and destination and migration.copied_mib and has_sample):
            return
        speeds, path_mib_per_s = self._fleet.speeds, get_path_rate(transfer.path)
        overhead_s = MIGRATION_OVERHEAD_S + source.migration_overhead_s
        expected_s = overhead_s + migration.copied_mib / transfer.link_mib_per_s
        transfer.slow_factor = speeds.compute_factor(path_mib_per_s, expected_s, elapsed_s)
        if is_completed:
            speeds.add_completion(path_mib_per_s, expected_s, elapsed_s)
        if transfer.slow_factor >= SLOW_FACTOR:
            speeds.add_sample(source, destination, transfer.slow_factor, now)
            if drain := self._drains.get(transfer.drained_host):
                drain.changed.set()
        elif is_completed:
            speeds.add_sample(source, destination, transfer.slow_factor, now)

    def _add_cause(self, migration: Migration) -> Migration:
        transfer, detail = self.transfers.get(migration.move.migration_id), migration.detail
        if transfer and migration.state == "aborted":
            detail = "; ".join(filter(None, (transfer.cancellation_cause, detail)))
        return replace(migration, detail=detail[:MAX_CAUSE_LENGTH])

    async def _adopt(self, migration: Migration) -> None:
        move = migration.move
        for name in (move.source, move.destination):
            await self.refresh_host(name)
        if move.migration_id not in self.transfers:
            transfer = self.track(move, move.source)
            if migration.state == "running":
                transfer.link_mib_per_s = migration.link_mib_per_s
                self._mark_running(transfer)

    def _describe_missing(self, migration_id: str) -> Migration:
        known = (
            self.transfers.get(migration_id) or self._context.unfinished_migrations[migration_id]
        )
        return Migration(known.move, "aborted", reason="cancelled", detail="unknown to the cloud")

    def _retire(self, migration: Migration) -> None:
        if (transfer := self._forget(migration.move.migration_id)) is None:
            return
        now, source = asyncio.get_running_loop().time(), self._fleet.hosts.get(transfer.move.source)
        guest_id = transfer.move.guest_id
        if source and migration.reason == "not_converging":
            self._delay_busy_guest(transfer, source, now)
        elif migration.reason == "not_migratable":
            detail = f"guest {guest_id} on {transfer.move.source}: {migration.detail}"
            self._busy_guests.add_refusal(Blocker("guest_not_migratable", guest_id, detail), now)
        if drain := self._drains.get(transfer.drained_host):
            drain.completed_count += migration.state == "completed"
            drain.has_aborted |= migration.state == "aborted"
            if migration.reason == "failed" or (migration.reason and now > transfer.deadline):
                drain.failures.append(migration)
            drain.changed.set()

    def _delay_busy_guest(self, transfer: Transfer, source: Host, now: float) -> None:
        """After a slow copy, the guest's first retries go to other destinations without a delay."""
        blocker, move = describe_busy_guest(transfer.guest, source), transfer.move
        if transfer.slow_factor >= SLOW_FACTOR:
            self._slow_abort_counts[move.guest_id] += 1
            if self._slow_abort_counts[move.guest_id] <= _MAX_IMMEDIATE_RETRY_COUNT:
                return
            slowness = f"{transfer.slow_factor:.0f} times slower than expected"
            detail = f"{blocker.detail}, but the copy to {move.destination} was {slowness}"
            blocker = replace(blocker, detail=detail)
        self._busy_guests.add_refusal(blocker, now)

    def _forget(self, migration_id: str) -> Transfer | None:
        if transfer := self.transfers.pop(migration_id, None):
            siblings = self._by_host[transfer.drained_host]
            del siblings[migration_id]
            if not siblings:
                del self._by_host[transfer.drained_host]
            self.guest_counts[guest_id := transfer.move.guest_id] -= 1
            if not self.guest_counts[guest_id]:
                del self.guest_counts[guest_id]
            self.started.pop(migration_id, None)
            self.cancelling.pop(migration_id, None)
            self._count_rate(transfer, has_ended=True)
            self._wake_drain(transfer.drained_host)
            for link in transfer.path:
                self.backlog_mib[link] -= transfer.guest.memory_mib
        return transfer

    async def _record_outcome(self, migration: Migration) -> None:
        if migration.move.migration_id in self._context.unfinished_migrations:
            is_completed = migration.state == "completed"
            detail = ": ".join(filter(None, (migration.reason, migration.detail)))
            await self._context.record(
                MigrationFinished(
                    migration.move,
                    "completed" if is_completed else "aborted",
                    migration.copied_mib,
                    detail,
                )
            )
