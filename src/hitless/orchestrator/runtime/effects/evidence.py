"""Collects samples from the driver and the node agents, analyzes them, and journals the result."""

import asyncio
import collections
import contextlib
import zlib
from collections.abc import Callable, Iterable, Sequence

import msgspec

from hitless.orchestrator.control.actions import CollectEvidence, Evidence
from hitless.orchestrator.control.analysis.analyzer import Analyzer
from hitless.orchestrator.control.analysis.rotation import Rotation
from hitless.orchestrator.control.analysis.series import reduce_values
from hitless.orchestrator.control.canaries import uses_canaries
from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.control.pauses import merge_failures
from hitless.orchestrator.control.soaks import is_soak_due
from hitless.orchestrator.driver import Blocker, Driver, Node, Sample
from hitless.orchestrator.model import records
from hitless.orchestrator.model.analysis import (
    Comparison,
    Interval,
    NodeState,
    Phase,
    Recording,
)
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.plan import Plan, PlanStep
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.usage import UsageEvidence
from hitless.rpc.tasks import run_concurrently

_REFERENCE_COUNT = 5
_MAX_RECORDED_INTERVAL_COUNT = 3600


class EvidenceCollector:
    """Lasts as long as one leader runs one operation, so no pause discards its evidence."""

    def __init__(self, environment: Environment, operation: Operation) -> None:
        self.operation = operation
        self._environment = environment
        self._analyzer = Analyzer((), {})
        self._sources: list[Driver | UsageEvidence] = []
        self._inventory: dict[str, Node] = {}
        self._planned_names: list[str] = []
        self._rotation = Rotation()
        self._host_names = {node.name for node in operation.plan.nodes if node.runs_guests}
        self._probed_roles: frozenset[str] = frozenset()
        self._previous_states: dict[str, NodeState] = {}
        self._started_s: float | None = None
        self._missing_since_s: dict[tuple[str, str], float] = {}
        self._inconclusive_since_s: dict[tuple[str, str], float] = {}
        self._undecided_since_s: dict[tuple[str, str], float] = {}
        self._collected_s: float | None = None  # When the latest interval ended.
        # By a soak's start time: for how long every node was reachable.
        self._sampled_durations_s: dict[float, float] = {}
        self._interrupted_soaks: set[float] = set()
        self._intervals = collections.deque[bytes](maxlen=_MAX_RECORDED_INTERVAL_COUNT)

    def list_comparisons(self) -> Sequence[Comparison]:
        """After harm, the journaled numbers explain the pause, whatever was restored since."""
        soaks = self.operation.soaks
        return (not soaks.has_harm and self._analyzer.list_comparisons()) or soaks.comparisons

    async def export_recording(self) -> Recording:
        def decode_intervals(contents: list[bytes]) -> list[Interval]:
            return [msgspec.msgpack.decode(zlib.decompress(c), type=Interval) for c in contents]

        intervals = await asyncio.to_thread(decode_intervals, list(self._intervals))
        return Recording(list(self._analyzer.metrics.values()), intervals)

    def record_evidence(self, soak: str) -> None:
        comparisons = tuple(self._analyzer.list_comparisons())
        self._environment.recorder.submit(records.EvidenceRecorded(soak, comparisons))

    async def stop_collection(self) -> None:
        self._started_s, self._previous_states, self._missing_since_s = None, {}, {}
        self._inconclusive_since_s, self._undecided_since_s, self._collected_s = {}, {}, None
        await call_with_retry(self._environment.driver.stop_evidence)

    async def collect_interval(
        self, action: CollectEvidence, report_failure: Callable[[Failure], None]
    ) -> Evidence:
        if not self._sources:
            await self._load_sources()
        nodes = self._select_nodes()
        groups = await run_concurrently(*(self._collect_samples(s, nodes) for s in self._sources))
        now_s, shared_step = asyncio.get_running_loop().time(), self._find_shared_step()
        maintenances = self._environment.recorder.state.maintenances
        states = {
            node.name: self._describe_node(node, shared_step, action)
            for node in nodes
            if node.name not in maintenances
        }
        # A sample that spans a node's change or its maintenance belongs to neither release.
        previous, self._previous_states = self._previous_states, states
        names = {
            n for n in states.keys() & previous if states[n].change_id == previous[n].change_id
        }
        samples = [sample for group in groups for sample in group if sample.node in names]
        interval = Interval(now_s, states, self._omit_foreign_failures(samples, action))
        self._intervals.append(zlib.compress(msgspec.msgpack.encode(interval), level=1))
        if harmful := self._analyzer.add_interval(interval):
            await self._report_comparisons(harmful, report_failure)
        if self._started_s is None:
            self._started_s = now_s
        if action.is_outage or action.unreachable_nodes:
            self._missing_since_s = {}  # The health check reports the cause.
        self._missing_since_s = {
            key: self._missing_since_s.get(key, now_s) for key in self._analyzer.list_missing()
        }
        keys = self._analyzer.list_inconclusive()
        self._undecided_since_s = {
            key: self._undecided_since_s.get(key, now_s) for key in self._analyzer.list_undecided()
        }
        if keys or self._undecided_since_s:  # Alternating causes must not defer the pause.
            self._inconclusive_since_s = dict.fromkeys(keys, now_s) | self._inconclusive_since_s
        else:
            self._inconclusive_since_s = {}
        if self._missing_since_s and self._environment.recorder.state.removed_nodes:
            await self._load_inventory()
        return Evidence(
            now_s - self._started_s,
            {
                key: now_s - since_s - self._analyzer.metrics[key[1]].start_timeout_s
                for key, since_s in self._missing_since_s.items()
            },
            {key: now_s - since_s for key, since_s in self._undecided_since_s.items()},
            self._probed_roles,
            {key: now_s - since_s for key, since_s in self._inconclusive_since_s.items()},
            await self._find_cordons({node for node, _ in self._missing_since_s}),
            self._count_sampled_time(action, now_s),
        )

    def _count_sampled_time(self, action: CollectEvidence, now_s: float) -> dict[float, float]:
        """Return the time with complete samples of each soak that an outage has interrupted."""
        operation, durations_s = self.operation, self._sampled_durations_s
        soaks = {*operation.soaks.start_times.values()}
        soaks |= set() if operation.soak_started_at is None else {operation.soak_started_at}
        interval_s = 0 if self._collected_s is None else now_s - self._collected_s
        if action.is_outage or action.unreachable_nodes:
            self._interrupted_soaks, interval_s = soaks, 0
        self._collected_s = now_s
        self._sampled_durations_s = {key: durations_s.get(key, 0) + interval_s for key in soaks}
        return {key: self._sampled_durations_s[key] for key in self._interrupted_soaks & soaks}

    def _omit_foreign_failures(
        self, samples: list[Sample], action: CollectEvidence
    ) -> list[Sample]:
        """Another role's probes of guests also fail for a silent host, which pauses by itself."""
        hosts = self._host_names
        if hosts.isdisjoint(action.unreachable_nodes):
            return samples
        metrics = self._analyzer.metrics
        return [
            s
            for s in samples
            if s.node in hosts or metrics[s.metric].reason != "guest_probe_failed"
        ]

    async def _find_cordons(self, nodes: set[str]) -> dict[str, tuple[str, ...]]:
        canaries = nodes & self.operation.completed_hosts
        with contextlib.suppress(ConnectionError):  # They only explain the missing samples.
            hosts = await run_concurrently(
                *map(self._environment.driver.get_host, sorted(canaries))
            )
            return {host.name: host.cordons for host in hosts if host}
        return {}

    async def _load_inventory(self) -> None:
        nodes = await call_with_retry(self._environment.driver.list_nodes)
        self._inventory = {node.name: node for node in nodes}

    async def _load_sources(self) -> None:
        environment, plan = self._environment, self.operation.plan
        usage = UsageEvidence(environment.nodes, environment.get_transition(plan).new.manifest)
        await self._load_inventory()
        metrics = await call_with_retry(environment.driver.list_metrics)
        self._probed_roles = frozenset(
            r for item in metrics if item.is_required for r in item.roles
        )
        past_values = dict(self.operation.soaks.past_values)
        self._analyzer = Analyzer([*await usage.list_metrics(), *metrics], past_values)
        self._planned_names = _select_planned_nodes(plan)
        self._sources = [environment.driver, usage]

    async def _collect_samples(
        self, source: Driver | UsageEvidence, nodes: list[Node]
    ) -> list[Sample]:
        metrics = self._analyzer.metrics
        with contextlib.suppress(ConnectionError):  # The soak reports the missing samples.
            return [
                msgspec.structs.replace(s, values=reduce_values(metrics[s.metric], s.values))
                if s.values
                else s
                for s in await source.collect_evidence(nodes)
                if s.metric in metrics
            ]
        return []

    def _select_nodes(self) -> list[Node]:
        """The first node of each class stays selected, since it shows a late defect first."""
        soaks, analyzer = self.operation.soaks, self._analyzer
        canaries = sorted(node for nodes in soaks.canaries.values() for node in nodes)
        changes = reversed(soaks.changes.values())
        first_nodes = {(item.role, soaks.get_class(item.node)): item.node for item in changes}
        deferred_hosts = self._environment.recorder.state.deferred_hosts
        roles = {n: node.role for n, node in self._inventory.items() if n not in deferred_hosts}
        pinned = [*sorted(first_nodes.values()), *self._planned_names]
        hosts = {node: None for node, item in soaks.changes.items() if item.runs_guests}
        now_s = asyncio.get_running_loop().time()
        self._rotation.end_turns(now_s, analyzer.list_suspects(), analyzer.has_required_samples)
        names = self._rotation.select_nodes(roles, canaries, pinned, hosts, now_s)
        return [self._inventory[name] for name in names]

    def _find_shared_step(self) -> PlanStep | None:
        """Return the step that has changed all nodes at once, and has not soaked."""
        operation = self.operation
        steps = (step for step in operation.plan.steps if step.name in operation.started_steps)
        return next((s for s in steps if s.kind != "stage" and is_soak_due(operation, s)), None)

    def _describe_node(
        self, node: Node, shared_step: PlanStep | None, action: CollectEvidence
    ) -> NodeState:
        soaks = self.operation.soaks
        phase: Phase
        change = soaks.changes.get(node.name)
        if shared_step and not self._is_canary(node.name):
            phase, cause = "shared", shared_step.name
        elif change:
            is_canary = node.name in soaks.canaries.get(change.role, ())
            phase, cause = "canary" if is_canary else "changed", change.role
        else:
            phase, cause = "unchanged", ""
        if action.is_outage or (node.name in action.unreachable_nodes and phase != "shared"):
            phase = "unreachable" if cause else phase
        return NodeState(node.role, phase, f"{cause}#{soaks.attempt_index}")

    def _is_canary(self, node: str) -> bool:
        parts = (part for part, nodes in self.operation.soaks.canaries.items() if node in nodes)
        return any(uses_canaries(self.operation, part) for part in parts)

    async def _report_comparisons(
        self, harmful: list[Comparison], report_failure: Callable[[Failure], None]
    ) -> None:
        metrics = self._analyzer.metrics
        blockers = tuple(
            Blocker(metrics[item.metric].reason, f"{item.node}/{item.metric}", item.format_values())
            for item in harmful
        )
        shared_step, changes = self._find_shared_step(), self.operation.soaks.changes
        if shared_step and not all(self._is_canary(item.node) for item in harmful):
            soak = shared_step.name
        else:
            soak = f"role:{changes[harmful[0].node].role}"
        self.record_regression(soak, blockers)
        report_failure(Failure(blockers, needs_operator=True))
        await call_with_retry(lambda: self._environment.driver.set_preferred(()))

    def record_regression(
        self, soak: str, blockers: tuple[Blocker, ...], failed_nodes: Iterable[str] = ()
    ) -> None:
        """Pause the operation, and have what may have caused `blockers` reverted."""
        nodes, steps = set[str](), list[str]()
        if not self.operation.find_rollback_boundary():
            shared_step = self._find_shared_step()
            harmed = {*map(get_subject_node, blockers), *failed_nodes}
            # A rare failure can show first on any node, so neither an expansion nor the canary
            # that soaks beside it can be cleared.
            nodes = self._select_nodes_to_restore(set() if shared_step else harmed)
            steps = self._list_reversible_steps(shared_step, nodes) if shared_step else []
            if steps == ["activate"]:
                nodes |= self._select_isolated_hosts(harmed)
        recorder, comparisons = self._environment.recorder, tuple(self._analyzer.list_comparisons())
        recorder.submit(
            records.HarmFound(soak, comparisons, blockers, tuple(sorted(nodes)), tuple(steps))
        )
        # In the same commit, or the next leader would repeat the change without a resume.
        if pause := merge_failures(self.operation, [Failure(blockers, needs_operator=True)]):
            recorder.submit(pause)

    def _select_nodes_to_restore(self, harmed: set[str]) -> set[str]:
        """Harm cancels every canary's soak, so no evidence can clear the other canaries.

        After its role's step, later roles depend on a node, and may be the cause of its harm.
        """
        operation, soaks = self.operation, self.operation.soaks
        parts = {node: soaks.changes[node].role for node in soaks.changes.keys() & harmed}
        if operation.is_analyzed:
            parts |= {node: part for part, nodes in soaks.canaries.items() for node in nodes}
            for node, item in self._environment.recorder.state.maintenances.items():
                if not (
                    item.job
                    or item.harm
                    or item.is_early
                    or soaks.has_soaked(item.start.role, node, item.start.strategy)
                ):
                    parts[node] = item.start.role
        return {n for n, part in parts.items() if f"role:{part}" not in operation.finished_steps}

    def _select_isolated_hosts(self, harmed: set[str]) -> set[str]:
        """Activation changes all hosts alike, so harm on a minority comes from their own change."""
        plan, changes = self.operation.plan, self.operation.soaks.changes
        affected = (harmed | self._analyzer.list_suspects()) & self._host_names
        if plan.services or 2 * len(affected) >= len(self._host_names & {*self._previous_states}):
            return set()
        dependencies = {name for step in plan.steps if step.kind == "role" for name in step.after}
        hosts = harmed & affected & changes.keys()
        return {host for host in hosts if f"role:{changes[host].role}" not in dependencies}

    def _list_reversible_steps(self, shared_step: PlanStep, restored_nodes: set[str]) -> list[str]:
        operation, state = self.operation, self._environment.recorder.state
        if shared_step.name not in operation.finished_steps:
            return []
        # A node that runs a newer release, also of a replaced upgrade, needs the expanded schema.
        is_in_use = len(operation.plan.nodes) < len(self._inventory) or any(
            node not in restored_nodes or f"role:{part}" in operation.finished_steps
            for node, part in state.completed_releases
        )
        # After a restore, no node is known to be unchanged.
        is_in_use = is_in_use or not state.unchanged_nodes
        if shared_step.kind == "expand" and (is_in_use or operation.plan.replaced_releases):
            return []
        names = (step.name for step in operation.plan.steps if step.kind == shared_step.kind)
        return [name for name in names if name in operation.finished_steps][::-1]


def _select_planned_nodes(plan: Plan) -> list[str]:
    """Of each role: the likely canaries, and as references the last nodes to change."""
    selected: list[str] = []
    for role in dict.fromkeys(node.role for node in plan.nodes):
        nodes = [node for node in plan.nodes if node.role == role]
        selected += {node.hardware_class: node.name for node in reversed(nodes)}.values()
        selected += (node.name for node in nodes[-_REFERENCE_COUNT:])
    return selected
