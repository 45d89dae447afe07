"""Observes what every node runs."""

import collections
from collections.abc import Collection

import msgspec

from hitless.orchestrator.driver import Blocker, require_listing
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.planning.survey import (
    Survey,
    has_other_successors,
)
from hitless.orchestrator.runtime.calls import (
    NODE_RETRY_S,
    call_with_retry,
    flatten_blockers,
    map_concurrently,
)
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.usage import fetch_hardware_class
from hitless.placement.model import Guest, Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import NodeStatus
from hitless.rpc.tasks import run_concurrently

# A node verifies, syncs and extracts for 100 ms or more. The client limits the bytes in flight.
_STAGE_CONCURRENCY = 128


async def survey_nodes(
    environment: Environment, role: str | None = None, node_retry_s: float = NODE_RETRY_S
) -> Survey:
    return await ask_nodes(environment, await list_fleet(environment, role), node_retry_s)


async def list_fleet(environment: Environment, role: str | None = None) -> Survey:
    """Return the nodes and members as the driver knows them, with no status."""
    driver = environment.driver
    nodes = {
        node.name: node
        for node in await call_with_retry(driver.list_nodes)
        if role in (None, node.role)
    }
    members = collections.defaultdict(list)
    unread_nodes = environment.recorder.state.recovery.unread_nodes
    for member in await call_with_retry(driver.list_members):
        if member.reachable or member.node not in unread_nodes:  # Its release may be a backup's.
            members[member.node].append(member)
    return Survey(nodes, dict(members), {}, {})


async def ask_nodes(
    environment: Environment, survey: Survey, node_retry_s: float = NODE_RETRY_S
) -> Survey:
    """Add the status of each node that is neither deferred nor in maintenance."""
    state = environment.recorder.state

    async def get_status(node: str) -> NodeStatus:
        return await call_with_retry(lambda: environment.nodes.get_status(node), node, node_retry_s)

    skipped = state.deferred_hosts | state.maintenances.keys()
    names = [name for name in survey.nodes if name not in skipped]
    return Survey(survey.nodes, survey.members, *await map_concurrently(get_status, names))


async def list_hosts(environment: Environment) -> dict[str, Host]:
    """Load only the hosts that have changed since the previous call."""
    hosts = environment.known_hosts
    async with environment.known_hosts_lock:
        revisions = {name: host.revision for name, host in hosts.items()}
        changes = await call_with_retry(lambda: environment.driver.list_hosts(revisions))
        for name, host in changes.items():
            if host is None:
                hosts.pop(name, None)
            else:
                hosts[name] = host
        return dict(hosts)


async def add_hardware_classes(
    environment: Environment, survey: Survey, nodes: list[NodePlan]
) -> list[NodePlan]:
    """A node that the survey has skipped keeps its previous class, or else is asked only once."""

    async def fetch_class(node: str) -> str:
        retry_s = NODE_RETRY_S if node in survey.statuses else 0
        return await call_with_retry(
            lambda: fetch_hardware_class(environment.nodes, node), node, retry_s
        )

    previous = environment.recorder.state.operation
    classes = {name: node.hardware_class for name, node in survey.nodes.items()}
    for name in classes.keys() - survey.statuses.keys():
        classes[name] = classes[name] or (previous.soaks.get_class(name) if previous else "")
    unknown = [name for name in classes if not classes[name] and name not in survey.unreachable]
    classes |= (await map_concurrently(fetch_class, unknown))[0]
    return [msgspec.structs.replace(node, hardware_class=classes[node.name]) for node in nodes]


async def stage_bundle(
    environment: Environment, bundle: Bundle, statuses: Collection[NodeStatus]
) -> list[Blocker]:
    """Copy `bundle` where it is missing, and end the idle successors of other releases."""
    nodes, release = environment.nodes, bundle.manifest.release

    async def stage_node(node: str) -> None:
        await call_with_retry(lambda: nodes.stage(node, bundle), node)

    async def discard_successors(node: str) -> None:
        await call_with_retry(lambda: nodes.discard_successors(node), node)

    unstaged = [status.name for status in statuses if status.staged.get(release) != bundle.digest]
    with_successors = [status.name for status in statuses if has_other_successors(status, release)]
    results = await run_concurrently(
        map_concurrently(stage_node, unstaged, _STAGE_CONCURRENCY),
        map_concurrently(discard_successors, with_successors),
    )
    return [blocker for _, blockers in results for blocker in flatten_blockers(blockers)]


async def list_guests(environment: Environment, node: str) -> tuple[Guest, ...]:
    """Return the guests that `node` has or is receiving, also if it is removed."""
    if host := require_listing(await call_with_retry(lambda: environment.driver.get_host(node))):
        return host.guests + host.incoming
    removed_nodes = await call_with_retry(environment.driver.list_removed_nodes)
    return next((item.guests for item in removed_nodes if item.name == node), ())
