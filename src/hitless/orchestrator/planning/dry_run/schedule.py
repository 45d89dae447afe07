"""Takes the hosts of a plan through their maintenances, in place of the executor."""

import asyncio
import concurrent.futures
import dataclasses
import itertools
import math
from collections.abc import Callable, Collection, Container, Mapping, Sequence
from typing import cast

from hitless.orchestrator.driver import BlockedError, Blocker, Driver
from hitless.orchestrator.model.clock import Clock
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES, DrainRecord, DrainScope
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless.orchestrator.model.racks import find_full_racks
from hitless.orchestrator.model.records import CopyAheadDropped, CopyAheadStarted, MigrationStarted
from hitless.orchestrator.planning.drain.guests import estimate_drain_s
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.planning.dry_run.admission import Admission, FleetFacts
from hitless.orchestrator.planning.dry_run.cloud import ModelCloud
from hitless.orchestrator.planning.dry_run.loop import VirtualLoop
from hitless.placement.model import Host
from hitless.rpc.tasks import wait_for_event

_MAX_IDLE_S = 600.0  # Longer than each of the planner's delays before a retry.
_SELECTIONS_PER_REBOOT = 10  # Without an event. The executor repeats a selection every second.


@dataclasses.dataclass(frozen=True)
class DryRunInputs:
    plan: Plan  # Its nodes are the hosts to change.
    hosts: Mapping[str, Host]
    fixed_durations_s: Mapping[str, float]  # By host: its maintenance without migrations.
    migration_factor: float  # A migration's duration, divided by the predicted one.
    ramp_intervals_s: Sequence[float]  # Before the start of each host.
    canary_soak_s: float  # In which other hosts drain early, or 0. The result leaves it out.
    facts: FleetFacts


@dataclasses.dataclass
class DryRunResult:
    duration_s: float = 0  # Without soaks.
    slot_s: float = 0  # The sum of the maintenances' durations.
    migrated_mib: float = 0
    peak_host_count: int = 0
    limiting_pool: str = ""
    blockers: tuple[Blocker, ...] = ()
    is_extrapolated: bool = False
    is_constrained: bool = False


def perform_dry_run(create_dry_run: Callable[[], "DryRun"]) -> DryRunResult:
    def run_loop() -> DryRunResult:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(create_dry_run().run())

    with concurrent.futures.ThreadPoolExecutor(1) as executor:  # The caller may have a loop.
        return executor.submit(run_loop).result()


class _LoopClock:
    def get_time(self) -> float:
        return asyncio.get_running_loop().time()


class _Context:
    """Implements DrainContext, with no journal and no pause."""

    def __init__(self, plan: Plan, cloud: ModelCloud, maintenances: Mapping[str, NodePlan]) -> None:
        self.driver = cast(Driver, cloud)
        self.clock: Clock = _LoopClock()
        self.policy = plan.policy
        self.owner = UPGRADE_OWNER
        self.unfinished_migrations: dict[str, MigrationStarted] = {}
        self.hosts_in_maintenance: Collection[str] = maintenances
        self.deferred_hosts: Collection[str] = ()
        self.lossy_hosts: Collection[str] = ()
        self.early_hosts: set[str] = set()
        self.remaining_window_s = math.inf
        self.reboot_duration_s = plan.reboot_duration_s
        self.automatic_resume_count = 0
        self.operation_id = 0
        self.copies_ahead: dict[str, int] = {}
        self.waiting_hosts: Mapping[str, DrainScope] = {}
        self.changed_hosts: set[str] = set()  # Migrations have changed their guests.
        self._counter = itertools.count()

    @property
    def has_active_maintenance(self) -> bool:
        return bool(self.hosts_in_maintenance)

    def create_migration_id(self) -> str:
        return str(next(self._counter))

    def is_of_this_leader(self, migration_id: str) -> bool:
        return True

    async def wait_until_running(self) -> None:
        pass

    def report_lost_guest(self, blocker: Blocker) -> None:
        raise BlockedError(blocker)

    async def wait_for_copy_ahead(self) -> None:
        if not self.policy.copy_ahead_hosts:
            await asyncio.Event().wait()

    async def record(self, record: DrainRecord) -> None:
        if isinstance(record, CopyAheadStarted):
            self.copies_ahead[record.node] = self.operation_id
        elif isinstance(record, CopyAheadDropped):
            self.copies_ahead.pop(record.node, None)
        else:
            self.changed_hosts |= {record.move.source, record.move.destination}


class DryRun:
    def __init__(self, inputs: DryRunInputs, is_overdue: Callable[[], bool]) -> None:
        """Once `is_overdue`, the rest is extrapolated from the hosts that have completed."""
        self._inputs, self._plan, self._is_overdue = inputs, inputs.plan, is_overdue
        self._nodes = {node.name: node for node in self._plan.nodes}
        self._switch_queue = {n.name: n for n in self._plan.nodes if n.strategy not in DRAIN_SCOPES}
        self._drain_scopes: dict[str, DrainScope] = {
            n.name: DRAIN_SCOPES[n.strategy] for n in self._plan.nodes if n.strategy in DRAIN_SCOPES
        }
        self._maintenances: dict[str, NodePlan] = {}
        self._completed_hosts: list[str] = []
        self._cloud = ModelCloud(
            inputs.hosts, inputs.migration_factor, self._plan.copy_ahead_obstacle
        )
        self._context = _Context(self._plan, self._cloud, self._maintenances)
        self._context.waiting_hosts = self._drain_scopes
        self._planner = create_planner(self._context)
        self._changed, self._has_soaked = asyncio.Event(), asyncio.Event()
        self._early_hosts = self._context.early_hosts
        self._has_canary_drained = False
        self._started_time = 0.0  # Of the latest maintenance.
        self._memory_wait_s = 0.0  # With a free slot, for which the planner had no host.
        self._admission = Admission(self._plan, inputs.hosts, inputs.facts)
        self._is_constrained = False  # The latest selection has excluded every waiting host.
        self._constraint_wait_s = 0.0
        self._result = DryRunResult()

    async def run(self) -> DryRunResult:
        result, soak_s = self._result, 0.0
        try:
            async with asyncio.TaskGroup() as tasks:
                follower = tasks.create_task(self._planner.run())
                for host_count in (*self._plan.wave_sizes[:-1], len(self._nodes)):
                    await self._run_wave(min(host_count, len(self._nodes)), tasks)
                    if len(self._completed_hosts) < len(self._nodes) and not soak_s:
                        await asyncio.sleep(soak_s := self._inputs.canary_soak_s)
                    self._early_hosts.clear()
                    self._has_soaked.set()
                follower.cancel()
        except* BlockedError as group:
            errors = (error for error in group.exceptions if isinstance(error, BlockedError))
            result.blockers = tuple(blocker for error in errors for blocker in error.blockers)
        except* TimeoutError:
            result.is_extrapolated = True
        result.duration_s = max(result.duration_s - soak_s, 0)
        result.migrated_mib = self._cloud.migrated_mib
        if self._completed_hosts and self._memory_wait_s > result.duration_s / 2:
            result.limiting_pool = self._cloud.hosts[self._completed_hosts[-1]].pool
        result.is_constrained = self._constraint_wait_s > result.duration_s / 2
        if result.is_extrapolated:
            self._extrapolate()
        return result

    async def _run_wave(self, host_count: int, tasks: asyncio.TaskGroup) -> None:
        loop, limit = asyncio.get_running_loop(), self._plan.policy.max_hosts_in_maintenance
        interval_s = max(self._plan.reboot_duration_s / _SELECTIONS_PER_REBOOT, 1)
        while len(self._completed_hosts) < host_count:
            if len(self._completed_hosts) > 2 * limit and self._is_overdue():
                raise TimeoutError
            started_count = len(self._completed_hosts) + len(self._maintenances)
            self._changed.clear()
            is_early = started_count >= host_count
            if len(self._maintenances) >= limit or (is_early and not self._may_drain_early()):
                await self._changed.wait()
                continue
            due_time = self._started_time + self._inputs.ramp_intervals_s[started_count]
            if due_time > loop.time() and not is_early:
                await asyncio.sleep(due_time - loop.time())
            if node := await self._select_node():
                self._maintenances[node.name], self._started_time = node, loop.time()
                self._early_hosts.update([node.name] * is_early)
                result = self._result
                result.peak_host_count = max(result.peak_host_count, len(self._maintenances))
                tasks.create_task(self._maintain_host(node))
            elif not self._maintenances and loop.time() > self._result.duration_s + _MAX_IDLE_S:
                raise BlockedError()
            else:
                waiting_since = loop.time()
                await wait_for_event(self._changed, interval_s)
                if self._is_constrained:
                    self._constraint_wait_s += loop.time() - waiting_since
                elif not self._find_full_racks():
                    self._memory_wait_s += loop.time() - waiting_since

    def _may_drain_early(self) -> bool:
        is_rebooting = self._has_canary_drained and not self._completed_hosts
        turn_s = sum(self._inputs.ramp_intervals_s[: len(self._maintenances) + 1])
        is_soon = 0 < self._inputs.canary_soak_s >= turn_s
        return is_rebooting and is_soon and len(self._drain_scopes) > 2

    def _find_full_racks(self) -> Container[str]:
        nodes, plan = self._maintenances.values(), self._plan
        role = next((node.role for node in nodes if node.role in plan.single_rack_roles), None)
        return find_full_racks(nodes, plan.policy.max_hosts_in_maintenance_per_rack, role)

    async def _select_node(self) -> NodePlan | None:
        """Drains go first, except that a host without one is the quicker canary."""
        while self._context.changed_hosts:
            self._admission.update_guests(self._cloud.hosts[self._context.changed_hosts.pop()])
        full_racks, scopes = self._find_full_racks(), self._drain_scopes
        if excluded := self._admission.list_excluded_hosts(self._maintenances):
            scopes = {name: scope for name, scope in scopes.items() if name not in excluded}
        queue = (node for name, node in self._switch_queue.items() if name not in excluded)
        switch = next((node for node in queue if node.rack not in full_racks), None)
        self._is_constrained = bool(excluded) and not (scopes or switch or full_racks)
        if scopes and not (switch and not self._completed_hosts):
            try:
                if name := await self._planner.select_host(scopes, full_racks):
                    del self._drain_scopes[name]
                    self._context.copies_ahead.pop(name, None)
                    return self._nodes[name]
            except BlockedError:
                if not (switch or (excluded and self._maintenances)):
                    raise
        return self._switch_queue.pop(switch.name) if switch else None

    async def _maintain_host(self, node: NodePlan) -> None:
        loop, planner, name = asyncio.get_running_loop(), self._planner, node.name
        started_time, scope = loop.time(), DRAIN_SCOPES.get(node.strategy)
        is_ready = scope is None or await planner.reserve(name, scope)
        self._changed.set()
        if scope and is_ready:
            is_ready = await planner.drain(name, scope)
            self._has_canary_drained |= is_ready and node.strategy == "reboot"
            self._changed.set()
        if name in self._early_hosts:
            await self._has_soaked.wait()
        await asyncio.sleep(self._inputs.fixed_durations_s[name] if is_ready else 1)
        cordons = self._inputs.hosts[name].cordons
        self._cloud.update_host(name, cordons=cordons, preferred=is_ready)
        if scope:
            await planner.release(name)
        if is_ready:
            self._completed_hosts.append(name)
            self._admission.complete_host(name)
            self._result.duration_s = loop.time()
        elif scope:
            if loop.time() > self._result.duration_s + 100 * _MAX_IDLE_S:
                raise BlockedError()
            self._drain_scopes[name] = scope
        self._result.slot_s += loop.time() - started_time
        del self._maintenances[name]
        self._changed.set()

    def _extrapolate(self) -> None:
        def estimate_work_s(name: str) -> float:
            scope = DRAIN_SCOPES.get(self._nodes[name].strategy)
            drain_s = estimate_drain_s(self._inputs.hosts[name], scope) if scope else 0
            return self._inputs.fixed_durations_s[name] + drain_s * self._inputs.migration_factor

        done_s = sum(map(estimate_work_s, self._completed_hosts))
        done_s += sum(map(estimate_work_s, self._maintenances)) / 2
        factor, result = sum(map(estimate_work_s, self._nodes)) / done_s, self._result
        result.duration_s *= factor
        result.slot_s *= factor
        result.migrated_mib *= factor
