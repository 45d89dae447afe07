"""The drain planner. It keeps no durable state: a new one finds everything in the ledger."""

import asyncio
import collections
from collections.abc import Collection, Iterable, Mapping, Sequence

from hitless.orchestrator.driver import BlockedError, Blocker, Member, Move, ReservationRefusedError
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.drain_protocol import DrainContext, DrainPlanner, DrainScope
from hitless.orchestrator.planning.drain.destinations import (
    Assignment,
    DrainPlan,
    describe_shortage,
    plan_drain,
)
from hitless.orchestrator.planning.drain.early_start import EarlyStarts
from hitless.orchestrator.planning.drain.fleet import UNAVAILABLE_OWNER, Fleet
from hitless.orchestrator.planning.drain.guests import (
    QUIET_WAIT_S,
    BusyGuests,
    describe_busy_guest,
    estimate_drain_s,
    list_guests,
)
from hitless.orchestrator.planning.drain.links import get_path_rate
from hitless.orchestrator.planning.drain.migrations import Drain, Migrations, Transfer
from hitless.orchestrator.planning.drain.rebalance import plan_rebalance
from hitless.orchestrator.planning.drain.refusals import Refusals
from hitless.orchestrator.planning.drain.retries import DrainRetries
from hitless.orchestrator.planning.drain.search import search_drain
from hitless.orchestrator.planning.drain.selection import HostSelector
from hitless.orchestrator.planning.drain.speeds import Speeds
from hitless.placement.model import Host
from hitless.rpc.tasks import run_concurrently, wait_for_event

MAX_FAILURE_COUNT = 3  # Of one guest's migrations, before its host is set aside.
_MAX_RESERVE_ATTEMPT_COUNT = 5  # A create may take the memory between a plan and its reservation.
# A race with a create changes the plan, so this many refusals of one plan have another cause.
_MAX_UNEXPLAINED_REFUSAL_COUNT = 3
_MAX_REBALANCE_ROUND_COUNT = 20
_POLL_INTERVAL_S = 1.0
_FULL_POLL_INTERVAL_S = 10.0  # Reservations outnumber running migrations, and seldom change.


def create_planner(context: DrainContext) -> DrainPlanner:
    return Planner(context)


class Planner:
    def __init__(self, context: DrainContext) -> None:
        self._context = context
        self._fleet = Fleet(context.policy.create_reserve_ratio)
        self._busy_guests = BusyGuests(lambda: context.policy.max_throttle_ratios)
        self._migrations = Migrations(context, self._fleet, self._busy_guests)
        self._early_starts = EarlyStarts(self._fleet)
        self._selector = HostSelector(context, self._fleet, self._busy_guests, self._early_starts)
        self._retries = DrainRetries()
        self._refresh_lock = asyncio.Lock()
        self._unreachable_members: list[Member] = []
        self._stall_time: float | None = None  # Since when only busy guests are left to move.
        self._needs_trial = False  # Refused reservations have expired in a pause.
        self._refusal_counts: dict[str, collections.Counter[tuple[str, ...]]] = {}  # By host, plan.

    async def run(self) -> None:
        has_cleaned_up = False
        while True:
            try:
                if not has_cleaned_up:
                    await self.cancel_orphans()
                    has_cleaned_up = True
                await self._follow_migrations()
            except ConnectionError:
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def select_host(
        self, candidates: Mapping[str, DrainScope], full_racks: Collection[str]
    ) -> str | None:
        while (host := await self._find_host(candidates, full_racks)) and self._needs_trial:
            # The pause would end, and recur, if the cloud still refused the destinations.
            self._needs_trial = await self._is_trial_refused(host, candidates[host])
        return host

    async def _is_trial_refused(self, host: str, scope: DrainScope) -> bool:
        """Reserve the first moves of a drain, and release them."""
        source = self._fleet.hosts[host]
        guests, backlog_mib = list_guests(source, scope), self._migrations.backlog_mib
        plan = plan_drain(self._fleet, source, guests, backlog_mib, allow_evictions=True)
        if plan.evictions or not plan.is_feasible:
            plan = search_drain(self._fleet, source, guests, scope, plan)
        moves = plan.evictions[:1] or plan.moves
        for _ in range(_MAX_UNEXPLAINED_REFUSAL_COUNT if moves and plan.is_feasible else 0):
            if await self._reserve_moves(host, moves):
                await self._migrations.cancel(self._migrations.list_transfers(host))
                break
            if any(map(self._is_excluded, moves)):
                return True
        return False

    async def _find_host(
        self, candidates: Mapping[str, DrainScope], full_racks: Collection[str]
    ) -> str | None:
        is_idle = not self._context.has_active_maintenance
        await self._synchronize(None if is_idle else "")
        overdue = self._migrations.list_overdue_transfers()
        blocking = [item for item in overdue if candidates.keys() & _list_hosts(item)]
        now = asyncio.get_running_loop().time()
        waiting_hosts = candidates.keys() & self._retries.list_waiting_hosts(now)
        failures = [
            b for name, b in self._retries.get_exhausted_hosts().items() if name in candidates
        ]
        stuck_hosts = {name for item in blocking for name in _list_hosts(item)}
        if stuck_hosts := stuck_hosts | waiting_hosts | {item.subject for item in failures}:
            candidates = {name: candidates[name] for name in candidates if name not in stuck_hosts}
        self._selector.update(candidates)
        backlog_mib = self._migrations.backlog_mib
        if host := self._selector.find_host(candidates, full_racks, backlog_mib):
            return host
        if not is_idle or len(self._migrations.transfers) > len(overdue):
            return None
        result = await self._selector.search_all_hosts(candidates)
        if isinstance(result, str):
            return result
        if self._fleet.refusals.drop_preferences() or waiting_hosts:
            return None
        now = asyncio.get_running_loop().time()
        self._needs_trial |= self._fleet.refusals.expire_in_pause(
            now, self._context.automatic_resume_count
        )
        self._stall_time = now if self._stall_time is None else self._stall_time
        # After a database failover, hosts are unreachable for some seconds.
        absent_members = [
            member
            for pool in result.shortages
            for name in self._fleet.list_unavailable_hosts(pool)
            for member in self._unreachable_members
            if member.node == name and name not in self._context.deferred_hosts
        ]
        may_recover = result.has_busy_guest or absent_members
        if result.has_pending_host or (may_recover and now - self._stall_time < QUIET_WAIT_S):
            return None
        blockers = result.list_blockers()
        if absent_members:
            detail = "its host's memory is needed for a drain"
            blockers = [*_describe_members(absent_members, detail), *result.guests]
        if blockers := [*blockers, *failures, *self._describe_overdue(blocking)]:
            raise BlockedError(*blockers)
        return None

    async def reserve(self, host: str, scope: DrainScope) -> bool:
        if await self._reserve_host(host, scope) or not self._is_cordoned(host):
            return False
        self._selector.mark_started(host, scope)
        return True

    async def drain(self, host: str, scope: DrainScope) -> bool:
        # Without `reserve`, the drain still starts only if all of it is possible.
        blockers = await self._reserve_host(host, scope)
        if not blockers:
            with self._migrations.register_drain(host) as drain:
                blockers = await self._empty_host(host, scope, drain)
        if blockers and self._context.owner != UPGRADE_OWNER:
            raise BlockedError(*blockers)  # A manual drain has no other host to go on with.
        return not blockers

    async def release(self, host: str) -> None:
        self._selector.mark_ended(host)
        await self._migrations.poll()
        await self._migrations.cancel(self._migrations.list_transfers(host))
        with self._migrations.register_drain(host) as drain:
            while not all(item.is_overdue() for item in self._migrations.list_transfers(host)):
                await _wait_for_change(drain)
        await self._migrations.poll_started()  # Returns once the outcomes are in the journal.

    async def rebalance(self) -> None:
        rounds = asyncio.create_task(self._run_rebalance_rounds())
        try:
            while not (await asyncio.wait([rounds], timeout=_POLL_INTERVAL_S))[0]:
                await self._check_cancellations(self._migrations.cancelling.values())
        finally:
            rounds.cancel()
            await asyncio.wait([rounds])
        rounds.result()

    async def _check_cancellations(self, transfers: Iterable[Transfer]) -> None:
        """No health check runs outside an operation, and it exempts some hosts within one."""
        if overdue := [item for item in transfers if item.is_overdue()]:
            await self._synchronize()
            if blockers := self._describe_overdue(
                item for item in overdue if item.move.migration_id in self._migrations.transfers
            ):
                raise BlockedError(*blockers)

    def _describe_overdue(self, transfers: Iterable[Transfer]) -> list[Blocker]:
        """A migration's end needs both hosts, and also other nodes, such as the network's."""
        blockers = []
        for transfer in transfers:
            move, unreachable = transfer.move, self._unreachable_members
            members = [item for item in unreachable if item.node in _list_hosts(transfer)]
            members = members or [i for i in unreachable if i.node not in self._fleet.hosts]
            detail = f"does not end the migration of {move.guest_id}"
            blockers += _describe_members(members, detail) or [
                Blocker("member_unreachable", move.source, f"or {move.destination} {detail}")
            ]
        return blockers

    async def _run_rebalance_rounds(self) -> None:
        for _ in range(_MAX_REBALANCE_ROUND_COUNT):
            await self._synchronize()
            # Those of a previous leader change the plan when they end.
            while any(item.state != "reserved" for item in self._migrations.transfers.values()):
                await asyncio.sleep(_POLL_INTERVAL_S)
                await self._synchronize()
            excluded_hosts = {member.node for member in self._unreachable_members}
            plans: dict[str, DrainPlan] = collections.defaultdict(DrainPlan)
            for move in plan_rebalance(self._fleet, excluded_hosts):
                plans[move.destination].evictions.append(move)
            if not plans:
                return
            await run_concurrently(*(self._evict(host, plan) for host, plan in plans.items()))
        detail = f"migrations were refused or failed in {_MAX_REBALANCE_ROUND_COUNT} rounds"
        raise BlockedError(Blocker("step_failed", "rebalance", f"{detail}; see `hitless history`"))

    def forget_obstacles(self) -> None:
        self._fleet.refusals = Refusals()
        self._busy_guests.forget_refusals()
        self._migrations.forget_failures()
        self._retries.forget_failures()
        self._refusal_counts.clear()
        self._stall_time, self._needs_trial = None, False

    def estimate_drain_s(self, host: str, scope: DrainScope) -> float:
        return estimate_drain_s(self._fleet.hosts[host], scope)

    async def _follow_migrations(self) -> None:
        migrations, loop = self._migrations, asyncio.get_running_loop()
        full_poll_time = progress_time = loop.time()
        while True:
            migrations.tracked.clear()
            if not (migrations.transfers or self._context.unfinished_migrations):
                await migrations.tracked.wait()
            changed_ids = await self._context.driver.wait_for_change(_POLL_INTERVAL_S)
            if changed_ids is not None and loop.time() < progress_time:
                await migrations.poll(changed_ids)
                continue
            progress_time = loop.time() + _POLL_INTERVAL_S
            if loop.time() >= full_poll_time or not migrations.started:
                full_poll_time = loop.time() + _FULL_POLL_INTERVAL_S
                await migrations.poll()
            else:
                await migrations.poll([*migrations.started, *(changed_ids or ())])
            self._fleet.speeds.expire_samples(now := loop.time())
            await migrations.cancel(
                [item for item in migrations.started.values() if now > item.deadline]
            )

    async def _synchronize(self, drained_host: str | None = None) -> None:
        """With `drained_host`, the reservations of other drains may be outdated."""
        # In this order, so that a migration that has finished is never missing from both views.
        if drained_host is None:
            await self._migrations.poll()
        else:
            await self._migrations.poll_started(drained_host)
        context, fleet = self._context, self._fleet
        async with self._refresh_lock:
            self._unreachable_members = await context.driver.list_members(unreachable_only=True)
            names = (member.node for member in self._unreachable_members)
            fleet.set_unavailable_hosts(frozenset((*names, *context.deferred_hosts)))
            fleet.create_reserve_ratio = context.policy.create_reserve_ratio
            fleet.update(await context.driver.list_hosts(fleet.revisions))

    async def cancel_orphans(self) -> None:
        await self._migrations.poll()
        for transfer in list(self._migrations.transfers.values()):
            if transfer.state == "reserved" and transfer.drained_host == transfer.move.source:
                await self._migrations.refresh_host(transfer.move.source)
                source = self._fleet.hosts.get(transfer.move.source)
                # A manual drain is not journaled, so only its own leader knows of it.
                has_drain = source is not None and (
                    source.name in self._context.hosts_in_maintenance
                    or self._context.is_of_this_leader(transfer.move.migration_id)
                )
                if not (has_drain and source and set(source.cordons) - {UNAVAILABLE_OWNER}):
                    await self._migrations.cancel([transfer])

    def _is_cordoned(self, host: str) -> bool:
        return host in self._fleet.hosts and self._context.owner in self._fleet.hosts[host].cordons

    async def _reserve_host(self, host: str, scope: DrainScope) -> list[Blocker]:
        """Cordon `host` and reserve for all its guests, or return the shortage that prevents it."""
        attempt_count = 0
        while attempt_count < _MAX_RESERVE_ATTEMPT_COUNT:
            await self._synchronize()
            if (source := self._fleet.hosts.get(host)) is None:
                break
            guests, is_cordoned = list_guests(source, scope), self._is_cordoned(host)
            if is_cordoned:
                guests = [guest for guest in guests if guest.running and guest.migratable]
                transfers = list(self._migrations.transfers.values())
                await self._migrations.cancel(
                    item
                    for item in transfers
                    if item.move.destination == host and item.state == "reserved"
                )
                is_waiting = host in self._early_starts.waiting_hosts
                if not guests or is_waiting or any(item.move.source == host for item in transfers):
                    break
            backlog_mib = self._migrations.backlog_mib
            plan = plan_drain(self._fleet, source, guests, backlog_mib, allow_evictions=True)
            may_start_early = scope == "all_guests" and not is_cordoned
            if (
                may_start_early
                and (plan.evictions or not plan.is_feasible)
                and (first_part := self._early_starts.plan_start(source, backlog_mib))
            ):
                plan = first_part
                self._early_starts.waiting_hosts.add(host)
            elif guests or scope == "all_guests":
                self._early_starts.waiting_hosts.discard(host)
                if plan.evictions or not plan.is_feasible:
                    plan = search_drain(self._fleet, source, guests, scope, plan)
                if not plan.is_feasible:
                    if self._fleet.refusals.drop_preferences():
                        continue
                    return [describe_shortage(self._fleet, source, plan)]
            if plan.evictions:
                await self._evict(host, plan)
            elif await self._reserve_moves(host, plan.moves, None if is_cordoned else host):
                await self._migrations.refresh_host(host)
                break
            # An attempt that excludes one of its own destinations is progress.
            attempt_count += not any(map(self._is_excluded, plan.evictions + plan.moves))
        return []

    def _is_excluded(self, assignment: Assignment) -> bool:
        host = self._fleet.hosts.get(assignment.destination)
        return host is not None and self._fleet.refusals.excludes(assignment.guest, host)

    def _exclude_hosts(
        self, guest_id: str, names: Iterable[str], cause: str, *, is_reservation: bool = True
    ) -> None:
        hosts = filter(None, map(self._fleet.hosts.get, names))
        self._fleet.refusals.add(guest_id, hosts, cause, is_reservation=is_reservation)

    async def _reserve_moves(
        self, host: str, assignments: Sequence[Assignment], cordon: str | None = None
    ) -> bool:
        context = self._context
        moves = [
            Move(context.create_migration_id(), item.guest.guest_id, item.source, item.destination)
            for item in assignments
        ]
        # Tracked even if the reply is lost, so that `release` finds them; a poll drops unknown IDs.
        is_reserved = True
        try:
            is_reserved = await context.driver.reserve(moves, cordon=cordon, owner=context.owner)
        except ReservationRefusedError as error:
            is_reserved = False
            for refusal in error.refusals:
                if refusal.is_preference:
                    self._fleet.refusals.add_preference(refusal.guest_id, refusal.hosts)
                else:
                    self._exclude_hosts(refusal.guest_id, sorted(refusal.hosts), refusal.detail)
        finally:
            for move in moves if is_reserved else ():
                self._migrations.track(move, host)
        if is_reserved:
            self._refusal_counts.pop(host, None)
            self._fleet.refusals.drop_preferences(move.guest_id for move in moves)
        else:
            self._count_refusal(host, assignments)
        return is_reserved

    def _count_refusal(self, host: str, assignments: Sequence[Assignment]) -> None:
        """Exclude the destinations of a plan that the cloud keeps refusing without a cause."""
        source = self._fleet.hosts.get(host)
        if source is None or source.incoming or not all(a.guest.running for a in assignments):
            return  # The cause is known, and ends by itself.
        key = tuple(f"{item.guest.guest_id} {item.destination}" for item in assignments)
        counts = self._refusal_counts.setdefault(host, collections.Counter())
        counts[key] += 1
        if counts[key] >= _MAX_UNEXPLAINED_REFUSAL_COUNT:
            del counts[key]
            for item in assignments:
                cause = "the cloud refused the reservation and gave no cause"
                self._exclude_hosts(item.guest.guest_id, [item.destination], cause)

    async def _evict(self, host: str, plan: DrainPlan) -> None:
        """Make room for the guests of `host`. The caller plans again whatever happens."""
        is_ordered = plan.has_ordered_evictions
        for batch in [[item] for item in plan.evictions] if is_ordered else [plan.evictions]:
            if not (
                self._migrations.list_transfers(host) or await self._reserve_moves(host, batch)
            ):
                return
            drain = await self._run_evictions(host)
            await self._synchronize()
            for failure in drain.failures:
                cause = f"its migration failed: {failure.detail or 'timeout'}"
                self._exclude_hosts(
                    failure.move.guest_id, [failure.move.destination], cause, is_reservation=False
                )
            if drain.completed_count < len(batch):
                return

    async def _run_evictions(self, host: str) -> Drain:
        with self._migrations.register_drain(host) as drain:
            while transfers := self._migrations.list_transfers(host):
                self._migrations.admit(host)
                if all(item.is_overdue() for item in self._migrations.started.values()):
                    await self._migrations.cancel(transfers)  # They have become busy.
                await self._check_cancellations(transfers)
                await self._start_admitted(host)
                await _wait_for_change(drain)
        return drain

    async def _empty_host(self, host: str, scope: DrainScope, drain: Drain) -> list[Blocker]:
        """Return no blocker once `host` is empty."""
        migrations, loop = self._migrations, asyncio.get_running_loop()
        progress_time, completed_count = loop.time(), 0
        while True:
            await self._check_cancellations(
                item for item in migrations.cancelling.values() if host in _list_hosts(item)
            )
            if cause := self._find_slow_source_cause(host):
                self._selector.mark_postponed(host)
                await migrations.cancel(migrations.list_transfers(host), cause)
                return [Blocker("migration_not_converging", host, cause)]
            await self._redirect_slow_transfers(host, drain)
            is_moving = any(item.state != "reserved" for item in migrations.list_transfers(host))
            if drain.has_aborted or not is_moving or host in self._early_starts.waiting_hosts:
                drain.has_aborted = False
                await self._context.wait_until_running()
                await migrations.refresh_host(host)
                source = self._fleet.hosts.get(host)
                if source is None and self._context.owner != UPGRADE_OWNER:
                    return [Blocker("member_unreachable", host, "an operator removed it")]
                if source is None or not (list_guests(source, scope) or source.incoming):
                    self._stall_time = None
                    if drain.completed_count:
                        self._retries.add_completion(host)
                    self._early_starts.waiting_hosts.discard(host)
                    return []
                if failure := _find_repeated_failure(drain):
                    is_upgrade = self._context.owner == UPGRADE_OWNER
                    if not (is_upgrade and self._retries.add_failure(failure, loop.time())):
                        raise BlockedError(failure)
                    return [failure]
                blockers = await self._reserve_remaining(source, scope, drain)
                migrations.admit(host)
                if drain.completed_count > completed_count or not blockers:
                    progress_time, completed_count = loop.time(), drain.completed_count
                elif loop.time() - progress_time >= QUIET_WAIT_S:
                    self._stall_time = progress_time
                    return blockers
                is_moving = False
            await self._start_admitted(host)
            # A running migration ends with an event, unless its cancellation hangs.
            is_undisturbed = is_moving and not migrations.cancelling
            await _wait_for_change(
                drain, _FULL_POLL_INTERVAL_S if is_undisturbed else _POLL_INTERVAL_S
            )

    def _find_slow_source_cause(self, host: str) -> str:
        """Return why an upgrade gives the host's slot to another for now, or ""."""
        source, speeds = self._fleet.hosts.get(host), self._fleet.speeds
        if not (source and speeds.is_slow_source(source) and self._context.owner == UPGRADE_OWNER):
            return ""
        running = (item for item in self._migrations.list_transfers(host) if item.started_time)
        is_measured = any(speeds.is_calibrated(get_path_rate(item.path)) for item in running)
        return speeds.describe_host(source) * (is_measured and self._selector.can_postpone(source))

    async def _redirect_slow_transfers(self, host: str, drain: Drain) -> None:
        """Cancel the moves to slow hosts that would end sooner elsewhere, to reserve them again."""
        hosts, speeds = self._fleet.hosts, self._fleet.speeds
        slow = {
            item.move.guest_id: item
            for item in self._migrations.list_transfers(host)
            if (destination := hosts.get(item.move.destination))
            and speeds.is_slow(destination)
            and item.move.guest_id not in drain.redirected_ids
            and _is_worth_restarting(item, speeds)
        }
        if not slow or host not in hosts:
            return
        await self._synchronize(host)
        if (source := hosts.get(host)) is None:
            return
        guests = [guest for guest in source.guests if guest.guest_id in slow]
        backlog_mib = self._migrations.backlog_mib
        for move in plan_drain(self._fleet, source, guests, backlog_mib, keeps_reserve=True).moves:
            transfer = slow[move.guest.guest_id]
            previous = hosts.get(transfer.move.destination)
            if (
                previous
                and speeds.is_slow(previous)
                and not speeds.is_slow(hosts[move.destination])
            ):
                if transfer.state != "reserved":
                    drain.redirected_ids.add(move.guest.guest_id)
                await self._migrations.cancel([transfer], speeds.describe_host(previous))

    async def _reserve_remaining(
        self, source: Host, scope: DrainScope, drain: Drain
    ) -> list[Blocker]:
        """Give each guest a reservation. Return what blocks the drain, if nothing can move."""
        now = asyncio.get_running_loop().time()
        transfers = self._migrations.list_transfers(source.name)
        reserved_ids = self._migrations.guest_counts
        guests = list_guests(source, scope)
        blockers = {
            guest.guest_id: blocker
            for guest in guests
            if (blocker := self._busy_guests.find_blocker(guest, source, now))
        }
        missing = [
            guest
            for guest in guests
            if guest.guest_id not in reserved_ids and guest.running and guest.migratable
        ]
        if all(guest.guest_id in reserved_ids for guest in guests):
            self._early_starts.waiting_hosts.discard(source.name)
        if missing:
            await self._synchronize(source.name)
            # Unless a host is returning, finishing the drain restores the reserve soonest.
            can_wait = self._can_wait(source)
            source = self._fleet.hosts.get(source.name, source)
            plan = plan_drain(
                self._fleet,
                source,
                missing,
                self._migrations.backlog_mib,
                avoided_hosts={failure.move.destination for failure in drain.failures},
                keeps_reserve=can_wait,
            )
            if can_wait:
                plan.unplaced.clear()
            elif plan.unplaced:
                plan = search_drain(
                    self._fleet, source, missing, scope, plan, allow_evictions=False
                )
            if self._fleet.refusals.drop_preferences(guest.guest_id for guest in plan.unplaced):
                plan.unplaced.clear()  # The next pass places them.
            if plan.moves:
                await self._reserve_moves(source.name, plan.moves)
            for guest in plan.unplaced:
                blockers[guest.guest_id] = describe_shortage(self._fleet, source, plan)
        running_ids = {guest.guest_id for guest in guests if guest.running}
        for transfer in transfers:
            is_waiting = transfer.state == "reserved" and transfer.move.guest_id in running_ids
            if is_waiting and not self._migrations.choose_rate(transfer):
                blockers.setdefault(
                    transfer.move.guest_id, describe_busy_guest(transfer.guest, source)
                )
        can_move = any(guest.guest_id not in blockers for guest in guests)
        return [] if can_move else list(dict.fromkeys(blockers.values()))

    def _can_wait(self, source: Host) -> bool:
        returning = self._early_starts.iterate_returning_hosts(source.pool)
        return source.name in self._early_starts.waiting_hosts and any(returning)

    async def _start_admitted(self, host: str) -> None:
        admitted = [
            item for item in self._migrations.list_transfers(host) if item.state == "admitted"
        ]
        results = await asyncio.gather(
            *map(self._migrations.start, admitted), return_exceptions=True
        )
        for result in results:
            if isinstance(result, BaseException):
                raise result


def _is_worth_restarting(transfer: Transfer, speeds: Speeds) -> bool:
    if transfer.state != "running":
        return transfer.state == "reserved"
    remaining_mib = transfer.guest.memory_mib - transfer.copied_mib
    is_calibrated = speeds.is_calibrated(get_path_rate(transfer.path))
    return is_calibrated and remaining_mib * transfer.slow_factor > 2 * transfer.guest.memory_mib


def _list_hosts(transfer: Transfer) -> set[str]:
    return {transfer.move.source, transfer.move.destination}


def _describe_members(members: Iterable[Member], detail: str) -> list[Blocker]:
    return [Blocker("member_unreachable", f"{m.node}/{m.component}", detail) for m in members]


async def _wait_for_change(drain: Drain, timeout_s: float = _POLL_INTERVAL_S) -> None:
    await wait_for_event(drain.changed, timeout_s)
    drain.changed.clear()


def _find_repeated_failure(drain: Drain) -> Blocker | None:
    counts = collections.Counter(failure.move.guest_id for failure in drain.failures)
    for failure in reversed(drain.failures):
        move = failure.move
        if counts[move.guest_id] >= MAX_FAILURE_COUNT:
            detail = (
                f"migrating guest {move.guest_id} from {move.source} failed {MAX_FAILURE_COUNT}"
                f" times, last to {move.destination}: {failure.detail or 'timeout'}"
            )
            return Blocker("step_failed", move.source, detail)
    return None
