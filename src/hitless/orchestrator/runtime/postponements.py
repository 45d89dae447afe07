"""Has an operation switch a host in place and leave its reboot pending."""

from collections.abc import Iterable, Mapping

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.planning.manifest_checks import find_component_blockers
from hitless.orchestrator.planning.unmigratable import find_postponement_cause
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs.effects import find_node
from hitless.orchestrator.runtime.survey import list_hosts


async def require_components(
    environment: Environment, name: str, old_release: str, new_release: str
) -> None:
    """The preflight does not cover an unplanned switch in place. Raises BlockedError."""
    node, _ = await find_node(environment, name)
    old, new = (environment.get_bundle(item).manifest for item in (old_release, new_release))
    if blockers := find_component_blockers(old, new, [node], is_in_place=True):
        raise BlockedError(*blockers)


async def postpone_blocked_reboots(
    environment: Environment,
    operation: Operation,
    candidates: Mapping[str, DrainScope],
    blockers: Iterable[Blocker],
) -> bool:
    """Apply the policy to the drain planner's `blockers`. Return whether a host can go on."""
    if operation.policy.unmigratable_guests != "postpone_reboot":
        return False
    hosts, has_postponed = await list_hosts(environment), False
    release, is_undo = operation.newer_release, operation.is_rollback
    by_guest = {item.subject: item for item in blockers}
    for name, scope in candidates.items():
        if scope != "all_guests" or name not in hosts:
            continue
        if cause := find_postponement_cause(hosts[name], by_guest):
            try:
                if not is_undo:
                    await require_components(environment, name, operation.older_release, release)
            except BlockedError:
                continue  # The guest's blocker pauses the operation.
            environment.recorder.submit(records.RebootPending(name, release, is_undo, detail=cause))
            has_postponed = True
    return has_postponed
