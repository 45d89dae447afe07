"""The `[[faults]]`, `[reboot_faults]` and `[random_faults]` tables of a scenario."""

from typing import Annotated, Literal

from msgspec import Meta

from hitless.orchestrator.driver import PauseReason
from hitless.protocol.configuration import Name, Strict
from hitless_lab.scenario_values import (
    DEFAULT_POOL,
    Count,
    GuestMebibytes,
    Mebibytes,
    Network,
    NonNegative,
    Positive,
    PositiveCount,
    Ratio,
    Release,
)

Operation = Literal["upgrade", "rollback", "second_upgrade"]
EventName = Literal[
    "upgrade_started",
    "expand_started",
    "rows_migrated_ratio",
    "component_done_ratio",
    "hosts_done_ratio",
    "step_effect_observed",
    "handoff_started",
    "flow_programming_started",
    "copy_ahead_started",
    "drain_started",
    "migration_copied_ratio",
    "reboot_started",
    "all_members_upgraded",
    "contract_ready",
    "contract_committed",
    "rollback_completed",
    "pause_reported",
    "fault_started",
    "fault_ended",
]
Action = Literal[
    "sigkill",
    "sigstop",
    "partition_control_network",
    "partition_network",
    "power_loss",
    "reboot",
    "fill_disk",
    "skew_clock",
    "restart_with_release",
    "add_host",
    "reset_connections",
    "set_rack_uplink",
    "extend_reboot",
    "create_guests",
    "delete_guest",
    "set_dirty_rate",
    "set_api_rate",
    "hold_read_transaction",
    "request_rollback",
    "start_upgrade",
    "drain_host",
    "cut_replication",
    "slow_replication",
    "slow_link",
    "slow_disk",
    "save_disk",
    "fail_reboot",
    "slow_host",
    "fail_migrations",
]
DatabaseRole = Literal["primary", "first_standby", "second_standby", "standbys", "clone_source"]
REPLICATION_ACTIONS = ("cut_replication", "slow_replication")
_STANDBY_ROLES = ("first_standby", "second_standby", "standbys")
_REQUIRED_KEYS: dict[str, tuple[str, ...]] = {
    "partition_network": ("network",),
    "skew_clock": ("offset_s",),
    "restart_with_release": ("release",),
    "add_host": ("host",),
    "set_rack_uplink": ("mib_per_s",),
    "extend_reboot": ("duration_s",),
    "create_guests": ("guests",),
    "set_dirty_rate": ("mib_per_s",),
    "set_api_rate": ("requests_per_s",),
    "slow_replication": ("mib_per_s",),
    "slow_link": ("mib_per_s",),
    "slow_disk": ("syncs_per_s",),
    "slow_host": ("speed_ratio",),
    "fail_migrations": ("ratio",),
}


class Trigger(Strict, frozen=True):
    event: EventName
    value: Ratio | None = None
    ordinal: PositiveCount = 1  # The first matching event is 1.
    component: Name | None = None
    host: Count | None = None
    network_node: Count | None = None
    reason: PauseReason | None = None
    fault: Name | None = None
    delay_s: NonNegative = 0
    operation: Operation | None = None

    def __post_init__(self) -> None:
        if self.event.endswith("_ratio") != (self.value is not None):
            verb = "needs" if self.value is None else "takes no"
            raise ValueError(f"event={self.event!r} {verb} value")


class Target(Strict, frozen=True):
    component: Name | None = None
    host: Count | None = None
    rack: Count | None = None
    network_node: Count | None = None
    control_node: Count | None = None
    database_role: DatabaseRole | None = None
    storage_node: Count | None = None
    guest: Name | None = None
    release: Literal["old", "new"] | None = None


class AddedHost(Strict, frozen=True):
    memory_mib: Mebibytes
    rack: Count = 0
    pool: Name = DEFAULT_POOL
    release: Release = "old"  # As in Fault.


class GuestBurst(Strict, frozen=True):
    count: PositiveCount
    memory_mib: GuestMebibytes
    within_s: NonNegative = 0
    lifetime_s: Positive | None = None
    pool: Name = DEFAULT_POOL


class Fault(Strict, frozen=True):
    id: Name
    when: Trigger
    action: Action
    target: Target | None = None
    duration_s: NonNegative | None = None  # Default: until the run ends.
    restart_after_s: NonNegative | None = None
    repeat_count: Annotated[int, Meta(ge=1, le=1000)] = 1  # The total number of injections.
    optional: bool = False
    target_timeout_s: NonNegative = 0  # How long to wait for a target that does not exist yet.
    mib_per_s: NonNegative | None = None
    requests_per_s: NonNegative | None = None
    syncs_per_s: Annotated[float, Meta(ge=0.001, le=1e9)] | None = None
    direction: Literal["both", "control_to_host", "host_to_control", "inbound", "outbound"] = "both"
    release: Release | None = None  # Also "old" or "new".
    host: AddedHost | None = None
    guests: GuestBurst | None = None
    network: Network | None = None
    disk: Literal["intact", "old", "empty"] = "intact"  # After power_loss.
    reset: bool = False  # For cut_replication: both ends notice the cut at once.
    offset_s: Annotated[float, Meta(ge=-1e9, le=1e9)] | None = None
    speed_ratio: Annotated[float, Meta(ge=0.001, le=1)] | None = None  # For slow_host.
    ratio: Ratio | None = None  # For fail_migrations: the share of the attempts that fail.
    # On several machines: whether a power_loss or partition_network is made from outside the lab.
    declared: bool = True

    def __post_init__(self) -> None:
        for key in _REQUIRED_KEYS.get(self.action, ()):
            if getattr(self, key) is None:
                raise ValueError(f"fault {self.id}: action={self.action!r} needs {key}")
        role = (self.target or Target()).database_role
        if self.action in REPLICATION_ACTIONS and role not in _STANDBY_ROLES:
            raise ValueError(
                f"fault {self.id}: action={self.action!r} needs a target.database_role "
                f"in {list(_STANDBY_ROLES)}, not {role!r}"
            )
        if self.reset and self.action != "cut_replication":
            raise ValueError(f"fault {self.id}: action={self.action!r} takes no reset")
        if role == "standbys" and self.action in ("sigkill", "sigstop"):
            raise ValueError(
                f"fault {self.id}: action={self.action!r} hits one node, "
                f"but target.database_role={role!r} selects several"
            )


class RebootFaults(Strict, frozen=True):
    """The shares of the rebooting hosts that fail. The seed draws the hosts and their delays."""

    lost_ratio: Ratio = 0  # They never return.
    late_ratio: Ratio = 0
    late_range_s: tuple[Positive, Positive] = (600, 7200)

    def __post_init__(self) -> None:
        if self.lost_ratio + self.late_ratio > 1:
            raise ValueError(
                f"lost_ratio={self.lost_ratio} and late_ratio={self.late_ratio} exceed 1 together"
            )


class RandomFaults(Strict, frozen=True):
    count: Annotated[int, Meta(ge=0, le=1000)] = 0
    actions: tuple[Action, ...] = ()  # Default: every action that the mode can draw.
    duration_range_s: tuple[Positive, Positive] = (1, 8)
