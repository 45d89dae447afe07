"""Runs a release's preflight command on every node."""

import collections
import secrets
from collections.abc import Sequence

from hitless.orchestrator.driver import Node
from hitless.orchestrator.runtime.calls import call_with_retry, map_concurrently
from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import NodeApi, NodeStatus
from hitless_openstack.config import get_preflight_command
from hitless_openstack.node.main import PROBLEM_PREFIX
from hitless_openstack.node.preflight import NO_REPLICA_PROBLEM

_MAX_NAME_COUNT = 3


async def find_setting_problems(api: NodeApi, nodes: Sequence[Node], bundle: Bundle) -> list[str]:
    """Stages `bundle`. The orchestrator's own preflight reports the nodes where that fails."""
    release = bundle.manifest.release
    declared = {command.name for command in bundle.manifest.commands}
    commands = {
        node.name: name for node in nodes if (name := get_preflight_command(node.role)) in declared
    }

    async def get_status(node: str) -> NodeStatus:
        return await call_with_retry(lambda: api.get_status(node), node, node_retry_s=0)

    async def list_problems(node: str) -> list[str]:
        if statuses[node].staged.get(release) != bundle.digest:
            await call_with_retry(lambda: api.stage(node, bundle), node)
        step_id = f"preflight-{secrets.token_hex(8)}"
        outcome = await call_with_retry(
            lambda: api.run_command(node, step_id, release, commands[node]), node
        )
        if outcome.state == "succeeded":
            return []
        problems = outcome.detail.strip().split(f"\n{PROBLEM_PREFIX}")
        problems[0] = problems[0].partition(PROBLEM_PREFIX)[2]
        return list(filter(None, problems)) or [f"preflight {outcome.state}: {outcome.detail}"]

    statuses, _ = await map_concurrently(get_status, list(commands))
    problems_by_node, _ = await map_concurrently(list_problems, list(statuses))
    # Once the upgrade has begun, a replica may be out of its proxy on purpose. A switch can begin
    # during the commands.
    later_statuses, _ = await map_concurrently(get_status, list(statuses))
    has_begun = any(
        release in status.selected.values()
        for status in (*statuses.values(), *later_statuses.values())
    )
    names_by_problem = collections.defaultdict(list)
    for node, problems in problems_by_node.items():
        for problem in problems:
            if not (has_begun and problem.endswith(NO_REPLICA_PROBLEM)):
                names_by_problem[problem].append(node)
    return sorted(f"on {_format_names(names)}, {text}" for text, names in names_by_problem.items())


def _format_names(names: list[str]) -> str:
    other_count = len(names) - _MAX_NAME_COUNT
    return ", ".join(sorted(names)[:_MAX_NAME_COUNT]) + f" and {other_count} more" * (
        other_count > 0
    )
