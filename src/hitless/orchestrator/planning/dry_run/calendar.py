"""A dry run in wall-clock time, which keeps to the windows, the blackouts and the notices."""

import asyncio
import dataclasses
import math
from collections.abc import Callable

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.blackouts import find_next_blackout
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless.orchestrator.planning.dry_run.schedule import DryRun, DryRunInputs

_MAX_WINDOW_COUNT = 100  # A host that fits no window, or is always in a blackout, never starts.
_TIMER_MARGIN_S = 1e-3  # A Unix time is too coarse for less.


class Calendar:
    """The windows of an operation, from `first_window` on."""

    def __init__(self, plan: Plan, first_window: Interval) -> None:
        self.margin_s = plan.margin_s if plan.policy.is_scheduled else 0
        self.windows: list[Interval] = []
        window: Interval | None = first_window
        while window and len(self.windows) < _MAX_WINDOW_COUNT:
            self.windows += [window] * (window.end > window.start)
            window = plan.policy.find_window(window.end, window.end)

    def find_window(self, unix_s: float) -> Interval | None:
        """Return the window that is open at `unix_s`, or else the next one."""
        return next((item for item in self.windows if item.end > unix_s), None)

    def add_open_time(self, unix_s: float, duration_s: float) -> float:
        """Return when work of `duration_s` ends that starts at `unix_s`, or infinity."""
        for window in self.windows:
            start = max(window.start, unix_s)
            if start + duration_s <= window.end:
                return start + duration_s
            duration_s -= max(window.end - start, 0)
        return math.inf


@dataclasses.dataclass
class Timetable:
    """The times are Unix times. The dry run fills in `host_start_times` and `end_time`."""

    calendar: Calendar
    start_time: float  # Of the hosts' step.
    notice_end_time: float  # No host starts earlier.
    host_start_times: dict[str, float] = dataclasses.field(default_factory=dict)
    end_time: float = 0  # Of the last host.
    _skipped_s: float = 0

    def get_time(self) -> float:
        return self.start_time + self._skipped_s + asyncio.get_running_loop().time()

    def skip_to(self, unix_s: float) -> None:
        """A sleep would run the planner's timers all day."""
        self._skipped_s += unix_s - self.get_time() + _TIMER_MARGIN_S


class CalendarDryRun(DryRun):
    def __init__(
        self, inputs: DryRunInputs, is_overdue: Callable[[], bool], timetable: Timetable
    ) -> None:
        super().__init__(inputs, is_overdue)
        self._timetable = self._context.clock = timetable
        self._wait_end_times: dict[str, float] = {}  # By host with a blackout.

    async def _select_node(self) -> NodePlan | None:
        """While no host is in maintenance, skip the time in which none can start."""
        while True:
            node, retry_time = await self._select_fitting_node()
            if node or retry_time is None or self._maintenances:
                return node
            if self._timetable.calendar.find_window(retry_time) is None:
                raise BlockedError()
            self._timetable.skip_to(retry_time)

    async def _select_fitting_node(self) -> tuple[NodePlan | None, float | None]:
        """Return a node, or else the time before which the calendar allows none."""
        timetable, now = self._timetable, self._timetable.get_time()
        if (window := timetable.calendar.find_window(now)) is None:
            return None, math.inf
        if now < (start_time := max(window.start, timetable.notice_end_time)):
            return None, start_time
        for name in [name for name, time in self._wait_end_times.items() if time <= now]:
            del self._wait_end_times[name]
            self._return_node(self._nodes[name])
        self._context.remaining_window_s = window.end - timetable.calendar.margin_s - now
        while node := await super()._select_node():
            duration_s = self._inputs.fixed_durations_s[node.name]
            if scope := DRAIN_SCOPES.get(node.strategy):
                duration_s += self._planner.estimate_drain_s(node.name, scope)
            guest_ids = (guest.guest_id for guest in self._cloud.hosts[node.name].guests)
            blackout = find_next_blackout(self._plan.policy, (node.name, *guest_ids), now)
            if blackout and blackout.interval.start < now + duration_s + self._plan.margin_s:
                self._wait_end_times[node.name] = blackout.interval.end
            elif duration_s > self._context.remaining_window_s:
                self._return_node(node)
                return None, window.end
            else:
                timetable.host_start_times[node.name] = now
                return node, None
        if (self._drain_scopes or self._switch_queue) and not self._is_constrained:
            return None, None
        return None, min(self._wait_end_times.values(), default=None)

    def _return_node(self, node: NodePlan) -> None:
        if scope := DRAIN_SCOPES.get(node.strategy):
            self._drain_scopes[node.name] = scope
        else:
            self._switch_queue[node.name] = node

    async def _maintain_host(self, node: NodePlan) -> None:
        await super()._maintain_host(node)
        self._timetable.end_time = self._timetable.get_time()
