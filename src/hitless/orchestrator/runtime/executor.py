"""The one loop: it observes, calls `decide`, and starts or cancels the actions.

A run is one leader's work on one operation. It outlasts pauses, deferrals and faults. A crash, a
change of the plan and `finalize` end it: its actions are cancelled, and the next run surveys the
fleet and adopts what they had started.
"""

import asyncio
import collections
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator, Callable
from typing import Any, NoReturn

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import Decision
from hitless.orchestrator.control.decide import decide
from hitless.orchestrator.control.fleet import FleetReport
from hitless.orchestrator.control.observations import (
    Failure,
    Instant,
    JobObservations,
    Observations,
    Outcome,
    RunObservations,
)
from hitless.orchestrator.control.waits import review_waits
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.effects.dispatch import OperationEffects
from hitless.orchestrator.runtime.effects.evidence import EvidenceCollector
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs.queue import JobQueue
from hitless.protocol.node_api import StaleEpochError

_MAX_WAIT_S = 3600.0
_TIMER_MARGIN_S = 1e-4  # A timer can fire early by the resolution of the loop's clock.
_ANNOUNCED_COUNT = 32
_log = logging.getLogger(__name__)


class Executor:
    def __init__(self, environment: Environment) -> None:
        self.environment = environment
        self.observed = Observations(JobObservations())
        self.jobs = JobQueue(environment, self.observed.jobs, self._discard_checks)
        self.evidence: EvidenceCollector | None = None  # Of the latest operation.
        self._recorder = environment.recorder
        self._tasks = asyncio.TaskGroup()
        self._run: _OperationRun | None = None
        self._ended_run: RunObservations | None = None
        self._suspension_count = 0
        self._is_fenced = asyncio.Event()  # No request of an ended run can take effect.
        self._is_fenced.set()

    async def run(self) -> NoReturn:
        """Run until cancelled. Raises an exception group with StaleEpochError."""
        recorder, loop = self._recorder, asyncio.get_running_loop()
        self.observed.jobs.last_scan_s = loop.time()
        with contextlib.closing(self.jobs), recorder.watch_records(self._apply_record):
            async with self._tasks:
                try:
                    while True:
                        revision = recorder.revision
                        timeout_s = min(self._apply_next_decision() - loop.time(), _MAX_WAIT_S)
                        if recorder.revision != revision:
                            await asyncio.sleep(0)
                        await recorder.wait_for_change(revision, timeout_s + _TIMER_MARGIN_S)
                finally:
                    if self._run:
                        self._run.cancel_actions()
                    self._run = self.observed.current_run = None

    async def fence_driver(self) -> None:
        await self._recorder.retry_call(lambda: self.environment.driver.fence(self._recorder.epoch))

    def _discard_checks(self) -> None:
        """A job has moved guests, which no record about a node shows."""
        if self.observed.current_run:
            self.observed.current_run.discard_checks()

    def _apply_record(self, record: records.Record) -> None:
        if self._run and self._run.observed.operation is self._recorder.state.operation:
            self._run.apply_record(record)

    @contextlib.asynccontextmanager
    async def suspend_runs(self) -> AsyncIterator[None]:
        """End the current run, and start no other until the block ends."""
        self._count_suspension(1)
        try:
            while self._run:
                self._apply_next_decision()
            await self._is_fenced.wait()
            yield
        finally:
            self._count_suspension(-1)

    async def interrupt_schema_steps(self) -> None:
        """Return once no attempt that is waiting for a lock can commit."""
        running = self.observed.current_run.running if self.observed.current_run else ()
        if any(isinstance(item, actions.AdvanceStep) and item.is_interruptible for item in running):
            async with self.suspend_runs():
                pass

    def _count_suspension(self, change: int) -> None:
        self._suspension_count += change
        self.observed.is_suspended = self._suspension_count > 0
        self._recorder.notify_change()

    def _apply_next_decision(self) -> float:
        """Return the monotonic time at which the next decision is due at the latest."""
        now = _get_instant(self.environment)
        if self._run:
            self._run.review_waits(now)
        decision = decide(self._recorder.state, self.observed, now)
        if decision.record:
            self._recorder.submit(decision.record, decision.actor)
        if self._run:
            self._run.apply_decision(decision)
        if decision.run_change == "start":
            self._start_run()
        elif decision.run_change == "end":
            self._end_run()
        for action in decision.started:
            if isinstance(action, actions.JobAction):
                self._tasks.create_task(self.jobs.start_action(action))
        if decision.refusal:
            self.jobs.refuse_request(*decision.refusal)
        return decision.wake_s

    def _start_run(self) -> None:
        operation = self._recorder.state.get_unfinished_operation()
        assert operation is not None
        environment = self.environment.select_for_release(operation.newer_release)
        if self.evidence is None or self.evidence.operation is not operation:
            self.evidence = EvidenceCollector(environment, operation)
        self._run = _OperationRun(
            environment,
            operation,
            self.observed.jobs,
            self.evidence,
            self._tasks,
            self._apply_next_decision,
        )
        if self._ended_run and self._ended_run.operation is operation:
            self._run.observed.inherit_soak_starts(self._ended_run)
        self.observed.current_run = self._run.observed
        self._recorder.notify_change()

    def _end_run(self) -> None:
        assert self._run is not None
        cancelled_tasks, self._ended_run = self._run.cancel_actions(), self._run.observed
        self._run = self.observed.current_run = None
        self._is_fenced.clear()
        self._count_suspension(1)
        self._tasks.create_task(self._fence_run(cancelled_tasks))

    async def _fence_run(self, cancelled_tasks: list[asyncio.Task[None]]) -> None:
        """The driver waits for the transactions that `cancelled_tasks` have left in flight."""
        await asyncio.gather(*cancelled_tasks, return_exceptions=True)
        await self.fence_driver()
        self._is_fenced.set()
        self._count_suspension(-1)


class _OperationRun:
    """Runs the actions of one run, and records what they return. Implements Reporter."""

    def __init__(
        self,
        environment: Environment,
        operation: Operation,
        jobs: JobObservations,
        evidence: EvidenceCollector,
        task_group: asyncio.TaskGroup,
        apply_next_decision: Callable[[], object],
    ) -> None:
        state, manifest = environment.recorder.state, None
        with contextlib.suppress(RefusedError):  # The first action that needs it reports this.
            manifest = environment.get_transition(operation.plan).new.manifest
        started_s = asyncio.get_running_loop().time()
        self.observed = RunObservations(state, operation, started_s, manifest)
        self.observed.has_signals = environment.signals is not None
        self.observed.soak_starts_s = environment.recorder.soak_starts_s
        self._environment = environment
        self._recorder = environment.recorder
        self._effects = OperationEffects(environment, self.observed.fleet, self, jobs, evidence)
        self._task_group = task_group
        self._apply_next_decision = apply_next_decision
        self._tasks: dict[actions.Action[Any], asyncio.Task[None]] = {}
        self._notices: dict[str, records.Notice] = {}  # The latest, by role or step.
        self._is_cancelled = False
        self._cordon_task = task_group.create_task(self._effects.cordons.run())

    def apply_record(self, record: records.Record) -> None:
        self.observed.apply_record(record)
        if isinstance(record, records.Resumed):
            self._effects.drains.planner.forget_obstacles()
        elif isinstance(record, records.MaintenanceStarted | records.MaintenanceEnded):
            self._publish_backlogs()

    def review_waits(self, now: Instant) -> None:
        if review_waits(self.observed, now.unix_s):
            self._publish_backlogs()

    def apply_decision(self, decision: Decision) -> None:
        self.observed.set_waits(decision.waits)
        if not isinstance(decision.record, records.HostDeferred):  # Other hosts may follow.
            self.observed.failures.clear()
        for action in decision.discarded:
            self.observed.outcomes.pop(action, None)
        for action in decision.started:
            if not isinstance(action, actions.JobAction):
                self.observed.record_start(action)
                self._tasks[action] = self._task_group.create_task(self._run_action(action))

    def cancel_actions(self) -> list[asyncio.Task[None]]:
        self._is_cancelled = True
        self._effects.drains.cancel_requests()
        tasks = [*self._tasks.values(), self._cordon_task]
        for task in tasks:
            task.cancel()
        return tasks

    def report_failure(self, failure: Failure) -> None:
        """Decide at once, so that the pause shares its commit with the action's own records."""
        if not self._is_cancelled:
            self.observed.record_failure(failure)
            self._apply_next_decision()

    async def _run_action(self, action: actions.Action[Any]) -> None:
        started, value, blockers = _get_instant(self._environment), None, tuple[Blocker, ...]()
        try:
            value = await self._effects.perform(action)
        except BlockedError as error:
            blockers = () if action.is_speculative else error.blockers
        except StaleEpochError:
            raise
        except Exception as error:
            if self._is_cancelled or self._recorder.is_closed:
                return
            _log.exception("%s failed", action.subject)
            blockers = (Blocker("step_failed", action.subject, f"{type(error).__name__}: {error}"),)
        if self._is_cancelled:
            return
        del self._tasks[action]
        finished_s = asyncio.get_running_loop().time()
        self.observed.record_outcome(action, Outcome(started, finished_s, value), blockers)
        if isinstance(value, FleetReport) or isinstance(action, actions.StageRole):
            self._publish_backlogs()
        self._recorder.notify_change()

    def _publish_backlogs(self) -> None:
        """Publish the notices that have changed."""
        maintenances = self._recorder.state.maintenances.values()
        changing_counts = collections.Counter(item.start.role for item in maintenances)
        upcoming: dict[str, tuple[str, ...]] = {}
        for part, backlog in self.observed.backlogs.items():
            if backlog.is_open:
                names = tuple(itertools.islice(backlog.queue, _ANNOUNCED_COUNT))
                upcoming[backlog.role.name] = upcoming.get(backlog.role.name) or names
                count = backlog.total_count - backlog.remaining_count - changing_counts[part]
                step = f"role:{part}"
                self._publish_notice(
                    step, records.StepProgress(step, max(count, 0), backlog.total_count)
                )
        for role, names in upcoming.items():
            if names or role in self._notices:
                self._publish_notice(role, records.UpcomingNodes(role, names))

    def _publish_notice(self, key: str, notice: records.Notice) -> None:
        if self._notices.get(key) != notice:
            self._notices[key] = notice
            self._recorder.publish(notice)


def _get_instant(environment: Environment) -> Instant:
    return Instant(asyncio.get_running_loop().time(), environment.clock.get_time())
