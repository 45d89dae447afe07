"""Adds the forecast to plans and to the status, beside the executor, which never waits."""

import asyncio
import contextlib
import logging

import msgspec

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.plan import Forecast, Plan
from hitless.orchestrator.model.reboot_state import list_unrebooted_nodes
from hitless.orchestrator.model.records import OperationStarted
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.model.status import Status
from hitless.orchestrator.model.timing import Measurement, OperationTimer
from hitless.orchestrator.planning.forecast import FIXED_STEPS_S, ForecastInputs, compute_forecast
from hitless.orchestrator.planning.schedule import list_ramp_intervals_s
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.selection import collect_fleet_facts
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.rpc.tasks import TaskSet
from hitless.server.leadership.forecast_process import compute_forecast_in_process
from hitless.server.storage.store import PAGE_SIZE, JournalStore

_REFRESH_INTERVAL_S = 15.0
_MAX_WAIT_S = 0.3
_MAX_DUTY_RATIO = 0.1  # Of one CPU, for the refreshes.
# A dry run with this many guests to move and nodes is quicker than the start of a process.
_MAX_THREAD_ITEM_COUNT = 200
logger = logging.getLogger(__name__)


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
        self._measured_order = 0
        self._refresh_interval_s = _REFRESH_INTERVAL_S
        self._plan_lock = asyncio.Lock()
        self._expected_finish: float | None = None

    async def close(self) -> None:
        await self._tasks.cancel()

    async def add_to_plan(self, plan: Plan) -> Plan:
        """A plan is valid without its forecast, so a failure of that is only logged."""
        environment = self._orchestrator.environment
        hosts = await list_hosts(environment)
        facts = await collect_fleet_facts(environment, plan, hosts)
        async with self._plan_lock:
            unix_s = environment.clock.get_time()
            inputs = ForecastInputs(plan, dict(hosts), unix_s=unix_s, facts=facts)
            forecast = await _compute_forecast(inputs)
        return msgspec.structs.replace(plan, forecast=forecast)

    async def add_to_status(self, status: Status) -> Status:
        """Refresh the estimate in the background; wait briefly only if no recent one exists."""
        if status.state not in ("running", "rolling_back") and not status.awaits_window:
            self._inputs = None
            return status
        # The first hosts correct the estimate most, so each doubling of their count renews it.
        measured_order = status.completed_host_count.bit_length()
        inputs = (status.operation_id, status.policy, status.awaits_window or status.paused_s)
        age_s = status.time - self._requested_at
        if inputs != self._inputs or age_s > 2 * self._refresh_interval_s:
            self._expected_finish = None
        is_old = (inputs, measured_order) != (
            self._inputs,
            self._measured_order,
        ) or age_s > self._refresh_interval_s
        if is_old and (self._refresh is None or self._refresh.done()):
            self._inputs, self._requested_at = inputs, status.time
            self._refresh = self._tasks.spawn_isolated(self._estimate_finish(status))
            if self._expected_finish is None or measured_order != self._measured_order:
                self._measured_order = measured_order
                await asyncio.wait([self._refresh], timeout=_MAX_WAIT_S)
        # Work remains, so an estimate that has passed since its computation moves on.
        earliest = max(status.time, status.soak_end or 0) + FIXED_STEPS_S
        finish = self._expected_finish and max(self._expected_finish, earliest)
        return msgspec.structs.replace(status, expected_finish=finish)

    async def _estimate_finish(self, status: Status) -> None:
        if (operation := self._orchestrator.state.get_unfinished_operation()) is None:
            return
        plan, completed = operation.plan, operation.completed_hosts
        unrebooted = list_unrebooted_nodes(self._orchestrator.state, operation)
        rebooting = set(() if operation.postpones_reboots or operation.is_rollback else unrebooted)
        remaining = msgspec.structs.replace(
            plan,
            policy=msgspec.structs.replace(
                operation.policy, notice_s=_get_lead_s(operation, status)
            ),
            nodes=tuple(
                msgspec.structs.replace(node, strategy="reboot") if node.name in rebooting else node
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
        host_count = sum(node.runs_guests for node in remaining.nodes)
        intervals_s = list_ramp_intervals_s(plan, operation.policy)[-host_count:]
        soaks = operation.soaks
        soaked_steps = {*soaks.soaked_steps, *soaks.start_times}
        soaked_steps |= {f"role:{node.role}" for node in plan.nodes if node.name in completed}
        with contextlib.suppress(BlockedError, ConnectionError):
            loop = asyncio.get_running_loop()
            started_time = loop.time()
            measurements = await self._measure_nodes(operation.operation_id)
            hosts = dict(await list_hosts(self._orchestrator.environment))
            inputs = ForecastInputs(
                remaining,
                hosts,
                frozenset(soaked_steps),
                measurements,
                needs_smallest_limit=False,
                ramp_intervals_s=intervals_s,
                unix_s=max(status.time, status.soak_end or 0),
                window_end=status.time if status.awaits_window else operation.window_end,
                facts=await collect_fleet_facts(self._orchestrator.environment, remaining, hosts),
            )
            forecast = await _compute_forecast(inputs)
            duration_s = loop.time() - started_time
            self._refresh_interval_s = max(duration_s / _MAX_DUTY_RATIO, _REFRESH_INTERVAL_S)
            if forecast and remaining.policy.depends_on_calendar:
                self._expected_finish = forecast.finish_time
            elif forecast:
                start = max(status.time, status.soak_end or 0)
                self._expected_finish = start + forecast.duration_s

    async def _measure_nodes(self, operation_id: int) -> tuple[Measurement, ...]:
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
        return self._timer.list_measurements() if self._timer else ()


def _get_lead_s(operation: Operation, status: Status) -> float:
    """Return what remains of the lead time of the first notices."""
    return max(operation.started_at + (operation.policy.notice_s or 0) - status.time, 0)


async def _compute_forecast(inputs: ForecastInputs) -> Forecast | None:
    names = (node.name for node in inputs.plan.nodes if node.strategy in DRAIN_SCOPES)
    guest_count = sum(len(host.guests) for host in filter(None, map(inputs.hosts.get, names)))
    try:
        if guest_count + len(inputs.plan.nodes) <= _MAX_THREAD_ITEM_COUNT:
            return await asyncio.to_thread(compute_forecast, inputs)
        return await compute_forecast_in_process(inputs)
    except OSError as error:
        logger.warning("no forecast: %s", error)
        return None
