"""Simulated live migrations: pre-copy rounds over shared links, at the true dirty rates."""

import asyncio
import random
from collections.abc import Callable, Collection, Sequence
from typing import Literal

from msgspec.structs import replace

from hitless.orchestrator.driver import Migration, Move
from hitless.placement.convergence import (
    MAX_FINAL_COPY_S,
    MAX_ROUND_COUNT,
    TARGET_FINAL_COPY_S,
    predict_precopy,
)
from hitless.rpc.tasks import Signal
from hitless_lab.simulator import timings
from hitless_lab.simulator.checker import CapacityChecker
from hitless_lab.simulator.ledger import Ledger, SimulatedGuest
from hitless_lab.simulator.loop import get_time
from hitless_lab.simulator.network import Flow, Network

AbortReason = Literal["not_converging", "not_migratable", "cancelled", "failed"]


class Migrator:
    def __init__(
        self, ledger: Ledger, network: Network, checker: CapacityChecker, seed: int
    ) -> None:
        self._random = random.Random(f"migrations-{seed}")
        self._ledger = ledger
        self._network = network
        self._checker = checker
        self._report_progress: Callable[[Move, float], None] = lambda move, ratio: None
        self._copy_tasks: dict[str, asyncio.Task[bool]] = {}  # Until the switchover is decided.
        self._abort_reasons: dict[str, AbortReason] = {}
        self._flows: dict[str, Flow] = {}  # Of the unfinished migrations that have copied.
        self._tasks: set[asyncio.Task[None]] = set()
        self._progress_step_count = 1
        self.unfinished: dict[str, Migration] = {}
        self.finished: dict[str, Migration] = {}
        # The hosts whose migrations fail, or None for all, and the share of their attempts.
        self.failure_rules: list[tuple[frozenset[str] | None, float]] = []
        self.pauses_ms: list[float] = []
        self.migrated_mib = 0
        self.finished_ids: list[str] = []  # In order.
        self.changed = Signal()

    def follow_progress(self, report: Callable[[Move, float], None], step_count: int) -> None:
        """Call `report` with the copied share of a guest, in steps of its first round."""
        self._report_progress, self._progress_step_count = report, step_count

    def list_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        finished = self.get_migrations([key for key in migration_ids if key in self.finished])
        return [*map(self._add_progress, self.unfinished.values()), *finished]

    def get_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        found = (
            self.unfinished.get(key) or self.finished.get(key) for key in sorted(migration_ids)
        )
        return [self._add_progress(migration) for migration in found if migration]

    def _add_progress(self, migration: Migration) -> Migration:
        flow = migration.state == "running" and self._flows.get(migration.move.migration_id)
        return replace(migration, copied_mib=flow.sent_mib) if flow else migration

    def reserve(self, moves: Sequence[Move]) -> None:
        for move in moves:
            guest = self._ledger.guests[move.guest_id]
            guest.migration_id = move.migration_id
            self._ledger.claim(guest, move.destination, "incoming")
            self.unfinished[move.migration_id] = Migration(move, "reserved")

    def start(self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float) -> None:
        migration = self.unfinished.get(migration_id)
        if migration is None or migration.state != "reserved":
            return
        move, guest = migration.move, self._ledger.guests[migration.move.guest_id]
        self._checker.observe_migration_start(
            guest.plan, move.source, move.destination, link_mib_per_s, max_throttle_ratio
        )
        self.unfinished[migration_id] = Migration(move, "running", link_mib_per_s=link_mib_per_s)
        copy = self._copy_memory(move, guest, link_mib_per_s, max_throttle_ratio)
        self._copy_tasks[migration_id] = asyncio.create_task(copy)
        task = asyncio.create_task(self._run(move))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def abort(self, migration_id: str, reason: AbortReason) -> None:
        """Has no effect after the source has decided the switchover."""
        migration = self.unfinished.get(migration_id)
        if migration and migration.state == "reserved":
            self._finish(migration.move, reason)
        elif task := self._copy_tasks.get(migration_id):
            self._abort_reasons.setdefault(migration_id, reason)
            task.cancel()

    def fail_migrations(self, host: str) -> None:
        for migration_id in list(self._copy_tasks):
            move = self.unfinished[migration_id].move
            if host in (move.source, move.destination):
                self.abort(migration_id, "failed")

    async def _run(self, move: Move) -> None:
        await asyncio.wait([task := self._copy_tasks[move.migration_id]])
        del self._copy_tasks[move.migration_id]
        reason: AbortReason | None = self._abort_reasons.pop(move.migration_id, None)
        if not task.cancelled():
            if isinstance(task.exception(), TimeoutError):
                reason = "failed"
            else:
                reason = None if task.result() else "not_converging"
        await asyncio.sleep(timings.MIGRATION_CLEANUP_S)
        self._finish(move, reason)

    async def _copy_memory(
        self, move: Move, guest: SimulatedGuest, link_mib_per_s: float, max_throttle_ratio: float
    ) -> bool:
        """Return whether the guest has switched over."""
        await asyncio.sleep(timings.MIGRATION_SETUP_S)
        round_mib = float(guest.plan.memory_mib)
        working_set_mib = round_mib * guest.plan.working_set_ratio
        for speed in (1, 1 - max_throttle_ratio):
            dirty_mib_per_s = guest.dirty_mib_per_s * speed
            if predict_precopy(
                round_mib, dirty_mib_per_s, working_set_mib, link_mib_per_s
            ).converges:
                break
        else:
            return False
        plans = self._ledger.plans
        with self._network.open_flow(plans[move.source], plans[move.destination]) as flow:
            self._flows[move.migration_id] = flow
            if (failure_ratio := self._draw_failure(move)) is not None:
                await flow.transfer(round_mib * failure_ratio)
                raise TimeoutError("the copy has failed")
            for index in range(MAX_ROUND_COUNT):
                dirtied_mib, previous_mib = guest.get_dirtied_mib(), round_mib
                duration_s = await self._copy_round(move, flow, round_mib, is_first=index == 0)
                round_mib = min((guest.get_dirtied_mib() - dirtied_mib) * speed, working_set_mib)
                final_copy_s = round_mib * duration_s / previous_mib
                if final_copy_s <= TARGET_FINAL_COPY_S or round_mib >= previous_mib * 0.999:
                    break
            if final_copy_s > MAX_FINAL_COPY_S:
                return False
            pause_s = await self._copy_round(move, flow, round_mib) + timings.MIGRATION_SWITCHOVER_S
        self.pauses_ms.append(pause_s * 1000)
        return True

    def _draw_failure(self, move: Move) -> float | None:
        """Return the share of its first round after which this attempt fails, if it does."""
        for hosts, ratio in self.failure_rules:
            is_affected = hosts is None or not hosts.isdisjoint((move.source, move.destination))
            if is_affected and self._random.random() < ratio:
                return self._random.random()
        return None

    async def _copy_round(
        self, move: Move, flow: Flow, mib: float, is_first: bool = False
    ) -> float:
        start_time = get_time()
        step_count = self._progress_step_count if is_first else 1
        for index in range(step_count):
            if is_first:
                self._report_progress(move, index / step_count)
            await flow.transfer(mib / step_count)
        if is_first:
            self._report_progress(move, 1)
        return get_time() - start_time

    def _finish(self, move: Move, reason: AbortReason | None) -> None:
        guest = self._ledger.guests[move.guest_id]
        guest.migration_id = ""
        self._checker.observe_migration_end(guest.plan)
        if reason:
            self._ledger.release(guest, move.destination)
        else:
            self._ledger.complete_move(guest, move.destination)
            self.migrated_mib += guest.plan.memory_mib
        self.finished[move.migration_id] = replace(
            self.unfinished.pop(move.migration_id),
            state="aborted" if reason else "completed",
            reason=reason or "",
            copied_mib=flow.sent_mib if (flow := self._flows.pop(move.migration_id, None)) else 0,
        )
        self.finished_ids.append(move.migration_id)
        self.changed.notify()
