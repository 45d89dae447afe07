"""Derives switches and migrations from the process table, and intervals from the journal."""

import dataclasses
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from hitless.orchestrator.driver import Move
from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import Direction
from hitless.protocol.installation import is_hitless_release
from hitless_lab.checker.history import Fault, History, Process, Run, SchemaSample, StatusSample
from hitless_lab.checker.limits import MAX_HANDOFF_PAUSE_S, PROCESS_TIME_TOLERANCE_S
from hitless_lab.soak_time import measure_soak_s

RESTART_TIMEOUT_S = 10  # From a fault's end until the node agent has replaced what it killed.
STOPPING_ACTIONS = ("sigkill", "sigstop", "power_loss")
ORDERLY_ACTIONS = ("reboot", "restart_with_release")  # On a host, guests must not notice these.
PARTITIONS = ("partition_control_network", "partition_network")
REBOOT_ACTIONS = ("fail_reboot", "extend_reboot")
# The services of an added host exit if their release is too old to register.
_PROCESS_ENDING_ACTIONS = (*STOPPING_ACTIONS, *ORDERLY_ACTIONS, "fill_disk", "add_host")
_POWER_OFF_DELAY_S = 1.0  # From the fault's start.


class Interval(NamedTuple):
    start: float
    end: float

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end

    def contains(self, time: float) -> bool:
        return self.start <= time <= self.end

    def widen(self, margin_s: float) -> "Interval":
        return Interval(self.start - margin_s, self.end + margin_s)


def overlaps_any(windows: Iterable[Interval], start: float, end: float) -> bool:
    return any(window.overlaps(start, end) for window in windows)


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for item in sorted(intervals):
        if merged and item.start <= merged[-1].end:
            merged[-1] = Interval(merged[-1].start, max(merged[-1].end, item.end))
        else:
            merged.append(item)
    return merged


def get_lifetime(process: Process) -> Interval:
    return Interval(process.started, math.inf if process.exited is None else process.exited)


def get_fault_end(fault: Fault) -> float:
    return math.inf if fault.ended is None else fault.ended


def get_fault_window(fault: Fault, recovery_s: float, max_duration_s: float = math.inf) -> Interval:
    """Starts early enough for a probe that was in flight when the fault hit."""
    end = min(get_fault_end(fault), fault.started + max_duration_s)
    return Interval(fault.started - MAX_HANDOFF_PAUSE_S, end + recovery_s)


def list_status_periods(
    statuses: list[StatusSample],
) -> Iterator[tuple[Interval, StatusSample, StatusSample]]:
    for before, after in itertools.pairwise(statuses):
        yield Interval(before.time, after.time), before, after


@dataclasses.dataclass
class Maintenance:
    node: str
    role: str
    start: float
    end: float
    switches: list[Interval] = dataclasses.field(default_factory=list)  # The calls to the node.
    failure_times: list[float] = dataclasses.field(default_factory=list)  # One for each attempt.
    last_action_started: float = 0
    follows_harm: bool = False  # A soak has named the node, which has not been restored since.
    slot_releases: list[Interval] = dataclasses.field(default_factory=list)  # The host was lost.

    def list_slot_intervals(self) -> list[Interval]:
        times = [self.start, *itertools.chain.from_iterable(self.slot_releases), self.end]
        pairs = zip(times[::2], times[1::2], strict=True)
        return [Interval(start, min(end, self.end)) for start, end in pairs if start < self.end]

    def add_failure(self, time: float) -> None:
        if not self.failure_times or self.failure_times[-1] < self.last_action_started:
            self.failure_times.append(time)

    @property
    def interval(self) -> Interval:
        return Interval(self.start, self.end)


@dataclasses.dataclass
class PausePeriod:
    start: float
    end: float
    blockers: dict[tuple[str, str], float]  # When each reason and subject was first reported.
    needs_resume: bool = False


@dataclasses.dataclass
class OperationPeriod:
    direction: Direction
    release: int | str  # That it moves to.
    start: float
    end: float
    finished: bool = False


class Succession(NamedTuple):
    """`successor` took over from `predecessor`: a switch, a restart or a migration."""

    predecessor: Process
    successor: Process

    @property
    def time(self) -> float:
        return max(get_lifetime(self.predecessor).end, self.successor.started)

    @property
    def overlap(self) -> Interval:
        return Interval(self.successor.started, get_lifetime(self.predecessor).end)


class Timeline:
    def __init__(self, history: History, run: Run) -> None:
        self.history = history
        self.run = run
        self.baseline_end = history.requests[0].time if history.requests else math.inf
        self.tolerance_s = PROCESS_TIME_TOLERANCE_S + max(history.watcher_delays_s, default=0)
        self.guests = {guest.guest_id: guest for guest in history.guests}
        self.evidence = {item.guest_id: item for item in history.evidence}
        self.maintenances: dict[str, list[Maintenance]] = defaultdict(list)
        self.pauses: list[PausePeriod] = []
        self.operations: list[OperationPeriod] = []
        self.soak_s = 0.0
        self._removals: dict[str, float] = {}  # When each "NODE" or "NODE/COMPONENT" was removed.
        self.open_moves: dict[str, Move] = {}  # By guest, at the end of the run.
        self.entries = list(_correct_clock_skew(history))
        self._read_journal()
        periods: list[PausePeriod | OperationPeriod] = [*self.pauses, *self.operations]
        for period in periods:
            if period.end == run.finished:  # It is still open.
                period.end = max(min(period.end, run.load_stopped), period.start)
        self.power_offs: dict[str, list[float]] = defaultdict(list)
        for event in history.power_events:
            if event.event != "boot":
                self.power_offs[event.node].append(event.time)
        self.guest_processes: dict[str, list[Process]] = defaultdict(list)
        self.host_processes: dict[str, list[Process]] = defaultdict(list)  # Of guests.
        services: dict[tuple[str, str], list[Process]] = defaultdict(list)
        self.probe_processes: list[Process] = []
        # Canaries stay observed in a pause that needs a resume.
        self.may_end_with_probes = run.final_state == "paused" and any(
            pause.needs_resume for pause in self.pauses[-1:]
        )
        probe_ids = set(history.probe_guest_ids) - self.guests.keys()
        for process in sorted(history.processes, key=lambda process: process.started):
            if process.guest_id in probe_ids:
                self.probe_processes.append(process)
            elif process.guest_id:
                if not self._is_stranded_copy(process):
                    self.guest_processes[process.guest_id].append(process)
                self.host_processes[process.node].append(process)
            else:
                services[process.node, process.component].append(process)
        # For each service and guest, the processes that served in turn; idle ones are left out.
        self.service_chains = {key: self._chain_service(items) for key, items in services.items()}
        self.guest_chains = {
            key: _chain_guest(items) for key, items in self.guest_processes.items()
        }
        self.migrations = [
            item
            for guest_id, chain in self.guest_chains.items()
            for item in map(Succession, chain, chain[1:])
            if item.predecessor.node != item.successor.node
            and (guest_id not in self.evidence or item.time < self.evidence[guest_id].stopped_at)
        ]

    def _is_stranded_copy(self, process: Process) -> bool:
        """Whether it waits for a source that has lost power for good, and has never answered."""
        move, evidence = self.open_moves.get(process.guest_id), self.evidence.get(process.guest_id)
        if not (move and evidence and process.node == move.destination and process.exited is None):
            return False
        return any(
            (fault.action, fault.ended) == ("power_loss", None)
            and move.source in fault.nodes
            and all(item.time < fault.started + _POWER_OFF_DELAY_S for item in evidence.statuses)
            for fault in self.history.faults
        )

    def format_time(self, time: float) -> str:
        return f"{time - self.run.started:.2f} s"

    def get_removal_time(self, node: str, component: str) -> float:
        """Return when an operator removed that member or its node, or infinity."""
        return min(self._removals.get(name, math.inf) for name in (node, f"{node}/{component}"))

    def list_lost_nodes(self) -> set[str]:
        """Return the nodes that a fault keeps down or cut off until the end of the run."""
        actions = (*STOPPING_ACTIONS, *PARTITIONS, "fail_reboot")
        faults = (item for item in self.history.faults if item.action in actions)
        return {node for item in faults if item.ended is None for node in item.nodes}

    def get_final_schema_sample(self) -> SchemaSample | None:
        """Return None if the database did not answer after the load had stopped."""
        samples, end = self.history.schema_samples, min(self.run.load_stopped, self.run.finished)
        return samples[-1] if samples and samples[-1].last_seen >= end else None

    def list_service_successions(self) -> Iterator[Succession]:
        for chain in self.service_chains.values():
            yield from map(Succession, chain, chain[1:])

    def list_maintenances(self, role: str) -> list[Maintenance]:
        return [item for items in self.maintenances.values() for item in items if item.role == role]

    def get_migration_intervals(self, guest_id: str) -> list[Interval]:
        """Return when two processes existed for the guest. Includes aborted migrations."""
        processes = self.guest_processes.get(guest_id, [])
        return [
            Interval(later.started, min(get_lifetime(earlier).end, get_lifetime(later).end))
            for index, later in enumerate(processes)
            for earlier in processes[:index]
            if earlier.node != later.node and get_lifetime(earlier).contains(later.started)
        ]

    def find_process_fault(self, node: str, component: str, time: float) -> Fault | None:
        """Return a fault that explains why that service was replaced or absent at `time`."""
        for fault in self.history.faults:
            target = "hypervisor" if fault.component == "successor" else fault.component
            target = "" if fault.action == "restart_with_release" else target
            if (
                node in fault.nodes
                and fault.action in _PROCESS_ENDING_ACTIONS
                and target in ("", "node_agent", component)
                and fault.started <= time <= get_fault_end(fault) + RESTART_TIMEOUT_S
            ):
                return fault
        return None

    def _chain_service(self, processes: list[Process]) -> list[Process]:
        chain = [processes[0]]
        while (exited := chain[-1].exited) is not None:
            offs = self.power_offs[chain[-1].node]
            powered_off = max((t for t in offs if t <= exited + self.tolerance_s), default=0)
            candidates = [
                item
                for item in processes
                if get_lifetime(item).end > exited and item.started >= powered_off
            ]
            fault = self.find_process_fault(chain[-1].node, chain[-1].component, exited)
            maintenances = self.maintenances.get(chain[-1].node, [])
            if fault or not any(
                item.interval.widen(self.tolerance_s).contains(exited) for item in maintenances
            ):
                # A killed process is restarted, although an idle successor may be waiting.
                healed = max(exited, (fault.ended or 0) if fault else 0)
                deadlines = [healed + (RESTART_TIMEOUT_S if fault else 2)]
                if fault and fault.component == "node_agent":
                    # That ends no service. One that exits in a successful switch is replaced in it.
                    deadlines += [
                        item.end
                        for item in maintenances
                        if item.switches
                        and item.interval.contains(exited)
                        and not item.failure_times
                    ]
                restart = Interval(exited, min(deadlines))
                candidates.sort(
                    key=lambda item: (
                        not (
                            item.release == chain[-1].release
                            and restart.widen(self.tolerance_s).contains(item.started)
                        )
                    )
                )
            if not candidates:
                break
            chain.append(candidates[0])
        return chain

    def _read_journal(self) -> None:
        end, entries = self.run.finished, self.entries
        self.soak_s = measure_soak_s(entries, end)
        harmed_nodes, removed_names = set[str](), set[str]()
        for entry in entries:
            match entry.record:
                case records.HarmFound(nodes=nodes):
                    harmed_nodes.update(nodes)
                case records.MaintenanceEnded(node=node, result="restored"):
                    harmed_nodes.discard(node)
                case records.Resumed():
                    harmed_nodes.clear()
                case records.MaintenanceStarted(node=node, role=role):
                    if not self.maintenances[node] or self.maintenances[node][-1].end < end:
                        maintenance = Maintenance(node, role, entry.time, end)
                        maintenance.follows_harm = node in harmed_nodes
                        self.maintenances[node].append(maintenance)
                case records.MigrationStarted(move=move):
                    self.open_moves[move.guest_id] = move
                case records.MigrationFinished(move=move):
                    self.open_moves.pop(move.guest_id, None)
                case records.ManualCommand(
                    command="host remove requested" | "host remove" | "member remove" as command,
                    subject=subject,
                ):
                    self._removals.setdefault(subject, entry.time)
                    if command != "host remove requested":
                        removed_names.add(subject)
                case records.ManualCommand(command="host remove refused", subject=subject):
                    if subject not in removed_names:
                        self._removals.pop(subject, None)
            self._read_node_record(entry)
            self._read_state_record(entry)

    def _read_node_record(self, entry: records.Entry) -> None:
        if not (maintenances := self.maintenances.get(getattr(entry.record, "node", ""))):
            return
        current, switches = maintenances[-1], maintenances[-1].switches
        match entry.record:
            case records.ActionStarted(action=action):
                current.last_action_started = entry.time
                if action in ("switch", "restore"):
                    switches.append(Interval(entry.time, current.end))
            case records.ActionFinished(action=action, state=state):
                if state != "succeeded":
                    current.add_failure(entry.time)
                if action in ("switch", "restore") and switches:
                    switches[-1] = Interval(switches[-1].start, entry.time)
            case records.SlotReleased():
                current.slot_releases.append(Interval(entry.time, current.end))
            case records.SlotAcquired():
                current.slot_releases[-1] = Interval(current.slot_releases[-1].start, entry.time)
            case records.NodeFailed():
                current.add_failure(entry.time)
            case records.MaintenanceEnded():
                current.end = entry.time
                switches[:] = [Interval(start, min(end, entry.time)) for start, end in switches]

    def _read_state_record(self, entry: records.Entry) -> None:
        record, end = entry.record, self.run.finished
        pause = self.pauses[-1] if self.pauses and self.pauses[-1].end == end else None
        if isinstance(record, records.Paused):
            if pause is None:
                self.pauses.append(pause := PausePeriod(entry.time, end, {}))
            pause.needs_resume |= record.needs_resume
            for blocker in record.blockers:
                pause.blockers.setdefault((blocker.reason, blocker.subject), entry.time)
        elif pause and isinstance(record, records.Resumed | records.OperationStarted):
            pause.end = entry.time
        if isinstance(record, records.OperationStarted):
            if self.operations:
                self.operations[-1].end = min(self.operations[-1].end, entry.time)
            previous_start = self.operations[-1].start if self.operations else 0
            # The operator's clock starts with the command, before the plan is made.
            requests = [
                r.time for r in self.history.requests if previous_start < r.time < entry.time
            ]
            plan, start = record.plan, max(requests, default=entry.time)
            release = self.run.scenario.upgrade.get_release(plan.target_release)
            self.operations.append(OperationPeriod(plan.direction, release, start, end))
        elif self.operations and isinstance(
            record, records.ReadyToFinalize | records.OperationFinished
        ):
            self.operations[-1].end, self.operations[-1].finished = entry.time, True


def _correct_clock_skew(history: History) -> Iterator[records.Entry]:
    """Remove the whole seconds by which a fault shifted the leader's clock."""
    receipts = dict(history.journal_receipts)
    skews = [
        Interval(f.started, get_fault_end(f) + 1)
        for f in history.faults
        if f.action == "skew_clock"
    ]
    for entry in _exclude_self_upgrades(history.journal):
        received = receipts.get(entry.sequence, entry.time)
        shift_s = round(entry.time - received)
        if shift_s > 0 or any(item.contains(received) for item in skews):
            entry = replace(entry, time=entry.time - shift_s)
        yield entry


def _chain_guest(processes: list[Process]) -> list[Process]:
    chain = [processes[0]]
    while (exited := chain[-1].exited) is not None and (
        successor := next((item for item in processes if get_lifetime(item).end > exited), None)
    ):
        chain.append(successor)
    return chain


def _exclude_self_upgrades(entries: list[records.Entry]) -> Iterator[records.Entry]:
    """An upgrade of hitless itself changes no service, so it excuses nothing in the cloud."""
    is_excluded = False
    for entry in entries:
        if isinstance(entry.record, records.OperationStarted):
            is_excluded = is_hitless_release(entry.record.plan.target_release)
        if not is_excluded:
            yield entry
        if isinstance(entry.record, records.OperationFinished):
            is_excluded = False
