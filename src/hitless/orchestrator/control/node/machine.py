"""Decides the next effect on one node, from its cordon to its uncordon.

    change     cordon, before_host, drain, (switch | install, reboot, verify), gate
    restore    cordon, before_host, drain again, (restore | undo, reboot, verify_undo), gate
    withdraw   nothing
    each exit  after_host, uncordon, release the reservations

Upgrades, rollbacks, repairs and manual jobs all take these paths. Every evaluation starts at the
top, and passes what the journal or the attempt shows as done. So a new leader, a retry and a new
goal need no code of their own: each is an evaluation with an empty attempt.
"""

from typing import Any, NamedTuple, NoReturn

from hitless.orchestrator.control.node import changes, effects, gate
from hitless.orchestrator.control.node.attempt import Attempt, PendingEffects
from hitless.orchestrator.control.node.context import AbandonedError, ChangeFailedError, NodeContext
from hitless.orchestrator.control.node.effects import Blockers, Conclude, Effect
from hitless.orchestrator.control.node.goal import Goal
from hitless.orchestrator.control.retries import is_local_failure
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import cordons, records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.hooks import RetryLater
from hitless.orchestrator.model.state import JournalState, Maintenance
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.drain.guests import find_guest_blocker, list_guests
from hitless.orchestrator.planning.survey import find_handoff_blockers
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle

_MAX_REACHABILITY_AGE_S = 1.0


class NodeDecision(NamedTuple):
    effects: tuple[Effect[Any], ...] = ()  # They run concurrently.
    blockers: Blockers = ()  # Without effects. The node stays in maintenance until a retry.


def decide_node(
    goal: Goal,
    attempt: Attempt,
    state: JournalState,
    maintenance: Maintenance,
    transition: Transition,
) -> NodeDecision:
    """The result depends only on the arguments, which stay unchanged. Its cost is constant."""
    node = NodeContext(goal, attempt, state, maintenance, transition)
    try:
        if attempt.conclusion:
            _leave(node, attempt.conclusion)
        (_advance_job if node.job else _advance_operation)(node)
    except PendingEffects as pending:
        return NodeDecision(pending.effects)
    except BlockedError as error:
        return NodeDecision(blockers=error.blockers)


def _advance_operation(node: NodeContext) -> NoReturn:
    attempt, maintenance = node.attempt, node.maintenance
    if not attempt.is_adopted and node.start.strategy == "switch" and node.goal.kind == "change":
        # In the commit of MaintenanceStarted, which saves the serial path a second one.
        node.require(effects.SubmitIntent("switch", node.target.manifest.release))
        if node.exchanges_cordon:
            cordon = effects.Cordon(node.cordon_owner)
            attempt.require_concurrently(effects.Commit(), cordon, effects.GetStatus())
    node.require(effects.Commit())
    if attempt.is_adopted and not node.require(effects.CheckRegistered()):
        _conclude(node, "abandoned")
    gate.require_accepted_failure(node)
    if node.goal.kind == "withdraw":
        if _may_have_rebooted(node) and (blockers := node.require(effects.CheckUnknownHost())):
            raise BlockedError(*blockers)
        _conclude(node, "abandoned")
    if node.is_superseded:
        _take_over(node)
    if node.goal.kind == "restore" and (old := _find_restore_target(node)):
        if not maintenance.failure:
            node.require(effects.RecordBaseline("harm"))  # Tenants have changed the guests.
            node.require(effects.Submit(records.NodeFailed(node.name, maintenance.harm)))
        _restore(node, old)
    if attempt.is_adopted:
        _require_resume(node)
    try:
        _change(node)
    except AbandonedError as error:
        _conclude(node, "abandoned", error.blockers)
    except ChangeFailedError as error:
        if node.operation.rules.restores_failed_node:
            is_restorable = _find_restore_target(node) is not None
            is_local = is_restorable and is_local_failure(
                node.state, node.operation, maintenance, error.blockers
            )
            # Its record makes "restore" the goal.
            fail = effects.FailLocally if is_local else effects.Fail
            node.require(fail(error.blockers, is_restorable))
        gate.fail_in_maintenance(node, error.blockers)
    _conclude(node, "completed")


def _advance_job(node: NodeContext) -> NoReturn:
    """A node that fails is not restored: the release that it came from cannot join the cloud."""
    maintenance = node.maintenance
    node.require(effects.Commit())
    if node.goal.kind == "withdraw":
        removal = Blocker("member_unreachable", node.name, "an operator removed it")
        _conclude(node, "abandoned", (removal,))
    if maintenance.failure:
        _conclude(node, "abandoned", maintenance.failure)
    try:
        if maintenance.pending and maintenance.pending.action == "reboot":
            changes.apply_action(node, "reboot", node.target)  # Until then it answers no call.
        if node.reboots and not maintenance.has_actions:
            node.require(effects.Cordon(node.cordon_owner))
            if changes.probe_platform(node):
                _conclude(node, "completed")
        _change(node)
        if not node.reboots:
            changes.probe_platform(node)
        if blockers := node.run_hook("after_host", node.target):
            raise BlockedError(*blockers)
    except BlockedError as error:
        _conclude(node, "abandoned", error.blockers)
    _conclude(node, "completed")


def _require_resume(node: NodeContext) -> None:
    """A new leader must not change a node whose failure has caused the current pause."""
    pause = node.operation.pause
    blockers = [
        item
        for item in (pause.blockers if pause else ())
        if (item.reason, get_subject_node(item)) == ("step_failed", node.name)
    ]
    if blockers and not changes.has_started(node):
        raise BlockedError(*blockers)


def _change(node: NodeContext) -> None:
    _isolate(node)
    if node.reboots and not node.maintenance.has_actions:
        node.require(effects.PrepareReboot())
        node.require(effects.WaitUntilRunning("reboot"))
    _require_calendar(node)
    changes.change_node(node)
    if node.is_gated:
        gate.pass_gate(node, node.target)


def _require_calendar(node: NodeContext) -> None:
    """A hook, an outage or a takeover may have delayed the node since its admission."""
    maintenance = node.maintenance
    is_reverting = maintenance.is_reversed and maintenance.has_actions
    if node.job or is_reverting or not maintenance.follows_calendar(node.operation):
        return
    if changes.has_started(node):
        return
    if detail := node.require(effects.FindCalendarObstacle()):
        node.require(effects.Submit(records.NodeWithdrawn(node.name, detail)))
        raise AbandonedError


def _isolate(node: NodeContext) -> None:
    """Cordon and empty the node, and see it answer.

    Once an action is sent, an unreachable node stays in maintenance.
    """
    attempt, cordon, status = node.attempt, effects.Cordon(node.cordon_owner), effects.GetStatus()
    is_quick = node.needs_cordon and not (node.scope or node.has_hooks)
    if is_quick and attempt.is_unsent:
        attempt.require_concurrently(cordon, status)
    cordoned_host = _cordon(node)
    # Every adopted intent is observed before it is repeated: its node agent may be restarting.
    if not changes.has_started(node) and node.start.runs_guests:
        _evacuate(node, cordoned_host)
    if not attempt.is_unsent:
        return
    try:
        node.require(status)
        if is_quick:  # The cordon may have waited out a failover.
            ready_s = max(attempt.results[item].finished_s for item in (cordon, effects.Commit()))
            if ready_s - attempt.results[status].finished_s > _MAX_REACHABILITY_AGE_S:
                node.require(effects.GetStatus("cordoned"))
    except BlockedError as error:
        raise AbandonedError(*error.blockers) from None


def _cordon(node: NodeContext) -> Host | None:
    is_new = not (node.attempt.is_adopted or node.job)
    try:
        if node.scope and is_new:
            if not node.require(effects.Reserve(node.scope)):
                raise AbandonedError
            return None
        return node.require(effects.Cordon(node.cordon_owner)) if node.needs_cordon else None
    except BlockedError as error:
        raise (AbandonedError(*error.blockers) if is_new else error) from None


def _evacuate(node: NodeContext, cordoned_host: Host | None) -> None:
    _record_guests(node)
    if blockers := node.run_hook("before_host", node.target):
        later = blockers[0]
        if isinstance(later, RetryLater) and not (node.job or node.state.is_format_limited()):
            withdrawal = records.NodeWithdrawn(node.name, later.detail, later.retry_time)
            node.require(effects.Submit(withdrawal))
            raise AbandonedError
        raise AbandonedError(*blockers)
    _announce_start(node)
    if node.scope:
        try:
            is_drained = node.require(effects.Drain(node.scope))
        except BlockedError as error:
            raise AbandonedError(*error.blockers) from None
        if not is_drained:
            raise AbandonedError
        if node.maintenance.is_early:
            node.require(effects.WaitForAdmission())
        node.require(effects.WaitUntilRunning("drained"))
        if node.scope == "all_guests":
            node.require(effects.RenewBaseline())
    elif node.job:
        if found := find_handoff_blockers(node.name, node.require(effects.ListGuests())):
            raise AbandonedError(*found)
    elif not (_can_hand_off(cordoned_host) or _can_hand_off(node.require(effects.GetHost()))):
        raise AbandonedError  # A guest has arrived before the cordon. A partial drain follows.


def _record_guests(node: NodeContext) -> None:
    if (node.has_hooks or node.has_notices) and node.maintenance.guest_ids is None:
        host = node.require(effects.GetHost("guests"))
        guest_ids = tuple(guest.guest_id for guest in host.guests) if host else ()
        node.require(effects.Submit(records.GuestsListed(node.name, guest_ids)))


def _announce_start(node: NodeContext) -> None:
    if node.has_notices and not node.maintenance.is_announced:
        guest_ids = node.maintenance.guest_ids or ()
        node.require(effects.Submit(records.NoticeIssued(node.name, "started", guest_ids)))


def _can_hand_off(host: Host | None) -> bool:
    return host is not None and not host.incoming and all(guest.handoff for guest in host.guests)


def _may_have_rebooted(node: NodeContext) -> bool:
    """Whether the host is drained, and a restored journal may lack its actions."""
    if not node.reboots or node.state.platforms.get(node.name) != "changing":
        return False
    host = node.require(effects.GetHost())
    return host is not None and not host.guests


def _find_restore_target(node: NodeContext, purpose: str = "") -> Bundle | None:
    """Return the node's previous release, unless it cannot register or must not run again."""
    if node.operation.find_rollback_boundary():
        return None
    floor, start = node.require(effects.GetFloor(purpose)), node.start
    bundles = node.transition.list_bundles()[:-1]
    if all(bundle.manifest.release != floor for bundle in bundles):
        return None
    # Nodes that depend on it may run the release of its latest maintenance too.
    releases = [floor, node.state.completed_releases.get((start.node, start.role))]
    if node.is_superseded and start.runs_guests:  # The rollback would change it again.
        releases = [floor]
    return next(bundle for bundle in reversed(bundles) if bundle.manifest.release in releases)


def _take_over(node: NodeContext) -> NoReturn:
    """End the maintenance of an upgrade that this rollback has replaced."""
    maintenance = node.maintenance
    changes.cancel_pending(node)
    if not maintenance.has_actions:
        if not _may_have_rebooted(node):
            _conclude(node, "abandoned")
        node.require(effects.WaitUntilRunning("undo"))
    old = _find_restore_target(node)
    if old is None and node.start.runs_guests:
        # The host may have failed its gate, so it stays cordoned until the floor is lowered.
        node.require(effects.WaitForDeactivation())
        old = _find_restore_target(node, "deactivated")
    if old is None:
        _conclude(node, "abandoned")  # Its role's step restores it, with a gate.
    if not _has_begun_restore(node, old):
        # As for any node of a rollback, a check that fails before its restore is excused.
        node.require(effects.RecordBaseline("rollback"))
        release = node.transition.new.manifest.release
        blockers = node.require(effects.RunGate(release, gate.list_node_checks(node), 0))
        failure = tuple(dict.fromkeys((*maintenance.failure, *blockers)))
        if failure != maintenance.failure:
            node.require(effects.Submit(records.NodeFailed(node.name, failure)))
    _restore(node, old)


def _has_begun_restore(node: NodeContext, old: Bundle) -> bool:
    return any(release == old.manifest.release for _, release in node.maintenance.succeeded)


def _restore(node: NodeContext, old: Bundle) -> NoReturn:
    changes.cancel_pending(node)
    if node.needs_cordon:
        node.require(effects.Cordon(node.cordon_owner))
    if not _has_begun_restore(node, old):
        _record_guests(node)
        _announce_start(node)
    # The host may be in service: it is a harmed one, or its `after_host` hooks have run.
    needs_hook = not (node.attempt.list_effects(effects.Fail) or _has_begun_restore(node, old))
    if needs_hook and (blockers := node.run_hook("before_host", old)):
        # The harm itself may fail the hook, and must not keep guests on its release.
        if node.reboots or not node.maintenance.harm:
            raise BlockedError(*blockers)
        node.require(effects.Report(blockers))
    changes.stage_bundle(node, old)
    try:
        _restore_release(node, old)
        gate.pass_gate(node, old)
    except ChangeFailedError as error:
        gate.fail_in_maintenance(node, error.blockers)
    _conclude(node, "restored", bundle=old)


def _restore_release(node: NodeContext, old: Bundle) -> None:
    maintenance, platform = node.maintenance, node.state.platforms.get(node.name)
    if node.is_superseded and node.goal.is_reboot_postponed and platform == "new":
        if node.scope:
            node.require(effects.ReleaseReservations("postponed"))
            _drain_again(node, "guests_without_handoff")
        changes.switch_node(node, "restore", old)
    elif node.reboots:
        _drain_again(node, node.scope)
        booted_new = ("reboot", node.transition.new.manifest.release)
        needs_reboot = booted_new in maintenance.succeeded or maintenance.is_reversed
        needs_reboot |= not maintenance.has_actions  # A restore of the journal has lost them.
        changes.boot_platform(node, old, needs_reboot=needs_reboot)
    else:
        if maintenance.harm:
            _drain_again(node, node.scope)
        changes.switch_node(node, "restore", old)


def _drain_again(node: NodeContext, scope: DrainScope | None) -> None:
    """A crash between the uncordon and its record may have let guests onto the host."""
    if scope is None:
        return
    host = node.require(effects.GetHost("restore"))
    if not (host and (host.guests or host.incoming)):
        return  # A drain would wait for the end of the pause that the failure has caused.
    if node.require(effects.Drain(scope, "restore")):
        if scope == "all_guests":
            node.require(effects.RenewBaseline())
        return
    host = node.require(effects.GetHost("blocked")) or host
    ratio = node.operation.policy.max_throttle_ratios.get(host.pool, 0)
    causes = (find_guest_blocker(guest, host, ratio) for guest in list_guests(host, scope))
    shortage = Blocker("insufficient_capacity", node.name, "cannot be emptied again")
    raise BlockedError(*list(filter(None, causes)) or [shortage])


def _conclude(
    node: NodeContext,
    result: records.MaintenanceResult,
    blockers: Blockers = (),
    bundle: Bundle | None = None,
) -> NoReturn:
    raise PendingEffects(Conclude(result, (bundle or node.target).manifest.release, blockers))


def _leave(node: NodeContext, conclusion: Conclude) -> NoReturn:
    result, job = conclusion.result, node.job
    blockers = (_close_job if job else _close_operation)(node, conclusion)
    if result == "completed" and (job or node.name in node.state.job_failures):
        node.require(effects.Uncordon(cordons.FAILURE_OWNER))
    if result == "completed" and node.exchanges_cordon:
        node.require(effects.ReleaseCordon(_choose_preference(node, result)))
    elif job or node.needs_cordon:  # Also of a removed node, which may rejoin.
        node.require(effects.Uncordon(node.cordon_owner, _choose_preference(node, result)))
    if node.scope and not job:
        node.require(effects.ReleaseReservations())
    if node.maintenance.is_announced:
        guest_ids = node.maintenance.guest_ids or ()
        notice = records.NoticeIssued(node.name, "ended", guest_ids, result=result)
        node.require(effects.Submit(notice))
    raise PendingEffects(effects.End(result, blockers))


def _choose_preference(node: NodeContext, result: records.MaintenanceResult) -> bool | None:
    """Return whether new guests go to the host first, or None to leave that as it is."""
    if node.job or not node.start.runs_guests:
        return None
    pause = node.operation.pause
    return result == "completed" and not (pause and pause.needs_resume)


def _close_operation(node: NodeContext, conclusion: Conclude) -> Blockers:
    if conclusion.blockers:
        node.require(effects.Report(conclusion.blockers))
    if not node.attempt.is_adopted or node.require(effects.CheckRegistered()):
        changes.cancel_pending(node)
    may_have_run_hook = node.attempt.is_adopted or node.attempt.list_effects(effects.RunHook)
    hook = effects.RunHook("after_host", conclusion.release)
    if node.has_hooks and may_have_run_hook and (blockers := node.require(hook)):
        is_kept_out = (
            node.name in node.state.deferred_hosts and node.name not in node.state.lost_hosts
        )
        if conclusion.result != "abandoned" or not is_kept_out:
            raise BlockedError(*blockers)
        node.require(effects.Report(blockers))  # A deferred host must give up its slot.
    return ()


def _close_job(node: NodeContext, conclusion: Conclude) -> Blockers:
    """Journal a failure, which is then shown and ends the automatic attempts. Return its cause."""
    blockers, has_changed = conclusion.blockers, node.maintenance.has_actions
    if conclusion.result == "completed" or node.goal.is_removed:
        return blockers
    if has_changed:
        node.require(effects.GetStatus("failed"))  # An unreachable node stays in maintenance.
        changes.cancel_pending(node)
    else:  # The host returns to service, so the `before_host` hooks must be reversed.
        blockers += node.run_hook("after_host", node.target)
    if node.is_gated and (has_changed or any(item.reason == "step_failed" for item in blockers)):
        node.require(effects.Submit(records.NodeFailed(node.name, blockers)))
        node.require(effects.Commit("failed"))
        if has_changed and node.start.runs_guests:
            node.require(effects.Cordon(cordons.FAILURE_OWNER))
    return blockers
