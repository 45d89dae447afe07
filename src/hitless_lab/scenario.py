"""The scenario format. `scenarios/example.toml` and docs/lab.md explain the keys."""

import fnmatch
import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from hitless.orchestrator.driver import PauseReason
from hitless.orchestrator.model.policy import Budgets, FailureBudget, Policy, Stages
from hitless.protocol.configuration import ConfigurationError, Name, Strict, load_toml
from hitless_cloud.services.limits import MAX_RULE_COUNT
from hitless_lab.defects.model import Defect, resolve_defect
from hitless_lab.scenario_calendar import Calendar
from hitless_lab.scenario_faults import Action, Fault, RandomFaults, RebootFaults, Target
from hitless_lab.scenario_releases import ReleaseChain
from hitless_lab.scenario_traffic import Traffic
from hitless_lab.scenario_values import (
    DEFAULT_POOL,
    MAX_GUEST_COUNT,
    MAX_HOST_COUNT,
    RELEASE_NUMBERS,
    Count,
    GuestMebibytes,
    Mebibytes,
    NonNegative,
    Positive,
    PositiveCount,
    Ratio,
)


class ScenarioError(ConfigurationError):
    pass


def _check_shares(key: str, shares: Iterable[float]) -> None:
    if not math.isclose(total := sum(shares), 1, abs_tol=0.001):
        raise ValueError(f"the shares of {key} add up to {total:g}, expected 1")


def _check_range(key: str, bounds: tuple[float, float]) -> None:
    if bounds[0] > bounds[1]:
        raise ValueError(f"{key}={list(bounds)} must be ascending")


def _check_unique(key: str, values: Sequence[str]) -> None:
    seen: set[str] = set()
    for value in values:
        if value in seen:
            raise ValueError(f"{key} {value!r} is used twice")
        seen.add(value)


class Upgrade(ReleaseChain, frozen=True):
    soak_s: NonNegative = 0
    ramp_s: NonNegative | None = None  # By default, a share of `soak_s`.
    wave_ratios: tuple[Ratio, ...] = ()
    max_hosts_in_maintenance: PositiveCount = 1
    max_hosts_in_maintenance_per_rack: PositiveCount | None = None
    max_deferred_hosts: FailureBudget | None = None  # A count, or a share such as "3%".
    copy_ahead_hosts: Count = 0
    stages: Stages = ()
    budgets: Budgets = ()
    window_s: Positive = 8 * 3600
    create_reserve_ratio: Ratio = Policy().create_reserve_ratio
    max_throttle_ratios: dict[Name, Annotated[float, Meta(ge=0, le=0.4)]] = {}  # By pool.
    # Builds the second release with this defect: a name in the catalogue, or a table.
    defect: str | Defect | None = None
    # The numbered releases that this Git commit has are built by its code.
    released_commit: Name | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        resolve_defect(self.defect)
        msgspec.convert(msgspec.to_builtins(self.create_policy()), Policy)  # Checks its limits.
        self.create_policy().check_selectors()

    def create_policy(self, *, finalize: bool = False) -> Policy:
        return Policy(
            max_hosts_in_maintenance=self.max_hosts_in_maintenance,
            max_hosts_in_maintenance_per_rack=self.max_hosts_in_maintenance_per_rack,
            max_deferred_hosts=self.max_deferred_hosts or msgspec.UNSET,
            copy_ahead_hosts=self.copy_ahead_hosts or msgspec.UNSET,
            stages=self.stages or msgspec.UNSET,
            budgets=self.budgets or msgspec.UNSET,
            soak_s=self.soak_s,
            ramp_s=msgspec.UNSET if self.ramp_s is None else self.ramp_s,
            wave_ratios=self.wave_ratios,
            window_s=self.window_s,
            finalize=finalize,
            create_reserve_ratio=self.create_reserve_ratio,
            max_throttle_ratios=self.max_throttle_ratios,
        )


def get_rollback_policy(policy: Policy) -> Policy:
    """A rollback keeps the upgrade's limits. Like `hitless rollback`, it has no soak or ramp."""
    return msgspec.structs.replace(policy, soak_s=0, ramp_s=msgspec.UNSET, wave_ratios=())


class RackClass(Strict, frozen=True):
    count: PositiveCount
    host_count: PositiveCount  # In each rack.


class HostClass(Strict, frozen=True):
    count: PositiveCount
    memory_mib: Mebibytes
    pool: Name = DEFAULT_POOL
    migration_mib_per_s: Positive | None = None
    reboot_duration_s: NonNegative | None = None
    hardware_class: Name | None = None  # Default: that of the machine.


class Fleet(Strict, frozen=True):
    control_node_count: Annotated[int, Meta(ge=1, le=7)]
    network_node_count: Annotated[int, Meta(ge=1, le=64)]
    host_count: Annotated[int, Meta(ge=1, le=MAX_HOST_COUNT)]
    host_classes: tuple[HostClass, ...]
    storage_node_count: Annotated[int, Meta(ge=1, le=64)] = 1  # Each volume needs a thread.
    racks: tuple[RackClass, ...] = ()  # Default: one rack.
    host_fill_ratio_range: tuple[Ratio, Ratio] | None = None  # Default: the same fill everywhere.
    reboot_required_ranges: tuple[tuple[Count, Count], ...] = ()
    reboot_timeout_s: Annotated[float, Meta(gt=0, le=86400)] | None = None  # The manifest's.
    reboot_required_roles: tuple[Literal["control", "network"], ...] = ()
    reboot_duration_s: NonNegative = 5
    own_installations: bool = False  # Each node has a copy of hitless, which it can then upgrade.
    busy_loops_per_cpu: Annotated[int, Meta(ge=0, le=16)] = 0
    # Gives each node an equal CPU share, and its guests their own groups. Off by default: under
    # CONFIG_RT_GROUP_SCHED no hypervisor is then real-time, which doubles the longest pause. Turn
    # it on if other processes or a few nodes would take most CPU time
    # (journal/design/control-groups.md).
    control_groups: bool = False

    def __post_init__(self) -> None:
        totals = {"host_classes": sum(item.count for item in self.host_classes)}
        if self.racks:
            totals["racks"] = sum(item.count * item.host_count for item in self.racks)
        for key, total in totals.items():
            if total != self.host_count:
                raise ValueError(f"{key} hold {total} hosts, but host_count={self.host_count}")
        for first, last in self.reboot_required_ranges:
            if not first <= last < self.host_count:
                raise ValueError(
                    f"reboot_required_ranges entry [{first}, {last}] is not an ascending range "
                    f"within [0, {self.host_count - 1}]"
                )
        _check_range("host_fill_ratio_range", self.host_fill_ratio_range or (0, 0))

    def get_reboot_timeout_s(self, longest_reboot_s: float) -> float:
        """Return the timeout in the manifests of a lab."""
        return self.reboot_timeout_s or min(86400, 2 * longest_reboot_s + 60)

    def get_hardware_class(self, node: str) -> str:
        """Return "" unless `node` is a host whose class names one."""
        names = [item.hardware_class for item in self.host_classes for _ in range(item.count)]
        role, _, index = node.partition("-")
        return (role == "host" and int(index) < len(names) and names[int(index)]) or ""


class GuestSize(Strict, frozen=True):
    memory_mib: GuestMebibytes
    count: Count
    pool: Name = DEFAULT_POOL
    migratable: bool = True
    handoff: bool = True


class DirtyRate(Strict, frozen=True):
    share: Ratio
    mib_per_s: NonNegative
    working_set_ratio: Ratio = 0.05


class NamedGuest(Strict, frozen=True):
    name: Name
    hosts: Annotated[tuple[Count, ...], Meta(min_length=1)]
    memory_mib: GuestMebibytes
    count: PositiveCount = 1  # On each host.
    dirty_mib_per_s: NonNegative = 0.05
    working_set_ratio: Ratio = 0.05
    resident_ratio: Annotated[float, Meta(gt=0, le=1)] = 1  # The rest is never touched.
    writes_randomly: bool = False
    changed_word_count: Literal[1, 2, 4, 8, 16, 32, 64, 128, 256, 512] = 512  # Of a page.
    pool: Name | None = None  # Default: the pool of each host.
    migratable: bool = True
    handoff: bool = True
    group: Name | None = None  # An anti-affinity group, which may span several entries.
    group_scope: Literal["host", "rack"] = "host"
    connection_count: Count | None = None
    disk_writes_per_s: NonNegative | None = None
    busy_s: NonNegative = 0
    idle_s: NonNegative = 0
    idle_mib_per_s: NonNegative = 0
    flow_rule_count: Annotated[int, Meta(ge=0, le=MAX_RULE_COUNT)] | None = None
    traffic: Traffic | None = None
    coarse_probes: bool = False  # In a handoff, only a ping every 50 ms.

    def __post_init__(self) -> None:
        if bool(self.busy_s) != bool(self.idle_s):
            raise ValueError(f"busy_s={self.busy_s} and idle_s={self.idle_s} must be set together")


class AntiAffinityGroups(Strict, frozen=True):
    group_count: Count = 1
    member_count: PositiveCount | None = None
    scope: Literal["host", "rack"] = "host"
    named_guest: Name | None = None

    def __post_init__(self) -> None:
        if self.member_count is None and self.named_guest is None:
            raise ValueError("an anti-affinity group needs member_count or named_guest")


class VolumeSize(Strict, frozen=True):
    size_gb: Annotated[int, Meta(ge=1, le=16_000)]
    count: PositiveCount  # A weight, if the counts do not add up to the number of guests.


class FlowRuleCount(Strict, frozen=True):
    share: Ratio
    count: Annotated[int, Meta(ge=0, le=MAX_RULE_COUNT)]


class Guests(Strict, frozen=True):
    sizes: tuple[GuestSize, ...]
    runtime: Literal["process", "qemu"] = "process"
    dirty_rates: tuple[DirtyRate, ...] = (DirtyRate(share=1, mib_per_s=0.05),)
    named_guests: tuple[NamedGuest, ...] = ()
    anti_affinity_groups: tuple[AntiAffinityGroups, ...] = ()
    connection_count: Count = 2
    disk_writes_per_s: NonNegative = 1
    volume_sizes: Annotated[tuple[VolumeSize, ...], Meta(min_length=1)] = (VolumeSize(1, 1),)
    flow_rules_per_guest: tuple[FlowRuleCount, ...] = (FlowRuleCount(share=1, count=5),)

    def __post_init__(self) -> None:
        _check_shares("dirty_rates", (item.share for item in self.dirty_rates))
        _check_shares("flow_rules_per_guest", (item.share for item in self.flow_rules_per_guest))
        names = [guest.name for guest in self.named_guests]
        _check_unique("named_guests name", names)
        for group in self.anti_affinity_groups:
            if group.named_guest is not None and group.named_guest not in names:
                raise ValueError(f"named_guest={group.named_guest!r} is not in named_guests")
        if self.guest_count > MAX_GUEST_COUNT:
            raise ValueError(f"{self.guest_count} guests exceed the limit of {MAX_GUEST_COUNT}")

    @property
    def guest_count(self) -> int:
        named_count = sum(guest.count * len(guest.hosts) for guest in self.named_guests)
        return named_count + sum(size.count for size in self.sizes)


class MigrationLinks(Strict, frozen=True):
    host_mib_per_s: Positive = 1000
    rack_uplink_mib_per_s: NonNegative = 0  # 0 for no separate limit.


class ApiLoad(Strict, frozen=True):
    requests_per_s: Annotated[float, Meta(ge=0, le=100_000)] = 50
    read_ratio: Ratio = 0.85
    list_share_of_reads: Ratio = 0.05
    zipf_exponent: Annotated[float, Meta(ge=0, le=10)] = 1
    tenant_count: Annotated[int, Meta(ge=1, le=10_000)] = 4
    client_timeout_s: Positive = 5
    # Further clients that each write once a second, on one connection. The pool of the others
    # retries on any connection, and so hides a control node that refuses only its own clients.
    keep_alive_client_count: Annotated[int, Meta(ge=0, le=100)] = 0
    soft_deleted_row_count: Annotated[int, Meta(ge=0, le=100_000_000)] = 0
    # Of each HAProxy. A deployed one has a thread for each CPU, which here all nodes share.
    proxy_thread_count: Annotated[int, Meta(ge=1, le=64)] = 1


class Lifetime(Strict, frozen=True):
    share: Ratio
    range_s: tuple[NonNegative, NonNegative]

    def __post_init__(self) -> None:
        _check_range("range_s", self.range_s)


class Churn(Strict, frozen=True):
    creates_per_minute: NonNegative = 0
    initial_guest_deletes_per_minute: NonNegative = 0
    created_sizes_mib: tuple[GuestMebibytes, ...] = ()  # Default: `get_created_sizes_mib`.
    lifetimes: tuple[Lifetime, ...] = (Lifetime(share=1, range_s=(1, 60)),)

    def __post_init__(self) -> None:
        _check_shares("lifetimes", (item.share for item in self.lifetimes))


class Probes(Strict, frozen=True):
    fast_interval_ms: Positive = 10  # For the guests of a host in maintenance.
    peer_interval_ms: Positive = 10  # Of the fast pings from another guest.
    # For guests that wait for their migration: only pings from outside, at this interval.
    waiting_interval_ms: Positive | None = None
    ping_interval_s: Positive = 1
    echo_interval_s: Positive = 1  # On each connection.


class ExpectedPause(Strict, frozen=True):
    reason: PauseReason
    subject: str | None = None  # A glob pattern.
    during: Action | None = None  # Allowed only while such a fault hits the subject's node.

    def matches(self, reason: str, subject: str) -> bool:
        return reason == self.reason and fnmatch.fnmatchcase(subject, self.subject or "*")


class Expected(Strict, frozen=True):
    final_state: Literal["finalized", "ready_to_finalize", "rolled_back", "paused"] = "finalized"
    required_pauses: tuple[ExpectedPause, ...] = ()
    allowed_pauses: tuple[ExpectedPause, ...] = ()
    min_first_attempt_success_ratio: Ratio = 0.99
    max_migrated_memory_ratio: Positive | None = None
    max_handoff_pause_ms: Positive | None = None
    max_handoff_pause_p99_ms: Positive | None = None
    max_neighbour_round_trip_ms: Positive | None = None


class Scenario(Strict, frozen=True):
    fleet: Fleet
    guests: Guests
    name: str = ""
    seed: int = 1
    warmup_s: NonNegative = 10
    deadline_s: Positive = 8 * 3600
    upgrade: Upgrade = msgspec.field(default_factory=Upgrade)
    calendar: Calendar = msgspec.field(default_factory=Calendar)
    migration: MigrationLinks = MigrationLinks()
    api: ApiLoad = ApiLoad()
    churn: Churn = Churn()
    probes: Probes = Probes()
    faults: tuple[Fault, ...] = ()
    reboot_faults: RebootFaults = RebootFaults()
    random_faults: RandomFaults = RandomFaults()
    expected: Expected = Expected()

    def __post_init__(self) -> None:
        _check_unique("fault id", [fault.id for fault in self.faults])
        for fault in self.faults:
            _check_references(self, fault)
        for blackout in self.calendar.blackouts:
            name, _, index = blackout.subject.rpartition("-")
            counts = {item.name: item.count * len(item.hosts) for item in self.guests.named_guests}
            count = (counts | {"host": self.fleet.host_count}).get(name, 0)
            if not (index.isdecimal() and int(index) < count):
                raise ValueError(f"blackout subject={blackout.subject!r} is no host or named guest")

    def uses_action(self, action: Action) -> bool:
        drawn = self.random_faults
        may_be_drawn = bool(drawn.count) and action in (drawn.actions or (action,))
        return may_be_drawn or any(fault.action == action for fault in self.faults)

    def get_created_sizes_mib(self) -> tuple[int, ...]:
        smallest_mib = min((size.memory_mib for size in self.guests.sizes), default=8)
        return self.churn.created_sizes_mib or (smallest_mib,)


def load_scenario(path: str | Path) -> Scenario:
    """Read and validate the file at `path`. Raises ConfigurationError."""
    document = load_toml(path, dict[str, Any])
    document.setdefault("name", Path(path).stem)
    return convert_scenario(document, str(path))


def convert_scenario(document: dict[str, Any], source: str = "scenario") -> Scenario:
    try:
        return msgspec.convert(_normalize_keys(document), Scenario)
    except (ValueError, OverflowError, RecursionError) as error:
        raise ScenarioError(f"{source}: {error}") from None


def _normalize_keys(value: Any) -> Any:
    """Replace each `*_gib` key by its `*_mib` form, and a bare pause reason by its table."""
    if isinstance(value, list):
        return [_normalize_keys(item) for item in value]
    if not isinstance(value, dict):
        return value
    result = {}
    for key, item in value.items():
        if key.endswith("_gib"):
            mib_key = key.removesuffix("_gib") + "_mib"
            if mib_key in value:
                raise ValueError(f"{key} and {mib_key} are both set")
            result[mib_key] = _convert_gib(key, item)
        elif key.endswith("_pauses") and isinstance(item, list):
            result[key] = [{"reason": entry} if isinstance(entry, str) else entry for entry in item]
        else:
            result[key] = _normalize_keys(item)
    return result


def _convert_gib(key: str, value: Any) -> Any:
    if isinstance(value, list):
        return [_convert_gib(key, item) for item in value]
    if type(value) not in (int, float) or not math.isfinite(value):
        raise ValueError(f"{key}={value!r} is not a number")
    return round(value * 1024)


def _check_references(scenario: Scenario, fault: Fault) -> None:
    fleet, target = scenario.fleet, fault.target or Target()
    added_count = sum(item.repeat_count for item in scenario.faults if item.action == "add_host")
    host_count = fleet.host_count + added_count
    rack_count = sum(item.count for item in fleet.racks) or 1
    for key, index, count in (
        ("when.host", fault.when.host, host_count),
        ("when.network_node", fault.when.network_node, fleet.network_node_count),
        ("target.host", target.host, host_count),
        ("target.rack", target.rack, rack_count),
        ("target.network_node", target.network_node, fleet.network_node_count),
        ("target.control_node", target.control_node, fleet.control_node_count),
        ("target.storage_node", target.storage_node, 1),
    ):
        if index is not None and index >= count:
            raise ValueError(f"fault {fault.id}: {key}={index} is not in [0, {count - 1}]")
    releases = ("old", "new", *scenario.upgrade.releases, *RELEASE_NUMBERS)
    for release in (fault.release, fault.host and fault.host.release):
        if release not in (None, *releases):
            raise ValueError(f"fault {fault.id}: release={release!r} is not among {releases}")
    if fault.when.fault not in (None, *(item.id for item in scenario.faults)):
        raise ValueError(f"fault {fault.id}: when.fault={fault.when.fault!r} is not a fault id")
    if target.guest not in (None, *(guest.name for guest in scenario.guests.named_guests)):
        raise ValueError(f"fault {fault.id}: target.guest={target.guest!r} is not in named_guests")
