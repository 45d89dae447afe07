"""The actions that a decision can start, and the values that they return.

An action is a value, and equal actions are the same one: it runs at most once at a time, and its
latest outcome is kept. A field with `compare=False` is an argument, and no part of its identity.
The type parameter is the type of its result.
"""

import dataclasses
from collections.abc import Callable, Collection, Container, Mapping
from typing import ClassVar, Generic, Literal, TypeVar

from hitless.orchestrator.control.fleet import FleetReport
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.plan import NodePlan, PlanStep
from hitless.orchestrator.model.signals import SignalGate
from hitless.orchestrator.model.waits import Wait
from hitless.placement.model import Host
from hitless.protocol.manifest import Role

T = TypeVar("T")
Done = Literal[True]
NodeCheck = tuple[str, ...]  # The checks pass, except that these nodes no longer run the target.
RequestKind = Literal["update", "switch", "reboot", "drain", "rebalance"]


@dataclasses.dataclass(frozen=True)
class Action(Generic[T]):
    subject: str  # A step, a part or a node. An unexpected exception is reported under it.
    # Its value outlasts a resume. Any other is a check, which is then repeated, as a failure is.
    is_lasting: ClassVar[bool] = False

    @property
    def is_speculative(self) -> bool:
        """Whether its blockers are only kept in its outcome, and do not pause the operation."""
        return False


@dataclasses.dataclass(frozen=True)
class Health:
    blockers: tuple[Blocker, ...] = ()
    # "outage": the driver raised ConnectionError. "refusal": it raised BlockedError.
    kind: Literal["findings", "outage", "refusal"] = "findings"
    has_failed_dependency: bool = False
    # Their members are unreachable, and could not register if they ran the source release.
    suspect_nodes: frozenset[str] = frozenset()
    checked_pause: records.Paused | None = None  # The transient pause that this check may end.
    node_agent_blockers: tuple[Blocker, ...] = ()  # Of the nodes that `checked_pause` names.
    # With an unreachable member, even if that is no blocker, and those that restart on purpose.
    unreachable_nodes: frozenset[str] = frozenset()
    restarting_nodes: frozenset[str] = frozenset()


@dataclasses.dataclass(frozen=True)
class CheckHealth(Action[Health]):
    """The subject is "health monitor", or a step that needs a check of its own."""


@dataclasses.dataclass(frozen=True)
class CheckSignals(Action[tuple[Blocker, ...]]):
    gate: SignalGate


@dataclasses.dataclass(frozen=True)
class CommitStart(Action[Done]):
    """Wait until the step's StepStarted is durable."""


@dataclasses.dataclass(frozen=True)
class SurveyNodes(Action[FleetReport]):
    """List the members, and ask the node agents of the role of `part`, or else all."""

    is_lasting = True
    part: str | None = None


@dataclasses.dataclass(frozen=True)
class ConfirmFleet(SurveyNodes):
    """Survey all nodes before the step `subject`, which needs each on the target."""

    is_lasting = False


@dataclasses.dataclass(frozen=True)
class ListMembers(Action[FleetReport]):
    """List the nodes and their members, and ask no node agent."""

    @property
    def is_speculative(self) -> bool:
        return True  # The health check reports an outage.


@dataclasses.dataclass(frozen=True)
class ObserveNodes(Action[FleetReport]):
    is_lasting = True
    revision: int | None  # Of the cache in which `nodes` are stale. None for the unreachable ones.
    nodes: tuple[str, ...] = dataclasses.field(compare=False)


@dataclasses.dataclass(frozen=True)
class FindReturnedHosts(Action[tuple[str, ...]]):
    """Return those that answer, of the lost hosts and the hosts that have released their slot."""

    @property
    def is_speculative(self) -> bool:
        return True  # The health check reports an outage.


@dataclasses.dataclass(frozen=True)
class ListHosts(Action[Mapping[str, Host]]):
    is_lasting = True


LIST_HOSTS = ListHosts("hosts")
FIND_RETURNED_HOSTS = FindReturnedHosts("deferred hosts")
SURVEY_FLEET = SurveyNodes("preflight")
LIST_MEMBERS = ListMembers("survey")


@dataclasses.dataclass(frozen=True)
class CheckRelease(Action[Done]):
    is_lasting = True


@dataclasses.dataclass(frozen=True)
class CheckPreconditions(Action[tuple[Blocker, ...]]):
    pass


@dataclasses.dataclass(frozen=True)
class StageRole(Action[Done]):
    is_lasting = True
    role: Role


@dataclasses.dataclass(frozen=True)
class PreferChangedHosts(Action[Done]):
    pass


@dataclasses.dataclass(frozen=True)
class ClearPreferredHosts(Action[Done]):
    pass


@dataclasses.dataclass(frozen=True)
class VerifyPlatforms(Action[Done]):
    """Run `reboot.verify` on the nodes again, and ping their services."""


@dataclasses.dataclass(frozen=True)
class StepResult:
    is_done: bool
    lock_blockers: tuple[Blocker, ...] = ()


@dataclasses.dataclass(frozen=True)
class AdvanceStep(Action[StepResult]):
    """Do a bounded part of a step that changes the cloud's schema or version."""

    step: PlanStep = dataclasses.field(compare=False)

    @property
    def is_interruptible(self) -> bool:
        """Whether `pause` and the window's end cancel it. A backfill or a cap has short parts."""
        return self.step.kind in ("expand", "commit_contract", "contract", "undo_schema")


@dataclasses.dataclass(frozen=True)
class _Preparation(Action[T]):
    """Work on a node that no guest can notice, so it may precede the node's maintenance."""

    part: str
    is_required: bool = False  # Otherwise a failure does not delay the nodes before this one.

    @property
    def is_speculative(self) -> bool:
        return not self.is_required


@dataclasses.dataclass(frozen=True)
class PrestartSuccessors(_Preparation[Done]):
    is_lasting = True


@dataclasses.dataclass(frozen=True)
class Baseline:
    content: bytes
    known_blockers: tuple[Blocker, ...] = ()


@dataclasses.dataclass(frozen=True)
class RecordBaseline(_Preparation[Baseline]):
    pass


@dataclasses.dataclass(frozen=True)
class IssueNotices(Action[Done]):
    """Announce each window that is within the lead time, for each host that remains."""

    is_selected: Callable[[str], bool] = dataclasses.field(compare=False)

    @property
    def is_speculative(self) -> bool:
        return True  # The health check reports an outage, and a host without a notice waits.


@dataclasses.dataclass(frozen=True)
class FollowMigrations(Action[Done]):
    """Run the drain planner until the run ends."""

    is_lasting = True


@dataclasses.dataclass(frozen=True)
class DrainChoice:
    host: str | None = None
    duration_s: float = 0
    blockers: tuple[Blocker, ...] = ()  # No safe move is left.


@dataclasses.dataclass(frozen=True)
class SelectDrain(Action[DrainChoice]):
    """Ask the drain planner which host of the part `subject` can be emptied next."""

    is_optional: bool  # Other hosts can be switched instead.
    candidates: Mapping[str, DrainScope] = dataclasses.field(compare=False)
    full_racks: Container[str] = dataclasses.field(compare=False)
    # A disruption budget excludes these until a maintenance ends.
    blocked_hosts: frozenset[str] = dataclasses.field(default=frozenset(), compare=False)


@dataclasses.dataclass(frozen=True)
class MaintainNode(Action[records.MaintenanceResult]):
    """Run the node's state machine until its maintenance ends or is blocked."""

    is_lasting = True
    # With which it has just been admitted. None adopts the maintenance of an earlier action.
    node: NodePlan | None = dataclasses.field(default=None, compare=False)


@dataclasses.dataclass(frozen=True)
class ProbeRestoredHost(Action[Done]):
    """The control of a failed gate: repeat its check of the guests on the previous release."""

    is_lasting = True
    failure_count: int
    duration_s: float
    is_decisive: bool  # Without a loss, it reports the gate's failure.


@dataclasses.dataclass(frozen=True)
class WaitForGuest(Action[bool]):
    """Return whether a guest runs on a completed host within `timeout_s`."""

    wave_index: int
    completed_count: int
    timeout_s: float = dataclasses.field(compare=False)


@dataclasses.dataclass(frozen=True)
class RecordWaveBaselines(Action[Done]):
    started_at: float  # Of the soak.


@dataclasses.dataclass(frozen=True)
class CheckWave(Action[NodeCheck]):
    """Repeat the gates of all completed hosts."""

    started_at: float  # Of the soak.


@dataclasses.dataclass(frozen=True)
class RecheckHosts(Action[NodeCheck]):
    """Repeat the gates of some completed hosts, while others change."""

    doubling_count: int  # Of the completed hosts, since the canaries.


@dataclasses.dataclass(frozen=True)
class CheckChangedNodes(Action[NodeCheck]):
    """Check the nodes that the soak of the step `subject` concerns."""

    started_at: float


@dataclasses.dataclass(frozen=True)
class CheckMigration(Action[bool]):
    """Migrate a probe guest to the canary `subject` and back. False if that has to be repeated."""

    is_lasting = True
    attempt_index: int
    peers: Collection[str] = dataclasses.field(compare=False)  # Unchanged hosts.
    waits: Mapping[str, Wait] = dataclasses.field(compare=False)  # Of `peers`.


@dataclasses.dataclass(frozen=True)
class CheckPatchMigration(Action[bool]):
    """Migrate a probe guest between the changed hosts of the part `subject`. False to repeat it."""

    is_lasting = True


@dataclasses.dataclass(frozen=True)
class FindCordonedHosts(Action[frozenset[str]]):
    """Such a host takes no probe, so it is no canary while its class has another."""

    wave_index: int


@dataclasses.dataclass(frozen=True)
class CommitSoakStart(CommitStart):
    is_lasting = True
    started_at: float


@dataclasses.dataclass(frozen=True)
class Evidence:
    observed_s: float  # By this leader, without interruption.
    missing_durations_s: Mapping[tuple[str, str], float]  # By node and required metric.
    undecided_durations_s: Mapping[tuple[str, str], float]
    probed_roles: frozenset[str] = frozenset()  # Their evidence needs no guest of a tenant.
    # By node and metric: for how long noise may have hidden a gross defect.
    inconclusive_durations_s: Mapping[tuple[str, str], float] = dataclasses.field(
        default_factory=dict
    )
    # The owners of the cordons of those hosts that lack samples.
    cordons: Mapping[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)
    # By the start time of each soak that an outage has interrupted: its time with all samples.
    sampled_durations_s: Mapping[float, float] = dataclasses.field(default_factory=dict)


@dataclasses.dataclass(frozen=True)
class CollectEvidence(Action[Evidence]):
    """Analyze the samples since the previous collection, and report harm as a failure."""

    is_lasting = True
    unreachable_nodes: frozenset[str] = dataclasses.field(default=frozenset(), compare=False)
    is_outage: bool = dataclasses.field(default=False, compare=False)


@dataclasses.dataclass(frozen=True)
class RecordEvidence(Action[Done]):
    started_at: float  # Of the soak `subject`.


@dataclasses.dataclass(frozen=True)
class StopEvidence(Action[Done]):
    is_lasting = True

    @property
    def is_speculative(self) -> bool:
        return True  # A rollback must not wait for the failed release to remove a probe.


@dataclasses.dataclass(frozen=True)
class UndoStep(Action[bool]):
    """Do a bounded part of undoing an activation or an expansion. Return whether it is undone."""


@dataclasses.dataclass(frozen=True)
class JobRequest:
    kind: RequestKind
    node: str
    release: str = ""  # Of a switch.
    actor: str = ""
    command_id: int = 0  # 0 for the request of a scan.

    @property
    def is_manual(self) -> bool:
        return self.command_id > 0


@dataclasses.dataclass(frozen=True)
class DrainTarget:
    role: str
    rack: str


@dataclasses.dataclass(frozen=True)
class JobAction(Action[None]):
    """Belongs to no operation, so it outlives a run. Its result goes to JobObservations."""

    request: JobRequest | None = None  # Fails with the action.


@dataclasses.dataclass(frozen=True)
class ScanNodes(JobAction):
    """Add a request for each outdated node and each reboot that is due."""


@dataclasses.dataclass(frozen=True)
class PlanJob(JobAction):
    """Observe the node, and propose the job that `request` needs."""


@dataclasses.dataclass(frozen=True)
class RunJob(JobAction):
    completes_request: bool = False  # Otherwise the journaled job is an earlier one.


@dataclasses.dataclass(frozen=True)
class DrainHost(JobAction):
    pass


@dataclasses.dataclass(frozen=True)
class RebalanceHosts(JobAction):
    pass
