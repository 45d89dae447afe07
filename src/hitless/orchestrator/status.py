"""What the orchestrator reports to operators."""

from typing import Literal

import msgspec

from hitless.orchestrator.driver import CloudVersion, PauseReason
from hitless.orchestrator.plan import Direction, Strategy
from hitless.orchestrator.policy import Policy

State = Literal[
    "idle", "running", "paused", "ready_to_finalize", "finalized", "rolling_back", "rolled_back"
]
HostState = Literal["idle", "pending", "in_maintenance", "completed", "deferred"]


class BlockerStatus(msgspec.Struct, frozen=True):
    reason: PauseReason
    subject: str
    detail: str
    remedy: str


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


class Status(msgspec.Struct, frozen=True):
    state: State
    sequence: int  # Of the last committed journal entry.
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
    format_version: Literal[1] = 1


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


class ReleaseStatus(msgspec.Struct, frozen=True):
    release: str
    digest: str
    upgrades_from: tuple[str, ...]
    reboot_nodes: tuple[str, ...]
