"""Observes which job a node needs, and performs it. `control.jobs` decides when."""

import logging

from hitless.orchestrator.control.actions import DrainTarget, JobRequest
from hitless.orchestrator.driver import BlockedError, Blocker, Node
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import NotFoundError, RefusedError
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.survey import find_handoff_blockers
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs import rules
from hitless.orchestrator.runtime.node_runner import NodeRunner
from hitless.orchestrator.runtime.selection import require_budgets
from hitless.orchestrator.runtime.survey import list_guests
from hitless.orchestrator.runtime.switch_guards import require_reversible_switch
from hitless.protocol.node_api import NodeStatus, StaleEpochError

_log = logging.getLogger(__name__)


async def find_node(environment: Environment, name: str) -> tuple[Node, bool]:
    """Return the node, and whether it is registered."""
    for node in await environment.driver.list_nodes():
        if node.name == name:
            return node, True
    for node in await environment.driver.list_removed_nodes():
        if node.name == name:
            return node, False
    raise NotFoundError(f"no node is named {name!r}")


async def get_node_status(environment: Environment, name: str) -> NodeStatus:
    return await call_with_retry(lambda: environment.nodes.get_status(name), name, node_retry_s=0)


async def plan_job(
    environment: Environment, request: JobRequest
) -> records.JobStarted | DrainTarget | None:
    """Changes nothing. Returns None if the node needs no job."""
    name = request.node
    node, is_registered = await find_node(environment, name)
    if request.kind == "drain":
        return DrainTarget(node.role, node.rack)
    if environment.recorder.state.is_restored:
        detail = f"is restored, so {name} cannot change until the recovery ends"
        raise BlockedError(Blocker("journal_restored", "journal", detail))
    if request.kind == "update":
        return await _plan_update(environment, node, is_registered, is_manual=request.is_manual)
    if request.kind == "switch":
        status = await get_node_status(environment, name)
        await require_reversible_switch(environment, node, status, request.release)
        return await _plan_switch(environment, node, "switch", request.release, status)
    if (reboot := environment.recorder.state.pending_reboots.get(name)) is None:
        return None
    if not is_registered:
        raise RefusedError(f"{name} is not registered; run `hitless node update {name}`")
    release, reboot = _choose_boot(environment, await get_node_status(environment, name), reboot)
    return await _build_job(environment, node, "reboot", release, reboot)


async def run_job(environment: Environment, job: records.JobStarted) -> None:
    """Run the journaled job until it ends or an operator removes its node. Raises BlockedError."""
    try:
        target = environment.get_bundle(job.release)
        platform = environment.get_bundle(job.reboot.release) if job.reboot else target
        runner = NodeRunner(environment, Transition("upgrade", target, platform), job.node)
        await runner.run(is_adopted=True)
    except (BlockedError, StaleEpochError):
        raise
    except Exception as error:  # It is reported, and does not end the leader.
        _log.exception("the %s of %s failed", job.kind, job.node)
        detail = f"{type(error).__name__}: {error}"
        raise BlockedError(Blocker("step_failed", job.node, detail)) from None


async def _plan_update(
    environment: Environment, node: Node, is_registered: bool, *, is_manual: bool
) -> records.JobStarted | None:
    """Switch an outdated node to the cloud's floor.

    With `is_manual`, also readmit a node with fenced processes, and repeat a failed gate.
    """
    driver, state, bundles = environment.driver, environment.recorder.state, environment.bundles
    floor = (await driver.get_version()).floor
    status = await get_node_status(environment, node.name)
    releases = set(status.selected.values())
    mismatch = rules.find_digest_mismatch(state, status)
    is_replaced = bool(mismatch) and releases == {floor}
    if is_replaced or rules.needs_update(
        state, bundles, floor, status, is_registered=is_registered
    ):
        guests = await list_guests(environment, node.name)
        if blockers := find_handoff_blockers(node.name, guests):
            raise BlockedError(*blockers)  # Here, so that a scan journals nothing.
        return await _plan_switch(environment, node, "update", floor, status)
    if mismatch:
        raise BlockedError(mismatch)
    if is_manual and rules.can_rejoin(bundles, status, await driver.list_members()):
        return await _build_job(environment, node, "rejoin", releases.pop(), None)
    if is_manual and node.name in state.job_failures and len(releases) == 1:
        return await _build_job(environment, node, "update", releases.pop(), None)
    return None


async def _plan_switch(
    environment: Environment, node: Node, kind: records.JobKind, release: str, status: NodeStatus
) -> records.JobStarted:
    state, reboot = environment.recorder.state, None
    if release == (await environment.driver.get_version()).floor:
        reboot = rules.find_missed_reboot(state, environment.bundles, release, status)
        if reboot is None and rules.find_digest_mismatch(state, status):
            reboot = rules.find_corrected_reboot(state, environment.get_bundle(release), node.name)
    return await _build_job(environment, node, kind, release, reboot)


def _choose_boot(
    environment: Environment, status: NodeStatus, reboot: records.RebootPending
) -> tuple[str, records.RebootPending]:
    """The node must already run the release that its reboot belongs to, or a later one."""
    releases = set(status.selected.values())
    if len(releases) == 1:
        state, bundles = environment.recorder.state, environment.bundles
        lineage = rules.list_lineage(state, bundles, *releases)
        reboot = rules.supersede_reboot(state, bundles, reboot, lineage[0])
        if (reboot.release in lineage) != reboot.is_undo:
            return lineage[0], reboot
    raise RefusedError(
        f"{status.name} runs {sorted(releases)}, and has to be switched before its reboot"
        f" for release {reboot.release}"
    )


async def _build_job(
    environment: Environment,
    node: Node,
    kind: records.JobKind,
    release: str,
    reboot: records.RebootPending | None,
) -> records.JobStarted:
    if kind in ("reboot", "switch"):  # The others repair a node that cannot serve.
        await require_budgets(environment, node.name)
    roles = environment.get_bundle(release).manifest.roles
    return records.JobStarted(
        node.name,
        node.role,
        "reboot" if kind == "reboot" else "switch",
        b"" if kind == "switch" else await environment.driver.record_baseline(node.name),
        any(role.name == node.role and role.runs_guests for role in roles),
        node.rack,
        kind=kind,
        release=release,
        reboot=reboot,
    )
