"""What the executor has observed since the journal's state was recorded.

A decision only reads these. The executor changes them through the `record_` methods, which perform
no I/O. They index the fleet, so that no decision has to iterate over it.
"""

import collections
import dataclasses
from collections.abc import Iterable
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.actions import Action, Health, JobRequest
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES, DrainScope
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.planning.planner import order_nodes
from hitless.protocol.manifest import Manifest, Role

T = TypeVar("T")


class Instant(NamedTuple):
    monotonic_s: float  # For every interval.
    unix_s: float  # Only for comparisons with journaled times, since this clock can jump.


@dataclasses.dataclass(frozen=True)
class Outcome(Generic[T]):
    started: Instant
    finished_s: float  # Monotonic.
    value: T | None  # None if the action failed.


@dataclasses.dataclass(frozen=True)
class Failure:
    """Reported once, by an action. A pause that it causes can end without another attempt."""

    blockers: tuple[Blocker, ...]
    needs_operator: bool = False  # Even if the blockers' reasons are transient.


@dataclasses.dataclass
class Backlog:
    """The nodes of one part that wait for their maintenance."""

    part: str
    role: Role
    total_count: int = 0
    # Those without a drain, in order. A dict would scan its deleted entries to find the first.
    queue: collections.OrderedDict[str, NodePlan] = dataclasses.field(
        default_factory=collections.OrderedDict
    )
    rack_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    # The same nodes, drained or not, by hardware class.
    classes: dict[str, dict[str, NodePlan]] = dataclasses.field(default_factory=dict)
    drain_nodes: dict[str, NodePlan] = dataclasses.field(default_factory=dict)
    drain_scopes: dict[str, DrainScope] = dataclasses.field(default_factory=dict)
    admitted: set[str] = dataclasses.field(default_factory=set)  # Until their action returns.
    # The nodes whose speculative preparation has started.
    prestarted: set[str] = dataclasses.field(default_factory=set)
    baselined: set[str] = dataclasses.field(default_factory=set)
    running_prestart_count: int = 0
    reverted: set[str] = dataclasses.field(default_factory=set)  # They have lost their change.

    @property
    def waiting_count(self) -> int:
        return len(self.queue) + len(self.drain_nodes)

    def add_node(self, node: NodePlan) -> None:
        self.classes.setdefault(node.hardware_class, {})[node.name] = node
        if node.runs_guests and node.strategy in DRAIN_SCOPES:
            self.drain_nodes[node.name] = node
            self.drain_scopes[node.name] = DRAIN_SCOPES[node.strategy]
        else:
            self.queue[node.name] = node
            self.rack_counts[node.rack] += 1

    def admit_node(self, node: NodePlan) -> None:
        del self.classes[node.hardware_class][node.name]
        if not self.classes[node.hardware_class]:
            del self.classes[node.hardware_class]
        if self.drain_nodes.pop(node.name, None):
            del self.drain_scopes[node.name]
        else:
            del self.queue[node.name]
            self.rack_counts[node.rack] -= 1
            if not self.rack_counts[node.rack]:
                del self.rack_counts[node.rack]
        self.admitted.add(node.name)
        self.reverted.discard(node.name)
        self.prestarted.discard(node.name)
        self.baselined.discard(node.name)


@dataclasses.dataclass
class PassObservations:
    """Of one attempt to finish the operation. A new pass starts with none of them."""

    operation: Operation
    replan_sequence: int  # Of the journal's state, when the pass started.
    started_s: float
    manifest: Manifest | None  # Of the newer release; None if its bundle is missing.
    has_signals: bool = False
    is_outdated: bool = False  # A command has changed the fleet after its last record.
    running: set[Action[Any]] = dataclasses.field(default_factory=set)
    outcomes: dict[Action[Any], Outcome[Any]] = dataclasses.field(default_factory=dict)
    failures: list[Failure] = dataclasses.field(default_factory=list)  # Since the last decision.
    health: Outcome[Health] | None = None
    unhealthy_since_s: float = 0
    backlogs: dict[str, Backlog] = dataclasses.field(default_factory=dict)  # By part.
    reserving_hosts: set[str] = dataclasses.field(default_factory=set)
    # The drain selections that are running, and that a maintenance has ended during.
    outdated_selections: set[Action[Any]] = dataclasses.field(default_factory=set)
    completed_nodes: set[str] = dataclasses.field(default_factory=set)  # By this pass.
    has_initial_harm: bool = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        self.has_initial_harm = self.operation.soaks.has_harm

    def inherit_soak_starts(self, previous: "PassObservations") -> None:
        """Their monotonic times, since the wall clock may have jumped."""
        self.outcomes |= {
            action: outcome
            for action, outcome in previous.outcomes.items()
            if isinstance(action, actions.CommitSoakStart) and outcome.value
        }

    def record_start(self, action: Action[Any]) -> None:
        self.running.add(action)
        match action:
            case actions.PrestartSuccessors(node, part):
                self.backlogs[part].prestarted.add(node)
                self.backlogs[part].running_prestart_count += 1
            case actions.RecordBaseline(node, part):
                self.backlogs[part].baselined.add(node)
            case actions.MaintainNode(name, node):
                backlog = self.backlogs[node.role]
                if name in backlog.drain_nodes:
                    self.reserving_hosts.add(name)
                backlog.admit_node(node)
                for preparation in (actions.PrestartSuccessors, actions.RecordBaseline):
                    for is_required in (False, True):
                        self.outcomes.pop(preparation(name, node.role, is_required), None)
                self._discard_drain_choices(only_empty=False)

    def record_outcome(self, action: Action[Any], outcome: Outcome[Any]) -> None:
        self.running.remove(action)
        self.outcomes[action] = outcome
        value = outcome.value
        match action:
            case actions.CheckHealth():
                self._record_health(outcome)
            case actions.PrestartSuccessors(part=part):
                self.backlogs[part].running_prestart_count -= 1
            case actions.StageRole(role=role) if value:
                parts = self.manifest.list_parts(role.name) if self.manifest else [role.name]
                self.backlogs |= {part: Backlog(part, role) for part in parts}
                self._fill_backlog(role.name, value.ready_nodes)
            case actions.SurveyPart(part=part) if value and value.ready_nodes:
                self._fill_backlog(part, value.ready_nodes)
                del self.outcomes[action]  # Another survey follows those nodes.
            case actions.SelectDrain() if action in self.outdated_selections:
                self.outdated_selections.remove(action)
                if value and value.is_empty:
                    del self.outcomes[action]
            case actions.MaintainNode(name, node):
                self.reserving_hosts.discard(name)
                if value:
                    del self.outcomes[action]
                    self._end_maintenance(node, value)
            case actions.AdoptMaintenance(name) if value:
                if value == "completed":
                    self.completed_nodes.add(name)
                del self.outcomes[action]
                self._discard_drain_choices(only_empty=True)

    def _record_health(self, outcome: Outcome[Health]) -> None:
        previous = self.health
        if previous and previous.started.monotonic_s > outcome.started.monotonic_s:
            return
        self.health = outcome
        old, new = previous and previous.value, outcome.value
        if not (old and old.blockers and new and new.kind == old.kind):
            self.unhealthy_since_s = outcome.finished_s

    def _fill_backlog(self, part: str, nodes: tuple[NodePlan, ...]) -> None:
        backlog, operation = self.backlogs[part], self.operation
        for node in order_nodes(nodes, operation.policy.canary_hosts):
            hardware_class = operation.soaks.get_class(node.name)
            backlog.add_node(msgspec.structs.replace(node, hardware_class=hardware_class))
            if (change := operation.soaks.changes.get(node.name)) and change.role == part:
                backlog.reverted.add(node.name)
        planned_count = sum(node.role == backlog.role.name for node in operation.plan.nodes)
        backlog.total_count = max(planned_count, len(nodes))

    def _end_maintenance(self, node: NodePlan, result: records.MaintenanceResult) -> None:
        backlog = self.backlogs[node.role]
        backlog.admitted.remove(node.name)
        if result == "completed":
            self.completed_nodes.add(node.name)
        else:
            # Without a pause, the cause is a guest that allows no handoff.
            if node.runs_guests and node.strategy == "switch" and not self.operation.pause:
                node = msgspec.structs.replace(node, strategy="partial_drain")
            backlog.add_node(node)
        self._discard_drain_choices(only_empty=True)

    def _discard_drain_choices(self, *, only_empty: bool) -> None:
        """The spare memory has changed. With `only_empty` it has grown, so a chosen host fits."""
        for action in self._list_selections():
            if action in self.running and not action.is_optional:
                self.outdated_selections.add(action)
            outcome = self.outcomes.get(action)
            if outcome and outcome.value and (outcome.value.is_empty or not only_empty):
                del self.outcomes[action]

    def _list_selections(self) -> Iterable[actions.SelectDrain]:
        for part, backlog in self.backlogs.items():
            for is_optional in (False, True) if backlog.role.runs_guests else ():
                yield actions.SelectDrain(part, is_optional, {}, ())


@dataclasses.dataclass
class JobObservations:
    last_scan_s: float = 0  # When the latest scan, or the last job that it requested, ended.
    running: set[Action[Any]] = dataclasses.field(default_factory=set)
    requests: list[JobRequest] = dataclasses.field(default_factory=list)  # The first is served.
    proposal: records.JobStarted | actions.DrainTarget | None = None  # For the first request.
    # By node: why its job can neither go on nor end, and when its latest attempt ended.
    stalled: dict[str, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    stalled_since_s: dict[str, float] = dataclasses.field(default_factory=dict)
    # Why a scan's request cannot start.
    waiting: dict[JobRequest, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    removed_nodes: frozenset[str] = frozenset()  # As of the latest scan.

    def add_manual_request(self, request: JobRequest) -> None:
        """`request` precedes those of a scan, except one that is being served."""
        index = len(self.requests)
        while index > 1 and not self.requests[index - 1].is_manual:
            index -= 1
        self.requests.insert(index, request)

    def remove_request(self, request: JobRequest) -> None:
        if self.requests[0] == request:
            self.proposal = None
        self.requests.remove(request)


@dataclasses.dataclass
class Observations:
    jobs: JobObservations
    current_pass: PassObservations | None = None
    # The previous pass is still being fenced, or a command is replacing the operation.
    is_suspended: bool = False
