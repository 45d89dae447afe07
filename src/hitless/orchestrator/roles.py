"""Admits the nodes of one role step to maintenance, within the limits, the wave and the window."""

import asyncio
import collections
import contextlib

import msgspec

from hitless.orchestrator import records
from hitless.orchestrator.calls import call_with_retry
from hitless.orchestrator.context import PassContext
from hitless.orchestrator.drain_protocol import DrainScope
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.maintenance import DRAIN_SCOPES, NodeMaintenance
from hitless.orchestrator.parts import get_role_name
from hitless.orchestrator.plan import NodePlan
from hitless.orchestrator.planner import order_nodes
from hitless.orchestrator.preparation import Baseline, Preparer
from hitless.orchestrator.waves import Waves
from hitless.protocol.manifest import Role

_RESELECT_INTERVAL_S = 1.0
_REQUEUE_DELAY_S = 0.1


class RoleRunner:
    def __init__(self, context: PassContext, role: Role, part: str, waves: Waves) -> None:
        self._context = context
        self._role = role
        self._part = part
        self._waves = waves
        self._preparer = Preparer(context, role.name)
        self._queue: collections.deque[NodePlan] = collections.deque()  # Those without a drain.
        self._drain_scopes: dict[str, DrainScope] = {}
        self._drain_nodes: dict[str, NodePlan] = {}
        self._running_count = 0
        self._total_count = 0

    def set_nodes(self, nodes: list[NodePlan]) -> None:
        self._queue.clear()
        self._drain_scopes.clear()
        self._drain_nodes.clear()
        for node in order_nodes(nodes, self._context.operation.policy.canary_hosts):
            self._enqueue(node)
        planned_count = sum(n.role == self._role.name for n in self._context.operation.plan.nodes)
        self._total_count = max(planned_count, len(nodes))

    def prepare_ahead(self) -> None:
        self._preparer.prepare_upcoming(self._queue, with_baselines=False)

    async def run(self) -> None:
        """Return once every queued node has changed and none of this role is in maintenance."""
        recorder = self._context.recorder
        while True:
            revision = recorder.revision
            self._publish_progress()
            if not (self._queue or self._drain_nodes or self._running_count):
                if not any(
                    get_role_name(item.role) == self._role.name
                    for item in self._list_maintenances(active=True)
                ):
                    return
            elif (node := await self._select_node()) and await self._admit(node):
                continue
            await recorder.wait_for_change(revision, _RESELECT_INTERVAL_S)

    def _publish_progress(self) -> None:
        remaining_count = len(self._queue) + len(self._drain_nodes) + self._running_count
        progress = records.StepProgress(
            f"role:{self._part}", self._total_count - remaining_count, self._total_count
        )
        self._context.recorder.publish(progress)

    def _enqueue(self, node: NodePlan) -> None:
        if node.runs_guests and node.strategy in DRAIN_SCOPES:
            self._drain_scopes[node.name] = DRAIN_SCOPES[node.strategy]
            self._drain_nodes[node.name] = node
        else:
            self._queue.append(node)

    def _list_maintenances(self, *, active: bool = False) -> list[records.MaintenanceStarted]:
        """Those that share a limit with this role; with `active`, without the deferred ones."""
        state = self._context.state
        return [
            start
            for start in (maintenance.start for maintenance in state.maintenances.values())
            if (
                start.runs_guests
                if self._role.runs_guests
                else get_role_name(start.role) == self._role.name
            )
            and not (active and start.node in state.deferred_hosts)
        ]

    def _find_full_racks(self) -> set[str]:
        limit = self._context.operation.policy.max_hosts_in_maintenance_per_rack
        if limit is None or not self._role.runs_guests:
            return set()
        counts = collections.Counter(start.rack for start in self._list_maintenances())
        return {rack for rack, count in counts.items() if count >= limit}

    def _has_free_slot(self) -> bool:
        count = len(self._list_maintenances())
        if not self._role.runs_guests:
            return count == 0
        limit = self._context.operation.policy.max_hosts_in_maintenance
        active_count = len(self._list_maintenances(active=True))
        return count < limit and self._waves.count_free_slots(active_count) > 0

    async def _select_node(self) -> NodePlan | None:
        context = self._context
        if not (self._queue or self._drain_nodes):
            return None
        if not self._has_free_slot():
            if not self._list_maintenances(active=True):
                await self._free_slot()
            return None
        full_racks = self._find_full_racks()
        canaries = self._list_pending_canaries()
        if self._queue and (not canaries or self._queue[0].name in canaries):
            if not context.may_start:
                return None
            if not canaries and (drain := await self._select_early_drain(full_racks)):
                return drain
            self._preparer.prepare_upcoming(self._queue, with_baselines=True)
            for node in self._queue:
                if canaries and node.name not in canaries:
                    break
                if node.rack not in full_racks:
                    return node
            if not self._list_maintenances(active=True):
                self._report_deferred_maintenances()
            return None
        candidates = self._drain_scopes
        if canaries:
            candidates = {name: candidates[name] for name in canaries if name in candidates}
        return await self._select_drain(candidates, full_racks)

    async def _free_slot(self) -> None:
        if self._waves.count_free_slots(0) > 0:
            self._report_deferred_maintenances()
        elif self._context.may_start:
            await self._waves.finish_wave()
            self._context.recorder.notify_change()

    def _report_deferred_maintenances(self) -> None:
        detail = "is deferred, but still in maintenance, so it counts against the host limit"
        self._context.report_live_blockers(
            "deferred maintenance",
            tuple(Blocker("member_unreachable", m.node, detail) for m in self._list_maintenances()),
        )

    def _list_pending_canaries(self) -> list[str]:
        operation = self._context.operation
        if operation.wave_index > 0 or not operation.policy.canary_hosts:
            return []
        pending = {node.name for node in self._queue} | self._drain_nodes.keys()
        return [name for name in operation.policy.canary_hosts if name in pending]

    async def _select_early_drain(self, full_racks: set[str]) -> NodePlan | None:
        """In the last wave drains go first: they take longest, and creates use up spare memory."""
        if not (self._drain_nodes and self._waves.is_last_wave):
            return None
        planner, name = self._context.drain_planner, None
        with contextlib.suppress(BlockedError):  # Reported once no other host is left.
            name = await call_with_retry(
                lambda: planner.select_host(self._drain_scopes, full_racks)
            )
        return self._drain_nodes[name] if name else None

    async def _select_drain(
        self, candidates: dict[str, DrainScope], full_racks: set[str]
    ) -> NodePlan | None:
        """Also runs during a pause, where it is the check that lets the pause end."""
        context = self._context
        name, blockers = None, tuple[Blocker, ...]()
        if context.may_start or context.operation.pause:
            try:
                name = await call_with_retry(
                    lambda: context.drain_planner.select_host(candidates, full_racks)
                )
            except BlockedError as error:
                blockers = error.blockers
            context.report_live_blockers(f"drain of {self._role.name}", blockers)
        return self._drain_nodes[name] if name and context.may_start else None

    def _estimate_duration_s(self, node: NodePlan) -> float:
        context = self._context
        duration_s = context.operation.plan.reboot_duration_s if node.strategy == "reboot" else 0
        if scope := self._drain_scopes.get(node.name):
            duration_s += context.drain_planner.estimate_drain_s(node.name, scope)
        return duration_s

    async def _admit(self, node: NodePlan) -> bool:
        context = self._context
        try:
            if not context.operation.is_holding:  # A reverted host is repaired at any time.
                context.check_window(node.name, self._estimate_duration_s(node))
        except BlockedError:
            if self._list_maintenances(active=True):
                return False
            raise
        baseline = await self._preparer.wait_until_prepared(node)
        if (
            not (context.may_start and self._has_free_slot())
            or node.rack in self._find_full_racks()
        ):
            return False
        is_drain = self._drain_nodes.pop(node.name, None) is not None
        if is_drain:
            del self._drain_scopes[node.name]
        else:
            self._queue.remove(node)
        maintenance = self._start_maintenance(node, baseline)
        self._preparer.forget(node.name)
        self._preparer.prepare_upcoming(self._queue, with_baselines=True)
        if is_drain:
            await maintenance.is_reserved.wait()  # The next selection must see its reservations.
        return True

    def _start_maintenance(self, node: NodePlan, baseline: Baseline) -> NodeMaintenance:
        context = self._context
        context.recorder.submit(
            records.MaintenanceStarted(
                node.name,
                node.role,
                node.strategy,
                baseline.content,
                node.runs_guests,
                node.rack,
                baseline.known_blockers,
            )
        )
        maintenance = NodeMaintenance(context, node.name)
        if node.strategy == "switch":  # Both intents share one commit.
            maintenance.actions.submit_intent("switch", context.operation.plan.target_release)
        self._running_count += 1
        context.spawn(node.name, lambda: self._run_maintenance(node, maintenance))
        return maintenance

    async def _run_maintenance(self, node: NodePlan, maintenance: NodeMaintenance) -> None:
        context = self._context
        if await maintenance.run(is_adopted=False) != "completed":
            await asyncio.sleep(_REQUEUE_DELAY_S)
            if node.runs_guests and node.strategy == "switch" and not context.operation.pause:
                node = msgspec.structs.replace(node, strategy="partial_drain")
            self._enqueue(node)
        self._running_count -= 1
        context.recorder.notify_change()
