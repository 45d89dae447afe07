"""Observes the members, the cloud and the node agents that a pause names."""

from collections.abc import Iterable

from hitless.orchestrator.control.actions import Health
from hitless.orchestrator.control.observations import JobObservations
from hitless.orchestrator.control.pauses import get_pause_to_check, is_exempt
from hitless.orchestrator.driver import BlockedError, Blocker, Member, Node
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.runtime.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.orchestrator.runtime.causes import add_causes
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.gates import describe_unreachable
from hitless.protocol.manifest import Manifest


async def check_health(
    environment: Environment, operation: Operation, jobs: JobObservations
) -> Health:
    """Makes one attempt. The blockers of a stalled job count, unless its host is deferred."""
    try:
        return await _check_health(environment, operation, jobs)
    except ConnectionError as error:
        return Health((Blocker("api_unhealthy", "cloud", str(error)),), "outage")
    except BlockedError as error:
        return Health(error.blockers, "refusal")


async def _check_health(
    environment: Environment, operation: Operation, jobs: JobObservations
) -> Health:
    driver, state = environment.driver, environment.recorder.state
    pause = get_pause_to_check(operation, environment.clock.get_time())
    # A node can leave maintenance while the reply, which shows its switch, is on its way.
    changing_nodes = _list_changing_nodes(state)
    members = await driver.list_members(unreachable_only=True)
    changing_nodes |= _list_changing_nodes(state)
    cloud_blockers: list[Blocker] = []
    if not operation.rules.tolerates_source_failures:
        cloud_blockers = await environment.check_cloud()
    elif members and not operation.is_reordered:
        manifest = environment.get_transition(operation.plan).new.manifest
        if _has_failed_dependency(manifest, await driver.list_nodes(), members):
            return Health(tuple(describe_unreachable(members)), has_failed_dependency=True)
    unreachable_nodes = frozenset(member.node for member in members)
    members = [item for item in members if not is_exempt(state, operation, item, changing_nodes)]
    suspect_nodes: frozenset[str] = frozenset()
    if members and await _refuses_source_release(environment, operation):
        suspect_nodes = frozenset(member.node for member in members)
    member_blockers = await add_causes(environment.nodes, describe_unreachable(members))
    stalled = {n: item for n, item in jobs.stalled.items() if n not in state.deferred_hosts}
    return Health(
        (*member_blockers, *cloud_blockers, *flatten_blockers(stalled)),
        suspect_nodes=suspect_nodes,
        unreachable_nodes=unreachable_nodes,
        restarting_nodes=unreachable_nodes & changing_nodes,
        checked_pause=pause,
        node_agent_blockers=await _check_node_agents(environment, pause.blockers if pause else ()),
    )


async def find_returned_hosts(environment: Environment) -> tuple[str, ...]:
    """A pending action may have stopped a host's members, so then its node agent suffices."""
    state = environment.recorder.state
    members = await call_with_retry(lambda: environment.driver.list_members(unreachable_only=True))
    silent_hosts = {member.node for member in members}
    silent_hosts -= {node for node, item in state.maintenances.items() if item.pending}
    waiting = {node for node, item in state.maintenances.items() if not item.has_slot}
    answers, _ = await _ask_node_agents(
        environment, (waiting | state.lost_hosts.keys()) - silent_hosts
    )
    return tuple(sorted(answers))


async def _refuses_source_release(environment: Environment, operation: Operation) -> bool:
    """The floor decides: a replaced upgrade or an unrecorded commit may have raised it."""
    if operation.is_rollback:
        return False
    return (await environment.driver.get_version()).floor != operation.plan.source_release


def _has_failed_dependency(
    manifest: Manifest, nodes: Iterable[Node], unreachable_members: Iterable[Member]
) -> bool:
    """Whether most nodes that depend on another role are unreachable, which implicates it."""
    roles = {role.name for role in manifest.roles if role.after}
    dependents = {node.name for node in nodes if node.role in roles}
    return 2 * len(dependents & {member.node for member in unreachable_members}) > len(dependents)


def _list_changing_nodes(state: JournalState) -> set[str]:
    """Return the nodes whose members restart on purpose, and are checked by their gates."""
    return {node for node, item in state.maintenances.items() if item.has_actions}


async def _check_node_agents(
    environment: Environment, blockers: Iterable[Blocker]
) -> tuple[Blocker, ...]:
    """Node agents are not members, so a heartbeat says nothing about them."""
    names = {get_subject_node(item) for item in blockers if item.reason == "member_unreachable"}
    if not (names := names - environment.recorder.state.deferred_hosts):
        return ()
    names &= {node.name for node in await environment.driver.list_nodes()}
    return tuple(flatten_blockers((await _ask_node_agents(environment, names))[1]))


async def _ask_node_agents(
    environment: Environment, names: Iterable[str]
) -> tuple[dict[str, None], dict[str, tuple[Blocker, ...]]]:
    async def check_node_agent(node: str) -> None:
        await call_with_retry(lambda: environment.nodes.get_status(node), node, node_retry_s=0)

    return await map_concurrently(check_node_agent, sorted(names))
