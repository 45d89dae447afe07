"""Describes the hosts from the latest output of `guests.list`, and from the reservations."""

import asyncio
import dataclasses
import time
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from hitless.drivers.static.guests.commands import CommandError, CommandRunner, Listing
from hitless.drivers.static.guests.state import GuestStore, MigrationRecord
from hitless.drivers.static.state import StateStore
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.placement.model import Guest, Host
from hitless.rpc.tasks import TaskSet

UNLISTED_OWNER = "unlisted"  # Keeps migrations off a host whose guests are unknown. Never saved.
_FAILURE_RETRY_S = 1.0


@dataclasses.dataclass(frozen=True)
class _Result:
    started_s: float
    listing: Listing  # The latest valid one.
    guests: tuple[Guest, ...]
    failure: str = ""


class Hosts:
    def __init__(self, store: StateStore, guest_store: GuestStore, runner: CommandRunner) -> None:
        self._store = store
        self._guest_store = guest_store
        self._runner = runner
        self._results: dict[str, _Result] = {}
        self._refreshes: dict[str, asyncio.Task[None]] = {}
        self._described: dict[str, Host] = {}
        self.tasks = TaskSet()

    def has_guests(self, name: str) -> bool:
        commands, record = self._guest_store.state.commands, self._store.state.nodes.get(name)
        return bool(commands and record and record.node.role in commands.roles)

    async def load_listing(self, name: str) -> Listing:
        """Run the command now. Raises BlockedError."""
        await self._refresh(name)
        if (result := self._results[name]).failure:
            raise BlockedError(Blocker("member_unreachable", name, result.failure))
        return result.listing

    async def update_listings(self, names: Iterable[str], *, is_urgent: bool = False) -> None:
        """Repeat the old ones in the background, and wait only for a missing or obsolete one.

        With `is_urgent`, repeat and wait for each one, unless its host has failed and may hang.
        """
        awaited, now = [], time.monotonic()
        for name in filter(self.has_guests, names):
            result, commands = self._results.get(name), self._guest_store.state.commands
            assert commands is not None
            if result and is_urgent and not result.failure:
                awaited.append(self.tasks.spawn_isolated(self._refresh(name)))
                continue
            max_age_s = _FAILURE_RETRY_S if result and result.failure else commands.max_age_s
            is_due = result is None or now - result.started_s > max_age_s
            if is_due and (name not in self._refreshes or self._refreshes[name].done()):
                self._refreshes[name] = self.tasks.spawn_isolated(self._refresh(name))
            # Nothing repeats them between operations, so a plan could get one that is days old.
            if result is None or (not result.failure and now - result.started_s > 2 * max_age_s):
                awaited.append(self._refreshes[name])
        if awaited:
            await asyncio.wait(awaited)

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
        result = self._results.get(name) or _Result(0, Listing(0, ()), (), "is not listed yet")
        guests = {guest.guest_id: guest for guest in result.guests}
        incoming = []
        for record in records:  # Until it has finished, a guest belongs to its source alone.
            if record.migration.move.destination == name:
                incoming.append(record.guest)
                guests.pop(record.guest.guest_id, None)
            elif record.migration.state == "running":
                guests.setdefault(record.guest.guest_id, record.guest)
        return Host(
            name,
            node.rack,
            result.listing.pool or node.role,
            result.listing.memory_mib,
            sum(guest.memory_mib for guest in (*guests.values(), *incoming)),
            (*cordons, UNLISTED_OWNER) if result.failure else cordons,
            preferred=name in self._guest_store.state.preferred,
            migration_mib_per_s=result.listing.migration_mib_per_s,
            revision=revision,
            guests=tuple(guests.values()),
            incoming=tuple(incoming),
        )

    async def _refresh(self, name: str) -> None:
        commands, started_s = self._guest_store.state.commands, time.monotonic()
        assert commands is not None
        role = self._store.state.nodes[name].node.role
        is_retry = name in self._results and bool(self._results[name].failure)
        try:
            listing = await self._runner.query(
                commands, "list", {"host": name}, Listing, is_retry=is_retry
            )
        except CommandError as error:
            previous = self._results.get(name) or _Result(0, Listing(0, ()), ())
            result = dataclasses.replace(previous, started_s=started_s, failure=str(error))
        else:
            result = _Result(started_s, listing, _convert_guests(listing, listing.pool or role))
        # A slow command must not replace the output of a later one.
        if name not in self._results or self._results[name].started_s <= started_s:
            self._results[name] = result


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
