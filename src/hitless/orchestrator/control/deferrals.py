"""Which unreachable hosts an upgrade may defer by itself."""

from collections.abc import Collection, Iterable

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.state import JournalState


def list_hosts_to_defer(
    state: JournalState, policy: Policy, nodes: Iterable[NodePlan], blockers: Collection[Blocker]
) -> list[str]:
    """Return the hosts whose deferral removes all `blockers`, or none if one would remain.

    A host that the upgrade has changed is never among them: the release may have made it fail.
    """
    free_count = (policy.max_deferred_hosts or 0) - len(state.deferred_hosts)
    names = {blocker.subject.partition("/")[0] for blocker in blockers}
    if not 0 < len(names) <= free_count or any(b.reason != "member_unreachable" for b in blockers):
        return []
    unchanged = {node.name for node in nodes if node.runs_guests} - state.maintenances.keys()
    if operation := state.get_unfinished_operation():
        if operation.is_rollback or operation.is_activated:
            return []
        unchanged -= operation.completed_hosts
    return sorted(names) if names <= unchanged - state.deferred_hosts else []
