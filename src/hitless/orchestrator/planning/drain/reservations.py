"""Keeps the planner's fleet in step with the cloud's ledger, and reserves destinations in it.

A *claim* is a plan that the ledger does not show yet. The fleet counts it, so that the next drain
is planned while the reservations of the previous ones are under way.
"""

import asyncio
import collections
import math
from collections.abc import Iterable, Sequence

from hitless.orchestrator.driver import Member, Move, ReservationRefusedError
from hitless.orchestrator.model.drain_protocol import DrainContext
from hitless.orchestrator.planning.drain.destinations import Assignment
from hitless.orchestrator.planning.drain.fleet import Claim, Fleet
from hitless.orchestrator.planning.drain.links import Link, find_path
from hitless.orchestrator.planning.drain.migrations import Migrations
from hitless.orchestrator.planning.drain.transfers import Transfer
from hitless.rpc.tasks import run_concurrently

# A race with a create changes the plan, so this many refusals of one plan have another cause.
MAX_UNEXPLAINED_REFUSAL_COUNT = 3


class Reservations:
    def __init__(self, context: DrainContext, fleet: Fleet, migrations: Migrations) -> None:
        self._context = context
        self._fleet = fleet
        self._migrations = migrations
        self._refresh_lock = asyncio.Lock()
        self._request_count = self._served_request_count = 0  # Of `refresh_fleet`.
        self._backlogs_mib: dict[Claim, collections.Counter[Link]] = {}
        self._committed_claims: list[Claim] = []  # The next `refresh_fleet` reads them back.
        self._refusal_counts: dict[str, collections.Counter[tuple[str, ...]]] = {}  # By host, plan.
        self.unreachable_members: list[Member] = []
        self.refresh_time = -math.inf

    async def synchronize(self, drained_host: str | None = None) -> None:
        """With `drained_host`, the reservations of other drains may be outdated."""
        # In this order, so that a migration that has finished is never missing from both views.
        if drained_host is None:
            await self._migrations.poll()
        else:
            await self._migrations.poll_started(drained_host)
        await self.refresh_fleet()

    async def refresh_fleet(self) -> None:
        """The callers that wait for one refresh share the next."""
        context, fleet = self._context, self._fleet

        async def refresh_members() -> None:
            self.unreachable_members = await context.driver.list_members(unreachable_only=True)

        async def refresh_hosts() -> None:
            fleet.update(await context.driver.list_hosts(dict(fleet.revisions)))

        number = self._request_count = self._request_count + 1
        async with self._refresh_lock:
            if number <= self._served_request_count:
                return
            request_count = self._request_count
            self.refresh_time = asyncio.get_running_loop().time()
            committed_count = len(self._committed_claims)
            fleet.create_reserve_ratio = context.policy.create_reserve_ratio
            await run_concurrently(refresh_members(), refresh_hosts())
            names = (member.node for member in self.unreachable_members)
            fleet.set_unavailable_hosts(
                frozenset((*names, *context.deferred_hosts, *context.copies_ahead))
            )
            for claim in self._committed_claims[:committed_count]:
                fleet.remove_claim(claim)
            del self._committed_claims[:committed_count]
            self._served_request_count = request_count

    def add_claim(self, assignments: Sequence[Assignment], cordon: str | None) -> Claim:
        claim = Claim(cordon, [(item.guest, item.destination) for item in assignments])
        backlog_mib, hosts = collections.Counter[Link](), self._fleet.hosts
        for guest, source, destination in assignments:
            if source in hosts and destination in hosts:
                for link in find_path(hosts[source], hosts[destination]):
                    backlog_mib[link] += guest.memory_mib
        self._backlogs_mib[claim] = backlog_mib
        self._migrations.transfers.backlog_mib.update(backlog_mib)
        self._fleet.add_claim(claim)
        return claim

    def end_claim(self, claim: Claim, *, is_committed: bool = False) -> None:
        self._migrations.transfers.backlog_mib.subtract(self._backlogs_mib.pop(claim))
        if is_committed:
            self._committed_claims.append(claim)
        else:
            self._fleet.remove_claim(claim)

    async def reserve_moves(
        self,
        host: str,
        assignments: Sequence[Assignment],
        cordon: str | None = None,
        *,
        replaced: Sequence[Transfer] = (),
    ) -> bool:
        """Reserve `assignments` for the drain of `host`, atomically in place of `replaced`."""
        context, driver = self._context, self._context.driver
        moves = [
            Move(context.create_migration_id(), item.guest.guest_id, item.source, item.destination)
            for item in assignments
        ]
        claim = self.add_claim(assignments, cordon)
        # Tracked even if the reply is lost, so that `release` finds them; a poll drops unknown IDs.
        is_reserved = True
        try:
            if replaced:
                replaced_ids = [item.move.migration_id for item in replaced]
                is_reserved = await driver.exchange_reservations(replaced_ids, moves)
            else:
                is_reserved = await driver.reserve(moves, cordon=cordon, owner=context.owner)
        except ReservationRefusedError as error:
            is_reserved = False
            for refusal in error.refusals:
                if refusal.is_preference:
                    self._fleet.refusals.add_preference(refusal.guest_id, refusal.hosts)
                else:
                    self.exclude_hosts(refusal.guest_id, sorted(refusal.hosts), refusal.detail)
        finally:
            self.end_claim(claim, is_committed=is_reserved)
            for move in moves if is_reserved else ():
                self._migrations.transfers.track(move, host)
        if is_reserved:
            self._refusal_counts.pop(host, None)
            self._fleet.refusals.drop_preferences(move.guest_id for move in moves)
        elif not replaced:
            self._count_refusal(host, assignments)
        return is_reserved

    def is_excluded(self, assignment: Assignment) -> bool:
        host = self._fleet.hosts.get(assignment.destination)
        return host is not None and self._fleet.refusals.excludes(assignment.guest, host)

    def exclude_hosts(
        self, guest_id: str, names: Iterable[str], cause: str, *, is_reservation: bool = True
    ) -> None:
        hosts = filter(None, map(self._fleet.reported_hosts.get, names))
        self._fleet.refusals.add(guest_id, hosts, cause, is_reservation=is_reservation)

    def forget_refusals(self) -> None:
        self._refusal_counts.clear()

    def _count_refusal(self, host: str, assignments: Sequence[Assignment]) -> None:
        """Exclude the destinations of a plan that the cloud keeps refusing without a cause."""
        source = self._fleet.hosts.get(host)
        if source is None or source.incoming or not all(a.guest.running for a in assignments):
            return  # The cause is known, and ends by itself.
        key = tuple(f"{item.guest.guest_id} {item.destination}" for item in assignments)
        counts = self._refusal_counts.setdefault(host, collections.Counter())
        counts[key] += 1
        if counts[key] >= MAX_UNEXPLAINED_REFUSAL_COUNT:
            del counts[key]
            for item in assignments:
                cause = "the cloud refused the reservation and gave no cause"
                self.exclude_hosts(item.guest.guest_id, [item.destination], cause)
