"""Recovers the operator's cordons, and ends those of maintenances that the journal has lost."""

from collections.abc import Collection

from hitless.orchestrator.driver import BlockedError, Blocker, Driver, Node
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import (
    CORDON_COMMANDS,
    FAILURE_OWNER,
    JOB_OWNER,
    MAINTENANCE_OWNERS,
    OPERATOR_OWNER,
    UPGRADE_OWNER,
    replace_maintenance_owners,
)
from hitless.orchestrator.model.headers import list_journaled_cordons
from hitless.orchestrator.runtime import gates
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.protocol.headers import Header

_UNCHECKED_DETAIL = "was silent in a recovery, and has not passed its gate"


async def remove_lost_cordons(
    environment: Environment, unread_nodes: Collection[str], excluded: Collection[str] = ()
) -> None:
    """A host may have failed its gate, or not have reached it, so it has to pass the checks."""
    driver, recorder = environment.driver, environment.recorder
    hosts = await list_hosts(environment)
    for node in await driver.list_nodes():
        name, saved = node.name, driver.get_saved_cordons(node.name)
        if name in excluded or name in recorder.state.maintenances:
            continue
        if saved is not None and name in unread_nodes:  # A cordon's commands need its node agent.
            if not saved.isdisjoint(MAINTENANCE_OWNERS):
                await _record_failure(recorder, driver, node, ())
                await driver.restore_cordons({name: frozenset(replace_maintenance_owners(saved))})
            continue
        host = hosts.get(name)
        owners = [owner for owner in MAINTENANCE_OWNERS if host is None or owner in host.cordons]
        if host and owners and (blockers := await _prepare_uncordon(environment, name)):
            await driver.cordon(name, FAILURE_OWNER)
            await _record_failure(recorder, driver, node, blockers)
        for owner in owners:
            await driver.uncordon(name, owner)


async def restore_operator_cordon(
    recorder: Recorder, driver: Driver, node: str, header: Header | None
) -> None:
    """For a driver that saves no cordons. It removes none, since 0.3.0's headers omit them."""
    state = recorder.state
    if driver.get_saved_cordons(node) is not None or (host := await driver.get_host(node)) is None:
        return
    if state.has_command_since_restore(node, "host uncordon", *CORDON_COMMANDS):
        return
    owners = journaled = list_journaled_cordons(state, node)
    if header and state.recovery.is_ahead(node, header.position):
        owners = header.node.cordons
    if OPERATOR_OWNER in owners:
        await driver.cordon(node, OPERATOR_OWNER)
    is_cordoned = OPERATOR_OWNER in (*owners, *host.cordons)
    if is_cordoned != bool(journaled):
        command = "host cordon" if is_cordoned else "host uncordon"
        recorder.submit(records.ManualCommand(command, node, "recovered after a restore"))


async def restore_late_cordons(
    recorder: Recorder, driver: Driver, node: str, header: Header
) -> None:
    """Replace the backup's owners by those of `header`, and keep those added since the restore."""
    state, saved = recorder.state, driver.get_saved_cordons(node)
    if saved is None:
        await restore_operator_cordon(recorder, driver, node, header)
        return
    owners = set(header.node.cordons)
    if state.has_command_since_restore(node, *CORDON_COMMANDS):
        owners |= saved & {OPERATOR_OWNER}
    if node in state.job_failures:
        owners |= saved & {FAILURE_OWNER}
    is_unchecked = not owners.isdisjoint((*MAINTENANCE_OWNERS, FAILURE_OWNER))
    if maintenance := state.maintenances.get(node):  # It has a gate, and removes its own owner.
        own = {JOB_OWNER if maintenance.job else UPGRADE_OWNER}
        has_owner = not (owners | saved).isdisjoint(MAINTENANCE_OWNERS)
        owners = owners.difference(MAINTENANCE_OWNERS) | (own if has_owner else set())
    else:
        owners = replace_maintenance_owners(owners)
    await driver.restore_cordons({node: frozenset(owners)})
    for item in await driver.list_nodes() if is_unchecked else ():
        if item.name == node and node not in state.job_failures:
            await _record_failure(recorder, driver, item, ())


async def _prepare_uncordon(environment: Environment, node: str) -> tuple[Blocker, ...]:
    try:
        return await gates.check_unknown_host(environment, node) or tuple(
            await gates.run_hooks_of_running_releases(environment, "after_host", node)
        )
    except BlockedError as error:
        return error.blockers


async def _record_failure(
    recorder: Recorder, driver: Driver, node: Node, blockers: tuple[Blocker, ...]
) -> None:
    """As after a failed update: the host is reported until it passes a gate."""
    floor, name = (await driver.get_version()).floor, node.name
    if name in recorder.state.maintenances:
        return
    blockers = blockers or (Blocker("step_failed", name, _UNCHECKED_DETAIL),)
    job = records.JobStarted(
        name, node.role, "switch", runs_guests=True, kind="update", release=floor
    )
    recorder.submit(job)
    recorder.submit(records.NodeFailed(name, blockers))
    await recorder.record(records.MaintenanceEnded(name, "abandoned"))
