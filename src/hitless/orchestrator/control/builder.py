"""The result of a decision, and the local accumulator from which it is built."""

import dataclasses
import math
from collections.abc import Mapping
from typing import Any, Literal, TypeVar

from hitless.orchestrator.control.actions import Action, CollectEvidence, JobRequest
from hitless.orchestrator.control.observations import Instant, Outcome, RunObservations
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.model.waits import Wait

T = TypeVar("T")
# Between windows nothing starts. A lost host is still reported within 30 s.
_MIN_CLOSED_INTERVAL_S = 15.0


@dataclasses.dataclass(frozen=True)
class Decision:
    """Applied in the order of its fields. After a record, the next decision follows at once."""

    record: records.Record | None = None
    actor: str = ""  # Of `record`.
    # "end" cancels all actions of the run.
    run_change: Literal["start", "end"] | None = None
    discarded: tuple[Action[Any], ...] = ()  # Their outcomes are outdated.
    started: tuple[Action[Any], ...] = ()
    refusal: tuple[JobRequest, str] | None = None
    blockers: tuple[Blocker, ...] = ()  # They hold now, and the pause lasts as long as they do.
    wake_s: float = math.inf  # The monotonic time at which unchanged inputs decide otherwise.
    waits: Mapping[NodePlan, Wait] = dataclasses.field(default_factory=dict)  # Found at admission.


class DecisionBuilder:
    """Collects one decision about the operation. It never changes the inputs."""

    def __init__(
        self, state: JournalState, observed: RunObservations, now: Instant, *, may_start: bool
    ) -> None:
        self.state = state
        self.observed = observed
        self.operation = observed.operation
        self.now = now
        self.may_start = may_start  # The fleet is healthy, and no pause or job stops new work.
        self.record: records.Record | None = None
        self.ends_run = False
        self.started: dict[Action[Any], None] = {}
        self.discarded: list[Action[Any]] = []
        self.blockers: list[Blocker] = []
        self.waits: dict[NodePlan, Wait] = {}
        self.wake_s = math.inf
        self._is_between_windows = self.operation.awaits_window and not any(
            item.has_slot for item in state.maintenances.values()
        )

    def propose(self, record: records.Record, action: Action[Any] | None = None) -> None:
        """Only the first record counts, since the later ones were derived from the state before."""
        if self.record is None:
            self.record = record
            if action:
                self.start(action)

    def start(self, action: Action[Any]) -> None:
        if action not in self.observed.running:
            self.started[action] = None

    def is_running(self, action: Action[Any]) -> bool:
        return action in self.observed.running or action in self.started

    def get_outcome(self, action: Action[T]) -> Outcome[T] | None:
        return self.observed.outcomes.get(action)

    def observe(self, action: Action[T]) -> T | None:
        """Return the value of `action`. Start it if it has never run, even during a pause."""
        if outcome := self.get_outcome(action):
            return outcome.value
        self.start(action)
        return None

    def require(self, action: Action[T]) -> T | None:
        """Like `observe`, but `action` starts only if new work may."""
        return self.observe(action) if self.may_start or self.get_outcome(action) else None

    def repeat(self, action: Action[Any], interval_s: float) -> None:
        """Start `action`, and start it again `interval_s` after each outcome."""
        if interval_s and self._is_between_windows and not isinstance(action, CollectEvidence):
            interval_s = max(interval_s, _MIN_CLOSED_INTERVAL_S)
        if action not in self.observed.running:
            outcome = self.get_outcome(action)
            if outcome is None or self.is_due(outcome.finished_s + interval_s):
                self.start(action)

    def is_due(self, monotonic_s: float) -> bool:
        if self.now.monotonic_s >= monotonic_s:
            return True
        self.wake_s = min(self.wake_s, monotonic_s)
        return False

    def build_decision(self) -> Decision:
        return Decision(
            self.record,
            discarded=tuple(self.discarded),
            started=tuple(self.started),
            blockers=tuple(self.blockers),
            wake_s=self.now.monotonic_s if self.waits else self.wake_s,
            waits=self.waits,
        )
