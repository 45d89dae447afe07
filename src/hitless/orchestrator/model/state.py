"""The state that the journal describes. `replay` advances it."""

import dataclasses
import heapq
from collections.abc import Iterable
from typing import Literal

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blackouts import find_next_blackout
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.plan import Plan, Strategy
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.recovery_state import RecoveryState
from hitless.orchestrator.model.soak_state import SoakState
from hitless.orchestrator.model.status import State
from hitless.orchestrator.model.targets import TARGET_RULES, TargetRules

Platform = records.Platform


class JournalError(Exception):
    """An entry does not fit the entries before it."""


LONGEST_REBOOT_COUNT = 3  # The shortest of them ignores two late hosts.


@dataclasses.dataclass
class Maintenance:
    start: records.MaintenanceStarted | records.JobStarted
    operation_id: int
    started_at: float
    baseline: bytes
    phase: records.Phase | None = None
    pending: records.ActionStarted | None = None
    pending_since: float = 0
    succeeded: set[tuple[records.NodeAction, str]] = dataclasses.field(default_factory=set)
    has_actions: bool = False
    failure: tuple[Blocker, ...] = ()
    harm: tuple[Blocker, ...] = ()  # It only restores the node, because of these.
    unaccepted: records.BaselineRecorded | None = None  # Of a failure that awaits a resume.
    was_halted: bool = False  # A pause has delayed it, so it may no longer fit the window.
    losses: tuple[Blocker, ...] = ()  # Of its latest LossFound.
    is_removed: bool = False  # By `host remove`, since it started.
    is_reversed: bool = False  # It reverts the work of another operation or maintenance.
    # A replaced upgrade left it. It holds its slot, and is admitted again in plan order.
    is_suspended: bool = False
    is_early: bool = False  # It may drain its host, and then waits for the canaries' soak.
    is_retried: bool = False  # Its `failure` pauses nothing.
    is_withdrawn: bool = False  # See NodeWithdrawn.
    guest_ids: tuple[str, ...] | None = None  # See GuestsListed.
    is_announced: bool = False  # Its start has a notice, and its end has none yet.
    has_slot: bool = True  # False from SlotReleased to SlotAcquired.

    @property
    def job(self) -> records.JobStarted | None:
        return self.start if isinstance(self.start, records.JobStarted) else None

    def accept_failure(self) -> None:
        if self.unaccepted:
            self.baseline, self.unaccepted = self.unaccepted.baseline, None

    def follows_calendar(self, operation: "Operation") -> bool:
        """A job, a restore and the maintenance of a replaced operation are never delayed."""
        is_restore = self.failure or self.harm or self.operation_id != operation.operation_id
        return not is_restore and (
            operation.policy.is_scheduled or bool(operation.policy.blackouts)
        )


@dataclasses.dataclass
class HostLoss:
    time: float
    detail: str


@dataclasses.dataclass
class Retry:
    time: float  # Of the host's restore.
    blockers: tuple[Blocker, ...]
    is_accepted: bool = False  # The operator has resumed since.


@dataclasses.dataclass
class Operation:
    operation_id: int
    plan: Plan
    policy: Policy
    window_end: float
    started_at: float
    finished_at: float | None = None
    result: Literal["finalized", "rolled_back"] | None = None
    started_steps: dict[str, float] = dataclasses.field(default_factory=dict)
    finished_steps: dict[str, float] = dataclasses.field(default_factory=dict)
    completed_parts: set[tuple[str, str]] = dataclasses.field(default_factory=set)  # Node, part.
    completed_hosts: set[str] = dataclasses.field(default_factory=set)
    baselines: dict[str, bytes] = dataclasses.field(default_factory=dict)  # Of completed hosts.
    wave_index: int = 0
    # Postponed reboots begin after the first wave. This many have to complete before any other.
    remaining_reboot_canary_count: int = 0
    host_started_at: float = 0  # When the latest host entered maintenance.
    soak_started_at: float | None = None
    soak_s: float = 0  # During which any soak ran, up to `soak_counted_at`.
    soak_counted_at: float = 0
    soaks: SoakState = dataclasses.field(default_factory=SoakState)
    # `JournalState.completed_releases` at its start.
    initial_releases: dict[tuple[str, str], str] = dataclasses.field(default_factory=dict)
    pause: records.Paused | None = None
    is_halted: bool = False  # The pause has had a cause other than the window, or still has.
    paused_at: float = 0
    paused_s: float = 0
    automatic_resume_count: int = 0  # Since the last progress or operator's resume.
    is_ready: bool = False
    is_finalize_requested: bool = False
    migrated_mib: float = 0
    rollback_requested_by: str | None = None  # The command has yet to replace this upgrade.
    previous_operation_id: int = 0
    ticket: str = ""
    comment: str = ""
    resume_sequence: int = 0  # Of the operator's latest resume.
    blocker_sequence: int = 0  # Of the latest entry that gave a resume more to accept.
    pause_sequence: int = 0  # Of the latest entry that began a wait for a resume, or a `pause`.
    hold_sequence: int = 0  # Of the latest ReadyToFinalize.
    has_explicit_window: bool = False  # The operator has chosen `window_end`.
    is_window_closed: bool = False  # From a pause for `window_closing` until the next window.
    is_irreversible: bool = False  # Although no recorded step has ended its rollback.
    planned_hosts: frozenset[str] = frozenset()
    # By host: how many changes of hosts in its hardware class have begun before its latest one.
    change_indexes: dict[str, int] = dataclasses.field(default_factory=dict)
    change_counts: dict[str, int] = dataclasses.field(default_factory=dict)  # By hardware class.
    loss_counts: dict[str, int] = dataclasses.field(default_factory=dict)  # By host.
    retry_counts: dict[str, int] = dataclasses.field(default_factory=dict)  # By host.
    # By host: its latest local failure, until it completes.
    retries: dict[str, Retry] = dataclasses.field(default_factory=dict)
    # By hardware class, in descending order, of the hosts that were never lost.
    longest_reboots_s: dict[str, list[float]] = dataclasses.field(default_factory=dict)
    noisy_hosts: set[str] = dataclasses.field(default_factory=set)  # See NoiseFound.
    # By host: when its notices allow its maintenance to start.
    notices: dict[str, list[Interval]] = dataclasses.field(default_factory=dict)
    # By node: why its latest maintenance was withdrawn, until its next one.
    withdrawals: dict[str, records.NodeWithdrawn] = dataclasses.field(default_factory=dict)
    guest_ids: dict[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)  # At a cordon.
    rolled_back_hosts: set[str] = dataclasses.field(default_factory=set)  # See HostsRolledBack.
    allows_restores: bool = False  # That request is later than the operator's pause.
    # The following belong to a rollback.
    is_reordered: bool = False
    # By completed host: the checks that failed before its turn.
    known_blockers: dict[str, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    accepted_blockers: set[Blocker] = dataclasses.field(default_factory=set)  # By a resume.

    @property
    def newer_release(self) -> str:
        return self.plan.source_release if self.is_rollback else self.plan.target_release

    @property
    def older_release(self) -> str:
        return self.plan.target_release if self.is_rollback else self.plan.source_release

    @property
    def is_rollback(self) -> bool:
        return self.plan.direction == "rollback"

    @property
    def rules(self) -> TargetRules:
        return TARGET_RULES[self.plan.direction]

    @property
    def is_analyzed(self) -> bool:
        return self.plan.is_analyzed(self.policy)

    @property
    def postpones_reboots(self) -> bool:
        return self.policy.postpone_reboots is True and not self.is_rollback

    @property
    def may_finalize(self) -> bool:
        return self.is_finalize_requested or self.policy.finalize

    @property
    def awaits_finalize(self) -> bool:
        return self.is_ready and not self.may_finalize

    @property
    def is_activated(self) -> bool:
        return "activate" in self.finished_steps

    @property
    def state(self) -> State:
        if self.result:
            return self.result
        if self.pause:
            return "paused"
        if self.awaits_finalize:
            return "ready_to_finalize"
        return "rolling_back" if self.is_rollback else "running"

    def find_rollback_boundary(self) -> str | None:
        """Return the step that has ended the ability to roll back, or may have, unrecorded."""
        for step in self.plan.steps:
            # The driver refuses a rollback if one of these has taken effect unrecorded.
            is_atomic = step.kind in ("activate", "commit_contract")
            passed = self.finished_steps if is_atomic else self.started_steps
            if step.ends_rollback and (step.name in passed or self.is_irreversible):
                return step.name
        return None

    def list_unfinished_contract_steps(self) -> tuple[str, ...]:
        steps = (step for step in self.plan.steps if step.kind == "contract")
        return tuple(step.subject for step in steps if step.name not in self.finished_steps)

    @property
    def has_failed_step(self) -> bool:
        return bool(self.pause and any(b.reason == "step_failed" for b in self.pause.blockers))

    @property
    def has_failed_contract(self) -> bool:
        """Whether the cloud is on the target release, and a contract step has failed."""
        return "commit_contract" in self.finished_steps and self.has_failed_step

    def needs_new_window(self, unix_s: float) -> bool:
        """Whether a resume is refused unless it names a window. The hold needs none."""
        has_ended = self.has_explicit_window and self.window_end <= unix_s
        return has_ended and not (self.awaits_finalize or self.find_next_window(unix_s))

    def find_next_window(self, unix_s: float) -> Interval | None:
        """Return the scheduled window that follows the current or the latest one."""
        return self.policy.find_window(unix_s, self.window_end)

    def find_calendar_obstacle(self, subjects: Iterable[str], unix_s: float) -> str:
        """Return why the change of a node in maintenance must not begin at `unix_s`, or ""."""
        if self.policy.is_scheduled and unix_s >= self.window_end and not self.awaits_finalize:
            return "no window is open"
        blackout = find_next_blackout(self.policy, subjects, unix_s)
        return blackout.describe() if blackout and blackout.interval.start <= unix_s else ""

    @property
    def window_margin_s(self) -> float:
        return self.plan.margin_s if self.policy.is_scheduled else 0

    @property
    def awaits_window(self) -> bool:
        return self.is_window_closed and self.policy.is_scheduled

    def set_window_end(self, window_end: float, time: float) -> None:
        self.is_window_closed &= window_end == self.window_end or window_end <= time
        self.window_end = window_end

    def count_soak_time(self, time: float) -> None:
        """Call it before a soak starts or ends. Soaks of different roles overlap."""
        if self.soak_started_at is not None or self.soaks.start_times:
            self.soak_s += time - self.soak_counted_at
        self.soak_counted_at = time

    def get_deferral_limit(self) -> int:
        return self.policy.get_deferral_limit(len(self.planned_hosts))

    def add_reboot_duration(self, host: str, duration_s: float) -> None:
        if host not in self.loss_counts:
            durations_s = self.longest_reboots_s.setdefault(self.soaks.get_class(host), [])
            durations_s[:] = heapq.nlargest(LONGEST_REBOOT_COUNT, (*durations_s, duration_s))

    def count_change(self, host: str) -> None:
        if host in self.retries:  # Retries are consecutive, and would look correlated.
            return
        hardware_class = self.soaks.get_class(host)
        self.change_indexes[host] = self.change_counts.get(hardware_class, 0)
        self.change_counts[hardware_class] = self.change_indexes[host] + 1

    def end_pause(self, time: float) -> None:
        if self.pause:
            self.paused_s += time - self.paused_at
            self.pause, self.is_window_closed, self.is_halted = None, False, False


@dataclasses.dataclass
class JournalState:
    sequence: int = 0
    operation: Operation | None = None  # The latest, finished or not.
    # The following outlive an upgrade that turns into a rollback.
    maintenances: dict[str, Maintenance] = dataclasses.field(default_factory=dict)
    migrations: dict[str, records.MigrationStarted] = dataclasses.field(default_factory=dict)
    # The waiting hosts whose guests are copied, oldest first, each with its operation's ID.
    copies_ahead: dict[str, int] = dataclasses.field(default_factory=dict)
    platforms: dict[str, Platform] = dataclasses.field(default_factory=dict)
    # By node: the releases whose install command has started and is not undone, oldest first.
    installed_releases: dict[str, list[str]] = dataclasses.field(default_factory=dict)
    # By node and part: the target of its latest completed maintenance.
    completed_releases: dict[tuple[str, str], str] = dataclasses.field(default_factory=dict)
    # For any of its targets, in the order of their first start.
    attempted_steps: dict[str, None] = dataclasses.field(default_factory=dict)
    deferred_hosts: set[str] = dataclasses.field(default_factory=set)
    # Those of `deferred_hosts` that the failure budget has deferred, and will readmit.
    lost_hosts: dict[str, HostLoss] = dataclasses.field(default_factory=dict)
    removed_nodes: set[str] = dataclasses.field(default_factory=set)  # They may have rejoined.
    # By node: the release of its latest completed job, until a plan or a maintenance outdates it.
    job_releases: dict[str, str] = dataclasses.field(default_factory=dict)
    absent_nodes: set[str] = dataclasses.field(default_factory=set)  # Removed, and not seen since.
    recently_removed_nodes: set[str] = dataclasses.field(default_factory=set)  # In this upgrade.
    # They lacked the target when the upgrade started, and are untouched or rolled back.
    unchanged_nodes: set[str] = dataclasses.field(default_factory=set)
    requested_removals: set[str] = dataclasses.field(default_factory=set)  # With no known result.
    # By command and host: the sequence of the operator's latest one, such as "host cordon".
    command_sequences: dict[tuple[str, str], int] = dataclasses.field(default_factory=dict)
    may_have_probes: bool = False  # The driver may have been asked for evidence.
    # The following outlive every operation.
    # The contract steps of the running release that have failed, and that its correction runs.
    pending_contract_steps: tuple[str, ...] = ()
    postponed_hosts: set[str] = dataclasses.field(default_factory=set)  # For the next upgrade.
    labels: dict[str, dict[str, str]] = dataclasses.field(default_factory=dict)  # By node.
    label_sequence: int = 0  # Of the latest LabelsChanged.
    source_releases: dict[str, str] = dataclasses.field(default_factory=dict)  # By target.
    replaced_releases: dict[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)
    pending_reboots: dict[str, records.RebootPending] = dataclasses.field(default_factory=dict)
    # An upgrade's reboot supersedes these, and its rollback makes them pending again.
    earlier_reboots: dict[str, records.RebootPending] = dataclasses.field(default_factory=dict)
    job_failures: dict[str, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    recovery: RecoveryState = dataclasses.field(default_factory=RecoveryState)
    cloud_release: str = ""  # That the cloud is fully on.
    bundle_digests: dict[str, str] = dataclasses.field(default_factory=dict)  # By target.
    reused_releases: set[str] = dataclasses.field(default_factory=set)  # With several digests.
    rolled_back_releases: set[str] = dataclasses.field(default_factory=set)
    # Removed nodes that a rollback could not restore: the releases and digests that they may run.
    unrestored_nodes: dict[str, set[tuple[str, str]]] = dataclasses.field(default_factory=dict)
    # The following last until the next operation starts.
    manually_switched_nodes: set[str] = dataclasses.field(default_factory=set)
    is_restored: bool = False  # Until a recovery has compared the cloud with the journal.
    discarded_operation: Operation | None = None  # That was unfinished at the restore's backup.
    has_stale_driver_state: bool = False  # Until the recovery, or the operation it adopts, ends.
    # While hitless itself is upgraded: the newest journal format that its previous version reads.
    max_format_version: int | None = None
    format_version: int = 1  # The newest of any entry.
    # The newest that the running older servers read. The server observes it; no record has it.
    standby_format_version: int | None = None

    @property
    def is_recovered(self) -> bool:
        """Whether the journal has been compared with the headers since its creation or restore."""
        return bool(self.recovery.fleet_id) and not self.is_restored

    def has_command_since_restore(self, node: str, *commands: str) -> bool:
        sequences = (self.command_sequences.get((command, node), 0) for command in commands)
        return max(sequences) > self.recovery.restore_sequence

    def get_format_limit(self) -> int | None:
        """A standby that cannot read the journal's present entries limits nothing."""
        standby = self.standby_format_version
        if standby is None or standby < self.format_version:
            return self.max_format_version
        return min(standby, self.max_format_version or standby)

    def is_format_limited(self) -> bool:
        """Whether the records of format version 4 are excluded."""
        return (self.get_format_limit() or 4) < 4

    def get_restore_strategy(self, change: records.MaintenanceStarted) -> Strategy:
        """Since the host's `change`, a job may have rebooted it, and any guest may have arrived."""
        if self.platforms.get(change.node) == "new" or change.strategy == "reboot":
            return "reboot"
        return "partial_drain" if change.runs_guests else "switch"

    def get_unfinished_operation(self) -> Operation | None:
        return self.operation if self.operation and not self.operation.result else None
