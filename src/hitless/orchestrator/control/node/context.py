"""The inputs of one evaluation of a node's state machine, and what follows from them alone."""

import msgspec

from hitless.orchestrator.control.node.attempt import Attempt
from hitless.orchestrator.control.node.effects import Blockers, RunHook
from hitless.orchestrator.control.node.goal import Goal
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import cordons
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.hooks import HookKind
from hitless.orchestrator.model.parts import list_unswitched_components
from hitless.orchestrator.model.state import JournalState, Maintenance, Operation
from hitless.orchestrator.model.transition import Transition
from hitless.protocol.bundle import Bundle


class ChangeFailedError(BlockedError):
    """The change itself is at fault, so waiting does not help."""


class AbandonedError(BlockedError):
    """The node is intact, and leaves maintenance without the change. It may have no blockers."""


class NodeContext:
    """Of a job, `transition.old` is the target, and `transition.new` has the reboot commands."""

    def __init__(
        self,
        goal: Goal,
        attempt: Attempt,
        state: JournalState,
        maintenance: Maintenance,
        transition: Transition,
    ) -> None:
        self.goal = goal
        self.attempt = attempt
        self.state = state
        self.maintenance = maintenance
        self.transition = transition
        self.require = attempt.require
        start = self.start = maintenance.start
        job = self.job = maintenance.job
        self.name = start.node
        self.target = transition.old if job else transition.target
        self.reboots = start.strategy == "reboot"
        self.scope = DRAIN_SCOPES.get(start.strategy) if start.runs_guests else None
        self.cordon_owner = cordons.JOB_OWNER if job else cordons.UPGRADE_OWNER
        # A node without guests keeps its traffic during a switch, so that the gate tests it.
        self.needs_cordon = start.runs_guests or self.reboots
        self.is_gated = not (job and job.kind == "switch")
        self.has_hooks = attempt.has_hooks and start.runs_guests and self.is_gated
        # Its cordon and its uncordon share a transaction with its neighbours', beside the journal.
        self.exchanges_cordon = (
            attempt.has_cordon_exchange
            and start.runs_guests
            and start.strategy == "switch"
            and not (attempt.is_adopted or self.has_hooks)
        )

    @property
    def operation(self) -> Operation:
        """Not for a job."""
        assert self.state.operation is not None
        return self.state.operation

    @property
    def has_notices(self) -> bool:
        is_planned_host = self.start.runs_guests and not self.job
        return is_planned_host and self.operation.policy.notice_s is not msgspec.UNSET

    @property
    def is_superseded(self) -> bool:
        """Whether the operation is the rollback of the upgrade that has started the maintenance."""
        return not self.job and self.maintenance.operation_id != self.operation.operation_id

    @property
    def excluded_components(self) -> tuple[str, ...]:
        return list_unswitched_components(self.transition, self.start)

    def run_hook(self, kind: HookKind, bundle: Bundle) -> Blockers:
        return self.require(RunHook(kind, bundle.manifest.release)) if self.has_hooks else ()
