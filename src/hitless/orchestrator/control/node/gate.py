"""Decides which checks a changed node must pass, and whose fault a failed one is."""

from typing import NoReturn

from hitless.orchestrator.control.node import effects
from hitless.orchestrator.control.node.context import ChangeFailedError, NodeContext
from hitless.orchestrator.control.node.effects import Blockers, CheckName
from hitless.orchestrator.control.retries import is_local_loss, is_proven
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Manifest

SWITCH_GATE_TIMEOUT_S = 5.0
MIXED_RELEASES_DETAIL = "is not only on release"
_EXTENDED_GATE_TIMEOUT_S = 30.0
_MIN_BOOT_GATE_TIMEOUT_S = 60.0
_MAX_LOSS_GATE_COUNT = 8  # Each has the timeout of a boot's gate.
_REGISTRATION_TIMEOUT_S = 30.0  # From a service's readiness until the cloud reports it.


def names_other_node(blocker: Blocker, node: str) -> bool:
    """A driver that knows which node drops a guest's packets uses the subject NODE/GUEST."""
    subject_node, separator, _ = blocker.subject.partition("/")
    return blocker.reason == "guest_probe_failed" and bool(separator) and subject_node != node


def list_node_checks(node: NodeContext) -> tuple[CheckName, ...]:
    return ("node", "hook") if node.has_hooks else ("node",)


def pass_gate(node: NodeContext, bundle: Bundle) -> None:
    """Raises ChangeFailedError if the node is at fault, and otherwise BlockedError."""
    blockers = _run_gate(node, bundle, "")
    if any(b.subject == node.name and b.detail.startswith(MIXED_RELEASES_DETAIL) for b in blockers):
        manifests = [item.manifest for item in node.transition.list_bundles()]
        timeout_s = max(item.stop_timeout_s for m in manifests for item in m.components)
        node.require(effects.WaitForExits(bundle.manifest.release, timeout_s))
        blockers = _run_gate(node, bundle, "exited")
    if blockers and _may_be_load(node, blockers):
        blockers = _run_gate(node, bundle, "extended", _EXTENDED_GATE_TIMEOUT_S)
    for index in range(_MAX_LOSS_GATE_COUNT):
        report = effects.Submit(records.LossFound(node.name, blockers))
        if not (report in node.attempt.results or _may_be_overloaded_rack(node, blockers)):
            break
        # The host keeps its slot, so a defect can fail no more gates than the host limit.
        node.require(report)
        blockers = _run_gate(node, bundle, f"loss {index}", _MIN_BOOT_GATE_TIMEOUT_S)
    if not blockers:
        return
    if node.job:
        raise ChangeFailedError(*blockers)
    own = [item for item in blockers if not names_other_node(item, node.name)]
    if not own:
        # A guest's own firewall looks like its host's fault, so a resume must get past that.
        # A host's guests stay the evidence for it, and wait for the node that drops them.
        if not node.start.runs_guests:
            fail_in_maintenance(node, blockers)
        raise BlockedError(*blockers)
    # A process that runs and is unreachable proves nothing about the release, and a host cannot
    # break the API. Such a gate is repeated once the cause is gone.
    causes = [
        item
        for item in own
        if item.reason == "member_unreachable"
        or (item.reason == "api_unhealthy" and node.start.runs_guests)
    ]
    if causes and not node.require(effects.RunGate(bundle.manifest.release, ("versions",), 0)):
        raise BlockedError(*causes)
    raise ChangeFailedError(*[item for item in own if item not in causes] or own)


def _may_be_load(node: NodeContext, blockers: Blockers) -> bool:
    """Whether a longer gate may pass, and leaves no guest on a release that is under suspicion."""
    if node.job or node.reboots:
        return False
    if node.maintenance.is_retried:
        return True  # It runs its previous release again.
    is_elsewhere = all(names_other_node(item, node.name) for item in blockers)
    would_restore = node.operation.rules.restores_failed_node and not is_elsewhere
    return not would_restore and is_proven(node.state, node.operation, node.maintenance)


def _may_be_overloaded_rack(node: NodeContext, blockers: Blockers) -> bool:
    """Whether only the destinations of the host's guests fail, which fewer migrations may cure."""
    return (
        bool(blockers and node.scope and not node.job)
        and all(names_other_node(item, node.name) for item in blockers)
        and is_local_loss(node.state, node.operation, node.maintenance, blockers)
    )


def fail_in_maintenance(node: NodeContext, blockers: Blockers) -> NoReturn:
    """No restore is possible or would help. A resume accepts the guests as they are now."""
    node.require(effects.Report(blockers, needs_operator=True))
    node.require(effects.RecordBaseline("failed", blockers))
    raise BlockedError(*blockers)


def require_accepted_failure(node: NodeContext) -> None:
    """Only an operator ends the wait: no new leader, deferral or other retry does."""
    if failure := node.maintenance.unaccepted:
        node.require(effects.Report(failure.blockers, needs_operator=True))
        raise BlockedError(*failure.blockers)


def _run_gate(
    node: NodeContext, bundle: Bundle, purpose: str, timeout_s: float = SWITCH_GATE_TIMEOUT_S
) -> Blockers:
    release = bundle.manifest.release
    if node.reboots or node.job:
        timeout_s = _compute_boot_timeout_s(bundle.manifest, node.start.role)
    checks: tuple[CheckName, ...] = ("versions", *list_node_checks(node))
    known: Blockers = ()
    if node.job:
        checks += ("members", "registered")
    elif node.is_superseded:  # The rollback may have yet to repair the API and other members.
        known = node.maintenance.failure
    else:
        is_tolerant = node.operation.rules.tolerates_source_failures
        known = node.start.known_blockers if is_tolerant else ()
        checks += ("cloud", "members") if node.reboots else ("cloud",)
        if node.reboots and node.excluded_components and not is_tolerant:
            checks += ("serving",)
    blockers = node.require(effects.RunGate(release, checks, timeout_s, known, purpose))
    if known and not blockers:  # No earlier failure excuses a wrong version.
        return node.require(effects.RunGate(release, ("versions",), timeout_s, (), purpose))
    return blockers


def _compute_boot_timeout_s(manifest: Manifest, role: str) -> float:
    """A node agent answers as soon as it has booted, and its services start only then."""
    components = manifest.get_components(role)
    start_timeout_s = max((component.start_timeout_s for component in components), default=0)
    return max(_MIN_BOOT_GATE_TIMEOUT_S, start_timeout_s + _REGISTRATION_TIMEOUT_S)
