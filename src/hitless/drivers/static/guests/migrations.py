"""Reserves, starts and follows migrations.

The state "running" is saved before the start command, which therefore runs at most once. The
observe command only tells whether a migration still runs. Its outcome is where the guest is listed.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Sequence
from typing import Any

from msgspec.structs import asdict, replace

from hitless.drivers.static.config import GuestCommands
from hitless.drivers.static.guests.audit import GuestAudit
from hitless.drivers.static.guests.commands import (
    CommandError,
    CommandKilledError,
    CommandRunner,
    Observation,
)
from hitless.drivers.static.guests.hosts import Hosts
from hitless.drivers.static.guests.state import GuestState, GuestStore, MigrationRecord
from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    DestinationRefusal,
    LostMigration,
    Migration,
    Move,
    ReservationRefusedError,
)
from hitless.placement.model import Host
from hitless.placement.rules import find_occupied_domains, find_refusal, get_free_mib
from hitless.rpc.tasks import run_concurrently

_RETAINED_COUNT = 200  # Of finished migrations.
_SLOW_COMMAND_TIMEOUT_S = 1.0  # After this, one migration's command no longer delays the others.
_MAX_DETAIL_LENGTH = 500
_STALL_TIMEOUT_S = 25.0  # After this, a copy that has begun and makes no progress is a blocker.


class Migrations:
    def __init__(
        self,
        store: GuestStore,
        hosts: Hosts,
        audit: GuestAudit,
        runner: CommandRunner,
        list_names: Callable[[], Collection[str]],
    ) -> None:
        self._store = store
        self._hosts = hosts
        self._audit = audit
        self._runner = runner
        self._list_names = list_names
        # The following are by the ID of a running migration, and are not worth a write.
        self._copied_mib: dict[str, float] = {}
        self._progress_times: dict[str, float] = {}
        self._failures: dict[str, str] = {}
        self._start_deadlines: dict[str, float] = {}
        self._persistent_flags: dict[str, bool] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def reserve(self, moves: Sequence[Move], cordon: str | None) -> bool:
        """Raises BlockedError if the guests of a source are unknown, or one of them runs twice."""
        sources = {move.source for move in moves} | ({cordon} if cordon else set())
        names = filter(self._hosts.has_guests, sorted(sources))
        await run_concurrently(*map(self._hosts.load_listing, names))
        await self._hosts.update_listings({move.destination for move in moves}, is_urgent=True)
        await self._hosts.update_listings(self._list_names())  # For the anti-affinity rule.
        if blockers := await self._audit.find_duplicates({move.guest_id for move in moves}):
            raise BlockedError(*blockers)
        await self._confirm_racks(moves)
        if not (moves or self._store.state.list_unfinished()):
            return True
        async with self._store.edit() as state:
            hosts = self._hosts.describe_hosts(self._list_names())
            new_moves = [move for move in moves if move.migration_id not in state.migrations]
            records = _claim_destinations(state, hosts, new_moves)
            if records is None or (cordon in hosts and hosts[cordon].incoming):
                return False
            state.migrations |= records
        return True

    async def _confirm_racks(self, moves: Sequence[Move]) -> None:
        """A guest that must be alone in its rack enters only one whose guests are all known now."""
        hosts = self._hosts.describe_hosts(self._list_names())
        racks = {
            guest.guest_id: destination.rack
            for move in moves
            if (source := hosts.get(move.source)) and (destination := hosts.get(move.destination))
            if source.rack != destination.rack
            for guest in source.guests
            if guest.guest_id == move.guest_id and guest.group_id and guest.group_scope == "rack"
        }
        names = [name for name, host in hosts.items() if host.rack in racks.values()]
        unknown = {hosts[name].rack: name for name in await self._hosts.confirm_listings(names)}
        if refusals := [
            DestinationRefusal(
                guest_id,
                frozenset(name for name in names if hosts[name].rack == rack),
                f"its group may have a guest on {unknown[rack]}, which has no listing",
            )
            for guest_id, rack in racks.items()
            if rack in unknown
        ]:
            raise ReservationRefusedError(*refusals)

    async def start(self, migration_id: str, link_mib_per_s: float, throttle_ratio: float) -> None:
        is_absent = await self._is_guest_absent(migration_id)
        async with self._store.edit() as state:
            record = state.migrations.get(migration_id)
            if record is None or record.migration.state != "reserved":
                return
            if is_absent:  # Once the migration has started, that would count as a loss.
                detail = "the guest has left its source or stopped"
                _finish(state, migration_id, state="aborted", reason="cancelled", detail=detail)
                return
            migration = replace(record.migration, state="running", link_mib_per_s=link_mib_per_s)
            record = replace(record, migration=migration, max_throttle_ratio=throttle_ratio)
            state.migrations[migration_id] = record
        if listing := self._hosts.get_listings().get(migration.move.source):
            for guest in listing.guests:
                if guest.id == migration.move.guest_id and guest.persistent is not None:
                    self._persistent_flags[migration_id] = guest.persistent
        task = self._tasks[migration_id] = self._hosts.tasks.spawn_isolated(self._run_start(record))
        await asyncio.shield(task)

    async def _is_guest_absent(self, migration_id: str) -> bool:
        record = self._store.state.migrations.get(migration_id)
        if record is None or record.migration.state != "reserved":
            return False
        move = record.migration.move
        await self._hosts.update_listings([move.source], is_urgent=True)
        listing = self._hosts.get_listings().get(move.source)
        return listing is not None and not listing.has_guest(move.guest_id)

    async def cancel(self, migration_id: str) -> None:
        async with self._store.edit() as state:
            if (record := state.migrations.get(migration_id)) is None or record.is_finished:
                return
            state.migrations[migration_id] = replace(record, is_cancelled=True)
            if record.migration.state == "reserved":
                _finish(state, migration_id, state="aborted", reason="cancelled")
        await self._follow_migrations([migration_id])

    async def abandon(self, is_selected: Callable[[Migration], bool]) -> None:
        """End the selected migrations without any command."""
        if any(is_selected(record.migration) for record in self._store.state.list_unfinished()):
            async with self._store.edit() as state:
                for record in state.list_unfinished():
                    if is_selected(record.migration):
                        key = record.migration.move.migration_id
                        _finish(state, key, state="aborted", reason="cancelled")

    async def list_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        await self._follow_migrations(list((await self._store.get_confirmed_state()).migrations))
        return [
            self._describe_finished(record.migration)
            if record.is_finished
            else replace(
                record.migration,
                copied_mib=self._copied_mib.get(key, 0),
                is_waiting=key in self._tasks
                and not (record.is_start_over or key in self._copied_mib),
            )
            for key, record in self._store.state.migrations.items()
            if key in migration_ids or not record.is_finished
        ]

    def _describe_finished(self, migration: Migration) -> Migration:
        is_lost = migration.move.migration_id in self._store.extension.state.lost_migration_ids
        is_lost &= migration.state == "aborted"
        return LostMigration(**asdict(migration)) if is_lost else migration

    def list_blockers(self) -> list[Blocker]:
        moves = (record.migration.move for record in self._store.state.list_unfinished())
        return [
            Blocker("member_unreachable", move.source, f"the migration of {move.guest_id}: {cause}")
            for move in moves
            if (cause := self._failures.get(move.migration_id))
        ]

    async def _run_start(self, record: MigrationRecord) -> None:
        """A failed command may still have started the migration, so that one is observed too."""
        key, detail, is_over = record.migration.move.migration_id, "", True
        try:
            await self._runner.run(self._get_commands(), "start", _build_request(record))
        except CommandError as error:
            detail, is_over = str(error), not isinstance(error, CommandKilledError)
        async with self._store.edit() as state:
            if (current := state.migrations.get(key)) and not current.is_finished:
                migration = replace(current.migration, detail=detail)
                state.migrations[key] = replace(current, migration=migration, is_start_over=is_over)

    async def _follow_migrations(self, migration_ids: Collection[str]) -> None:
        self._tasks = {key: task for key, task in self._tasks.items() if not task.done()}
        records, started = self._store.state.migrations, []
        for key in migration_ids:
            is_running = key in records and records[key].migration.state == "running"
            if is_running and key not in self._tasks:
                self._tasks[key] = self._hosts.tasks.spawn_isolated(self._follow(records[key]))
                started.append(self._tasks[key])
        if started:
            for task in (await asyncio.wait(started, timeout=_SLOW_COMMAND_TIMEOUT_S))[0]:
                task.result()

    async def _follow(self, record: MigrationRecord) -> None:
        key = record.migration.move.migration_id
        try:
            outcome = await self._observe(record)
        except (CommandError, BlockedError) as error:
            self._failures[key] = str(error)
            return
        self._failures.pop(key, None)
        if outcome:
            async with self._store.edit() as state:
                copied_mib = self._copied_mib.get(key, 0)
                _finish(state, key, **{"copied_mib": copied_mib} | outcome)
            self._copied_mib.pop(key, None)
            self._progress_times.pop(key, None)
            self._start_deadlines.pop(key, None)
            self._persistent_flags.pop(key, None)

    async def _observe(self, record: MigrationRecord) -> dict[str, Any] | None:
        """Return the changed fields of the migration once it has finished."""
        move, commands = record.migration.move, self._get_commands()
        key, observed_s = move.migration_id, time.monotonic()
        observation = await self._run_observe(record)
        if observation.copied_mib > self._copied_mib.get(key, 0):
            self._progress_times[key] = time.monotonic()
        self._copied_mib[key] = max(observation.copied_mib, self._copied_mib.get(key, 0))
        is_diverging = self._copied_mib[key] > commands.max_copy_ratio * record.guest.memory_mib
        if observation.running:
            if record.is_cancelled or is_diverging:
                await self._runner.run(commands, "cancel", _build_request(record))
            if observed_s - self._progress_times.get(key, observed_s) > _STALL_TIMEOUT_S:
                raise CommandError(
                    f"it has copied nothing to {move.destination} for over {_STALL_TIMEOUT_S:g} s;"
                    " check the link, and the guest's process on both hosts"
                )
            return None
        is_on_source = (await self._hosts.load_listing(move.source)).has_guest(move.guest_id)
        is_on_destination = False
        # A failed destination is a likely cause of an abort, and must not keep the guest reserved.
        with contextlib.suppress(*([BlockedError] if is_on_source else [])):
            listing = await self._hosts.load_listing(move.destination)
            is_on_destination = listing.has_guest(move.guest_id)
        if is_on_destination:
            if is_on_source:
                raise CommandError(
                    f"it has ended, but {move.destination} lists that guest too;"
                    " stop the copy that is not in use"
                )
            self._audit.add_arrival(move.guest_id, move.destination)
            copied_mib = self._copied_mib[key] or record.guest.memory_mib
            return {"state": "completed", "copied_mib": copied_mib, "detail": ""}
        deadline = self._start_deadlines.setdefault(key, time.monotonic() + commands.timeout_s)
        if not record.is_start_over and observed_s < deadline:
            return None  # A killed command, or the previous leader's, may have yet to start it.
        if not is_on_source:
            return await self._explain_absence(record, observation)
        if record.is_cancelled or not (record.is_start_over or record.migration.detail):
            return {"state": "aborted", "reason": "cancelled"}
        if is_diverging:
            detail = (
                f"it has copied over max_copy_ratio={commands.max_copy_ratio:g} times its memory"
            )
            return {"state": "aborted", "reason": "not_converging", "detail": detail}
        detail = record.migration.detail or observation.detail[:_MAX_DETAIL_LENGTH]
        detail = detail or f"it has ended with the guest on {move.source}"
        reason = "failed" if observation.reason == "stopped" else observation.reason
        return {"state": "aborted", "reason": reason, "detail": detail}

    async def _explain_absence(
        self, record: MigrationRecord, observation: Observation
    ) -> dict[str, Any] | None:
        """Return the outcome of a migration whose guest neither of its hosts lists."""
        move, cause = record.migration.move, record.migration.detail or observation.detail
        if observation.reason != "stopped":  # Its owner may have stopped it since.
            observation = await self._run_observe(record)
        if observation.running:
            return None
        if observation.reason == "stopped":
            return {"state": "aborted", "reason": "cancelled", "detail": "its owner has stopped it"}
        await self._hosts.confirm_listings(self._list_names())
        for name, listing in self._hosts.get_listings().items():
            if listing.has_guest(move.guest_id):
                if name in (move.source, move.destination):
                    return None
                detail = f"the guest runs on {name}"
                return {"state": "aborted", "reason": "cancelled", "detail": detail}
        async with self._store.extension.edit() as extension:
            extension.lost_migration_ids &= set(self._store.state.migrations)
            extension.lost_migration_ids.add(move.migration_id)
        cause = (cause or observation.detail)[:_MAX_DETAIL_LENGTH]
        detail = ": ".join(filter(None, ("the guest runs on no host", cause)))
        return {"state": "aborted", "reason": "failed", "detail": detail}

    async def _run_observe(self, record: MigrationRecord) -> Observation:
        request, key = _build_request(record), record.migration.move.migration_id
        if key in self._persistent_flags:
            request["persistent"] = self._persistent_flags[key]
        return await self._runner.query(self._get_commands(), "observe", request, Observation)

    def _get_commands(self) -> GuestCommands:
        commands = self._store.commands
        assert commands is not None  # No reservation precedes them.
        return commands


def _claim_destinations(
    state: GuestState, hosts: dict[str, Host], moves: Sequence[Move]
) -> dict[str, MigrationRecord] | None:
    """Return None if a placement rule refuses any move. Adds the claims to `hosts`."""
    moving = {record.guest.guest_id for record in state.list_unfinished()}
    records = {}
    for move in moves:
        source, destination = hosts.get(move.source), hosts.get(move.destination)
        guests = source.guests if source else ()
        guest = next((item for item in guests if item.guest_id == move.guest_id), None)
        if guest is None or destination is None or guest.guest_id in moving:
            return None
        domains = find_occupied_domains(guest, hosts.values())
        if find_refusal(guest, destination, get_free_mib(destination), domains):
            return None
        moving.add(guest.guest_id)
        hosts[move.destination] = replace(
            destination,
            claimed_mib=destination.claimed_mib + guest.memory_mib,
            incoming=(*destination.incoming, guest),
        )
        records[move.migration_id] = MigrationRecord(Migration(move, "reserved"), guest)
    return records


def _finish(document: GuestState, migration_id: str, **fields: Any) -> None:
    if (record := document.migrations.get(migration_id)) is None or record.is_finished:
        return
    del document.migrations[migration_id]  # It becomes the latest.
    migration = replace(record.migration, **fields)
    document.migrations[migration_id] = replace(record, migration=migration)
    finished = [key for key, item in document.migrations.items() if item.is_finished]
    for key in finished[:-_RETAINED_COUNT]:
        del document.migrations[key]


def _build_request(record: MigrationRecord) -> dict[str, object]:
    move = record.migration.move
    return {
        "migration_id": move.migration_id,
        "guest_id": move.guest_id,
        "source": move.source,
        "destination": move.destination,
        "link_mib_per_s": record.migration.link_mib_per_s,
        "max_throttle_ratio": record.max_throttle_ratio,
    }
