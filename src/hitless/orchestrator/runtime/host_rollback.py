"""Returns selected hosts to their previous release, while the upgrade stays unfinished."""

from collections.abc import Collection

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.errors import NotFoundError, RefusedError
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.planning.drain.guests import find_guest_blocker, list_guests
from hitless.orchestrator.runtime.command_guards import Observed, require_operation
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.protocol.installation import is_hitless_release


async def roll_back_hosts(
    environment: Environment,
    names: Collection[str],
    *,
    is_undo: bool,
    actor: str,
    observed: Observed | None = None,
) -> None:
    """Return once the request is journaled. Raises RefusedError or BlockedError, with no effect."""
    state = environment.recorder.state
    hosts, members = await list_hosts(environment), await environment.driver.list_members()
    if unknown := sorted(set(names) - hosts.keys()):
        raise NotFoundError(f"no host is named {unknown[0]!r}")
    require_operation(state, observed)
    operation = _get_upgrade(state)  # Nothing is awaited from here to the record.
    names = [n for n in dict.fromkeys(names) if (n in operation.rolled_back_hosts) == is_undo]
    source = operation.plan.source_release
    changed_nodes = {member.node for member in members if member.release != source}
    for name in () if is_undo else names:
        if name in state.maintenances:
            raise RefusedError(f"{name} is in maintenance; repeat the command when that has ended")
        if change := operation.soaks.find_restorable_change(name):
            scope = DRAIN_SCOPES[state.get_restore_strategy(change)]
            ratio = operation.policy.max_throttle_ratios.get(hosts[name].pool, 0)
            guests = (guest for guest in list_guests(hosts[name], scope) if guest.running)
            if found := [
                *filter(None, (find_guest_blocker(g, hosts[name], ratio) for g in guests))
            ]:
                raise BlockedError(*found)
        elif name in changed_nodes or state.platforms.get(name, "old") != "old":
            raise RefusedError(
                f"the upgrade to release {operation.newer_release} has no record of the change of"
                f" {name}, so only `hitless rollback` can revert it"
            )
    if names:
        environment.recorder.submit(records.HostsRolledBack(tuple(names), is_undo), actor)
    await environment.recorder.commit()


def _get_upgrade(state: JournalState) -> Operation:
    operation = state.get_unfinished_operation()
    if operation is None or operation.is_rollback or operation.rollback_requested_by is not None:
        raise RefusedError("cannot roll back hosts: no upgrade is in progress")
    if operation.plan.services or is_hitless_release(operation.newer_release):
        raise RefusedError(
            f"release {operation.newer_release} can only be rolled back as a whole;"
            " run `hitless rollback`"
        )
    for step in operation.plan.steps:
        if step.ends_rollback and (
            step.name in operation.started_steps or operation.is_irreversible
        ):
            raise RefusedError(f"cannot roll back hosts: the step {step.name} has started")
    return operation
