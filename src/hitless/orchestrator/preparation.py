"""Does ahead of a node's turn what no guest can notice: idle successors and baselines."""

import asyncio
import contextlib
import dataclasses
import itertools
from collections.abc import Awaitable, Callable, Collection
from typing import TypeVar

from hitless.orchestrator import records
from hitless.orchestrator.calls import call_with_retry
from hitless.orchestrator.context import PassContext
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.plan import NodePlan
from hitless.protocol.node_api import NodeRefusedError

T = TypeVar("T")
_BASELINE_AHEAD_COUNT = 3
_MAX_BASELINE_AGE_S = 5.0
_ANNOUNCED_COUNT = 32


@dataclasses.dataclass(frozen=True)
class Baseline:
    content: bytes
    known_blockers: tuple[Blocker, ...]
    recorded_at: float


class Preparer:
    def __init__(self, context: PassContext, role: str) -> None:
        self._context = context
        self._role = role
        self._slots = asyncio.Semaphore(context.operation.policy.prepare_concurrency)
        self._successors: dict[str, asyncio.Future[BlockedError | None]] = {}
        self._baselines: dict[str, asyncio.Future[Baseline | BlockedError]] = {}
        self._announced: tuple[str, ...] = ()

    def prepare_upcoming(self, queue: Collection[NodePlan], *, with_baselines: bool) -> None:
        ahead_count = self._context.operation.policy.prepare_ahead_count
        for index, node in enumerate(itertools.islice(queue, ahead_count)):
            self._start_successors(node)
            if with_baselines and index < _BASELINE_AHEAD_COUNT:
                self._start_baseline(node.name)
        names = tuple(node.name for node in itertools.islice(queue, _ANNOUNCED_COUNT))
        if names != self._announced:
            self._announced = names
            self._context.recorder.publish(records.UpcomingNodes(self._role, names))

    async def wait_until_prepared(self, node: NodePlan) -> Baseline:
        """Return a recent baseline. Raises BlockedError if the node cannot be prepared."""
        self._start_successors(node)
        successors = self._successors.get(node.name)
        if successors and isinstance(await successors, BlockedError):
            await self._prepare_successors(node.name)  # The failure may be an old one.
        self._start_baseline(node.name)
        baseline = await self._baselines.pop(node.name)
        now = asyncio.get_running_loop().time()
        if isinstance(baseline, BlockedError) or now - baseline.recorded_at > _MAX_BASELINE_AGE_S:
            return await self._record_baseline(node.name)
        return baseline

    def forget(self, node: str) -> None:
        self._successors.pop(node, None)

    def _start_successors(self, node: NodePlan) -> None:
        if node.strategy != "reboot" and node.name not in self._successors:
            self._successors[node.name] = self._start(node.name, self._prepare_successors)

    def _start_baseline(self, node: str) -> None:
        if node not in self._baselines:
            self._baselines[node] = self._start(node, self._record_baseline)

    def _start(
        self, node: str, function: Callable[[str], Awaitable[T]]
    ) -> asyncio.Future[T | BlockedError]:
        """A blocker is kept until the node's turn, so that the nodes before it can go on."""
        future: asyncio.Future[T | BlockedError] = asyncio.get_running_loop().create_future()

        async def run() -> None:
            result: T | BlockedError
            try:
                result = await function(node)
            except BlockedError as error:
                result = error
            if not future.done():
                future.set_result(result)

        self._context.spawn(node, run)
        return future

    async def _prepare_successors(self, node: str) -> None:
        context = self._context
        release = context.operation.plan.target_release

        async def prepare() -> None:
            # The switch starts a successor that failed here again, and reports the failure.
            with contextlib.suppress(NodeRefusedError):
                await context.nodes.prepare(node, release)

        async with self._slots:
            await call_with_retry(prepare, node)

    async def _record_baseline(self, node: str) -> Baseline:
        driver = self._context.driver
        content = await call_with_retry(lambda: driver.record_baseline(node), node)
        known_blockers = []
        if self._context.operation.is_rollback:
            known_blockers += await call_with_retry(lambda: driver.check_node(node, content), node)
            known_blockers += await call_with_retry(driver.check_cloud)
            release = self._context.operation.plan.source_release
            known_blockers += await self._context.environment.run_hooks("check_host", node, release)
        return Baseline(content, tuple(known_blockers), asyncio.get_running_loop().time())
