"""Simulated live migrations: pre-copy rounds over shared links, at the true dirty rates."""

import asyncio
import contextlib
import dataclasses
import random
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Literal

from msgspec.structs import replace

from hitless.orchestrator.driver import Migration, MigrationAhead, Move
from hitless.placement.convergence import (
    MAX_FINAL_COPY_S,
    MAX_ROUND_COUNT,
    TARGET_FINAL_COPY_S,
    predict_precopy,
)
from hitless.rpc.tasks import Signal, wait_for_event
from hitless_lab.simulator import timings
from hitless_lab.simulator.checker import CapacityChecker
from hitless_lab.simulator.ledger import Ledger, SimulatedGuest
from hitless_lab.simulator.loop import get_time
from hitless_lab.simulator.network import Flow, Network

AbortReason = Literal["not_converging", "not_migratable", "cancelled", "failed"]


@dataclasses.dataclass
class _Copy:
    guest: SimulatedGuest
    released: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)  # It may switch.
    link_mib_per_s: float = 0
    max_throttle_ratio: float = 0
    flow: Flow | None = None  # The latest.
    earlier_mib: float = 0  # Of the flows before it.

    @property
    def sent_mib(self) -> float:
        return self.earlier_mib + (self.flow.sent_mib if self.flow else 0)

    @property
    def working_set_mib(self) -> float:
        return self.guest.plan.memory_mib * self.guest.plan.working_set_ratio

    def get_dirty_mib(self, dirtied_mib: float, speed: float = 1) -> float:
        """Return what the guest has dirtied since its total was `dirtied_mib`."""
        return min((self.guest.get_dirtied_mib() - dirtied_mib) * speed, self.working_set_mib)

    def choose_speed(self) -> float | None:
        """Return the guest's highest permitted speed at which the copy converges."""
        memory_mib, dirty_mib_per_s = self.guest.plan.memory_mib, self.guest.dirty_mib_per_s
        for speed in (1, 1 - self.max_throttle_ratio):
            if predict_precopy(
                memory_mib, dirty_mib_per_s * speed, self.working_set_mib, self.link_mib_per_s
            ).converges:
                return speed
        return None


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
        self._copies: dict[str, _Copy] = {}  # Of the unfinished migrations that have begun one.
        self._lost_peer_timers: dict[str, asyncio.TimerHandle] = {}  # By silent host.
        self._lost_hosts: set[str] = set()  # Their timer has fired.
        self._reserved_mib = 0
        self._tasks: set[asyncio.Task[None]] = set()
        self._progress_step_count = 1
        self.unfinished: dict[str, Migration] = {}
        self.finished: dict[str, Migration] = {}
        # The hosts whose migrations fail, or None for all, and the share of their attempts.
        self.failure_rules: list[tuple[frozenset[str] | None, float]] = []
        self.pauses_ms: list[float] = []
        self.migrated_mib = self.peak_reserved_mib = 0
        self.changed_ids: list[str] = []  # As they end or become idle.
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
        copy = self._copies.get(migration.move.migration_id)
        return replace(migration, copied_mib=copy.sent_mib) if copy else migration

    def reserve(self, moves: Sequence[Move]) -> None:
        for move in moves:
            guest = self._ledger.guests[move.guest_id]
            guest.migration_id = move.migration_id
            self._ledger.claim(guest, move.destination, "incoming")
            self.unfinished[move.migration_id] = Migration(move, "reserved")
            self._reserved_mib += guest.plan.memory_mib
        self.peak_reserved_mib = max(self.peak_reserved_mib, self._reserved_mib)

    def copy_ahead(self, migration_id: str, link_mib_per_s: float) -> None:
        if migration_id not in self.unfinished or migration_id in self._copies:
            return
        move = self.unfinished[migration_id].move
        guest = self._ledger.guests[move.guest_id]
        self._checker.observe_copy_ahead(guest.plan, move.source, move.destination, link_mib_per_s)
        self.unfinished[migration_id] = MigrationAhead(
            move, "reserved", link_mib_per_s=link_mib_per_s
        )
        self._start_copy(move, _Copy(guest))

    def start(self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float) -> None:
        migration = self.unfinished.get(migration_id)
        if migration is None or migration.state != "reserved":
            return
        move, guest = migration.move, self._ledger.guests[migration.move.guest_id]
        self._checker.observe_migration_start(
            guest.plan, move.source, move.destination, link_mib_per_s, max_throttle_ratio
        )
        self.unfinished[migration_id] = Migration(move, "running", link_mib_per_s=link_mib_per_s)
        if migration_id not in self._copies:
            self._start_copy(move, _Copy(guest))
        copy = self._copies[migration_id]
        copy.link_mib_per_s, copy.max_throttle_ratio = link_mib_per_s, max_throttle_ratio
        copy.released.set()

    def abort(self, migration_id: str, reason: AbortReason) -> None:
        """Has no effect after the source has decided the switchover."""
        migration = self.unfinished.get(migration_id)
        if migration and migration_id not in self._copies:
            self._finish(migration.move, reason)
        elif task := self._copy_tasks.get(migration_id):
            self._abort_reasons.setdefault(migration_id, reason)
            task.cancel()

    def fail_migrations(self, host: str) -> None:
        for migration_id in list(self._copy_tasks):
            move = self.unfinished[migration_id].move
            if host in (move.source, move.destination):
                self.abort(migration_id, "failed")

    def set_silent(self, host: str, is_silent: bool) -> None:
        """Follow the host's compute agent, which reports the end of a migration."""
        if is_silent and host not in self._lost_peer_timers:
            loop = asyncio.get_running_loop()
            self._lost_peer_timers[host] = loop.call_later(timings.LOST_PEER_S, self._lose, host)
        elif not is_silent and (timer := self._lost_peer_timers.pop(host, None)):
            timer.cancel()
            self._lost_hosts.discard(host)

    def _lose(self, host: str) -> None:
        self._lost_hosts.add(host)
        self.fail_migrations(host)

    def _awaits_report(self, move: Move) -> bool:
        """As from cap 6 on, one host suffices once the other has been silent for long enough."""
        silent = self._lost_peer_timers.keys() & (move.source, move.destination)
        return len(silent) == 2 or not silent <= self._lost_hosts

    def _start_copy(self, move: Move, copy: _Copy) -> None:
        self._copies[move.migration_id] = copy
        self._copy_tasks[move.migration_id] = asyncio.create_task(self._copy_memory(move, copy))
        task = asyncio.create_task(self._run(move))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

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
        while self._awaits_report(move):
            self._checker.observe_idle_copy(self._copies[move.migration_id].guest.plan)
            await asyncio.sleep(1)
        self._finish(move, reason)

    async def _copy_memory(self, move: Move, copy: _Copy) -> bool:
        """Return whether the guest has switched over."""
        await asyncio.sleep(timings.MIGRATION_SETUP_S)
        if self._lost_hosts & {move.source, move.destination}:
            raise TimeoutError("a host of the migration is unreachable")
        guest, is_ahead = copy.guest, not copy.released.is_set()
        round_mib = float(guest.plan.memory_mib)
        if is_ahead:
            round_mib = await self._copy_until_released(move, copy)
        if (speed := copy.choose_speed()) is None:
            return False
        with self._open_flow(move, copy) as flow:
            final_copy_s = 0.0
            for index in range(MAX_ROUND_COUNT if round_mib else 0):
                dirtied_mib, previous_mib = guest.get_dirtied_mib(), round_mib
                start_time = get_time()
                if index or is_ahead:
                    await flow.transfer(round_mib)
                else:
                    await self._copy_first_round(move, flow, round_mib)
                round_mib = copy.get_dirty_mib(dirtied_mib, speed)
                final_copy_s = round_mib * (get_time() - start_time) / previous_mib
                if final_copy_s <= TARGET_FINAL_COPY_S or round_mib >= previous_mib * 0.999:
                    break
            if final_copy_s > MAX_FINAL_COPY_S:
                return False
            start_time = get_time()
            await flow.transfer(round_mib)
        self._checker.observe_switchover(guest.plan)
        self.pauses_ms.append((get_time() - start_time + timings.MIGRATION_SWITCHOVER_S) * 1000)
        return True

    async def _copy_until_released(self, move: Move, copy: _Copy) -> float:
        """Copy the first round and then occasional ones. Return the size of the next round."""
        guest, key = copy.guest, move.migration_id
        dirtied_mib, round_s = guest.get_dirtied_mib(), 0.0
        with self._open_flow(move, copy) as flow:
            await self._copy_first_round(move, flow, guest.plan.memory_mib)
        if isinstance(migration := self.unfinished[key], MigrationAhead):
            self._checker.observe_idle_copy(guest.plan)
            self.unfinished[key] = replace(migration, is_idle=True)
            self._announce_change(key)
        interval_s = timings.MIN_IDLE_INTERVAL_S
        while not await wait_for_event(
            copy.released, max(interval_s, round_s / timings.MAX_IDLE_DUTY_RATIO)
        ):
            interval_s = min(2 * interval_s, timings.MAX_IDLE_INTERVAL_S)
            round_mib, start_time = copy.get_dirty_mib(dirtied_mib), get_time()
            dirtied_mib = guest.get_dirtied_mib()
            with self._open_flow(move, copy) as flow:
                await flow.transfer(round_mib)
            round_s = get_time() - start_time
        await asyncio.sleep(timings.MIGRATION_RELEASE_S)
        return copy.get_dirty_mib(dirtied_mib)

    @contextlib.contextmanager
    def _open_flow(self, move: Move, copy: _Copy) -> Iterator[Flow]:
        plans = self._ledger.plans
        with self._network.open_flow(plans[move.source], plans[move.destination]) as flow:
            copy.earlier_mib, copy.flow = copy.sent_mib, flow
            yield flow

    def _draw_failure(self, move: Move) -> float | None:
        """Return the share of its first round after which this attempt fails, if it does."""
        for hosts, ratio in self.failure_rules:
            is_affected = hosts is None or not hosts.isdisjoint((move.source, move.destination))
            if is_affected and self._random.random() < ratio:
                return self._random.random()
        return None

    async def _copy_first_round(self, move: Move, flow: Flow, mib: float) -> None:
        if (failure_ratio := self._draw_failure(move)) is not None:
            await flow.transfer(mib * failure_ratio)
            raise TimeoutError("the copy has failed")
        for index in range(self._progress_step_count):
            self._report_progress(move, index / self._progress_step_count)
            await flow.transfer(mib / self._progress_step_count)
        self._report_progress(move, 1)

    def _announce_change(self, migration_id: str) -> None:
        self.changed_ids.append(migration_id)
        self.changed.notify()

    def _finish(self, move: Move, reason: AbortReason | None) -> None:
        guest = self._ledger.guests[move.guest_id]
        guest.migration_id = ""
        self._reserved_mib -= guest.plan.memory_mib
        self._checker.observe_migration_end(guest.plan)
        if reason:
            self._ledger.release(guest, move.destination)
        else:
            self._ledger.complete_move(guest, move.destination)
            self.migrated_mib += guest.plan.memory_mib
        self.finished[move.migration_id] = Migration(
            move,
            link_mib_per_s=self.unfinished.pop(move.migration_id).link_mib_per_s,
            state="aborted" if reason else "completed",
            reason=reason or "",
            copied_mib=copy.sent_mib if (copy := self._copies.pop(move.migration_id, None)) else 0,
        )
        self._announce_change(move.migration_id)
