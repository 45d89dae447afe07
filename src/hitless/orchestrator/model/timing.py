"""Where an operation's time went. It uses only journal entries, so it works with every driver."""

import collections
import copy
import dataclasses
import heapq
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import Strategy

# A maintenance is in one phase at a time. "preparation" is the cordon, the reservations and the
# hooks. "wait" has no migration and no action, and "pause" is such a time in a paused operation.
Phase = Literal[
    "preparation", "migration", "wait", "pause", "install", "reboot", "verify", "switch", "gate"
]
SlotUse = Literal["copying", "rebooting", "switching", "waiting", "empty"]
TimeUse = Literal["work", "soak", "pause", "hold"]

_LISTED_NODE_COUNT = 5
_ACTION_PHASES: dict[records.NodeAction, Phase] = {
    "install": "install",
    "undo": "install",
    "reboot": "reboot",
    "verify": "verify",
    "verify_undo": "verify",
    "switch": "switch",
    "restore": "switch",
    "rejoin": "switch",
}
_SLOT_USES: dict[Phase, SlotUse] = {  # In the order of a maintenance.
    "preparation": "waiting",
    "migration": "copying",
    "wait": "waiting",
    "pause": "waiting",
    "install": "rebooting",
    "reboot": "rebooting",
    "verify": "rebooting",
    "switch": "switching",
    "gate": "switching",
}


class PhaseTiming(msgspec.Struct, frozen=True):
    """One phase on the nodes of a role. The phase "maintenance" is all of them together."""

    role: str
    phase: Phase | Literal["maintenance"]
    node_count: int
    # Since the operation's start: when half, 90% and all of these nodes had finished the phase.
    half_done_s: float
    p90_done_s: float
    all_done_s: float
    # One node's time in the phase.
    p50_s: float
    p99_s: float
    max_s: float


class NodeTiming(msgspec.Struct, frozen=True):
    node: str
    started_s: float  # Since the operation's start.
    duration_s: float  # In maintenance, over all attempts.
    is_completed: bool
    slow_phase: Phase  # The one that exceeds the median of its role by most.
    slow_phase_s: float
    median_phase_s: float
    cause: str


class Timing(msgspec.Struct, frozen=True):
    duration_s: float
    durations_s: dict[TimeUse, float]  # Their sum is `duration_s`. A soak beside work is work.
    phases: list[PhaseTiming]
    # Of the host limit's slots, from the first host's start to the last one's end. "copying" is
    # the time with an open migration, whatever its rate. None until a host has started.
    slot_time_ratios: dict[SlotUse, float] | None
    hosts_done_s: float | None  # When the latest host completed.
    slowest_nodes: list[NodeTiming]
    last_nodes: list[NodeTiming]


class Measurement(msgspec.Struct, frozen=True):
    """What a completed node tells the forecast."""

    node: str
    role: str
    strategy: Strategy
    fixed_s: float  # Without migrations and pauses.
    migration_s: float
    copied_mib: float
    migration_count: int


@dataclasses.dataclass
class _Node:
    """All the maintenances of one node for one role."""

    start: records.MaintenanceStarted
    started_at: float
    updated_at: float
    activity: Phase = "preparation"
    attempt_count: int = 0
    is_completed: bool = False
    durations_s: dict[Phase, float] = dataclasses.field(default_factory=dict)
    end_times: dict[Phase, float] = dataclasses.field(default_factory=dict)
    open_migrations: dict[str, tuple[float, int]] = dataclasses.field(default_factory=dict)
    migrated_mib: int = 0
    copied_mib: float = 0
    migration_count: int = 0
    aborted_count: int = 0
    abort_detail: str = ""
    longest_migration: tuple[float, int, str] = (0, 0, "")  # Duration, MiB and destination.
    held_s: float = 0  # After an early drain, until the canaries had soaked.
    pause_cause: str = ""
    failure: str = ""

    @property
    def duration_s(self) -> float:
        return sum(self.durations_s.values())


class OperationTimer:
    """Takes the entries that follow an `OperationStarted`, in constant time for each."""

    def __init__(self, start: records.OperationStarted, time: float) -> None:
        self._started_at = self._time = time
        self._is_finished = False
        self._host_count = len({node.name for node in start.plan.nodes if node.runs_guests})
        self._host_limit = start.plan.policy.max_hosts_in_maintenance
        self._durations_s: dict[TimeUse, float] = {"work": 0, "soak": 0, "pause": 0, "hold": 0}
        self._nodes: dict[tuple[str, str], _Node] = {}  # By name and role.
        self._open_nodes: dict[str, _Node] = {}
        self._lost_nodes: dict[str, _Node] = {}  # In maintenance, and without a slot.
        self._open_host_count = 0
        self._soaks: set[str | int] = set()  # Steps, and the indexes of waves.
        self._pause_cause = ""
        self._is_holding = False
        self._empty_slot_s: float | None = None  # Since the first host's start.
        self._used_empty_slot_s = 0.0  # Up to the latest host's end.

    def add_entry(self, entry: records.Entry) -> None:
        if self._is_finished:
            return
        self._advance(entry.time)
        match record := entry.record:
            case records.MaintenanceStarted():
                self._start_maintenance(record)
            case records.MigrationStarted(move) | records.MigrationFinished(move):
                if node := self._update_node(move.source):
                    _add_migration(node, record, self._time)
            case records.ActionStarted(name, action) if node := self._update_node(name):
                node.activity = _ACTION_PHASES[action]
            case records.PhaseStarted(name, phase) if node := self._update_node(name):
                # The intent of a switch is journaled before the cordon and the hooks.
                if (node.activity, phase) == ("switch", "waiting"):
                    node.activity = "preparation"
                elif phase == "switching":
                    node.activity = "switch"
            case records.ActionFinished(name) if node := self._update_node(name):
                node.activity = "gate" if node.activity in ("switch", "verify") else "wait"
            case records.MaintenanceResumed(name) if node := self._update_node(name):
                if node.start.is_early:
                    node.held_s = sum(node.durations_s.get(p, 0) for p in ("preparation", "wait"))
            case records.NodeFailed(name, blockers) if blockers and name in self._open_nodes:
                self._open_nodes[name].failure = blockers[0].detail
            case records.MaintenanceEnded(name, result) if node := self._update_node(name):
                del self._open_nodes[name]
                node.is_completed = result == "completed"
                if node.start.runs_guests:
                    self._open_host_count -= 1
                    self._used_empty_slot_s = self._empty_slot_s or 0
            case records.SlotReleased(name) if node := self._update_node(name):
                self._lost_nodes[name] = self._open_nodes.pop(name)
                self._open_host_count -= 1
            case records.SlotAcquired(name) if node := self._lost_nodes.pop(name, None):
                self._open_nodes[name], node.updated_at = node, self._time
                self._open_host_count += 1
            case records.Paused(blockers):
                self._update_open_nodes()
                self._pause_cause = f"{blockers[0].reason} {blockers[0].subject}"
            case records.Resumed():
                self._update_open_nodes()
                self._pause_cause = ""
            case records.SoakStarted(soak) | records.StepSoakStarted(soak):
                self._soaks.add(soak)
            case records.SoakFinished(soak) | records.StepSoakFinished(soak):
                self._soaks.discard(soak)
            case records.HarmFound():
                self._soaks.clear()
            case records.PolicyChanged(policy):
                self._host_limit = policy.max_hosts_in_maintenance
            case records.ReadyToFinalize():
                self._is_holding = True
            case records.FinalizeRequested() | records.StepFinished("hold"):
                self._is_holding = False
            case (
                records.OperationFinished() | records.OperationStarted() | records.JournalRestored()
            ):
                self._is_finished = True

    def summarize(self, now: float = 0) -> Timing:
        """An unfinished operation is counted up to `now`, or else up to its latest entry."""
        timer = copy.copy(self)  # Entries from before `now` may follow, so `self` stays as it is.
        timer._durations_s = dict(self._durations_s)
        timer._open_nodes = copy.deepcopy(self._open_nodes)
        timer._nodes = self._nodes | {
            (name, node.start.role): node for name, node in timer._open_nodes.items()
        }
        if not self._is_finished:
            timer._advance(now)
        timer._update_open_nodes()
        return timer._build_timing()

    def _build_timing(self) -> Timing:
        nodes = [node for node in self._nodes.values() if node.durations_s]
        phases = list(self._summarize_phases(nodes))
        medians_s: dict[tuple[str, str], float] = {
            (item.role, item.phase): item.p50_s for item in phases
        }
        hosts = [node for node in nodes if node.start.runs_guests]
        median_mib = _get_quantile(sorted(host.migrated_mib for host in hosts) or [0], 0.5)

        def describe_nodes(selected: Iterable[_Node]) -> list[NodeTiming]:
            return [self._describe_node(node, medians_s, median_mib) for node in selected]

        done_times = [host.updated_at - self._started_at for host in hosts if host.is_completed]
        return Timing(
            duration_s=self._time - self._started_at,
            durations_s=dict(self._durations_s),
            phases=phases,
            slot_time_ratios=self._compute_slot_time_ratios(hosts),
            hosts_done_s=max(done_times, default=None),
            slowest_nodes=describe_nodes(
                heapq.nlargest(_LISTED_NODE_COUNT, hosts or nodes, lambda node: node.duration_s)
            ),
            last_nodes=describe_nodes(
                heapq.nlargest(_LISTED_NODE_COUNT, hosts or nodes, lambda node: node.updated_at)
            ),
        )

    def list_measurements(self) -> tuple[Measurement, ...]:
        return tuple(_measure_node(node) for node in self._nodes.values() if node.is_completed)

    def _advance(self, time: float) -> None:
        """The clock of a new leader may be behind, and no duration is negative."""
        elapsed_s, self._time = max(time - self._time, 0), max(time, self._time)
        use: TimeUse = "work"
        if self._pause_cause:
            use = "pause"
        elif not self._open_nodes and (self._is_holding or self._soaks):
            use = "hold" if self._is_holding else "soak"
        self._durations_s[use] += elapsed_s
        if self._empty_slot_s is not None:
            slot_count = min(self._host_limit, self._host_count)
            self._empty_slot_s += elapsed_s * max(slot_count - self._open_host_count, 0)

    def _start_maintenance(self, start: records.MaintenanceStarted) -> None:
        node = self._nodes.setdefault((start.node, start.role), _Node(start, self._time, 0))
        node.updated_at, node.activity, node.is_completed = self._time, "preparation", False
        node.attempt_count += 1
        node.open_migrations.clear()
        self._open_nodes[start.node] = node
        if start.runs_guests:
            self._open_host_count += 1
            self._empty_slot_s = self._empty_slot_s or 0

    def _update_node(self, name: str) -> _Node | None:
        """Add the time since the node's previous entry to its phase, if it is in maintenance."""
        if (node := self._open_nodes.get(name)) is None:
            return None
        phase: Phase = "migration" if node.open_migrations else node.activity
        if self._pause_cause and phase in ("preparation", "wait", "gate"):
            phase, node.pause_cause = "pause", self._pause_cause
        if self._time > node.updated_at:
            node.durations_s[phase] = node.durations_s.get(phase, 0) + self._time - node.updated_at
            node.end_times[phase] = node.updated_at = self._time
        return node

    def _update_open_nodes(self) -> None:
        for name in self._open_nodes:
            self._update_node(name)

    def _summarize_phases(self, nodes: Sequence[_Node]) -> Iterator[PhaseTiming]:
        nodes_by_role = collections.defaultdict(list)
        for node in nodes:
            if node.is_completed:
                nodes_by_role[node.start.role].append(node)
        for role, completed in nodes_by_role.items():
            for phase in _SLOT_USES:
                spans = [
                    (node.end_times[phase], node.durations_s[phase])
                    for node in completed
                    if phase in node.durations_s
                ]
                if spans:
                    yield self._summarize_phase(role, phase, spans)
            spans = [(node.updated_at, node.duration_s) for node in completed]
            yield self._summarize_phase(role, "maintenance", spans)

    def _summarize_phase(
        self, role: str, phase: Phase | Literal["maintenance"], spans: list[tuple[float, float]]
    ) -> PhaseTiming:
        """Each span is an end time and a duration."""
        end_times = sorted(end_time - self._started_at for end_time, _ in spans)
        durations_s = sorted(duration_s for _, duration_s in spans)
        return PhaseTiming(
            role,
            phase,
            len(spans),
            *(_get_quantile(end_times, ratio) for ratio in (0.5, 0.9, 1)),
            *(_get_quantile(durations_s, ratio) for ratio in (0.5, 0.99, 1)),
        )

    def _compute_slot_time_ratios(self, hosts: Sequence[_Node]) -> dict[SlotUse, float] | None:
        times_s = dict.fromkeys(("copying", "rebooting", "switching", "waiting"), 0.0)
        for host in hosts:
            for phase, duration_s in host.durations_s.items():
                times_s[_SLOT_USES[phase]] += duration_s
        empty_s = (self._empty_slot_s or 0) if self._open_host_count else self._used_empty_slot_s
        if not (total_s := sum(times_s.values()) + empty_s):
            return None
        ratios = {use: times_s[use] / total_s for use in _SLOT_USES.values()}
        return ratios | {"empty": empty_s / total_s}

    def _describe_node(
        self, node: _Node, medians_s: dict[tuple[str, str], float], median_mib: float
    ) -> NodeTiming:
        def get_median_s(phase: Phase) -> float:  # Most nodes have no pause, so none is typical.
            return 0 if phase == "pause" else medians_s.get((node.start.role, phase), 0)

        phase = max(node.durations_s, key=lambda item: node.durations_s[item] - get_median_s(item))
        return NodeTiming(
            node=node.start.node,
            started_s=node.started_at - self._started_at,
            duration_s=node.duration_s,
            is_completed=node.is_completed,
            slow_phase=phase,
            slow_phase_s=node.durations_s[phase],
            median_phase_s=get_median_s(phase),
            cause="; ".join(_list_causes(node, phase, get_median_s(phase), median_mib)),
        )


def _measure_node(node: _Node) -> Measurement:
    start, migration_s = node.start, node.durations_s.get("migration", 0)
    fixed_s = node.duration_s - node.held_s - migration_s - node.durations_s.get("pause", 0)
    return Measurement(
        start.node,
        start.role,
        start.strategy,
        fixed_s,
        migration_s,
        node.copied_mib,
        node.migration_count,
    )


def _add_migration(
    node: _Node, record: records.MigrationStarted | records.MigrationFinished, time: float
) -> None:
    if isinstance(record, records.MigrationStarted):
        node.open_migrations[record.move.migration_id] = time, record.memory_mib
    elif start := node.open_migrations.pop(record.move.migration_id, None):
        started_at, memory_mib = start
        node.longest_migration = max(
            node.longest_migration, (time - started_at, memory_mib, record.move.destination)
        )
        if record.state == "completed":
            node.migrated_mib += memory_mib
            node.copied_mib += record.copied_mib or memory_mib
            node.migration_count += 1
        else:
            node.aborted_count, node.abort_detail = node.aborted_count + 1, record.detail
    if node.activity == "preparation":
        node.activity = "wait"


def _list_causes(node: _Node, phase: Phase, median_s: float, median_mib: float) -> Iterator[str]:
    if node.attempt_count > 1:
        yield f"{node.attempt_count} attempts"
    if node.failure:
        yield f"failed: {node.failure}"
    if node.aborted_count:
        yield f"aborted migrations: {node.aborted_count}, the latest with: {node.abort_detail}"
    if median_s and node.durations_s[phase] < 1.25 * median_s:
        yield "no phase exceeds its median by 25%"
    elif phase == "pause":
        yield f"paused for {node.pause_cause}"
    elif phase == "migration":
        duration_s, memory_mib, destination = node.longest_migration
        yield f"moved {node.migrated_mib:,} MiB, against a median of {median_mib:,.0f}"
        if duration_s:
            yield f"longest migration: {duration_s:.1f} s for {memory_mib:,} MiB to {destination}"
    elif node.held_s and phase in ("preparation", "wait"):
        yield "was drained early, and waited for the canaries' soak"
    elif phase == "wait":
        yield "waited with no migration or action"
    elif phase == "preparation":
        yield "slow cordon, reservation or before_host hook"
    elif phase == "gate":
        yield "slow checks, after_host hook or uncordon"
    else:
        yield f"slow {phase} on the node"


def _get_quantile(ordered: Sequence[float], ratio: float) -> float:
    """Return the smallest value that at least `ratio` of the values do not exceed."""
    return ordered[math.ceil(ratio * len(ordered) - 1e-9) - 1]
