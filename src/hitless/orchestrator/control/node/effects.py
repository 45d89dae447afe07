"""What a node's state machine can request. `runtime.node_effects` performs it.

An effect is a value, and its type parameter is the type of its result. Equal effects are the same
one, which runs once in an attempt. `purpose` tells apart those that an attempt needs repeatedly.
"""

from typing import ClassVar, Generic, Literal, TypeVar

import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.hooks import HookKind
from hitless.placement.model import Guest, Host
from hitless.protocol.node_api import NodeStatus, StepOutcome

T = TypeVar("T")
Blockers = tuple[Blocker, ...]
# "serving" concerns the components of the role's other parts.
CheckName = Literal["versions", "node", "hook", "cloud", "members", "serving", "registered"]


class Effect(msgspec.Struct, Generic[T], frozen=True):
    phase: ClassVar[records.Phase | None] = None  # That it starts.
    # A change of the goal cancels it. Any other effect ends first, so that none is reordered.
    is_interruptible: ClassVar[bool] = False


class _Read(Effect[T], frozen=True):
    is_interruptible = True
    purpose: str = ""


class _Wait(Effect[T], frozen=True):
    phase = "waiting"
    is_interruptible = True


class CheckRegistered(_Read[bool], frozen=True):
    pass


class GetStatus(_Read[NodeStatus], frozen=True):
    pass


class GetHost(_Read[Host | None], frozen=True):
    pass


class ListGuests(_Read[tuple[Guest, ...]], frozen=True):
    """Those that the node has or is receiving, also if it is removed."""


class GetFloor(_Read[str], frozen=True):
    pass


class CheckUnknownHost(_Read[Blockers], frozen=True):
    """Run the gate of a host whose baseline and actions a restore of the journal has lost."""


class FindCalendarObstacle(_Read[str], frozen=True):
    """Return why the node must not change now, such as a guest's blackout, or ""."""


class ObserveAction(Effect[StepOutcome], frozen=True):
    step_id: str


class Commit(_Wait[None], frozen=True):
    purpose: str = ""


class Submit(Effect[None], frozen=True):
    record: records.Record


class SubmitIntent(Effect[None], frozen=True):
    action: records.NodeAction
    release: str


class RecordBaseline(Effect[None], frozen=True):
    purpose: str
    blockers: Blockers = ()  # See BaselineRecorded.


class RenewBaseline(Effect[None], frozen=True):
    """Replace the baseline of a drained host, unless its checks fail with the old one."""


class Cordon(Effect[Host | None], frozen=True):
    owner: str


class Uncordon(Effect[None], frozen=True):
    owner: str
    preferred: bool | None = None


class ReleaseCordon(Effect[None], frozen=True):
    """Like Uncordon, but it takes effect with the next host's cordon, or else soon."""

    preferred: bool | None


class Reserve(_Wait[bool], frozen=True):
    """Cordon the host, and reserve destinations for its guests."""

    scope: DrainScope


class Drain(Effect[bool], frozen=True):
    phase = "draining"
    is_interruptible = True
    scope: DrainScope
    purpose: str = ""


class ReleaseReservations(Effect[None], frozen=True):
    purpose: str = ""


class RunHook(_Wait[Blockers], frozen=True):
    kind: HookKind
    release: str


class WaitUntilRunning(_Wait[None], frozen=True):
    purpose: str


class WaitForAdmission(_Wait[None], frozen=True):
    """Until the host that was drained early may change."""


class WaitForDeactivation(_Wait[None], frozen=True):
    pass


class PrepareReboot(_Wait[None], frozen=True):
    pass


class Stage(Effect[None], frozen=True):
    release: str
    purpose: str = ""


class PrepareSwitch(Effect[None], frozen=True):
    action: records.NodeAction


class FinishSwitch(Effect[None], frozen=True):
    action: records.NodeAction


class ApplyAction(Effect[StepOutcome], frozen=True):
    """Adopt the pending intent or journal one, send it, and journal the outcome."""

    is_interruptible = True  # The intent stays pending, and is adopted or cancelled next.
    action: records.NodeAction
    release: str
    command_release: str  # Whose manifest has the reboot commands.
    replaces_bundle: bool  # The node runs another bundle with the name `release`.
    purpose: str
    attempt_index: int


class CancelAction(Effect[None], frozen=True):
    """Return once the pending intent has ended or will never start, and journal which."""

    is_interruptible = True
    step_id: str


class RunGate(Effect[Blockers], frozen=True):
    """Repeat `checks` until all pass together, and return the blockers left after `timeout_s`."""

    phase = "gate"
    is_interruptible = True
    release: str
    checks: tuple[CheckName, ...]
    timeout_s: float
    known_blockers: Blockers = ()
    purpose: str = ""


class WaitForExits(_Wait[None], frozen=True):
    """Return once the node has no stopping process, or after `timeout_s`."""

    release: str
    timeout_s: float


class Report(Effect[None], frozen=True):
    """Pause the operation, while the maintenance goes on."""

    blockers: Blockers
    needs_operator: bool = False


class Fail(Effect[None], frozen=True):
    """Pause the operation in one commit with NodeFailed, and end the preference for new hosts."""

    blockers: Blockers
    is_restorable: bool  # Otherwise NodeFailed is omitted.


class FailLocally(Fail, frozen=True):
    """Journal NodeFailed and RetryScheduled, and pause nothing."""


class Conclude(Effect[None], frozen=True):
    """From now on the attempt only returns the node to service, whatever its goal becomes."""

    result: records.MaintenanceResult
    release: str  # That the `after_host` hooks get.
    blockers: Blockers = ()  # Why it is abandoned.


class End(Effect[records.MaintenanceResult], frozen=True):
    """Journal MaintenanceEnded."""

    result: records.MaintenanceResult
    blockers: Blockers = ()  # They fail the command that has requested a job.


def get_phase(effect: Effect[T]) -> records.Phase | None:
    if isinstance(effect, ApplyAction):
        return "switching" if effect.action in ("switch", "restore", "rejoin") else "rebooting"
    return effect.phase
