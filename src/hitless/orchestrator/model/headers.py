"""Pure functions from the journal's state to the header that a node stores."""

import msgspec

from hitless.orchestrator.model.cordons import CORDON_COMMANDS, OPERATOR_OWNER
from hitless.orchestrator.model.records import RebootPending
from hitless.orchestrator.model.state import JournalState, Maintenance, Operation
from hitless.protocol.headers import (
    ActionHeader,
    FleetHeader,
    MaintenanceHeader,
    NodeHeader,
    OperationHeader,
    RebootHeader,
    ReleaseHeader,
)


def build_fleet_header(state: JournalState) -> FleetHeader:
    """In a restored journal, it describes the backup."""
    releases = {
        name: ReleaseHeader(
            state.bundle_digests.get(name, ""),
            state.source_releases.get(name, ""),
            state.replaced_releases.get(name, ()),
            name in state.rolled_back_releases,
            name in state.reused_releases,
        )
        for name in sorted(state.bundle_digests.keys() | state.source_releases.keys())
    }
    operation = state.discarded_operation or state.operation
    return FleetHeader(
        state.recovery.fleet_id,
        state.cloud_release,
        releases,
        _build_operation_header(state, operation) if operation else None,
        state.recovery.schema_runs,
    )


def _build_operation_header(state: JournalState, operation: Operation) -> OperationHeader:
    plan, pause = operation.plan, operation.pause
    blockers = pause.blockers if pause and pause.needs_resume else ()
    causes = (
        f"{item.reason} of {item.subject} ({item.detail})"
        for item in blockers
        if item.reason != "journal_restored"
    )
    # The commit has no effect outside the cloud's version, which a recovery reads or restores.
    has_passed_boundary = "commit_contract" in operation.finished_steps or any(
        step.ends_rollback and step.kind != "commit_contract"
        for step in plan.steps
        if step.name in operation.started_steps
    )
    policy = operation.policy
    if not policy.is_scheduled:
        window_end = operation.window_end if operation.has_explicit_window else None
        policy = msgspec.structs.replace(policy, window_end=window_end)
    return OperationHeader(
        operation.older_release,
        operation.newer_release,
        plan.replaced_releases,
        operation.is_rollback,
        is_finished=operation.result is not None,
        policy=msgspec.json.decode(msgspec.json.encode(policy)),
        excused_signals=plan.excused_signals,
        finished_steps=frozenset(operation.finished_steps),
        is_irreversible=operation.is_irreversible or has_passed_boundary,
        pause_cause=next(causes, ""),
        latest_installs=state.recovery.list_latest_installs(),
    )


def list_journaled_cordons(state: JournalState, node: str) -> frozenset[str]:
    """Return the owner that the operator's commands have left, for a driver that saves none."""
    sequences = state.command_sequences
    added = max(sequences.get((command, node), 0) for command in CORDON_COMMANDS)
    return frozenset([OPERATOR_OWNER] if added > sequences.get(("host uncordon", node), 0) else ())


def build_node_header(state: JournalState, node: str, cordons: frozenset[str]) -> NodeHeader:
    pending_reboot = describe_reboot(state.pending_reboots.get(node))
    operation = state.get_unfinished_operation()
    if operation is None or node not in state.platforms:
        return NodeHeader(cordons, pending_reboot)
    maintenance = state.maintenances.get(node)
    return NodeHeader(
        cordons,
        pending_reboot,
        operation.newer_release,
        state.platforms[node],
        describe_reboot(state.earlier_reboots.get(node)),
        state.recovery.previous_installs.get(node),
        _describe_maintenance(maintenance, operation) if maintenance else None,
    )


def describe_reboot(reboot: RebootPending | None) -> RebootHeader | None:
    return RebootHeader(reboot.release, reboot.is_undo, reboot.is_automatic) if reboot else None


def _describe_maintenance(item: Maintenance, operation: Operation) -> MaintenanceHeader | None:
    """Omit one that has failed or has changed its target, which a recovery then starts again."""
    is_reverting = item.is_reversed and not operation.is_rollback
    is_plain = not (item.failure or item.harm or is_reverting or item.is_suspended)
    is_rebooting = item.start.strategy == "reboot" and item.has_actions
    if not (is_plain and is_rebooting and item.operation_id == operation.operation_id):
        return None
    intent = item.pending
    return MaintenanceHeader(
        tuple(ActionHeader(*pair) for pair in sorted(item.succeeded)),
        ActionHeader(intent.action, intent.release, intent.step_id, intent.boot_id)
        if intent
        else None,
    )
