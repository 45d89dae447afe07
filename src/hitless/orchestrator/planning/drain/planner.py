"""The drain planner. It keeps no durable state: a new one finds everything in the ledger."""

import asyncio
import collections
from collections.abc import Container, Mapping

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.drain_protocol import DrainContext, DrainPlanner, DrainScope
from hitless.orchestrator.planning.drain.cancellations import describe_members
from hitless.orchestrator.planning.drain.candidates import Request
from hitless.orchestrator.planning.drain.components import Components, ComponentUser
from hitless.orchestrator.planning.drain.copy_ahead import CopiesAhead
from hitless.orchestrator.planning.drain.destinations import DrainPlan
from hitless.orchestrator.planning.drain.evacuation import Evacuator
from hitless.orchestrator.planning.drain.fleet import CLAIM_OWNER, UNAVAILABLE_OWNER
from hitless.orchestrator.planning.drain.guests import (
    QUIET_WAIT_S,
)
from hitless.orchestrator.planning.drain.migrations import FULL_POLL_INTERVAL_S
from hitless.orchestrator.planning.drain.rebalance import plan_rebalance
from hitless.orchestrator.planning.drain.refusals import Refusals
from hitless.orchestrator.planning.drain.selection import Choice
from hitless.orchestrator.planning.drain.starts import DrainStarts
from hitless.orchestrator.planning.drain.transfers import POLL_INTERVAL_S
from hitless.rpc.tasks import run_concurrently

_MAX_REBALANCE_ROUND_COUNT = 20


def create_planner(context: DrainContext) -> DrainPlanner:
    return Planner(context)


class Planner(ComponentUser):
    def __init__(self, context: DrainContext) -> None:
        super().__init__(components := Components(context))
        self._copies = CopiesAhead(components)
        self._starts = DrainStarts(components)
        self._evacuator = Evacuator(components, self._starts, self._copies)
        self._needs_trial = False  # Refused reservations have expired in a pause.

    async def run(self) -> None:
        has_cleaned_up = False
        while True:
            try:
                if not has_cleaned_up:
                    await self.cancel_orphans()
                    has_cleaned_up = True
                await run_concurrently(self._follow_migrations(), self._copies.run())
            except ConnectionError:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def select_host(
        self, candidates: Mapping[str, DrainScope], full_racks: Container[str]
    ) -> str | None:
        self._starts.withdraw_unadmitted_offers()
        while (choice := await self._find_choice(candidates, full_racks)) and self._needs_trial:
            # The pause would end, and recur, if the cloud still refused the destinations.
            self._needs_trial = await self._starts.is_trial_refused(
                choice.host, candidates[choice.host]
            )
        if choice:
            self._starts.add_offer(choice)
        return choice.host if choice else None

    async def _find_choice(
        self, candidates: Mapping[str, DrainScope], full_racks: Container[str]
    ) -> Choice | None:
        if is_idle := not self._context.has_active_maintenance:
            await self._reservations.synchronize()
        elif asyncio.get_running_loop().time() < self._candidates.retry_time:
            return None
        elif self._migrations.has_listed_all:
            await self._reservations.refresh_fleet()
        else:
            await self._reservations.synchronize()
        overdue = self._transfers.list_overdue_transfers()
        blocking = [item for item in overdue if candidates.keys() & item.hosts]
        now = asyncio.get_running_loop().time()
        self._migrations.update_suspects()
        waiting_hosts = candidates.keys() & self._retries.list_waiting_hosts(now)
        failures = [
            b for name, b in self._retries.get_exhausted_hosts().items() if name in candidates
        ]
        stuck_hosts = {name for item in blocking for name in item.hosts}
        if stuck_hosts := stuck_hosts | waiting_hosts | {item.subject for item in failures}:
            candidates = {name: candidates[name] for name in candidates if name not in stuck_hosts}
        self._candidates.update(candidates)
        request = Request(candidates, full_racks, self._transfers.backlog_mib)
        choice = await self._copies.find_choice(request)
        if choice := choice or await self._selector.find_choice(request):
            return choice
        if is_idle and self._context.copies_ahead:
            self._copies.report_stall()
            return None
        if not is_idle or len(self._transfers.by_id) > len(overdue):
            return None
        result = await self._selector.search_all_hosts(candidates)
        if isinstance(result, str):
            return Choice(result)
        if self._fleet.refusals.drop_preferences() or waiting_hosts:
            return None
        now = asyncio.get_running_loop().time()
        self._needs_trial |= self._fleet.refusals.expire_in_pause(
            now, self._context.automatic_resume_count
        )
        if (stall_time := self._evacuator.stall_time) is None:
            stall_time = self._evacuator.stall_time = now
        # After a database failover, hosts are unreachable for some seconds.
        absent_members = [
            member
            for pool in result.shortages
            for name in self._fleet.list_unavailable_hosts(pool)
            for member in self._reservations.unreachable_members
            if member.node == name and name not in self._context.deferred_hosts
        ]
        may_recover = result.has_busy_guest or absent_members
        if result.has_pending_host or (may_recover and now - stall_time < QUIET_WAIT_S):
            return None
        blockers = result.list_blockers()
        if absent_members:
            detail = "its host's memory is needed for a drain"
            blockers = [*describe_members(absent_members, detail), *result.guests]
        if blockers := [*blockers, *failures, *self._cancellations.describe_overdue(blocking)]:
            raise BlockedError(*blockers)
        return None

    async def reserve(self, host: str, scope: DrainScope) -> bool:
        await self._copies.hand_over(host)
        return await self._starts.reserve(host, scope)

    async def drain(self, host: str, scope: DrainScope) -> bool:
        if not (blockers := await self._starts.ensure_reserved(host, scope)):
            with self._transfers.register_drain(host) as drain:
                blockers = await self._evacuator.empty_host(host, scope, drain)
        if blockers and self._context.owner != UPGRADE_OWNER:
            raise BlockedError(*blockers)  # A manual drain has no other host to go on with.
        return not blockers

    async def release(self, host: str) -> None:
        self._starts.mark_ended(host)
        await self._migrations.poll()
        await self._migrations.cancel(self._transfers.list_transfers(host))
        with self._transfers.register_drain(host) as drain:
            while not all(item.is_overdue() for item in self._transfers.list_transfers(host)):
                await drain.wait_for_change()
        await self._migrations.poll_started()  # Returns once the outcomes are in the journal.

    async def rebalance(self) -> None:
        rounds = asyncio.create_task(self._run_rebalance_rounds())
        try:
            while not (await asyncio.wait([rounds], timeout=POLL_INTERVAL_S))[0]:
                await self._cancellations.check_overdue(self._transfers.cancelling.values())
        finally:
            rounds.cancel()
            await asyncio.wait([rounds])
        rounds.result()

    async def _run_rebalance_rounds(self) -> None:
        for _ in range(_MAX_REBALANCE_ROUND_COUNT):
            await self._reservations.synchronize()
            # Those of a previous leader change the plan when they end.
            while any(item.state != "reserved" for item in self._transfers.by_id.values()):
                await asyncio.sleep(POLL_INTERVAL_S)
                await self._reservations.synchronize()
            excluded_hosts = {member.node for member in self._reservations.unreachable_members}
            plans: dict[str, DrainPlan] = collections.defaultdict(DrainPlan)
            for move in plan_rebalance(self._fleet, excluded_hosts):
                plans[move.destination].evictions.append(move)
            if not plans:
                return
            await run_concurrently(
                *(self._starts.evict(host, plan) for host, plan in plans.items())
            )
        detail = f"migrations were refused or failed in {_MAX_REBALANCE_ROUND_COUNT} rounds"
        raise BlockedError(Blocker("step_failed", "rebalance", f"{detail}; see `hitless history`"))

    def forget_obstacles(self) -> None:
        self._fleet.refusals = Refusals()
        self._busy_guests.forget_refusals()
        self._migrations.forget_failures()
        self._retries.forget_failures()
        self._reservations.forget_refusals()
        self._candidates.mark_resumed()
        self._evacuator.stall_time, self._needs_trial = None, False

    def estimate_drain_s(self, host: str, scope: DrainScope) -> float:
        job = self._candidates.create_job(self._fleet.hosts[host], scope)
        reboot_s = self._context.reboot_duration_s * (scope == "all_guests")
        return max(self._candidates.estimate_duration_s(job) - reboot_s, job.drain_s)

    async def _follow_migrations(self) -> None:
        migrations, loop = self._migrations, asyncio.get_running_loop()
        full_poll_time = progress_time = loop.time()
        while True:
            self._transfers.tracked.clear()
            if not (self._transfers.by_id or self._context.unfinished_migrations):
                await self._transfers.tracked.wait()
            changed_ids = await self._context.driver.wait_for_change(POLL_INTERVAL_S)
            if changed_ids is not None and loop.time() < progress_time:
                await migrations.poll(changed_ids)
                continue
            progress_time = loop.time() + POLL_INTERVAL_S
            if loop.time() >= full_poll_time or not self._transfers.started:
                full_poll_time = loop.time() + FULL_POLL_INTERVAL_S
                await migrations.poll()
            else:
                await migrations.poll([*self._transfers.started, *(changed_ids or ())])
            migrations.update_suspects()
            now = loop.time()
            await migrations.cancel(
                [item for item in self._transfers.started.values() if now > item.deadline]
            )
            # A deferred source may be one that an operator drains. Its own drain releases the rest.
            if deferred := self._context.deferred_hosts:
                lost = [
                    i for i in self._transfers.started.values() if i.move.destination in deferred
                ]
                await migrations.cancel(lost, "its destination is deferred")

    async def cancel_orphans(self) -> None:
        await self._migrations.poll()
        for transfer in list(self._transfers.by_id.values()):
            if transfer.move.source in self._context.copies_ahead:
                continue
            if transfer.state == "reserved" and transfer.drained_host == transfer.move.source:
                await self._migrations.refresh_host(transfer.move.source)
                source = self._fleet.hosts.get(transfer.move.source)
                # A manual drain is not journaled, so only its own leader knows of it.
                has_drain = source is not None and (
                    source.name in self._context.hosts_in_maintenance
                    or self._context.is_of_this_leader(transfer.move.migration_id)
                )
                if not (
                    has_drain and source and set(source.cordons) - {UNAVAILABLE_OWNER, CLAIM_OWNER}
                ):
                    await self._migrations.cancel([transfer])
