"""Applies the journal entries of one node's maintenance to the state."""

from hitless.orchestrator.model import reboot_state, records
from hitless.orchestrator.model.state import (
    JournalError,
    JournalState,
    Maintenance,
    Operation,
    Retry,
)


def start_maintenance(
    state: JournalState, start: records.MaintenanceStarted, entry: records.Entry, operation_id: int
) -> None:
    if start.node in state.maintenances:
        raise JournalError(f"entry {entry.sequence}: {start.node} is in maintenance already")
    if not (isinstance(start, records.JobStarted) and start.kind == "switch"):
        state.absent_nodes.discard(start.node)  # `node switch` also reaches a removed node.
    state.maintenances[start.node] = Maintenance(
        start, operation_id, entry.time, start.baseline, is_early=start.is_early
    )


def drop_canary(state: JournalState, node: str, time: float) -> None:
    """`node` gives no more evidence, so its class needs another canary and a whole soak."""
    if (operation := state.get_unfinished_operation()) is None:
        return
    soaks = operation.soaks
    for part, canaries in soaks.canaries.items():
        if node in canaries:
            canaries.remove(node)
            operation.count_soak_time(time)
            soaks.start_times.pop(f"role:{part}", None)
            if node in operation.completed_hosts:
                operation.soak_started_at = None


def start_restore(state: JournalState, operation: Operation, maintenance: Maintenance) -> None:
    """The maintenance continues as if it had just changed the node."""
    node, part = key = maintenance.start.node, maintenance.start.role
    maintenance.harm = operation.soaks.harmed_nodes.pop(node)
    maintenance.has_actions = maintenance.is_reversed = True
    operation.soaks.remove_change(node, part)
    operation.completed_hosts.discard(node)
    operation.completed_parts.discard(key)
    state.completed_releases.pop(key, None)
    if key in operation.initial_releases:
        state.completed_releases[key] = operation.initial_releases[key]


def apply_to_maintenance(
    state: JournalState, maintenance: Maintenance, entry: records.Entry
) -> None:
    record, node = entry.record, maintenance.start.node
    match record:
        case records.BaselineRecorded(blockers=blockers) if blockers:
            maintenance.unaccepted = record
        case records.BaselineRecorded(_, baseline):
            maintenance.baseline = baseline
        case records.ActionStarted(_, action):
            if maintenance.pending:
                raise JournalError(f"entry {entry.sequence}: {maintenance.pending} is unfinished")
            maintenance.pending, maintenance.pending_since = record, entry.time
            if action == "undo" and not (maintenance.has_actions or maintenance.job):
                maintenance.is_reversed = True  # Its install is earlier, and may have booted.
            is_first = not (maintenance.has_actions or maintenance.job)
            if is_first and maintenance.start.runs_guests and state.operation:
                state.operation.count_change(node)
            if not (maintenance.job and action == "verify"):  # Which a job may run beforehand.
                maintenance.has_actions = True
            if action in ("install", "undo"):
                reboot_state.set_platform(state, maintenance, "changing")
            _record_attempt(state, maintenance, record)
            state.unchanged_nodes.discard(node)
        case records.ActionFinished(_, action, step_id, outcome):
            if maintenance.pending is None or maintenance.pending.step_id != step_id:
                raise JournalError(f"entry {entry.sequence}: step {step_id} was not started")
            if outcome == "succeeded":
                maintenance.succeeded.add((action, maintenance.pending.release))
                if action == "reboot" and maintenance.start.runs_guests and state.operation:
                    duration_s = entry.time - maintenance.pending_since
                    state.operation.add_reboot_duration(node, duration_s)
                if action == "verify_undo":
                    state.installed_releases.pop(node, None)
                if action in ("verify", "verify_undo") and not _is_superseded(
                    state, maintenance, maintenance.pending.release
                ):
                    reboot_state.set_platform(
                        state, maintenance, "new" if action == "verify" else "old"
                    )
                    reboot_state.clear_pending_reboot(
                        state, maintenance, is_undo=action == "verify_undo"
                    )
            maintenance.pending = None
        case records.PhaseStarted(_, phase):
            maintenance.phase = phase
        case records.MaintenanceRecovered(_, succeeded, pending):
            maintenance.succeeded, maintenance.has_actions = set(succeeded), True
            maintenance.pending, maintenance.pending_since = pending, entry.time
            maintenance.is_reversed = bool(state.operation and state.operation.is_rollback)
        case records.MaintenanceResumed():
            if maintenance.is_early and state.operation:
                state.operation.host_started_at = entry.time
            maintenance.is_suspended = maintenance.is_early = False
        case records.RetryScheduled() if operation := state.operation:
            maintenance.is_retried = True
            operation.retries[node] = Retry(entry.time, maintenance.failure)
            operation.retry_counts[node] = operation.retry_counts.get(node, 0) + 1
        case records.NodeWithdrawn():
            maintenance.is_withdrawn = True
            if state.operation:
                state.operation.withdrawals[node] = record
                state.operation.automatic_resume_count = 0
        case records.GuestsListed(_, guest_ids):
            maintenance.guest_ids = guest_ids
            if operation := state.get_unfinished_operation():
                operation.guest_ids[node] = guest_ids
        case records.NoticeIssued(_, event):
            maintenance.is_announced = event == "started"
        case records.SlotReleased() | records.SlotAcquired():
            maintenance.has_slot = isinstance(record, records.SlotAcquired)
        case records.NodeFailed(_, blockers):
            maintenance.failure = blockers
        case records.LossFound(_, blockers):
            maintenance.losses = blockers
        case records.MaintenanceEnded(_, result):
            del state.maintenances[node]
            operation = state.get_unfinished_operation()
            if operation and node in operation.retries and maintenance.is_retried:
                operation.retries[node].time = entry.time  # Its delay follows its restore.
            elif operation and result != "abandoned":
                operation.retries.pop(node, None)
            is_rolled_back = result == "completed" and operation and operation.is_rollback
            if (result == "restored" or is_rolled_back) and not maintenance.job:
                state.unchanged_nodes.add(node)
                if operation:
                    operation.soaks.reopened_changes.pop(node, None)
            if result == "completed":
                _complete_maintenance(state, maintenance)
                if node in state.deferred_hosts:
                    drop_canary(state, node, entry.time)
            elif maintenance.job and maintenance.failure and not maintenance.is_removed:
                state.job_failures[node] = maintenance.failure


def _record_attempt(
    state: JournalState, maintenance: Maintenance, intent: records.ActionStarted
) -> None:
    operation = state.operation
    if intent.action == "install":
        installed = state.installed_releases.setdefault(intent.node, [])
        is_restore = operation and intent.release in operation.plan.replaced_releases
        if operation and is_restore and not maintenance.job:  # It follows the undo of the target.
            installed[:] = [release for release in installed if release != operation.newer_release]
        installed.append(intent.release)
        earlier = state.earlier_reboots.get(intent.node)
        if earlier and earlier.is_undo and earlier.release == intent.release:
            del state.earlier_reboots[intent.node]  # Nobody has postponed the undo of this install.
    if maintenance.is_reversed and operation and intent.release == operation.newer_release:
        # An action of the previous operation can end after the takeover. `intent` reverts it.
        maintenance.succeeded = {
            (action, release)
            for action, release in maintenance.succeeded
            if release == intent.release or (action == "reboot" and intent.action != "install")
        }


def _is_superseded(state: JournalState, maintenance: Maintenance, release: str) -> bool:
    """Whether a verify for `release` says nothing about the platform of the operation's target."""
    if state.operation is None:
        return False
    plan, reboot = state.operation.plan, maintenance.job and maintenance.job.reboot
    if not reboot:
        return release in plan.replaced_releases
    if reboot.is_undo or state.operation.result:
        return False
    is_kept = plan.keeps_platform and plan.replaced_releases[-1:] == (reboot.release,)
    return reboot.release in plan.replaced_releases and not is_kept


def _complete_maintenance(state: JournalState, maintenance: Maintenance) -> None:
    start, operation = maintenance.start, state.operation
    state.job_failures.pop(start.node, None)
    state.unrestored_nodes.pop(start.node, None)
    state.recently_removed_nodes.discard(start.node)
    if maintenance.job:
        state.job_releases[start.node] = maintenance.job.release
    if maintenance.job or operation is None:
        return
    state.job_releases.pop(start.node, None)
    state.completed_releases[start.node, start.role] = operation.plan.target_release
    operation.completed_parts.add((start.node, start.role))
    operation.soaks.add_change(start)
    operation.automatic_resume_count = 0
    if start.runs_guests:
        operation.completed_hosts.add(start.node)
        operation.known_blockers[start.node] = start.known_blockers
        if start.strategy != "reboot":
            operation.baselines[start.node] = maintenance.baseline
        elif operation.remaining_reboot_canary_count:
            operation.remaining_reboot_canary_count -= 1
