"""Decides which actions bring an isolated node to a release, and applies each once."""

from typing import Literal

from hitless.orchestrator.control.node import effects
from hitless.orchestrator.control.node.context import AbandonedError, ChangeFailedError, NodeContext
from hitless.orchestrator.control.retries import is_proven
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.records import NodeAction
from hitless.orchestrator.planning.replacement import has_same_platform
from hitless.orchestrator.planning.survey import has_selected, runs_other_bundle
from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import StepOutcome

_MAX_ATTEMPT_COUNT = 3  # Of an action that is interrupted, or that has no restore to follow.
_PROBE = "probe"  # The purpose of a verify that only finds out whether a reboot is needed.


def has_started(node: NodeContext) -> bool:
    """Whether an action may have changed the node. An intent alone does not show that."""
    maintenance, applied = node.maintenance, node.attempt.list_effects(effects.ApplyAction)
    if maintenance.succeeded or any(item.purpose != _PROBE for item in applied):
        return True
    if node.attempt.is_unsent or maintenance.pending is None:
        return False
    return node.require(effects.ObserveAction(maintenance.pending.step_id)).state != "unknown"


def cancel_pending(node: NodeContext) -> None:
    if intent := node.maintenance.pending:
        node.require(effects.CancelAction(intent.step_id))


def stage_bundle(node: NodeContext, bundle: Bundle, purpose: str = "") -> None:
    node.require(effects.Stage(bundle.manifest.release, purpose))


def change_node(node: NodeContext) -> None:
    """Bring the node to the target of its operation or job."""
    job, target = node.job, node.target
    if job and not _replaces_bundle(node):
        stage_bundle(node, target)
    if not node.reboots:
        if job and job.kind == "rejoin":
            apply_action(node, "rejoin", target)
        else:
            switch_node(node, "switch", target)
    elif job:
        is_undo = job.reboot is not None and job.reboot.is_undo
        stage_bundle(node, node.transition.new)
        apply_action(node, "undo" if is_undo else "install", target)
        apply_action(node, "reboot", target)
        apply_action(node, "verify_undo" if is_undo else "verify", target)
        _reselect_release(node, target)
    elif _has_booted_platform(node):
        _verify_boot(node, target)
    else:
        boot_platform(node, target, needs_reboot=True)


def probe_platform(node: NodeContext) -> bool:
    """Verify whether a job's reboot, which was only inferred, is needless. That ends it.

    The node may have lost no more than its state directory, or have been deployed again.
    """
    reboot = node.job.reboot if node.job else None
    if reboot is None or reboot.is_undo or not reboot.is_automatic:
        return False
    stage_bundle(node, node.transition.new)
    return _run_action(node, "verify", node.target, _PROBE).state == "succeeded"


def switch_node(node: NodeContext, action: Literal["switch", "restore"], bundle: Bundle) -> None:
    """A node can return with an old disk after an earlier attempt's switch, which is repeated."""
    is_lost = (
        (action, bundle.manifest.release) in node.maintenance.succeeded
        and not _has_applied(node, action, bundle)
        and not has_selected(
            node.require(effects.GetStatus(action)), bundle.manifest, node.excluded_components
        )
    )
    apply_action(node, action, bundle, is_lost=is_lost)


def boot_platform(node: NodeContext, bundle: Bundle, *, needs_reboot: bool) -> None:
    transition = node.transition
    if _has_old_platform(node, bundle):
        if ("verify_undo", transition.old.manifest.release) not in node.maintenance.succeeded:
            _undo_installs(node)
    elif bundle is not transition.new:  # A restore to a replaced release.
        apply_action(node, "undo", transition.old)
        apply_action(node, "install", bundle)
    elif _has_installed_platform(node):
        stage_bundle(node, bundle)
    else:
        apply_action(node, "install", bundle)
    if needs_reboot:
        apply_action(node, "reboot", bundle)
    _verify_boot(node, bundle)


def apply_action(
    node: NodeContext, action: NodeAction, bundle: Bundle, *, is_lost: bool = False
) -> None:
    """With `is_lost`, the node no longer has the effect of the action that has succeeded."""
    try:
        outcome = _run_action(node, action, bundle, is_lost=is_lost)
    except BlockedError as error:
        if not (action == "reboot" and _drain_late_guests(node, error)):
            raise
        outcome = _run_action(node, action, bundle, "drained")
    subject = f"{node.name}/{outcome.component}" if outcome.component else node.name
    if outcome.state == "unresponsive" and not node.job:
        raise AbandonedError(Blocker("member_unreachable", subject, outcome.detail))
    if outcome.state != "succeeded":
        detail = f"{action} for release {bundle.manifest.release} {outcome.state}: {outcome.detail}"
        raise ChangeFailedError(Blocker("step_failed", subject, detail))


def _drain_late_guests(node: NodeContext, refusal: BlockedError) -> bool:
    """Return whether the host had guests, and is empty again. A cordon may not stop every start."""
    if not (node.scope == "all_guests" and node.goal.kind == "change"):
        return False  # A restore must not wait for the end of its pause.
    if any(item.reason != "step_failed" for item in refusal.blockers):
        return False
    try:
        host = node.require(effects.GetHost("late"))
    except BlockedError:
        return False
    return bool(host and host.guests) and node.require(effects.Drain(node.scope, "late"))


def _has_applied(node: NodeContext, action: NodeAction, bundle: Bundle, purpose: str = "") -> bool:
    key, applied = (action, bundle.manifest.release, purpose), node.attempt.list_effects
    return any((e.action, e.release, e.purpose) == key for e in applied(effects.ApplyAction))


def _run_action(
    node: NodeContext,
    action: NodeAction,
    bundle: Bundle,
    purpose: str = "",
    *,
    is_lost: bool = False,
) -> StepOutcome:
    release, maintenance, transition = bundle.manifest.release, node.maintenance, node.transition
    is_done = (action, release) in maintenance.succeeded and not is_lost
    if is_done and not _has_applied(node, action, bundle, purpose):
        return StepOutcome("succeeded")
    # Only a replaced release's own commands install and undo its platform.
    has_commands = bundle in transition.replaced and bundle.manifest.requires_reboot(node.name)
    command_release = release if has_commands else transition.new.manifest.release
    replaces_bundle = action == "switch" and _replaces_bundle(node)
    restarts_host_services = action in ("switch", "restore") and node.start.runs_guests
    if restarts_host_services:
        node.require(effects.PrepareSwitch(action))
    repeated_states = ["interrupted", "cancelled"]
    if action == "restore" and maintenance.is_retried:
        repeated_states += ["failed", "unresponsive"]  # The load that failed the change may last.
    elif action == "switch" and not (node.job or node.operation.rules.restores_failed_node):
        repeated_states += ["failed"] * is_proven(node.state, node.operation, maintenance)
    for index in range(_MAX_ATTEMPT_COUNT):
        effect = effects.ApplyAction(
            action, release, command_release, replaces_bundle, purpose, index
        )
        intent = maintenance.pending
        is_other = intent and (intent.action, intent.release) != (action, release)
        if is_other and effect not in node.attempt.results:
            cancel_pending(node)
        if (outcome := node.require(effect)).state not in repeated_states:
            break
    if restarts_host_services:
        node.require(effects.FinishSwitch(action))
    return outcome


def _replaces_bundle(node: NodeContext) -> bool:
    """Whether the node of an update runs a rejected bundle with the name of its target."""
    job, state, bundle = node.job, node.state, node.target
    return bool(
        job
        and job.kind == "update"
        and job.release in state.reused_releases
        and bundle.digest == state.bundle_digests.get(job.release)
        and runs_other_bundle(node.require(effects.GetStatus("digest")), bundle)
    )


def _list_same_platform_releases(node: NodeContext) -> list[str]:
    """Return the replaced releases whose install and reboot count for the upgrade's target."""
    transition = node.transition
    return [
        bundle.manifest.release
        for bundle in transition.replaced
        if transition.direction == "upgrade" and has_same_platform(transition.new, bundle)
    ]


def _has_installed_platform(node: NodeContext) -> bool:
    """Whether an install that a replaced upgrade left running has served for the target."""
    actions, intent = set(node.maintenance.succeeded), node.maintenance.pending
    # The intent of the target's reboot removes that install from `succeeded`.
    actions |= {(intent.action, intent.release)} if intent else set()
    has_rebooted = ("reboot", node.target.manifest.release) in actions
    has_rebooted |= _has_applied(node, "reboot", node.target)
    releases = _list_same_platform_releases(node)
    return any(has_rebooted or ("install", release) in actions for release in releases)


def _has_booted_platform(node: NodeContext) -> bool:
    """Whether this maintenance has booted the target's platform for a replaced release."""
    releases, intent = _list_same_platform_releases(node), node.maintenance.pending
    if intent and intent.release in releases:
        cancel_pending(node)
    return any(("reboot", release) in node.maintenance.succeeded for release in releases)


def _has_old_platform(node: NodeContext, bundle: Bundle) -> bool:
    if bundle is node.transition.new:
        return False
    return bundle is node.transition.old or not bundle.manifest.requires_reboot(node.name)


def _undo_installs(node: NodeContext) -> None:
    """Run the undo command of each platform that the node has installed, newest first."""
    transition = node.transition
    replaced = {bundle.manifest.release: bundle for bundle in transition.replaced}
    releases = node.state.installed_releases.get(node.name, [])
    undone: list[Bundle] = []
    for bundle in [replaced.get(r, transition.new) for r in releases[::-1]] or [transition.new]:
        if not any(has_same_platform(bundle, other) for other in undone):
            undone.append(bundle)
            # The undo of the newer release is journaled under the release that it restores.
            is_newer = has_same_platform(bundle, transition.new)
            apply_action(node, "undo", transition.old if is_newer else bundle)


def _verify_boot(node: NodeContext, bundle: Bundle) -> None:
    if _has_old_platform(node, bundle):
        apply_action(node, "verify_undo", node.transition.old)
    else:
        apply_action(node, "verify", bundle)
    _reselect_release(node, bundle)


def _reselect_release(node: NodeContext, bundle: Bundle) -> None:
    """A node that has lost its state directory in the reboot starts its initial release.

    And no boot runs the command of a component with `switch = "command"`.
    """
    status = node.require(effects.GetStatus(f"booted {bundle.manifest.release}"))
    components = bundle.manifest.get_components(node.maintenance.start.role)
    is_added = any(c.switch == "command" and c.name not in status.selected for c in components)
    if is_added or not has_selected(status, bundle.manifest, ()):
        stage_bundle(node, bundle, "booted")
        apply_action(node, "switch", bundle, is_lost=True)
