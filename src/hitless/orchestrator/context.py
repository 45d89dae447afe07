"""What the tasks of one pass share.

A pass is one attempt to finish the operation, from the journal and from what it observes. A resume,
a rollback and a crash all end it the same way: its tasks are cancelled, and the next pass adopts
what they had started. So a task that meets a blocker only has to pause the operation and return.
"""

import asyncio
import functools
import itertools
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping

from hitless.orchestrator import records
from hitless.orchestrator.drain_protocol import DrainPlanner
from hitless.orchestrator.driver import BlockedError, Blocker, PauseReason
from hitless.orchestrator.environment import Environment, Transition
from hitless.orchestrator.policy import Policy
from hitless.orchestrator.recorder import Recorder
from hitless.orchestrator.state import Operation
from hitless.protocol.node_api import StaleEpochError

MAX_BLOCKER_COUNT = 200  # In one pause.
_REASONS_THAT_NEED_RESUME: frozenset[PauseReason] = frozenset(
    ("step_failed", "guest_probe_failed", "window_closing", "operator_hold", "journal_restored")
)
_log = logging.getLogger(__name__)


def submit_pause(
    recorder: Recorder,
    operation: Operation,
    blockers: Iterable[Blocker],
    *,
    needs_resume: bool = False,
    actor: str = "",
) -> None:
    """Start a pause, or add `blockers` to the current one."""
    current = operation.pause or records.Paused((), needs_resume=False)
    merged = {(item.reason, item.subject): item for item in current.blockers}
    for blocker in blockers:
        needs_resume |= blocker.reason in _REASONS_THAT_NEED_RESUME
        merged.setdefault((blocker.reason, blocker.subject), blocker)
    needs_resume |= current.needs_resume
    pause = records.Paused(tuple(merged.values())[:MAX_BLOCKER_COUNT], needs_resume)
    if pause != current:
        recorder.submit(pause, actor)


def _is_halted(environment: Environment, operation: Operation) -> bool:
    """A closing window stops admission only: a host in maintenance was admitted because it fits."""
    if environment.has_active_job or operation.rollback_requested_by is not None:
        return True
    blockers = operation.pause.blockers if operation.pause else ()
    return any(blocker.reason != "window_closing" for blocker in blockers)


class DrainSupport:
    """Implements DrainContext. Without an operation it serves a drain outside the plan."""

    def __init__(
        self, environment: Environment, operation: Operation | None, owner: str = "operator"
    ) -> None:
        self.driver = environment.driver
        self.clock = environment.clock
        self.owner = owner
        self._environment = environment
        self._recorder = environment.recorder
        self._operation = operation
        time_us = int(self.clock.get_time() * 1e6)
        self._prefix = f"{self.owner}-{self._recorder.epoch}-{time_us:x}"
        self._counter = itertools.count(1)

    @property
    def policy(self) -> Policy:
        return self._operation.policy if self._operation else Policy()

    @property
    def unfinished_migrations(self) -> Mapping[str, records.MigrationStarted]:
        return self._recorder.state.migrations

    @property
    def hosts_in_maintenance(self) -> Collection[str]:
        maintenances = self._recorder.state.maintenances
        return {node for node, item in maintenances.items() if item.start.runs_guests}

    @property
    def wave_remaining_count(self) -> int:
        operation = self._operation
        if operation is None or not operation.plan.wave_sizes:
            return 1
        started_count = len(operation.completed_hosts) + len(self.hosts_in_maintenance)
        return max(1, operation.plan.wave_sizes[operation.wave_index] - started_count)

    @property
    def reboot_duration_s(self) -> float:
        return self._operation.plan.reboot_duration_s if self._operation else 0

    def create_migration_id(self) -> str:
        return f"{self._prefix}-{next(self._counter)}"

    async def wait_until_running(self) -> None:
        while self._operation and _is_halted(self._environment, self._operation):
            await self._recorder.wait_for_change(self._recorder.revision, 3600)

    async def record(self, record: records.MigrationStarted | records.MigrationFinished) -> None:
        await self._recorder.record(record)


class PassContext:
    def __init__(
        self, environment: Environment, operation: Operation, tasks: asyncio.TaskGroup
    ) -> None:
        self.environment = environment
        self.operation = operation
        self.clock = environment.clock
        self.driver = environment.driver
        self.nodes = environment.nodes
        self.recorder = environment.recorder
        self.state = environment.recorder.state
        self.drain_support = DrainSupport(environment, operation, "upgrade")
        self.is_ending = asyncio.Event()
        # Set by the health monitor. Nothing new starts without it, even before a pause is declared.
        self.is_healthy = False
        # Blockers that a task keeps checking by itself, by the task's name.
        self.live_blockers: dict[str, tuple[Blocker, ...]] = {}
        self._task_group = tasks
        self._tasks: set[asyncio.Task[None]] = set()

    @functools.cached_property
    def transition(self) -> Transition:
        return self.environment.get_transition(self.operation.plan)

    @functools.cached_property
    def drain_planner(self) -> DrainPlanner:
        planner = self.environment.create_drain_planner(self.drain_support)
        self.spawn("drain planner", planner.run)
        return planner

    @property
    def may_start(self) -> bool:
        is_stopped = self.operation.pause or _is_halted(self.environment, self.operation)
        return self.is_healthy and not is_stopped and not self.is_ending.is_set()

    def spawn(self, subject: str, function: Callable[[], Awaitable[object]]) -> None:
        """Run `function` until the pass ends. If it fails, the operation pauses."""
        if not self.is_ending.is_set():
            task = self._task_group.create_task(self._run_guarded(subject, function))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    def end(self) -> None:
        self.is_ending.set()
        for task in self._tasks:
            task.cancel()

    def pause(self, blockers: Iterable[Blocker], *, needs_resume: bool = False) -> None:
        if not self.is_ending.is_set():
            submit_pause(self.recorder, self.operation, blockers, needs_resume=needs_resume)

    def report_live_blockers(self, name: str, blockers: tuple[Blocker, ...]) -> None:
        self.live_blockers[name] = blockers
        if blockers:
            self.pause(blockers)

    async def wait_until(self, condition: Callable[[], object]) -> None:
        """`condition` depends only on the journal's state and on `may_start`."""
        while not condition():
            await self.recorder.wait_for_change(self.recorder.revision, 3600)

    def check_window(self, subject: str, duration_s: float = 0) -> None:
        remaining_s = self.operation.window_end - self.clock.get_time()
        if duration_s > remaining_s:
            detail = (
                f"needs {duration_s:.0f} s, and the window ends in {remaining_s:.0f} s"
                if remaining_s > 0
                else f"the window ended {-remaining_s:.0f} s ago"
            )
            raise BlockedError(Blocker("window_closing", subject, detail))

    async def _run_guarded(self, subject: str, function: Callable[[], Awaitable[object]]) -> None:
        try:
            await function()
        except BlockedError as error:
            self.pause(error.blockers)
        except StaleEpochError:
            self.is_ending.set()
            raise
        except Exception as error:
            if self.is_ending.is_set() or self.recorder.is_closed:
                return
            _log.exception("%s failed", subject)
            self.pause([Blocker("step_failed", subject, f"{type(error).__name__}: {error}")])
