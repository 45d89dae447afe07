"""Describes the hosts from the latest output of `guests.list`, and from the reservations."""

import asyncio
import dataclasses
import math
import time
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from msgspec.structs import asdict, replace

from hitless.drivers.static.guests.commands import CommandError, CommandRunner, Listing
from hitless.drivers.static.guests.state import GuestStore, MigrationRecord
from hitless.drivers.static.state import StateStore
from hitless.orchestrator.driver import BlockedError, Blocker, UnlistedHost
from hitless.orchestrator.model.cordons import MAINTENANCE_OWNERS
from hitless.placement.model import Guest, Host
from hitless.rpc.tasks import TaskSet

UNLISTED_OWNER = "unlisted"  # Keeps migrations off a host whose guests are unknown. Never saved.
_FAILURE_RETRY_S = 1.0
_REFRESH_AGE_RATIO = 0.85  # Of `max_age_s`, so that a regular caller never has to wait.


@dataclasses.dataclass(frozen=True)
class _Result:
    started_s: float
    finished_s: float
    listing: Listing | None  # The latest valid one.
    guests: tuple[Guest, ...]
    failure: str = ""
    has_hung: bool = False


class _Refresh(NamedTuple):
    task: asyncio.Task[None]
    is_late: bool  # It has started only after the listing had expired.


_NO_RESULT = _Result(-math.inf, -math.inf, None, (), "it is not listed yet")


class Hosts:
    def __init__(self, store: StateStore, guest_store: GuestStore, runner: CommandRunner) -> None:
        self._store = store
        self._guest_store = guest_store
        self._runner = runner
        self._results: dict[str, _Result] = {}
        self._refreshes: dict[str, _Refresh] = {}
        self._described: dict[str, Host] = {}
        self.tasks = TaskSet()
        self.on_listing: Callable[[str, Listing], None] = lambda name, listing: None

    def has_guests(self, name: str) -> bool:
        commands, record = self._guest_store.commands, self._store.state.nodes.get(name)
        return bool(commands and record and record.node.role in commands.roles)

    async def load_listing(self, name: str) -> Listing:
        """Run the command now. Raises BlockedError."""
        await self._refresh(name)
        if (result := self._results[name]).failure or result.listing is None:
            raise BlockedError(Blocker("member_unreachable", name, result.failure))
        return result.listing

    async def update_listings(self, names: Iterable[str], *, is_urgent: bool = False) -> None:
        """Repeat the aging ones in the background, and wait for the missing and expired ones.

        With `is_urgent`, repeat and wait for each one, unless its latest command has hung.
        """
        awaited, now = [], time.monotonic()
        for name in filter(self.has_guests, names):
            result, commands = self._results.get(name), self._guest_store.commands
            assert commands is not None
            if is_urgent and not (result and result.has_hung):
                awaited.append(self.tasks.spawn_isolated(self._refresh(name)))
                continue
            age_s = now - result.finished_s if result else math.inf
            due_s = _REFRESH_AGE_RATIO * commands.max_age_s
            if result and result.failure:
                due_s = min(due_s, _FAILURE_RETRY_S)
            if (refresh := self._refreshes.get(name)) is None or refresh.task.done():
                if age_s <= due_s:
                    continue
                task = self.tasks.spawn_isolated(self._refresh(name))
                # Nothing repeats them between operations, so a plan could get one that is days old.
                refresh = self._refreshes[name] = _Refresh(task, age_s > commands.max_age_s)
            if refresh.is_late and age_s > commands.max_age_s:
                awaited.append(refresh.task)
        if awaited:
            await asyncio.wait(awaited)

    async def confirm_listings(self, names: Iterable[str]) -> list[str]:
        """List the hosts again, and return those whose guests stay unknown.

        A host in maintenance may be rebooting, and gets no guests, so its last listing counts.
        """
        names = [
            name
            for name in filter(self.has_guests, names)
            if not (self.is_in_maintenance(name) and self._results.get(name, _NO_RESULT).listing)
        ]
        await self.update_listings(names, is_urgent=True)
        return [name for name in names if self._results.get(name, _NO_RESULT).failure]

    def is_in_maintenance(self, name: str) -> bool:
        record = self._store.state.nodes.get(name)
        return record is not None and not set(record.cordons).isdisjoint(MAINTENANCE_OWNERS)

    def get_listings(self) -> dict[str, Listing]:
        """Return those of the hosts whose latest command has succeeded."""
        return {
            name: result.listing
            for name, result in self._results.items()
            if result.listing and not result.failure and self.has_guests(name)
        }

    def list_failures(self) -> dict[str, str]:
        results = self._results.items()
        return {
            name: item.failure for name, item in results if item.failure and self.has_guests(name)
        }

    def describe_hosts(self, names: Collection[str]) -> dict[str, Host]:
        """Omit unknown names. A host's revision increases with any change."""
        records: dict[str, list[MigrationRecord]] = {}
        for record in self._guest_store.state.list_unfinished():
            for name in (record.migration.move.source, record.migration.move.destination):
                records.setdefault(name, []).append(record)
        hosts = {}
        for name in filter(self._store.state.nodes.__contains__, names):
            previous = self._described.get(name)
            host = self._build_host(
                name, records.get(name, []), previous.revision if previous else 0
            )
            if host != previous:
                self._described[name] = replace(host, revision=host.revision + 1)
            hosts[name] = self._described[name]
        return hosts

    def _build_host(self, name: str, records: list[MigrationRecord], revision: int) -> Host:
        node, cordons = (entry := self._store.state.nodes[name]).node, entry.cordons
        if not self.has_guests(name):
            return Host(name, node.rack, node.role, 0, 0, cordons, revision=revision)
        result = self._results.get(name, _NO_RESULT)
        listing = result.listing or Listing(0, ())
        guests = {guest.guest_id: guest for guest in result.guests}
        incoming = []
        for record in records:  # Until it has finished, a guest belongs to its source alone.
            if record.migration.move.destination == name:
                incoming.append(record.guest)
                guests.pop(record.guest.guest_id, None)
            elif record.migration.state == "running":
                guests.setdefault(record.guest.guest_id, record.guest)
        host = Host(
            name,
            node.rack,
            listing.pool or node.role,
            listing.memory_mib,
            sum(guest.memory_mib for guest in (*guests.values(), *incoming)),
            (*cordons, UNLISTED_OWNER) if result.failure else cordons,
            preferred=name in self._guest_store.state.preferred,
            migration_mib_per_s=listing.migration_mib_per_s,
            revision=revision,
            guests=tuple(guests.values()),
            incoming=tuple(incoming),
        )
        return UnlistedHost(**asdict(host), cause=result.failure) if result.failure else host

    async def _refresh(self, name: str) -> None:
        commands, started_s = self._guest_store.commands, time.monotonic()
        assert commands is not None
        role = self._store.state.nodes[name].node.role
        is_retry = name in self._results and bool(self._results[name].failure)
        try:
            listing = await self._runner.query(
                commands, "list", {"host": name}, Listing, is_retry=is_retry
            )
        except CommandError as error:
            previous, now = self._results.get(name, _NO_RESULT), time.monotonic()
            has_hung = now - started_s >= commands.timeout_s
            result = _Result(
                started_s, now, previous.listing, previous.guests, str(error), has_hung
            )
        else:
            guests = _convert_guests(listing, listing.pool or role)
            result = _Result(started_s, time.monotonic(), listing, guests)
        # A slow command must not replace the output of a later one.
        if self._results.get(name, _NO_RESULT).started_s <= started_s:
            self._results[name] = result
            if result.listing and not result.failure:
                self.on_listing(name, result.listing)


def _convert_guests(listing: Listing, pool: str) -> tuple[Guest, ...]:
    return tuple(
        Guest(
            item.id,
            item.memory_mib,
            pool,
            item.group,
            item.group_scope,
            item.migratable,
            handoff=item.survives_switch,
            dirty_mib_per_s=item.dirty_mib_per_s,
        )
        for item in sorted(listing.guests, key=lambda item: item.id)
    )
