"""What the executor has observed since the journal's state was recorded.

A decision only reads these. The executor changes them through the methods here, which perform
no I/O. They index the fleet, so that no decision has to iterate over it.
"""

import dataclasses
from collections.abc import Iterable, Mapping
from typing import Any, Generic, NamedTuple, TypeVar

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.actions import Action, Health, JobRequest
from hitless.orchestrator.control.constraints import Constraints
from hitless.orchestrator.control.failure_budget import find_refusal, has_failure_budget
from hitless.orchestrator.control.fleet import Backlog, FleetCache, FleetReport
from hitless.orchestrator.control.placement import Placement
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.model.waits import Wait
from hitless.protocol.manifest import Manifest

T = TypeVar("T")
_DRAIN_REASONS = ("insufficient_capacity", "guest_not_migratable")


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


class Suspicion(NamedTuple):
    since_s: float  # Monotonic.
    blocker: Blocker


@dataclasses.dataclass
class RunObservations:
    """Of one leader's run of the operation. A resume, a deferral or a fault changes only a part."""

    state: JournalState = dataclasses.field(repr=False)
    operation: Operation
    started_s: float
    manifest: Manifest | None  # Of the newer release; None if its bundle is missing.
    has_signals: bool = False
    soak_starts_s: Mapping[float, float] = dataclasses.field(default_factory=dict)  # See Recorder.
    needs_restart: bool = False  # A record has outdated all of this.
    fleet: FleetCache = dataclasses.field(init=False)
    placement: Placement = dataclasses.field(default_factory=Placement)
    constraints: Constraints = dataclasses.field(init=False)
    running: dict[Action[Any], int] = dataclasses.field(default_factory=dict)  # Fleet's revisions.
    outdated: set[Action[Any]] = dataclasses.field(default_factory=set)  # Of the running ones.
    outcomes: dict[Action[Any], Outcome[Any]] = dataclasses.field(default_factory=dict)
    failures: list[Failure] = dataclasses.field(default_factory=list)  # Since the last decision.
    health: Outcome[Health] | None = None
    unhealthy_since_s: float = 0
    # The hosts with silent members, while the failure budget covers them all. `health` omits them.
    suspect_hosts: dict[str, Suspicion] = dataclasses.field(default_factory=dict)
    readmitted_hosts: set[str] = dataclasses.field(default_factory=set)  # In the current pause.
    # The latest attempt of their maintenance has ended because the node does not answer.
    stalled_nodes: set[str] = dataclasses.field(default_factory=set)
    # By host: why its restore cannot drain it. No resume may follow, so the restore is repeated.
    blocked_restores: dict[str, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    # The drain selections that are running, and that a maintenance has ended during.
    outdated_selections: set[Action[Any]] = dataclasses.field(default_factory=set)
    blocking_nodes: set[str] = dataclasses.field(default_factory=set)  # That the pause has named.
    # By node: the fleet's revision at its deferral or removal, until that is undone.
    _exemption_revisions: dict[str, int] = dataclasses.field(default_factory=dict)
    _health_revision: int = 0
    _postpones_reboots: bool = False  # When the nodes were compared with the target.

    def __post_init__(self) -> None:
        self.fleet = FleetCache(self.state, self.operation)
        self._postpones_reboots = self.operation.postpones_reboots
        roles = self.manifest.roles if self.manifest else ()
        host_roles = {role.name for role in roles if role.runs_guests}
        self.constraints = Constraints(self.fleet, self.placement, host_roles)

    @property
    def backlogs(self) -> dict[str, Backlog]:
        return self.fleet.backlogs

    def inherit_soak_starts(self, previous: "RunObservations") -> None:
        """Keep the soaks' monotonic start times, since the wall clock may have jumped."""
        self.outcomes |= {
            action: outcome
            for action, outcome in previous.outcomes.items()
            if isinstance(action, actions.CommitSoakStart) and outcome.value
        }

    def apply_record(self, record: records.Record) -> None:
        """Forget what `record` outdates. The journal's state has it already."""
        fleet = self.fleet
        match record:
            case records.StepsReordered() | records.FinalizeRequested():
                self.needs_restart = True
            case records.Paused(blockers):
                for node in set(map(get_subject_node, blockers)) - self.blocking_nodes:
                    self.blocking_nodes.add(node)
                    fleet.invalidate_node(node)
            case records.Resumed():
                self._resume()
            case records.PolicyChanged():
                self.needs_restart |= self._postpones_reboots != self.operation.postpones_reboots
                fleet.review_nodes(fleet.remaining)
                self.placement.node_revision = None
            case records.MigrationStarted() | records.MigrationFinished():
                self.placement.apply_migration(record)
            case records.ActionStarted(node):
                self.blocked_restores.pop(node, None)
            case records.NoticeIssued(node, "scheduled"):
                fleet.review_nodes([node])
            case records.StepStarted(step) if step.startswith("last_node:"):
                fleet.end_waits("last_node")
            case records.StepUndone():
                self.discard_checks()
            case records.HostsRolledBack(nodes):
                fleet.review_nodes(nodes)
                self.needs_restart |= "activate" in self.operation.soaks.harmful_steps
            case records.HarmFound():
                self._retry_nodes(self.state.maintenances)
            case records.MaintenanceStarted(node, part):
                fleet.withdraw_node(node)
                fleet.attempted_nodes.add(node)
                for preparation in (actions.PrestartSuccessors, actions.RecordBaseline):
                    for is_required in (False, True):
                        self.outcomes.pop(preparation(node, part, is_required), None)
                self._discard_drain_choices(only_empty=False)
            case records.MaintenanceEnded(node):
                self.blocked_restores.pop(node, None)
                fleet.invalidate_node(node)
                if actions.MaintainNode(node) not in self.running:  # It was a job.
                    if node not in self.state.deferred_hosts:  # It may have rejoined.
                        self._exemption_revisions.pop(node, None)
                    self._discard_failures()
                    self.discard_checks()
            case records.SlotReleased():
                self._discard_returns()
            case records.SlotAcquired(node):
                self.stalled_nodes.discard(node)
                self._retry_nodes([node])
            case records.HostDeferred(node, True):
                self._discard_returns()
                self._discard_drain_choices(only_empty=False)
                fleet.withdraw_node(node)
                fleet.statuses.pop(node, None)
                self._exempt_node(node)
            case records.ManualCommand("host remove", node):
                fleet.remove_node(node)
                self._exempt_node(node)
            case records.HostDeferred(node) | records.RebootPending(node):
                if node in fleet.nodes and node not in self.state.deferred_hosts:
                    self._exemption_revisions.pop(node, None)
                if isinstance(record, records.HostDeferred) and self.operation.pause:
                    self.readmitted_hosts.add(node)
                    self._discard_drain_choices(only_empty=False)
                if isinstance(record, records.HostDeferred):
                    self.constraints.record_return(node)
                returns = self.outcomes.get(actions.FIND_RETURNED_HOSTS)
                if returns and node not in (returns.value or ()):  # An operator has seen it since.
                    self._discard_returns()
                fleet.invalidate_node(node)
                self._reconsider_node(node)
            case records.PlatformObserved(node):
                fleet.invalidate_node(node)

    def select_deferrable_hosts(self, blockers: Iterable[Blocker]) -> dict[str, Blocker]:
        """Return the unreachable hosts among `blockers`, if the operation has a failure budget."""
        if not has_failure_budget(self.operation):
            return {}
        hosts: dict[str, Blocker] = {}
        for blocker in blockers:
            name = get_subject_node(blocker)
            is_new = (
                blocker.reason == "member_unreachable" and name not in self.state.deferred_hosts
            )
            if is_new and self._is_host(name):
                hosts.setdefault(name, blocker)
        return hosts

    def _is_host(self, name: str) -> bool:
        if node := self.fleet.nodes.get(name):
            roles = self.manifest.roles if self.manifest else ()
            return any(role.runs_guests and role.name == node.role for role in roles)
        return name in self.operation.planned_hosts and name not in self.state.removed_nodes

    def set_waits(self, waits: Mapping[NodePlan, Wait | None]) -> None:
        if self.fleet.set_waits(waits):
            self._discard_drain_choices(only_empty=True)

    def discard_checks(self) -> None:
        """Have the steps repeat their checks. Nothing is cancelled, and no node is surveyed."""
        for action, outcome in list(self.outcomes.items()):
            if outcome.value is not None and not action.is_lasting:
                del self.outcomes[action]
        self.outdated.update(action for action in self.running if not action.is_lasting)

    def record_start(self, action: Action[Any]) -> None:
        self.running[action] = self.fleet.advance_revision()
        match action:
            case actions.PrestartSuccessors(node, part):
                self.backlogs[part].prestarted.add(node)
                self.backlogs[part].running_prestart_count += 1
            case actions.RecordBaseline(node, part):
                self.backlogs[part].baselined.add(node)
            case actions.ListHosts():
                self.placement.start_listing(self.fleet.node_revision)
            case actions.ObserveNodes(revision=int(), nodes=nodes):
                self.fleet.stale |= dict.fromkeys(self.fleet.stale.keys() & nodes, True)

    def record_failure(self, failure: Failure, revision: int = 0) -> bool:
        """Return False if it is outdated. Its action has started at the fleet's `revision`."""
        if blockers := self._remove_outdated(failure.blockers, revision):
            self.failures.append(Failure(blockers, failure.needs_operator))
        return bool(blockers)

    def record_outcome(
        self, action: Action[Any], outcome: Outcome[Any], blockers: tuple[Blocker, ...] = ()
    ) -> None:
        revision, value = self.running.pop(action), outcome.value
        self.outcomes[action] = outcome
        if isinstance(action, actions.MaintainNode):
            self._record_stall(action.subject, blockers)
            self._record_blocked_restore(action.subject, blockers)
            if action.subject in self.state.deferred_hosts:
                blockers = ()  # It is repeated or waits for its host, and pauses nothing.
        if blockers and not self.record_failure(Failure(blockers), revision):
            del self.outcomes[action]  # The next attempt leaves out the nodes that it has named.
        if action in self.outdated:
            self.outdated.remove(action)
            if value is not None and not isinstance(action, actions.CheckHealth):
                del self.outcomes[action]
        match action:
            case actions.CheckHealth():
                self._record_health(outcome, revision)
            case actions.ListHosts():
                self.placement.finish_listing(value)
            case actions.PrestartSuccessors(part=part):
                self.backlogs[part].running_prestart_count -= 1
            case actions.StageRole(role=role) if value and self.manifest:
                parts = self.manifest.list_parts(role.name)
                self.backlogs.update({part: Backlog(part, role) for part in parts})
                if not self.manifest.services:  # Otherwise each part's step begins with a survey.
                    self.fleet.open_backlog(role.name)
            case _ if isinstance(value, FleetReport):
                self._record_report(action, value, revision)
            case actions.CheckWave() | actions.CheckChangedNodes() | actions.RecheckHosts() if (
                value
            ):
                self.outcomes.pop(action, None)
                for node in value:
                    self.fleet.invalidate_node(node)
            case actions.SelectDrain() if action in self.outdated_selections:
                self.outdated_selections.remove(action)
                if value and self._is_vain(value):
                    self.outcomes.pop(action, None)
            case actions.MaintainNode(_, node):
                if value:
                    del self.outcomes[action]
                    self._end_maintenance(node, value)

    def _record_stall(self, node: str, blockers: tuple[Blocker, ...]) -> None:
        is_lost = node in self.state.lost_hosts  # Its hooks fail with another reason.
        is_stalled = any(
            is_lost or (item.reason, get_subject_node(item)) == ("member_unreachable", node)
            for item in blockers
        )
        (self.stalled_nodes.add if is_stalled else self.stalled_nodes.discard)(node)

    def _record_blocked_restore(self, node: str, blockers: tuple[Blocker, ...]) -> None:
        self.blocked_restores.pop(node, None)
        maintenance = self.state.maintenances.get(node)
        is_transient = blockers and all(item.reason in _DRAIN_REASONS for item in blockers)
        if is_transient and maintenance and maintenance.harm:
            self.blocked_restores[node] = blockers

    def _discard_returns(self) -> None:
        self.outcomes.pop(actions.FIND_RETURNED_HOSTS, None)
        if actions.FIND_RETURNED_HOSTS in self.running:
            self.outdated.add(actions.FIND_RETURNED_HOSTS)

    def _resume(self) -> None:
        check = self.outcomes.get(actions.CheckPreconditions("preflight"))
        if check and check.value:  # The operator may have replaced the bundle of any node.
            self.outcomes.pop(actions.SURVEY_FLEET, None)
        self.needs_restart |= self.manifest is None
        self.health = None
        for backlog in self.backlogs.values():
            self.fleet.review_nodes(backlog.waiting.nodes)
        for node in self.blocking_nodes:
            self.fleet.invalidate_node(node)
        self.blocking_nodes.clear()
        self.readmitted_hosts.clear()
        self.blocked_restores.clear()
        self._retry_nodes(self.state.maintenances)
        self._discard_failures()
        self.discard_checks()

    def _reconsider_node(self, node: str) -> None:
        """The operator or the failure budget has changed what is expected of `node`."""
        self._retry_nodes([node])
        self._discard_failures()

    def _exempt_node(self, node: str) -> None:
        """What has been found about the deferred or removed `node` pauses nothing."""
        self._exemption_revisions[node] = self.fleet.revision
        self.suspect_hosts.pop(node, None)
        self._reconsider_node(node)
        self._filter_health()
        failures, self.failures = self.failures, []
        for failure in failures:
            self.record_failure(failure)

    def _retry_nodes(self, nodes: Iterable[str]) -> None:
        for node in nodes:
            self.outcomes.pop(actions.MaintainNode(node), None)

    def _discard_failures(self) -> None:
        """Have the failed actions repeated, except the maintenances."""
        for action, outcome in list(self.outcomes.items()):
            if outcome.value is None and not isinstance(action, actions.MaintainNode):
                del self.outcomes[action]
                for node in action.nodes if isinstance(action, actions.ObserveNodes) else ():
                    self.fleet.invalidate_node(node)

    def _remove_outdated(self, blockers: Iterable[Blocker], revision: int) -> tuple[Blocker, ...]:
        """Omit the unreachable nodes that were deferred or removed after `revision`."""
        return tuple(
            item
            for item in blockers
            if item.reason != "member_unreachable"
            or self._exemption_revisions.get(get_subject_node(item), 0) <= revision
        )

    def _record_report(self, action: Action[Any], report: FleetReport, revision: int) -> None:
        fleet, outcome = self.fleet, self.outcomes.get(action)
        added = fleet.apply_report(report, revision)
        if isinstance(action, actions.SurveyNodes) and action.part:
            if added := added + fleet.open_backlog(action.part):
                del self.outcomes[action]  # Another survey follows those nodes.
        elif action == actions.SURVEY_FLEET and outcome:
            self.outcomes[actions.LIST_MEMBERS] = outcome
        elif isinstance(action, actions.ObserveNodes) and action.revision is not None:
            del self.outcomes[action]
            for node in action.nodes:  # An overlapping report may have outdated this one.
                if fleet.stale.get(node):
                    fleet.stale[node] = False  # A later observation that is running stays valid.
        self._filter_health()
        if added:
            self._discard_drain_choices(only_empty=True)
        if any(map(self._has_passed_part, {node.role for node in added})):
            self.discard_checks()

    def _has_passed_part(self, part: str) -> bool:
        """Whether later steps may have relied on the nodes of `part`."""
        return f"role:{part}" in self.operation.finished_steps

    def _record_health(self, outcome: Outcome[Health], revision: int) -> None:
        previous = self.health
        if previous and previous.started.monotonic_s > outcome.started.monotonic_s:
            return
        self.health, self._health_revision = outcome, revision
        if (health := outcome.value) and health.kind == "findings":
            self.constraints.set_health(health.unreachable_nodes, health.restarting_nodes)
        for node in outcome.value.suspect_nodes if outcome.value else ():
            if node not in self.fleet.stale and node not in self.fleet.unreachable:
                self.fleet.invalidate_node(node)
        self._filter_health()
        self._separate_suspects(self.health)
        old, new = previous and previous.value, self.health.value
        if not (old and old.blockers and new and new.kind == old.kind):
            self.unhealthy_since_s = outcome.finished_s

    def _separate_suspects(self, outcome: Outcome[Health]) -> None:
        """A host that the failure budget would defer stops no other work in the meantime."""
        previous, self.suspect_hosts = self.suspect_hosts, {}
        if not (health := outcome.value) or health.has_failed_dependency:
            return
        hosts = self.select_deferrable_hosts(health.blockers)
        if not hosts or find_refusal(self.state, self.operation, hosts):
            return
        for host, blocker in hosts.items():
            self.suspect_hosts[host] = previous.get(host) or Suspicion(outcome.finished_s, blocker)
            if any(backlog.get_node(host) for backlog in self.backlogs.values()):
                self.fleet.withdraw_node(host)  # Its turn would hold up the hosts behind it.
                self.fleet.invalidate_node(host)
        blockers = tuple(
            item
            for item in health.blockers
            if item.reason != "member_unreachable" or get_subject_node(item) not in hosts
        )
        self.health = dataclasses.replace(
            outcome, value=dataclasses.replace(health, blockers=blockers)
        )

    def _filter_health(self) -> None:
        """A reverted node cannot register, so it stays unreachable until it is switched again."""
        if self.health and (health := self.health.value) and health.blockers:
            reverted = set(filter(self.fleet.runs_earlier_release, health.suspect_nodes))
            current = self._remove_outdated(health.blockers, self._health_revision)
            blockers = tuple(item for item in current if get_subject_node(item) not in reverted)
            value = dataclasses.replace(health, blockers=blockers)
            self.health = dataclasses.replace(self.health, value=value)

    def _end_maintenance(self, node: NodePlan | None, result: records.MaintenanceResult) -> None:
        """The node is stale since its MaintenanceEnded."""
        self._discard_drain_choices(only_empty=True)
        if node is None or self.manifest is None:
            return
        if result == "completed" and not self.manifest.services:
            self.fleet.complete_node(node.name)
        is_switch = node.runs_guests and node.strategy == "switch"
        has_cause = self.operation.pause or not self.fleet.is_available(node.name)
        is_withdrawn = node.name in self.operation.withdrawals
        if result == "abandoned" and is_switch and not (has_cause or is_withdrawn):
            self.fleet.drained_hosts.add(node.name)  # A guest without handoff has arrived.

    def _discard_drain_choices(self, *, only_empty: bool) -> None:
        """The spare memory has changed. With `only_empty` it has grown, so a chosen host fits."""
        for action in self._list_selections():
            if action in self.running and not action.is_optional:
                self.outdated_selections.add(action)
            outcome = self.outcomes.get(action)
            if outcome and outcome.value and (self._is_vain(outcome.value) or not only_empty):
                del self.outcomes[action]

    def _is_vain(self, choice: actions.DrainChoice) -> bool:
        """Outdated blockers start no pause, but they keep one until the next selection."""
        return not (choice.host or (choice.blockers and self.operation.pause))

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
    current_run: RunObservations | None = None
    # The previous run is still being fenced, or a command is replacing the operation.
    is_suspended: bool = False
