"""Applies one journal entry to the state, both for recording and for replay."""

import msgspec

from hitless.orchestrator.model import reboot_state, records, release_history
from hitless.orchestrator.model.formats import upgrade_record
from hitless.orchestrator.model.state import JournalError, JournalState, Maintenance, Operation


def apply_entry(state: JournalState, entry: records.Entry) -> None:
    """Advance `state`, or raise JournalError and leave it unchanged."""
    if entry.sequence != state.sequence + 1:
        raise JournalError(f"entry {entry.sequence} does not follow entry {state.sequence}")
    record = upgrade_record(entry.record)
    operation = state.get_unfinished_operation()
    match record:
        case records.OperationStarted():
            _start_operation(state, record, entry)
        case records.HostDeferred(node, deferred):
            (state.deferred_hosts.add if deferred else state.deferred_hosts.discard)(node)
            if entry.actor:
                command = "host defer" if deferred else "host defer --undo"
                state.command_sequences[command, node] = entry.sequence
            if deferred:
                _drop_canary(state, node, entry.time)
        case records.MigrationStarted(move):
            state.migrations[move.migration_id] = record
        case records.MigrationFinished(move, outcome):
            start = state.migrations.pop(move.migration_id, None)
            if operation and start and outcome == "completed":
                operation.migrated_mib += start.memory_mib
        case records.ManualCommand("host remove requested", node):
            state.requested_removals.add(node)
        case records.ManualCommand("host remove refused", node):
            state.requested_removals.discard(node)
        case records.ManualCommand("host remove", node):
            state.requested_removals.discard(node)
            state.removed_nodes.add(node)
            if operation:
                state.recently_removed_nodes.add(node)
            _drop_canary(state, node, entry.time)
            state.job_failures.pop(node, None)
            if node in state.maintenances:
                state.maintenances[node].is_removed = True
                state.maintenances[node].is_suspended = False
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
            _start_maintenance(state, record, entry, operation_id=0)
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
            | records.PhaseStarted(node)
            | records.MaintenanceRecovered(node)
            | records.MaintenanceResumed(node)
            | records.MaintenanceEnded(node)
        ) if node in state.maintenances:
            _apply_to_maintenance(state, state.maintenances[node], entry)
        case _ if operation is None:
            raise JournalError(f"entry {entry.sequence} needs an unfinished operation: {record}")
        case _:
            assert operation is not None
            _apply_to_operation(state, operation, entry)
    state.sequence = entry.sequence
    state.recovery.apply_entry(entry)
    operation = state.get_unfinished_operation()
    state.may_have_probes = bool(operation and (state.may_have_probes or operation.is_analyzed))


def _discard_progress(state: JournalState) -> None:
    state.discarded_operation = state.get_unfinished_operation() or state.discarded_operation
    state.operation, state.is_restored, state.max_format_version = None, True, None
    state.maintenances.clear()
    state.migrations.clear()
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
        for node, reboot in state.pending_reboots.items():
            if reboot.release == plan.target_release:  # The undo of an earlier attempt.
                state.platforms[node] = "changing"
        state.earlier_reboots = dict(state.pending_reboots)
        state.installed_releases.clear()
        state.attempted_steps.clear()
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
    state.is_restored, state.discarded_operation = False, None
    previous_id = state.operation.operation_id if state.operation else 0
    state.operation = Operation(entry.sequence, plan, plan.policy, record.window_end, entry.time)
    state.operation.has_explicit_window = plan.policy.has_explicit_window
    state.operation.previous_operation_id = previous_id
    state.operation.soaks.hardware_classes = {n.name: n.hardware_class for n in plan.nodes}
    state.operation.initial_releases = dict(state.completed_releases)


def _start_maintenance(
    state: JournalState, start: records.MaintenanceStarted, entry: records.Entry, operation_id: int
) -> None:
    if start.node in state.maintenances:
        raise JournalError(f"entry {entry.sequence}: {start.node} is in maintenance already")
    state.maintenances[start.node] = Maintenance(start, operation_id, entry.time, start.baseline)


def _apply_to_operation(state: JournalState, operation: Operation, entry: records.Entry) -> None:
    record, time = entry.record, entry.time
    match record:
        case records.PolicyChanged(policy, window_end):
            operation.has_explicit_window |= window_end != operation.window_end
            operation.policy, operation.window_end = policy, window_end
        case records.StepStarted(step):
            operation.started_steps[step] = time
            state.attempted_steps.add(step)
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
            operation.pause = record
            if any(item.reason == "journal_restored" for item in record.blockers):
                steps = operation.plan.steps  # Any of those before the hold may have run.
                state.attempted_steps.update(s.name for s in steps if s.kind != "contract")
                state.unchanged_nodes.clear()
        case records.Resumed(window_end):
            operation.automatic_resume_count += 1
            if entry.actor:
                operation.automatic_resume_count, operation.resume_sequence = 0, entry.sequence
                operation.baselines.clear()  # The operator accepts the guests as they are.
                if operation.pause and any(
                    b.reason == "signal_failed" for b in operation.pause.blockers
                ):
                    operation.soak_started_at = None  # The signals must pass for a whole soak.
                    operation.soaks.start_times.clear()
                operation.rollback_requested_by = None
                operation.known_blockers.clear()
                operation.soaks.accept_harm()
                operation.accepted_blockers.update(
                    operation.pause.blockers if operation.pause else ()
                )
            operation.end_pause(time)
            operation.window_end = window_end
        case records.ReadyToFinalize():
            operation.is_ready = True
        case records.FinalizeRequested(window_end):
            operation.is_finalize_requested, operation.window_end = True, window_end
            operation.has_explicit_window = False
        case records.OperationFinished(result):
            operation.end_pause(time)
            operation.result, operation.finished_at = result, time
            state.max_format_version = None
            state.deferred_hosts.clear()
            reboot_state.settle_reboots(state, operation)
            release_history.finish_operation(state, operation)
        case records.MaintenanceStarted():
            _start_maintenance(state, record, entry, operation.operation_id)
            if record.node in operation.soaks.harmed_nodes:
                _start_restore(state, operation, state.maintenances[record.node])
            _drop_canary(state, record.node, time)
        case records.BaselineRecorded(node, baseline):
            operation.baselines[node] = baseline
        case _:
            raise JournalError(f"entry {entry.sequence} needs its node in maintenance: {record}")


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


def _drop_canary(state: JournalState, node: str, time: float) -> None:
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


def _start_restore(state: JournalState, operation: Operation, maintenance: Maintenance) -> None:
    """The maintenance continues as if it had just changed the node."""
    node, part = key = maintenance.start.node, maintenance.start.role
    maintenance.harm = operation.soaks.harmed_nodes.pop(node)
    maintenance.has_actions = maintenance.is_reversed = True
    operation.soaks.remove_change(node, part)
    operation.completed_hosts.discard(node)
    state.completed_releases.pop(key, None)
    if key in operation.initial_releases:
        state.completed_releases[key] = operation.initial_releases[key]


def _apply_to_maintenance(
    state: JournalState, maintenance: Maintenance, entry: records.Entry
) -> None:
    record, node = entry.record, maintenance.start.node
    match record:
        case records.BaselineRecorded(_, baseline):
            maintenance.baseline = baseline
        case records.ActionStarted(_, action):
            if maintenance.pending:
                raise JournalError(f"entry {entry.sequence}: {maintenance.pending} is unfinished")
            maintenance.pending, maintenance.pending_since = record, entry.time
            if action == "undo" and not (maintenance.has_actions or maintenance.job):
                maintenance.is_reversed = True  # Its install is earlier, and may have booted.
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
            maintenance.is_suspended = False
        case records.NodeFailed(_, blockers):
            maintenance.failure = blockers
        case records.MaintenanceEnded(_, result):
            del state.maintenances[node]
            operation = state.get_unfinished_operation()
            is_rolled_back = result == "completed" and operation and operation.is_rollback
            if (result == "restored" or is_rolled_back) and not maintenance.job:
                state.unchanged_nodes.add(node)
            if result == "completed":
                _complete_maintenance(state, maintenance)
                if node in state.deferred_hosts:
                    _drop_canary(state, node, entry.time)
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
    if maintenance.job or operation is None:
        return
    state.completed_releases[start.node, start.role] = operation.plan.target_release
    operation.soaks.add_change(start)
    operation.automatic_resume_count = 0
    if start.runs_guests:
        operation.completed_hosts.add(start.node)
        operation.known_blockers[start.node] = start.known_blockers
        if start.strategy != "reboot":
            operation.baselines[start.node] = maintenance.baseline
