"""What precedes a node's maintenance, and no guest can notice: idle successors and baselines."""

import contextlib

from hitless.orchestrator.control.actions import Baseline
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.protocol.node_api import NodeRefusedError


async def prestart_successors(environment: Environment, operation: Operation, node: str) -> None:
    async def prepare() -> None:
        # The switch starts a successor that failed here again, and reports the failure.
        with contextlib.suppress(NodeRefusedError):
            await environment.nodes.prepare(node, operation.plan.target_release)

    await call_with_retry(prepare, node)


async def record_baseline(
    environment: Environment, operation: Operation, node: str, *, is_host: bool
) -> Baseline:
    driver = environment.driver
    content = await call_with_retry(lambda: driver.record_baseline(node), node)
    if not operation.rules.tolerates_source_failures:
        return Baseline(content)
    known_blockers = (
        *await call_with_retry(lambda: driver.check_node(node, content), node),
        *await call_with_retry(driver.check_cloud),
    )
    if is_host:
        release = operation.plan.source_release
        known_blockers += tuple(await environment.run_hooks("check_host", node, release))
    return Baseline(content, known_blockers)
