"""What the orchestrator asks of node agents.

Applied once: a node records each step ID durably before its effect. Repeating a call joins the
running step or returns the recorded outcome, so a new attempt after a failure needs a new ID. Every
call but `get_status`, `check_readiness` and `query` carries the leader's epoch, and the node
rejects older epochs.
"""

from typing import Literal, Protocol

from hitless.protocol.bundle import Bundle
from hitless.protocol.configuration import Strict
from hitless.protocol.headers import Header
from hitless.protocol.readiness import ReadinessReport, ReadinessRequest

# "unresponsive": a running service did not answer, and nothing was changed.
# "interrupted": the node agent or the node restarted; `get_status` shows how far the step came.
StepState = Literal[
    "unknown", "running", "succeeded", "failed", "unresponsive", "interrupted", "cancelled"
]
RebootAction = Literal["install", "undo", "verify", "verify_undo"]


class NodeUnreachableError(ConnectionError):
    """The node agent did not answer. The call may or may not have taken effect."""


class NodeRefusedError(Exception):
    """The node agent answered and did not do what was asked."""


class UnknownMethodError(NodeRefusedError):
    """The node agent is of the previous version of hitless."""


class StaleEpochError(Exception):
    """A newer leader exists. The caller must stop."""


class ProcessStatus(Strict, frozen=True):
    component: str
    release: str
    incarnation: str
    pid: int
    phase: Literal["starting", "idle", "activating", "serving", "stopping"]


class NodeStatus(Strict, frozen=True):
    name: str
    role: str
    boot_id: str
    session: str  # Changes when the node agent starts.
    staged: dict[str, str]  # Release to bundle digest.
    selected: dict[str, str]  # Component to the release that a restart would run.
    processes: tuple[ProcessStatus, ...]  # Every process whose exit is not confirmed.


class StepOutcome(Strict, frozen=True):
    state: StepState
    component: str = ""  # The one that failed or did not answer.
    detail: str = ""
    handoff_pause_ms: float | None = None  # The node's own measurement.
    exit_code: int | None = None  # Of a command.


class NodeApi(Protocol):
    """Each method raises NodeUnreachableError, NodeRefusedError or StaleEpochError."""

    async def get_status(self, node: str) -> NodeStatus: ...

    async def check_readiness(self, node: str, request: ReadinessRequest) -> ReadinessReport:
        """Verify certificates, disk space and requirements, and change nothing."""

    async def stage(self, node: str, bundle: Bundle) -> None:
        """Copy, verify and extract `bundle`. Cheap when it is already there."""

    async def prepare(self, node: str, release: str) -> None:
        """Start idle successors and wait until they are warm. No guest can notice this."""

    async def discard_successors(self, node: str) -> None: ...

    async def switch(
        self, node: str, step_id: str, release: str, excluded: tuple[str, ...] = ()
    ) -> StepOutcome:
        """Make every component run `release`, in the manifest's order, in either direction.

        Components that already run it, and those in `excluded`, are left alone. Success means that
        each other one is ready and each predecessor has exited. A component that fails keeps or
        regains its previous release.
        """

    async def replace_bundle(self, node: str, step_id: str, bundle: Bundle) -> StepOutcome:
        """Like `switch`, from another bundle of the same release. Only success stages `bundle`."""

    async def run_reboot_action(
        self, node: str, step_id: str, release: str, action: RebootAction
    ) -> StepOutcome:
        """Run that command of the `[reboot]` table in the manifest of `release`."""

    async def reboot(
        self, node: str, step_id: str, release: str, boot_id: str, boot_release: str
    ) -> StepOutcome:
        """If the boot ID is still `boot_id`, start the reboot command of `release` and return.

        The node comes back running `boot_release`. The step is "running" until the boot ID changes.
        """

    async def run_command(self, node: str, step_id: str, release: str, name: str) -> StepOutcome:
        """Run the schema step or the `[[commands]]` entry `name` in the manifest of `release`."""

    async def observe(self, node: str, step_id: str) -> StepOutcome:
        """Raise the node's epoch and return the step's state without waiting for it."""

    async def cancel(self, node: str, step_id: str) -> StepOutcome:
        """Tombstone an unknown `step_id`, or wait for a running one. Return its final state."""

    async def save_header(self, node: str, header: Header) -> None:
        """Store `header` durably, unless this epoch has stored one of a later position."""

    async def load_header(self, node: str) -> Header | None:
        """Like `save_header`, it raises UnknownMethodError for hitless 0.2.1."""

    async def query(self, node: str, component: str, name: str, argument: bytes = b"") -> bytes:
        """Ask the serving process of `component` a read-only question."""
