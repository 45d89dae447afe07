"""Watches members and the cloud: starts pauses, and ends the transient ones."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from typing import NoReturn

from hitless.orchestrator import records
from hitless.orchestrator.calls import (
    call_with_retry,
    flatten_blockers,
    map_concurrently,
)
from hitless.orchestrator.causes import add_causes
from hitless.orchestrator.context import MAX_BLOCKER_COUNT, PassContext
from hitless.orchestrator.driver import BlockedError, Blocker, Member, Node
from hitless.orchestrator.planner import build_rollback_steps
from hitless.protocol.manifest import Manifest

CHECK_INTERVAL_S = 1.0
# How long a finding must last to become a pause. Nothing new starts meanwhile. After a database
# failover the API and all members need some seconds to reconnect, which is no reason to pause.
_SINGLE_NODE_CONFIRMATION_S = 2.0
_CLOUD_CONFIRMATION_S = 10.0
# Longer than a member stays "reachable" after its last heartbeat, so that a pause does not flap.
_MIN_PAUSE_S = 5.0
MAX_AUTOMATIC_RESUME_COUNT = 8  # Without progress in between.


def describe_unreachable(members: Iterable[Member]) -> list[Blocker]:
    return [
        Blocker(
            "member_unreachable",
            f"{member.node}/{member.component}",
            f"registered with release {member.release}, and sends no heartbeat",
        )
        for member in members
        if not member.reachable
    ]


def get_subject_node(blocker: Blocker) -> str:
    return blocker.subject.partition("/")[0]


def has_failed_dependency(
    manifest: Manifest, nodes: Iterable[Node], silent_members: Iterable[Member]
) -> bool:
    """Whether most nodes that depend on another role are silent, which implicates that role."""
    roles = {role.name for role in manifest.roles if role.after}
    dependents = {node.name for node in nodes if node.role in roles}
    return 2 * len(dependents & {member.node for member in silent_members}) > len(dependents)


class HealthMonitor:
    def __init__(self, context: PassContext, on_reverted: Callable[[str], None]) -> None:
        """`on_reverted` receives a node that runs the old release after activation."""
        self.blockers: list[Blocker] = []
        self._context = context
        self._on_reverted = on_reverted
        self._failing_since: float | None = None
        self._has_failed_dependency = False

    async def run(self) -> NoReturn:
        context, loop = self._context, asyncio.get_running_loop()
        while True:
            try:
                self.blockers = await call_with_retry(self._find_blockers)
            except BlockedError as error:
                self.blockers = list(error.blockers)
                self._failing_since = loop.time() - _CLOUD_CONFIRMATION_S
            self._set_healthy(not self.blockers)
            if not self.blockers:
                self._failing_since = None
            elif self._is_confirmed(loop.time()) and not context.operation.is_holding:
                if self._has_failed_dependency:
                    self._restore_dependencies_first()
                context.pause(self.blockers)
            if context.operation.pause and not context.operation.pause.needs_resume:
                await self._end_transient_pause(context.operation.pause)
            await asyncio.sleep(CHECK_INTERVAL_S if context.is_healthy else CHECK_INTERVAL_S / 2)

    async def wait_for_fresh_check(self) -> None:
        self._set_healthy(not await call_with_retry(self._find_blockers))
        await self._context.wait_until(lambda: self._context.may_start)

    async def wait_for_dependencies(self) -> None:
        """In a rollback, return once the roles that others depend on work, or are restored."""
        while self._context.operation.is_rollback:
            await call_with_retry(self._find_blockers)
            if not (self._has_failed_dependency or self._is_restoring_dependencies()):
                return
            await asyncio.sleep(CHECK_INTERVAL_S)

    def _restore_dependencies_first(self) -> None:
        """A successor cannot register through a failed role, so its dependents cannot switch."""
        context = self._context
        steps = build_rollback_steps(context.transition.new.manifest, dependencies_first=True)
        names = {step.name for step in context.operation.plan.steps}  # It may have no schema step.
        context.recorder.submit(records.StepsReordered(tuple(s for s in steps if s.name in names)))
        context.end()

    def _set_healthy(self, is_healthy: bool) -> None:
        if self._context.is_healthy != is_healthy:
            self._context.is_healthy = is_healthy
            self._context.recorder.notify_change()

    def _is_confirmed(self, now: float) -> bool:
        if self._failing_since is None:
            self._failing_since = now
        is_single_node = len({get_subject_node(item) for item in self.blockers}) == 1 and all(
            item.reason == "member_unreachable" for item in self.blockers
        )
        delay_s = _SINGLE_NODE_CONFIRMATION_S if is_single_node else _CLOUD_CONFIRMATION_S
        return now - self._failing_since >= delay_s

    async def _find_blockers(self) -> list[Blocker]:
        context = self._context
        operation = context.operation
        # A node can leave maintenance while the reply, which shows its switch, is on its way.
        changing = self._list_changing_nodes()
        try:
            members = await context.driver.list_members(unreachable_only=True)
            changing |= self._list_changing_nodes()
            # A rollback repairs the new release's failures, so it cannot wait for them to end.
            cloud_blockers = [] if operation.is_rollback else await context.driver.check_cloud()
            may_reorder = bool(members) and operation.is_rollback and not operation.is_reordered
            self._has_failed_dependency = may_reorder and has_failed_dependency(
                context.transition.new.manifest, await context.driver.list_nodes(), members
            )
        except ConnectionError:
            self._failing_since, self._has_failed_dependency = None, False
            self._set_healthy(False)
            raise
        if self._has_failed_dependency:
            return describe_unreachable(members)
        members = [member for member in members if not self._is_exempt(member, changing)]
        if members and operation.is_activated:
            reverted = await self._find_reverted({member.node for member in members})
            members = [member for member in members if member.node not in reverted]
        job_blockers = flatten_blockers(context.environment.get_blocking_jobs())
        member_blockers = await add_causes(context.nodes, describe_unreachable(members))
        return member_blockers + cloud_blockers + job_blockers

    def _list_changing_nodes(self) -> set[str]:
        """Their members restart on purpose, and their gates check them."""
        return {node for node, item in self._context.state.maintenances.items() if item.has_actions}

    def _is_exempt(self, member: Member, changing_nodes: set[str]) -> bool:
        plan, pause = self._context.operation.plan, self._context.operation.pause
        if member.node in self._context.state.deferred_hosts or self._is_restoring_dependencies():
            return True
        subject = f"{member.node}/{member.component}"
        if pause and any(blocker.subject == subject for blocker in pause.blockers):
            return False  # A step needs it, so the pause lasts until it is back.
        if member.node in changing_nodes:
            return True
        return plan.direction == "rollback" and (
            member.release == plan.source_release
            or any(get_subject_node(blocker) == member.node for blocker in plan.blockers)
        )

    def _is_restoring_dependencies(self) -> bool:
        operation = self._context.operation
        return operation.is_reordered and any(
            step.after == ("deactivate",) and step.name not in operation.finished_steps
            for step in operation.plan.steps
        )

    async def _find_reverted(self, nodes: set[str]) -> set[str]:
        """Such a node cannot register, so it stays silent until it is switched again."""
        old_release = self._context.operation.plan.source_release

        async def is_reverted(node: str) -> bool:
            with contextlib.suppress(ConnectionError):
                return old_release in (await self._context.nodes.get_status(node)).selected.values()
            return False

        results, _ = await map_concurrently(is_reverted, sorted(nodes))
        reverted = {node for node, result in results.items() if result}
        for node in reverted:
            self._on_reverted(node)
        return reverted

    async def _end_transient_pause(self, pause: records.Paused) -> None:
        context = self._context
        operation = context.operation
        if abs(context.clock.get_time() - operation.paused_at) < _MIN_PAUSE_S:  # It can jump back.
            return
        current = [
            *self.blockers,
            *flatten_blockers(context.live_blockers),
            *await self._check_node_agents(pause.blockers),
        ]
        if operation.pause is not pause or (context.environment.has_active_job and not current):
            return
        if current:
            unique = {(item.reason, item.subject): item for item in current[:MAX_BLOCKER_COUNT]}
            if unique.keys() != {(item.reason, item.subject) for item in pause.blockers}:
                context.recorder.submit(records.Paused(tuple(unique.values()), needs_resume=False))
        elif operation.automatic_resume_count >= MAX_AUTOMATIC_RESUME_COUNT:
            context.pause((), needs_resume=True)
        elif context.clock.get_time() > operation.window_end and not operation.is_holding:
            closed = Blocker("window_closing", "window", "the window ended during the pause")
            context.recorder.submit(records.Paused((closed,), needs_resume=True))
        else:
            context.recorder.submit(records.Resumed(operation.window_end))
            context.end()

    async def _check_node_agents(self, blockers: Iterable[Blocker]) -> list[Blocker]:
        """Node agents are not members, so a heartbeat says nothing about them."""
        context = self._context
        names = {get_subject_node(item) for item in blockers if item.reason == "member_unreachable"}
        if not (names := names - context.state.deferred_hosts):
            return []
        try:
            names &= {node.name for node in await call_with_retry(context.driver.list_nodes)}
        except BlockedError as error:
            return list(error.blockers)

        async def check_node_agent(node: str) -> None:
            await call_with_retry(lambda: context.nodes.get_status(node), node, node_retry_s=0)

        return flatten_blockers((await map_concurrently(check_node_agent, sorted(names)))[1])
