"""Removes the cordons of maintenances that a restored journal no longer has."""

from collections.abc import Collection

from hitless.orchestrator.driver import Blocker, Node
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import (
    FAILURE_OWNER,
    MAINTENANCE_OWNERS,
)
from hitless.orchestrator.runtime import gates
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts


async def remove_lost_cordons(environment: Environment, excluded: Collection[str] = ()) -> None:
    """A host may have failed its gate, or not have reached it, so it has to pass the checks."""
    driver, state = environment.driver, environment.recorder.state
    hosts = await list_hosts(environment)
    for node in await driver.list_nodes():
        if node.name in excluded or node.name in state.maintenances:
            continue
        host = hosts.get(node.name)
        owners = [owner for owner in MAINTENANCE_OWNERS if host is None or owner in host.cordons]
        if host and owners and (blockers := await gates.check_unknown_host(environment, node.name)):
            await _record_failure(environment, node, blockers)
        for owner in owners:
            await driver.uncordon(node.name, owner)


async def _record_failure(
    environment: Environment, node: Node, blockers: tuple[Blocker, ...]
) -> None:
    """As after a failed update: the host is reported, and cordoned until it passes a gate."""
    driver, submit = environment.driver, environment.recorder.submit
    await driver.cordon(node.name, FAILURE_OWNER)
    floor = (await driver.get_version()).floor
    submit(
        records.JobStarted(
            node.name, node.role, "switch", runs_guests=True, kind="update", release=floor
        )
    )
    submit(records.NodeFailed(node.name, blockers))
    await environment.recorder.record(records.MaintenanceEnded(node.name, "abandoned"))
