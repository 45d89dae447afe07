"""The journal's record types, and the notices that share the event feed with them.

In JSON each has a `type`: its class name in snake case. A record that ends in `Started` is an
intent, and is committed before its effect.

`formats` says which format version has each of them.
"""

import re
from typing import Literal

import msgspec

from hitless.orchestrator.driver import Blocker, Move
from hitless.orchestrator.model.analysis import Comparison
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.plan import Plan, PlanStep, Strategy
from hitless.orchestrator.model.policy import Policy
from hitless.protocol.headers import FleetHeader, Position, SchemaRun
from hitless.protocol.node_api import StepState

# "restore" is a switch back, after a failed step or gate. "rejoin" runs the manifest's command.
NodeAction = Literal[
    "switch", "restore", "install", "undo", "reboot", "verify", "verify_undo", "rejoin"
]
# "restored": the node failed and runs its previous release. "abandoned": it is not done yet.
MaintenanceResult = Literal["completed", "restored", "abandoned"]
# "update": switch an outdated node, with a gate. "switch": `hitless node switch`, without one.
# "rejoin": replace the fenced processes of a node that is not outdated.
JobKind = Literal["update", "switch", "rejoin", "reboot"]
# What the manifest's reboot commands have installed on a node.
Platform = Literal["old", "changing", "new"]
# "waiting": for a hook, the cloud, another node or the end of a pause. "rebooting" includes the
# install and verify commands.
Phase = Literal["waiting", "draining", "rebooting", "switching", "gate"]


def _get_tag(class_name: str) -> str:
    return re.sub(r"(?<!^)(?=[A-Z])", "_", class_name).lower()


class _Tagged(msgspec.Struct, frozen=True, tag=_get_tag, tag_field="type"):
    pass


class OperationStarted(_Tagged, frozen=True):
    """An upgrade, or the rollback that replaces it. The entry's sequence is the operation's ID."""

    plan: Plan
    window_end: float
    ticket: str = ""
    comment: str = ""


class PolicyChanged(_Tagged, frozen=True):
    policy: Policy
    window_end: float


class StepStarted(_Tagged, frozen=True):
    step: str  # PlanStep.name, such as "expand:servers", "role:host" or "activate".


class StepFinished(_Tagged, frozen=True):
    step: str


class StepsReordered(_Tagged, frozen=True):
    """Replaces the steps of a rollback, to restore first the roles that the others depend on."""

    steps: tuple[PlanStep, ...]


class MaintenanceStarted(_Tagged, frozen=True):
    """Committed before the cordon. The node counts against the limit until MaintenanceEnded."""

    node: str
    role: str
    strategy: Strategy
    baseline: bytes = b""
    runs_guests: bool = False
    rack: str = ""
    known_blockers: tuple[Blocker, ...] = ()  # In a rollback: checks that failed beforehand.
    is_early: bool = False  # The host is only drained, until its MaintenanceResumed.


class RebootPending(_Tagged, frozen=True):
    """The node is switched in place. Its reboot is outstanding until the verify command passes."""

    node: str
    release: str  # Whose manifest has the reboot commands.
    is_undo: bool = False
    is_automatic: bool = False  # Otherwise it waits for `hitless host reboot`.
    detail: str = ""  # Why the policy has postponed it.


class RebootPostponed(_Tagged, frozen=True):
    """The next upgrade of the cloud switches the host in place, even if its release reboots it."""

    node: str
    postponed: bool


class JobStarted(MaintenanceStarted, frozen=True, kw_only=True):
    """A maintenance outside the plan. It needs no operation, and shares the host limit."""

    kind: JobKind
    release: str  # That the node runs afterwards.
    reboot: RebootPending | None = None  # That a reboot performs, or that a switch makes pending.


class MaintenanceResumed(_Tagged, frozen=True):
    """Admits a node that a replaced upgrade has left in maintenance, or that was drained early."""

    node: str


class MaintenanceEnded(_Tagged, frozen=True):
    """Committed after the uncordon."""

    node: str
    result: MaintenanceResult


class BaselineRecorded(_Tagged, frozen=True):
    """Replaces the evidence that the node's next gate or soak compares with."""

    node: str
    baseline: bytes
    # If any: the node has failed, and nothing changes until an operator resumes and accepts them.
    blockers: tuple[Blocker, ...] = ()


class ActionStarted(_Tagged, frozen=True):
    node: str
    action: NodeAction
    step_id: str  # The ID under which the node agent applies it once.
    release: str
    boot_id: str = ""  # Of a reboot.


class ActionFinished(_Tagged, frozen=True):
    node: str
    action: NodeAction
    step_id: str
    state: StepState
    detail: str = ""
    handoff_pause_ms: float | None = None


class NodeFailed(_Tagged, frozen=True):
    """A step or a gate failed. The node is restored next."""

    node: str
    blockers: tuple[Blocker, ...]


class RetryScheduled(_Tagged, frozen=True):
    """The host's NodeFailed pauses nothing. Once restored, the host is changed again."""

    node: str


class NoiseFound(_Tagged, frozen=True):
    """The restored host loses packets too, so its failed gates say nothing about the release."""

    node: str
    detail: str


class LossFound(_Tagged, frozen=True):
    """The drained host's guests lose packets on their new hosts. Its gate is repeated."""

    node: str
    blockers: tuple[Blocker, ...]


class MigrationStarted(_Tagged, frozen=True):
    move: Move
    memory_mib: int


class MigrationFinished(_Tagged, frozen=True):
    move: Move
    state: Literal["completed", "aborted"]
    copied_mib: float = 0
    detail: str = ""


class CopyAheadStarted(_Tagged, frozen=True):
    """The guests of the waiting host are copied, until its drain starts or CopyAheadDropped."""

    node: str
    guest_count: int
    memory_mib: int


class CopyAheadDropped(_Tagged, frozen=True):
    """Committed after the cancellation of the host's copies."""

    node: str
    cause: str
    copied_mib: float


class SoakStarted(_Tagged, frozen=True):
    wave_index: int


class SoakFinished(_Tagged, frozen=True):
    wave_index: int


class StepSoakStarted(_Tagged, frozen=True):
    """A soak after the step, or after the canaries of a role's step."""

    step: str


class StepSoakFinished(_Tagged, frozen=True):
    step: str


class EvidenceRecorded(_Tagged, frozen=True):
    """The numbers at the end of a soak. The next leader takes each node's past from them."""

    soak: str  # A step or a wave.
    comparisons: tuple[Comparison, ...]


class HarmFound(EvidenceRecorded, frozen=True):
    """Cancels the running soaks. The next maintenance of each of `nodes` restores it."""

    blockers: tuple[Blocker, ...]
    nodes: tuple[str, ...]
    steps: tuple[str, ...]  # To undo, in this order.


class StepUndone(_Tagged, frozen=True):
    """The step runs again after a resume."""

    step: str


class Paused(_Tagged, frozen=True):
    """Starts a pause, or replaces the blockers of the current one."""

    blockers: tuple[Blocker, ...]
    needs_resume: bool  # Otherwise it ends by itself after a fresh check.


class Resumed(_Tagged, frozen=True):
    window_end: float


class WindowOpened(_Tagged, frozen=True):
    """The next window of the policy's schedule has begun."""

    window_end: float


class NodeWithdrawn(_Tagged, frozen=True):
    """The node leaves its maintenance unchanged, and waits for another turn."""

    node: str
    detail: str
    retry_time: float | None = None  # Of a hook's "later".


class GuestsListed(_Tagged, frozen=True):
    """The guests that the host had at its cordon. Its hooks and notices name them."""

    node: str
    guest_ids: tuple[str, ...]


class NoticeIssued(_Tagged, frozen=True):
    """An event for the tenants of the host. Webhooks deliver it."""

    node: str
    event: Literal["scheduled", "started", "ended"]
    guest_ids: tuple[str, ...]
    window: Interval | None = None  # If scheduled: when its maintenance may happen.
    result: MaintenanceResult | None = None  # If ended.


class ReadyToFinalize(_Tagged, frozen=True):
    """The upgrade holds here until `finalize` or `rollback`."""


class FinalizeRequested(_Tagged, frozen=True):
    window_end: float


class OperationFinished(_Tagged, frozen=True):
    state: Literal["finalized", "rolled_back"]


class HostDeferred(_Tagged, frozen=True):
    """Without an actor it is the failure budget's, which undoes it once the host has returned."""

    node: str
    deferred: bool
    detail: str = ""  # What the budget has observed.


class HostsRolledBack(_Tagged, frozen=True):
    """An operator's request. The hosts are restored, and wait until it is undone."""

    nodes: tuple[str, ...]
    is_undo: bool = False


class LabelsChanged(_Tagged, frozen=True):
    nodes: tuple[str, ...]
    labels: dict[str, str | None]  # None removes the label.


class SlotReleased(_Tagged, frozen=True):
    """The lost host stays in maintenance, but does not count against the limit, or get effects."""

    node: str


class SlotAcquired(_Tagged, frozen=True):
    """The host has returned. Its maintenance counts against the limit again, and continues."""

    node: str


class PlatformObserved(_Tagged, frozen=True):
    """The node's platform differs from what its recorded actions imply."""

    node: str
    platform: Platform


class JournalRestored(_Tagged, frozen=True):
    """The journal is a restored backup, so the cloud may have left the state of earlier entries."""


class ManualCommand(_Tagged, frozen=True):
    """An operator's command outside the plan, such as "host cordon" or "member remove"."""

    command: str
    subject: str
    detail: str = ""


class FormatLimited(_Tagged, frozen=True):
    """Until the next operation ends, no entry exceeds the format `version`.

    It precedes an upgrade of hitless itself, whose previous version has to read the journal.
    """

    version: int


class DriverStateRestored(_Tagged, frozen=True):
    """The driver's state in `table` is a backup's too."""

    table: str


class RebootDropped(_Tagged, frozen=True):
    """A recovery has found that the pending reboot of `node` for `release` is not needed."""

    node: str
    release: str


class RollbackEnded(_Tagged, frozen=True):
    """The contract of `release` may have committed without any record."""

    release: str


class RecoveryEnded(_Tagged, frozen=True):
    """The cloud is in no operation, and runs `release`. `digest` is empty if no node answered."""

    release: str
    digest: str


class FleetRegistered(_Tagged, frozen=True):
    """The nodes' headers carry this ID from now on."""

    fleet_id: str


class JournalOutdated(_Tagged, frozen=True):
    """The header of `node` reflects lost entries. The next leader records JournalRestored."""

    node: str  # Or "cloud", whose version contradicts the journal.


class FleetRecovered(_Tagged, frozen=True):
    """Replaces the ID, the release history and the schema table by those of the latest header."""

    fleet: FleetHeader
    position: Position  # No header up to this one has an unknown effect on the fleet.
    unread_nodes: frozenset[str]


class ReplacedJournalNoted(_Tagged, frozen=True):
    """Follows JournalRestored: the header of the journal that the restore has replaced."""

    fleet: FleetHeader
    position: Position


class MaintenanceRecovered(_Tagged, frozen=True):
    """The actions that the node's header shows for its maintenance, each with its release."""

    node: str
    succeeded: tuple[tuple[NodeAction, str], ...]
    pending: ActionStarted | None


class SchemaTableChanged(_Tagged, frozen=True):
    runs: tuple[SchemaRun, ...]  # All rows.


class PhaseStarted(_Tagged, frozen=True):
    """The node in maintenance is in `phase` until its next one, or until MaintenanceEnded.

    No decision reads it, and it is omitted while the format is limited to version 2.
    """

    node: str
    phase: Phase


Record = (
    OperationStarted
    | PolicyChanged
    | StepStarted
    | StepFinished
    | MaintenanceStarted
    | MaintenanceEnded
    | BaselineRecorded
    | ActionStarted
    | ActionFinished
    | NodeFailed
    | RetryScheduled
    | NoiseFound
    | LossFound
    | MigrationStarted
    | MigrationFinished
    | CopyAheadStarted
    | CopyAheadDropped
    | SoakStarted
    | SoakFinished
    | Paused
    | Resumed
    | WindowOpened
    | NodeWithdrawn
    | GuestsListed
    | NoticeIssued
    | ReadyToFinalize
    | FinalizeRequested
    | OperationFinished
    | HostDeferred
    | HostsRolledBack
    | LabelsChanged
    | SlotReleased
    | SlotAcquired
    | ManualCommand
    | StepsReordered
    | RebootPending
    | JobStarted
    | PlatformObserved
    | JournalRestored
    | StepSoakStarted
    | StepSoakFinished
    | EvidenceRecorded
    | HarmFound
    | StepUndone
    | MaintenanceResumed
    | FormatLimited
    | DriverStateRestored
    | RebootDropped
    | RollbackEnded
    | RecoveryEnded
    | PhaseStarted
    | RebootPostponed
    | FleetRegistered
    | JournalOutdated
    | FleetRecovered
    | ReplacedJournalNoted
    | MaintenanceRecovered
    | SchemaTableChanged
)


class Entry(_Tagged, frozen=True):
    sequence: int  # From 1, without gaps.
    time: float
    epoch: int
    record: Record
    actor: str = ""  # The user who gave the command; empty for the orchestrator itself.


class UpcomingNodes(_Tagged, frozen=True):
    """Notice: the nodes of `role` that are expected to enter maintenance next, in order."""

    role: str
    nodes: tuple[str, ...]


class StepProgress(_Tagged, frozen=True):
    """Notice: the rows of a schema step, or the nodes of a stage or role step."""

    step: str
    completed_count: int
    total_count: int


class ActionObserved(_Tagged, frozen=True):
    """Notice: the node agent has answered, and ActionFinished is not committed yet."""

    node: str
    action: NodeAction


class Heartbeat(_Tagged, frozen=True):
    """Notice: sent on an idle feed, so that a client can detect a stopped server."""


Notice = UpcomingNodes | StepProgress | ActionObserved | Heartbeat  # Never stored.
Event = Entry | Notice


def get_node(record: Record) -> str:
    """Return the one node that `record` is about, or ""."""
    if isinstance(record, ManualCommand):
        is_for_node = record.command.startswith(("host ", "member ", "node "))
        return record.subject.partition("/")[0] if is_for_node else ""
    return getattr(record, "node", "")
