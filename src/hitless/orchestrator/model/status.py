"""What the orchestrator reports to operators."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from hitless.orchestrator.driver import Blocker, CloudVersion, PauseReason
from hitless.orchestrator.model.analysis import Comparison
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.plan import Direction, Strategy
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.waits import WaitReason

State = Literal[
    "idle", "running", "paused", "ready_to_finalize", "finalized", "rolling_back", "rolled_back"
]
HostState = Literal["idle", "pending", "in_maintenance", "completed", "deferred"]


REMEDIES: dict[PauseReason, str] = {
    "member_unreachable": "Restore the process or its network, or run `hitless host remove NODE`"
    " for a node that will not return. Only for a node that runs guests, `hitless host defer HOST`"
    " lets the others go on, and `hitless set --max-deferred-hosts N` does so unattended.",
    "member_version_mismatch": "A lost host is readmitted when it returns; if it will not, run"
    " `hitless host remove HOST`. Run `hitless host defer --undo HOST` for a host that you have"
    " deferred; otherwise `hitless node switch NODE --to RELEASE`, or remove the member.",
    "insufficient_capacity": "Add a host to the pool, free memory in it, or run"
    " `hitless host uncordon HOST` for a host that `hitless host list` shows as cordoned. To switch"
    " a host without its drain, run `hitless host postpone-reboot HOST`.",
    "migration_not_converging": "Wait until the guest writes less, or allow throttling for its"
    " pool with `hitless resume --throttle POOL=0.4`, or run `hitless host postpone-reboot HOST`.",
    "guest_not_migratable": "Run `hitless host postpone-reboot HOST` to switch its host in place,"
    " or `hitless resume --unmigratable-guests postpone-reboot` for all such hosts; or have the"
    " guest unpinned, allowed a handoff, or deleted.",
    "step_failed": "Fix the cause (`hitless node logs NODE` has more), then run `hitless resume`.",
    "schema_lock_timeout": "End the transaction that holds the lock, for example with"
    " `SELECT pg_terminate_backend(PID)`.",
    "api_unhealthy": "Restore the API and its database.",
    "guest_probe_failed": "Check the guests, then run `hitless resume`.",
    "window_closing": "Run `hitless resume --window DURATION` in the next window.",
    "signal_failed": "Correct the cause. If the signal failed in a soak, run `hitless resume`.",
    "host_waiting": "Restore the unavailable members that the detail names, or run `hitless set`"
    " with `--hosts all` or other budgets, or `hitless host rollback --undo HOST`.",
    "reboots_postponed": "Run `hitless resume --allow-reboots`, with the limits and the window for"
    " the drains.",
    "operator_hold": "Run `hitless resume`.",
    "precondition_failed": "Correct what the detail names. If it is a certificate, its renewal"
    " needs no restart.",
    "journal_restored": "Run `hitless resume` to finish the operation. It needs the bundles of both"
    " releases.",
}
# For the blockers of a command or a job, which `resume` does not end.
_UNPAUSED_REMEDIES: dict[PauseReason, str] = {
    "step_failed": "Fix the cause (`hitless node logs NODE` has more), then try again.",
    "guest_probe_failed": "Check the guests, then try again.",
    "signal_failed": "Correct the cause, then try again.",
    "journal_restored": "Correct what the detail names. The leader then recovers by itself.",
    "insufficient_capacity": "Add a host to the pool, free memory in it, or run"
    " `hitless host uncordon HOST` for a host that `hitless host list` shows as cordoned.",
    "migration_not_converging": "Try again when the guest writes less.",
    "guest_not_migratable": "Have the guest unpinned, allowed a handoff, or deleted.",
}
_ROLLBACK_REMEDIES = dict.fromkeys(
    ("signal_failed", "step_failed", "api_unhealthy", "guest_probe_failed"),
    " If the release is at fault, run `hitless rollback`.",
) | {"journal_restored": " To undo the upgrade, run `hitless rollback`."}


class BlockerStatus(msgspec.Struct, frozen=True):
    reason: PauseReason
    subject: str
    detail: str
    remedy: str


def describe_blockers(
    blockers: Iterable[Blocker],
    *,
    can_roll_back: bool = False,
    is_pause: bool = True,
    resume_command: str = "resume",
    is_scheduled: bool = False,
) -> tuple[BlockerStatus, ...]:
    """`resume_command` stands for a plain `resume`, which the present state may refuse."""

    def get_remedy(reason: PauseReason) -> str:
        if not is_pause:
            return _UNPAUSED_REMEDIES.get(reason, REMEDIES[reason])
        remedy = REMEDIES[reason] + (_ROLLBACK_REMEDIES.get(reason, "") if can_roll_back else "")
        if resume_command == "rollback":  # Until it starts, a postponement concerns the upgrade.
            remedy = remedy.replace("postpone-reboot HOST`", "postpone-reboot HOST` in that pause")
        if reason == "window_closing" and is_scheduled:
            return "Wait for the next window, or open one with `hitless resume --window DURATION`."
        if reason == "window_closing":
            return remedy
        return remedy.replace("`hitless resume", f"`hitless {resume_command}")

    return tuple(
        BlockerStatus(item.reason, item.subject, item.detail, get_remedy(item.reason))
        for item in blockers
    )


class StepStatus(msgspec.Struct, frozen=True):
    name: str
    state: Literal["pending", "running", "finished"]
    completed_count: int = 0
    total_count: int = 0
    duration_s: float | None = None


class MaintenanceStatus(msgspec.Struct, frozen=True):
    node: str
    role: str
    strategy: Strategy
    activity: str
    started_at: float


class DeferralStatus(msgspec.Struct, frozen=True):
    host: str
    progress: Literal["unchanged", "in_maintenance", "completed"]  # As last confirmed.
    lost_at: float | None  # None if an operator has deferred it, who also has to undo that.
    detail: str


class RetryStatus(msgspec.Struct, frozen=True):
    host: str
    failure_count: int
    detail: str  # Of the latest failure.
    is_noisy: bool  # It loses packets on the previous release too.


class WaitStatus(msgspec.Struct, frozen=True):
    node: str
    reason: WaitReason
    detail: str
    until: float | None  # None if no time ends it.


class Status(msgspec.Struct, frozen=True):
    state: State
    sequence: int  # Of the last journal entry.
    epoch: int
    time: float
    version: CloudVersion | None = None  # As last observed.
    blockers: tuple[BlockerStatus, ...] = ()
    needs_resume: bool = False
    next_command: str = ""
    can_roll_back: bool = False
    operation_id: int = 0
    direction: Direction | None = None
    source_release: str = ""
    target_release: str = ""
    policy: Policy | None = None
    steps: tuple[StepStatus, ...] = ()
    host_count: int = 0
    completed_host_count: int = 0
    in_maintenance: tuple[MaintenanceStatus, ...] = ()
    upcoming_nodes: tuple[str, ...] = ()
    deferred_hosts: tuple[str, ...] = ()
    wave_index: int = 0
    wave_count: int = 0
    soak_end: float | None = None
    running_migration_count: int = 0
    migrated_mib: float = 0
    started_at: float | None = None
    finished_at: float | None = None
    expected_finish: float | None = None
    window_end: float | None = None
    paused_s: float = 0
    soak_s: float = 0
    next_window: Interval | None = None  # Of the policy's schedule.
    pending_reboots: tuple[str, ...] = ()  # Nodes that were switched without their reboot.
    format_version: Literal[1] = 1
    soaks: dict[str, float] = {}  # The earliest end of each running soak, by step or wave.
    comparisons: tuple[Comparison, ...] = ()  # The tests with the most evidence of harm.
    comparison_count: int = 0
    ramp_end: float | None = None  # After the canaries: the earliest start of the last host.
    replaced_releases: tuple[str, ...] = ()  # Earlier targets of the upgrade, oldest first.
    deferrals: tuple[DeferralStatus, ...] = ()  # One for each of `deferred_hosts`.
    deferral_limit: int = 0  # The failure budget, in hosts.
    retries: tuple[RetryStatus, ...] = ()  # The hosts that have failed, and are changed again.
    copy_ahead_hosts: tuple[str, ...] = ()  # They wait, and their guests are being copied.
    ticket: str = ""
    comment: str = ""
    waits: tuple[WaitStatus, ...] = ()  # The nodes that may not start now.
    is_finalize_pending: bool = False  # The upgrade will end its rollback without another prompt.

    @property
    def awaits_window(self) -> bool:
        """Whether it is paused only until its next window."""
        is_closed = all(item.reason == "window_closing" for item in self.blockers)
        return self.state == "paused" and is_closed and not self.needs_resume


class HostStatus(msgspec.Struct, frozen=True):
    name: str
    rack: str
    pool: str
    state: HostState
    releases: tuple[str, ...]  # Of its registered members.
    reachable: bool
    cordons: tuple[str, ...]
    guest_count: int
    memory_mib: int
    claimed_mib: int
    pending_reboot: str = ""  # The release whose reboot is outstanding.
    labels: dict[str, str] = {}


class ReleaseStatus(msgspec.Struct, frozen=True):
    release: str
    digest: str
    upgrades_from: tuple[str, ...]
    reboot_nodes: tuple[str, ...]
    file: str = ""  # In the leader's bundle_directory. Empty if only the journal's database has it.
    error: str = ""  # Why the file is unusable. An unreadable one has no release and no digest.
    is_uploaded: bool = False
