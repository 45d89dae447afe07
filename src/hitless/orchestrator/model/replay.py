"""Applies one journal entry to the state, both for recording and for replay."""

import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import reboot_state, records, release_history
from hitless.orchestrator.model.formats import (
    JOURNAL_FORMAT_VERSION,
    get_format_version,
    upgrade_record,
)
from hitless.orchestrator.model.maintenance_replay import (
    apply_to_maintenance,
    drop_canary,
    start_maintenance,
    start_restore,
)
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.state import (
    HostLoss,
    JournalError,
    JournalState,
    Operation,
)


def apply_entry(state: JournalState, entry: records.Entry) -> None:
    """Advance `state`, or raise JournalError and leave it unchanged."""
    if entry.sequence != state.sequence + 1:
        raise JournalError(f"entry {entry.sequence} does not follow entry {state.sequence}")
    record = upgrade_record(entry.record)
    operation = state.get_unfinished_operation()
    match record:
        case records.OperationStarted():
            _start_operation(state, record, entry)
        case records.HostDeferred(node, deferred, detail):
            (state.deferred_hosts.add if deferred else state.deferred_hosts.discard)(node)
            state.lost_hosts.pop(node, None)
            if entry.actor:
                command = "host defer" if deferred else "host defer --undo"
                state.command_sequences[command, node] = entry.sequence
            elif deferred and operation:
                state.lost_hosts[node] = HostLoss(entry.time, detail)
                operation.loss_counts[node] = operation.loss_counts.get(node, 0) + 1
            if deferred:
                drop_canary(state, node, entry.time)
        case records.LabelsChanged(nodes, changes):
            state.label_sequence = entry.sequence
            for node in nodes:
                labels = {**state.labels.get(node, {}), **changes}
                state.labels[node] = {key: value for key, value in labels.items() if value}
        case records.MigrationStarted(move):
            state.migrations[move.migration_id] = record
        case records.MigrationFinished(move, outcome):
            start = state.migrations.pop(move.migration_id, None)
            if operation and start and outcome == "completed":
                operation.migrated_mib += start.memory_mib
        case records.CopyAheadStarted(node) if operation:
            state.copies_ahead[node] = operation.operation_id
        case records.CopyAheadDropped(node):
            state.copies_ahead.pop(node, None)
        case records.ManualCommand("host remove requested", node):
            state.requested_removals.add(node)
        case records.ManualCommand("host remove refused", node):
            state.requested_removals.discard(node)
        case records.ManualCommand("host remove", node):
            state.requested_removals.discard(node)
            state.removed_nodes.add(node)
            state.absent_nodes.add(node)
            if operation:
                state.recently_removed_nodes.add(node)
                operation.retries.pop(node, None)
            drop_canary(state, node, entry.time)
            state.job_failures.pop(node, None)
            if node in state.maintenances:
                state.maintenances[node].is_removed = True
                state.maintenances[node].is_suspended = False
                state.maintenances[node].has_slot = True  # Only to end it.
        case records.ManualCommand("rollback", actor) if operation:
            operation.rollback_requested_by = actor
        case records.ManualCommand("rollback refused") if operation:
            operation.rollback_requested_by = None
        case records.ManualCommand("host cordon" | "host uncordon" | "host drain" as command, node):
            state.command_sequences[command, node] = entry.sequence
        case records.ManualCommand("node switch", node):
            state.manually_switched_nodes.add(node)
        case records.FormatLimited(version):
            state.max_format_version = version
        case records.DriverStateRestored():
            state.has_stale_driver_state = True
        case records.RebootDropped(node):
            state.pending_reboots.pop(node, None)
        case records.RollbackEnded():
            if operation:
                operation.is_irreversible = True
        case records.RecoveryEnded(release, digest):
            release_history.end_recovery(state, release, digest)
        case records.FleetRecovered(fleet):
            release_history.replace_history(state, fleet)
        case (
            records.ManualCommand()
            | records.FleetRegistered()
            | records.JournalOutdated()
            | records.ReplacedJournalNoted()
            | records.SchemaTableChanged()
        ):
            pass
        case records.JournalRestored():
            _discard_progress(state)
        case records.RebootPostponed(node, postponed):
            (state.postponed_hosts.add if postponed else state.postponed_hosts.discard)(node)
        case records.RebootPending():
            reboot_state.add_pending_reboot(state, record)
        case records.JobStarted():
            start_maintenance(state, record, entry, operation_id=0)
            if record.kind == "switch":
                state.manually_switched_nodes.add(record.node)
            if reboot := record.reboot:
                is_automatic = reboot.is_automatic and record.kind != "reboot"  # One attempt.
                reboot_state.add_pending_reboot(
                    state, msgspec.structs.replace(reboot, is_automatic=is_automatic)
                )
        case (
            records.BaselineRecorded(node)
            | records.ActionStarted(node)
            | records.ActionFinished(node)
            | records.NodeFailed(node)
            | records.LossFound(node)
            | records.PhaseStarted(node)
            | records.MaintenanceRecovered(node)
            | records.MaintenanceResumed(node)
            | records.RetryScheduled(node)
            | records.NodeWithdrawn(node)
            | records.GuestsListed(node)
            | records.NoticeIssued(node, "started" | "ended")
            | records.SlotReleased(node)
            | records.SlotAcquired(node)
            | records.MaintenanceEnded(node)
        ) if node in state.maintenances:
            apply_to_maintenance(state, state.maintenances[node], entry)
        case _ if operation is None:
            raise JournalError(f"entry {entry.sequence} needs an unfinished operation: {record}")
        case _:
            assert operation is not None
            _apply_to_operation(state, operation, entry)
    state.sequence = entry.sequence
    if state.format_version < JOURNAL_FORMAT_VERSION:
        state.format_version = max(state.format_version, get_format_version(entry.record))
    state.recovery.apply_entry(entry)
    operation = state.get_unfinished_operation()
    state.may_have_probes = bool(operation and (state.may_have_probes or operation.is_analyzed))


def _discard_progress(state: JournalState) -> None:
    state.discarded_operation = state.get_unfinished_operation() or state.discarded_operation
    state.operation, state.is_restored, state.max_format_version = None, True, None
    state.maintenances.clear()
    state.migrations.clear()
    state.copies_ahead.clear()
    state.platforms.clear()
    state.manually_switched_nodes.clear()


def _start_operation(
    state: JournalState, record: records.OperationStarted, entry: records.Entry
) -> None:
    plan = record.plan
    previous = state.get_unfinished_operation()
    is_upgrade = plan.direction == "upgrade"
    is_replacement = bool(
        previous
        and is_upgrade
        and not previous.is_rollback
        and previous.newer_release in plan.replaced_releases
    )
    is_in_order = previous.plan.direction != plan.direction if previous else is_upgrade
    if not (is_in_order or is_replacement):
        raise JournalError(f"entry {entry.sequence} starts a {plan.direction} out of order")
    if previous is None:
        state.platforms = {node.name: "old" for node in plan.nodes if node.strategy == "reboot"}
        state.platforms |= dict.fromkeys(plan.reboot_nodes, "old")
        for node, reboot in state.pending_reboots.items():
            if reboot.release == plan.target_release:  # The undo of an earlier attempt.
                state.platforms[node] = "changing"
        state.earlier_reboots = dict(state.pending_reboots)
        state.installed_releases.clear()
        state.attempted_steps = dict.fromkeys(release_history.list_recovered_steps(state, plan))
        state.completed_releases.clear()
        state.unchanged_nodes = {node.name for node in plan.nodes}
    elif is_replacement:
        reboot_state.replace_target(state, plan)
    else:  # A node whose reboot was postponed has the platform of the new target already.
        state.pending_reboots = state.earlier_reboots | {
            node: reboot
            for node, reboot in state.pending_reboots.items()
            if reboot.release != previous.newer_release
        }
    if is_upgrade:
        release_history.start_upgrade(state, plan)
    for maintenance in state.maintenances.values():
        maintenance.is_retried = maintenance.is_early = maintenance.is_withdrawn = False
        if not is_upgrade:  # A corrected release has to pass the gate that has failed.
            maintenance.accept_failure()
        maintenance.unaccepted, maintenance.was_halted = None, False
        maintenance.is_suspended = is_replacement and not (
            maintenance.job or maintenance.is_removed
        )
        if is_upgrade and not maintenance.job:  # It starts again, with another target.
            reboots = (
                reboot_state.list_valid_reboots(maintenance)
                if is_replacement and plan.keeps_platform
                else ()
            )
            maintenance.operation_id, maintenance.is_reversed = entry.sequence, True
            maintenance.succeeded, maintenance.failure, maintenance.harm = set(reboots), (), ()
    state.manually_switched_nodes.clear()
    absent_nodes = state.absent_nodes if previous else ()  # The plan has surveyed the others.
    state.job_releases = {n: r for n, r in state.job_releases.items() if n in absent_nodes}
    state.is_restored, state.discarded_operation = False, None
    previous_id = state.operation.operation_id if state.operation else 0
    state.operation = Operation(entry.sequence, plan, plan.policy, record.window_end, entry.time)
    state.operation.has_explicit_window = plan.policy.has_explicit_window
    state.operation.planned_hosts = frozenset(n.name for n in plan.nodes if n.runs_guests)
    state.operation.previous_operation_id = previous_id
    if previous and is_replacement:
        state.operation.is_irreversible = previous.find_rollback_boundary() is not None
    state.operation.ticket = record.ticket
    state.operation.comment = record.comment
    state.absent_nodes.difference_update(node.name for node in plan.nodes)
    state.operation.soaks.hardware_classes = {n.name: n.hardware_class for n in plan.nodes}
    state.operation.initial_releases = dict(state.completed_releases)


def _apply_to_operation(state: JournalState, operation: Operation, entry: records.Entry) -> None:
    record, time = entry.record, entry.time
    match record:
        case records.PolicyChanged(policy, window_end):
            if operation.postpones_reboots and not policy.postpone_reboots:
                _reopen_switched_hosts(state, operation, time)
            operation.has_explicit_window |= window_end != operation.window_end
            operation.has_explicit_window |= policy.is_scheduled
            operation.policy = policy
            operation.set_window_end(window_end, time)
        case records.WindowOpened(window_end):
            operation.set_window_end(window_end, time)
            operation.automatic_resume_count = 0
        case records.StepStarted(step):
            operation.started_steps[step] = time
            state.attempted_steps[step] = None
        case records.StepFinished(step):
            operation.finished_steps[step] = time
            operation.automatic_resume_count = 0
        case records.PlatformObserved(node, platform):
            state.platforms[node] = platform
            if platform == "changing" and (replaced := operation.plan.replaced_releases):
                # A restored journal has no installs, and either may have run.
                state.installed_releases.setdefault(node, [replaced[-1], operation.newer_release])
        case records.StepsReordered(steps):
            operation.plan = msgspec.structs.replace(operation.plan, steps=steps)
            operation.is_reordered = True
        case records.SoakStarted():
            operation.count_soak_time(time)
            operation.soak_started_at = time
        case records.SoakFinished(wave_index):
            operation.count_soak_time(time)
            operation.soaks.accept_host_canaries()
            operation.wave_index, operation.soak_started_at = wave_index + 1, None
        case (
            records.StepSoakStarted()
            | records.StepSoakFinished()
            | records.EvidenceRecorded()
            | records.StepUndone()
        ):
            _apply_to_soaks(operation, entry)
        case records.Paused():
            operation.paused_at = operation.paused_at if operation.pause else time
            if _list_blockers_needing_resume(record) - _list_blockers_needing_resume(
                operation.pause
            ):
                operation.blocker_sequence = entry.sequence
            was_stopped = operation.pause is not None and operation.pause.needs_resume
            if entry.actor or (record.needs_resume and not was_stopped):
                operation.pause_sequence = entry.sequence
            if _is_closing(record):  # Its blocker can outlast the start of the next window.
                has_ended = time >= operation.window_end
                operation.is_window_closed |= has_ended or not _is_closing(operation.pause)
            if any(item.reason != "window_closing" for item in record.blockers):
                operation.is_halted = True
                for maintenance in state.maintenances.values():
                    maintenance.was_halted = True
            operation.pause = record
            operation.allows_restores &= not entry.actor
            if any(item.reason == "journal_restored" for item in record.blockers):
                steps = operation.plan.steps  # Any of those before the hold may have run.
                state.attempted_steps |= {s.name: None for s in steps if s.kind != "contract"}
                state.unchanged_nodes.clear()
        case records.Resumed(window_end):
            operation.automatic_resume_count += 1
            if entry.actor:
                operation.automatic_resume_count, operation.resume_sequence = 0, entry.sequence
                operation.baselines.clear()  # The operator accepts the guests as they are.
                for maintenance in state.maintenances.values():
                    maintenance.accept_failure()
                if operation.pause and any(
                    b.reason == "signal_failed" for b in operation.pause.blockers
                ):
                    operation.soak_started_at = None  # The signals must pass for a whole soak.
                    operation.soaks.start_times.clear()
                operation.rollback_requested_by = None
                operation.known_blockers.clear()
                for retry in operation.retries.values():
                    retry.is_accepted = True
                operation.soaks.accept_harm()
                operation.accepted_blockers.update(
                    operation.pause.blockers if operation.pause else ()
                )
            operation.end_pause(time)
            operation.window_end = window_end
        case records.HostsRolledBack():
            operation.count_soak_time(time)
            _roll_back_hosts(operation, record)
        case records.NoiseFound(node):
            operation.noisy_hosts.add(node)
        case records.NoticeIssued(node, window=Interval() as window):
            earlier = (item for item in operation.notices.get(node, ()) if item.end > time)
            operation.notices[node] = [*earlier, window]
        case records.ReadyToFinalize():
            operation.is_ready, operation.hold_sequence = True, entry.sequence
        case records.FinalizeRequested(window_end):
            operation.is_finalize_requested = True
            operation.set_window_end(window_end, time)
            operation.has_explicit_window = operation.find_next_window(time) is not None
        case records.OperationFinished(result):
            operation.end_pause(time)
            operation.result, operation.finished_at = result, time
            state.max_format_version = None
            state.deferred_hosts.clear()
            state.lost_hosts.clear()
            reboot_state.settle_reboots(state, operation)
            release_history.finish_operation(state, operation)
        case records.MaintenanceStarted():
            start_maintenance(state, record, entry, operation.operation_id)
            operation.withdrawals.pop(record.node, None)
            if record.runs_guests:
                operation.host_started_at = time
            if record.strategy != "switch":  # Its drain takes over the copies.
                state.copies_ahead.pop(record.node, None)
            if record.node in operation.soaks.harmed_nodes:
                start_restore(state, operation, state.maintenances[record.node])
            drop_canary(state, record.node, time)
        case records.BaselineRecorded(node, baseline):
            operation.baselines[node] = baseline
        case _:
            raise JournalError(f"entry {entry.sequence} needs its node in maintenance: {record}")


def _is_closing(pause: records.Paused | None) -> bool:
    return pause is not None and any(item.reason == "window_closing" for item in pause.blockers)


def _reopen_switched_hosts(state: JournalState, operation: Operation, time: float) -> None:
    """Their reboot is a change of its own, with a canary for each hardware class."""
    for host in reboot_state.list_unrebooted_nodes(state, operation):
        if change := operation.soaks.changes.get(host):
            drop_canary(state, host, time)
            operation.soaks.remove_change(host, change.role)
            operation.soaks.reopened_changes[host] = change
            operation.completed_hosts.discard(host)
            operation.completed_parts.discard((host, change.role))
            state.completed_releases.pop((host, change.role), None)
    if operation.wave_index and operation.soaks.reopened_changes:
        operation.remaining_reboot_canary_count = operation.plan.wave_sizes[0]


def _roll_back_hosts(operation: Operation, record: records.HostsRolledBack) -> None:
    """They take the path of harmed nodes. The previous release needs the previous cap."""
    soaks = operation.soaks
    requests = {
        node: (Blocker("operator_hold", node, "an operator has rolled it back"),)
        for node in record.nodes
        if soaks.find_restorable_change(node)
    }
    if record.is_undo:
        operation.rolled_back_hosts.difference_update(record.nodes)
        soaks.harmed_nodes = {n: b for n, b in soaks.harmed_nodes.items() if b != requests.get(n)}
        return
    operation.rolled_back_hosts.update(record.nodes)
    if not requests:
        return
    soaks.harmed_nodes = requests | soaks.harmed_nodes
    operation.allows_restores = True
    operation.is_ready = operation.is_finalize_requested = False
    operation.started_steps.pop("hold", None)
    operation.finished_steps.pop("hold", None)
    if "activate" in operation.started_steps:
        soaks.harmful_steps = list(dict.fromkeys(["activate", *soaks.harmful_steps]))
        soaks.soaked_steps.discard("activate")
        soaks.start_times.pop("activate", None)


def _list_blockers_needing_resume(pause: records.Paused | None) -> set[tuple[str, str]]:
    """Return the blockers that only a resume would end."""
    blockers = pause.blockers if pause and pause.needs_resume else ()
    return {(item.reason, item.subject) for item in blockers}


def _apply_to_soaks(operation: Operation, entry: records.Entry) -> None:
    record, soaks = entry.record, operation.soaks
    operation.count_soak_time(entry.time)
    match record:
        case records.StepSoakStarted(step):
            soaks.start_times[step] = entry.time
            soaks.attempted_steps.add(step)
        case records.StepSoakFinished(step):
            soaks.start_times.pop(step, None)
            soaks.soaked_steps.add(step)
            if step.startswith("role:"):
                soaks.accept_canaries(step.removeprefix("role:"))
        case records.StepUndone(step):
            soaks.harmful_steps = [name for name in soaks.harmful_steps if name != step]
            operation.started_steps.pop(step, None)
            operation.finished_steps.pop(step, None)
        case records.EvidenceRecorded(comparisons=comparisons):
            soaks.comparisons = comparisons
            soaks.past_values |= {
                (c.node, c.metric): c.past for c in comparisons if c.past is not None
            }
    if isinstance(record, records.HarmFound):
        soaks.has_harm, operation.soak_started_at = True, None
        soaks.start_times.clear()
        soaks.harmful_steps = list(dict.fromkeys([*soaks.harmful_steps, *record.steps]))
        for node in record.nodes:
            blockers = (item for item in record.blockers if item.subject.startswith(f"{node}/"))
            soaks.harmed_nodes[node] = tuple(blockers) or record.blockers
