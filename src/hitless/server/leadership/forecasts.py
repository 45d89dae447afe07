"""Adds the forecast to plans and to the status, in a thread, so that the executor never waits."""

import asyncio
import contextlib
from collections.abc import Collection

import msgspec

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.records import OperationStarted
from hitless.orchestrator.model.status import Status
from hitless.orchestrator.model.timing import OperationTimer
from hitless.orchestrator.planning.forecast import FIXED_STEPS_S, FixedDurations, compute_forecast
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.rpc.tasks import TaskSet
from hitless.server.storage.store import PAGE_SIZE, JournalStore

_REFRESH_INTERVAL_S = 15.0
_MAX_WAIT_S = 0.3


class Forecaster:
    def __init__(self, orchestrator: Orchestrator, store: JournalStore) -> None:
        self._orchestrator = orchestrator
        self._store = store
        self._timer: OperationTimer | None = None
        self._timed_sequence = 0
        self._tasks = TaskSet()
        self._refresh: asyncio.Task[None] | None = None
        self._inputs: object = None
        self._requested_at = 0.0
        self._expected_finish: float | None = None

    async def close(self) -> None:
        await self._tasks.cancel()

    async def add_to_plan(
        self,
        plan: Plan,
        soaked_steps: Collection[str] = (),
        measured_s: FixedDurations | None = None,
    ) -> Plan:
        hosts = await list_hosts(self._orchestrator.environment)
        forecast = await asyncio.to_thread(compute_forecast, plan, hosts, soaked_steps, measured_s)
        return msgspec.structs.replace(plan, forecast=forecast)

    async def add_to_status(self, status: Status) -> Status:
        """Refresh the estimate in the background; wait briefly only if no recent one exists."""
        if status.state not in ("running", "rolling_back"):
            self._inputs = None
            return status
        # The first hosts correct the estimate most, so each doubling of their count renews it.
        measured_order = status.completed_host_count.bit_length()
        inputs = (status.operation_id, status.policy, status.paused_s, measured_order)
        if inputs != self._inputs or status.time - self._requested_at > 2 * _REFRESH_INTERVAL_S:
            self._expected_finish = None
        is_old = inputs != self._inputs or status.time - self._requested_at > _REFRESH_INTERVAL_S
        if is_old and (self._refresh is None or self._refresh.done()):
            self._inputs, self._requested_at = inputs, status.time
            self._refresh = self._tasks.spawn_isolated(self._estimate_finish(status))
            if self._expected_finish is None:
                await asyncio.wait([self._refresh], timeout=_MAX_WAIT_S)
        # Work remains, so an estimate that has passed since its computation moves on.
        earliest = max(status.time, status.soak_end or 0) + FIXED_STEPS_S
        finish = self._expected_finish and max(self._expected_finish, earliest)
        return msgspec.structs.replace(status, expected_finish=finish)

    async def _estimate_finish(self, status: Status) -> None:
        if (operation := self._orchestrator.state.get_unfinished_operation()) is None:
            return
        plan, completed = operation.plan, operation.completed_hosts
        remaining = msgspec.structs.replace(
            plan,
            policy=operation.policy,
            nodes=tuple(
                node
                for node in plan.nodes
                if node.name not in completed
                and f"role:{node.role}" not in operation.finished_steps
            ),
            expected_durations_s={
                name: duration_s
                for name, duration_s in plan.expected_durations_s.items()
                if name not in operation.finished_steps
            },
            wave_sizes=tuple(s - len(completed) for s in plan.wave_sizes if s > len(completed)),
        )
        soaks = operation.soaks
        soaked_steps = {*soaks.soaked_steps, *soaks.start_times}
        soaked_steps |= {f"role:{node.role}" for node in plan.nodes if node.name in completed}
        with contextlib.suppress(BlockedError, ConnectionError):
            measured_s = await self._measure_nodes(operation.operation_id)
            if forecast := (await self.add_to_plan(remaining, soaked_steps, measured_s)).forecast:
                start = max(status.time, status.soak_end or 0)
                self._expected_finish = start + forecast.duration_s

    async def _measure_nodes(self, operation_id: int) -> FixedDurations:
        """Read the operation's new entries, which include those of earlier leaders."""
        self._timed_sequence = max(self._timed_sequence, operation_id - 1)
        while page := await self._store.read_page(self._timed_sequence):
            for entry in page:
                if isinstance(entry.record, OperationStarted):
                    self._timer = OperationTimer(entry.record, entry.time)
                elif self._timer:
                    self._timer.add_entry(entry)
            self._timed_sequence = page[-1].sequence
            if len(page) < PAGE_SIZE:
                break
        return self._timer.compute_fixed_durations_s() if self._timer else {}
