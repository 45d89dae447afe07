"""The operator's limits for one upgrade or rollback."""

import itertools
import math
from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from hitless.orchestrator.model.periods import (
    Interval,
    iterate_intervals,
    merge_first_intervals,
    parse_period,
)
from hitless.orchestrator.model.selectors import GROUP_KEY, SelectorText, parse_selector
from hitless.protocol.configuration import Strict

MAX_DURATION_S = 30 * 86400
DEFAULT_WINDOW_S = 8 * 3600.0
MAX_BASELINE_S = 30.0  # Of the soak after `stage`, which measures the past.
CLOUD_RETRY_S = 30.0  # Covers a database failover.
_HOSTS_PER_RAMP_SOAK = 1600  # The default ramp lasts one soak for this many hosts.
_MIN_RAMP_RATIO, _MAX_RAMP_RATIO = 0.25, 2.0  # Of a soak.
EXPECTED_LOSS_RATIO = 0.02  # Of the hosts, in one operation and whatever its release.
_PREPARE_AHEAD_COUNT = 48
_PREPARE_CONCURRENCY = 24
# The starts of successors that keep one slot busy: a start takes as long as this many switches.
_PREPARATIONS_PER_SLOT = 4
AheadCount = Annotated[int, Meta(ge=0, le=100_000)]
HostCount = Annotated[int, Meta(ge=1, le=100_000)]
HostPercentage = Annotated[str, Meta(pattern=r"\A(100|[1-9]?[0-9](\.[0-9]{1,3})?)%\Z")]
FailureBudget = HostCount | HostPercentage
Duration = Annotated[float, Meta(ge=0, le=MAX_DURATION_S)]
Ratio = Annotated[float, Meta(ge=0, le=1)]
ThrottleRatio = Annotated[float, Meta(ge=0, le=0.4)]
UnixTime = Annotated[float, Meta(gt=0, le=1e11)]
Periods = Annotated[tuple[Annotated[str, Meta(max_length=128)], ...], Meta(max_length=32)]
Blackouts = Annotated[dict[Annotated[str, Meta(max_length=128)], Periods], Meta(max_length=1000)]
UnmigratableGuests = Literal["wait", "postpone_reboot"]


def recommend_deferral_limit(host_count: int) -> int:
    """Return the expected losses plus three standard deviations, or 0 if under one is expected."""
    expected_count = EXPECTED_LOSS_RATIO * host_count
    return math.ceil(expected_count + 3 * math.sqrt(expected_count)) if expected_count >= 1 else 0


class Budget(Strict, frozen=True, omit_defaults=True):
    """A disruption budget. It applies to each subset of `selector`, and each group of guests."""

    selector: SelectorText
    # Exactly one of these is set. A percentage of the members is rounded up.
    min_available: HostCount | HostPercentage | None = None
    max_unavailable: HostCount | HostPercentage | None = None

    @property
    def has_guests(self) -> bool:
        return GROUP_KEY in parse_selector(self.selector).keys

    def get_max_unavailable(self, member_count: int) -> int:
        if self.min_available is not None:
            return member_count - _resolve_count(self.min_available, member_count)
        return _resolve_count(self.max_unavailable or 0, member_count)


Stages = Annotated[tuple[SelectorText, ...], Meta(max_length=64)]
Budgets = Annotated[tuple[Budget, ...], Meta(max_length=64)]


def _resolve_count(value: int | str, total_count: int) -> int:
    if isinstance(value, int):
        return value
    return math.ceil(round(float(value.removesuffix("%")) * total_count / 100, 6))


class Policy(Strict, frozen=True):
    max_hosts_in_maintenance: HostCount = 1
    max_hosts_in_maintenance_per_rack: HostCount | None = None
    soak_s: Duration = 300
    window_s: Duration = DEFAULT_WINDOW_S  # Counted from `apply` or `resume`.
    canary_hosts: tuple[str, ...] = ()  # The first wave. By default, one host.
    # Cumulative shares of the hosts at which all maintenance stops for another soak. They let a
    # defect with a late start reach fewer hosts, but each costs a soak and empties all slots. Set
    # them for a release that you distrust (journal/design/ramp.md).
    wave_ratios: tuple[Ratio, ...] = ()
    # Contract without waiting for `hitless finalize`, so that the upgrade ends unattended. Off,
    # since the contract ends rollback. Set it for a release that has already run in a similar cloud
    # (journal/design/contract.md).
    finalize: bool = False
    # How many nodes hold idle successors ahead of their turn, and how many start them at once.
    # The defaults grow with the host limit.
    prepare_ahead_count: Annotated[int, Meta(ge=1, le=1000)] = _PREPARE_AHEAD_COUNT
    prepare_concurrency: Annotated[int, Meta(ge=1, le=1000)] = _PREPARE_CONCURRENCY
    # The share of each pool's memory that drains leave free for tenant creates.
    create_reserve_ratio: Ratio = 0.02
    # Pools whose busy guests may be slowed during a migration, and by how much. It lets a guest
    # move that dirties memory at its link's rate. Off, since it takes CPU time from tenants. Set it
    # after a pause with `migration_not_converging` (journal/design/migration.md).
    max_throttle_ratios: dict[str, ThrottleRatio] = {}
    # A Unix time that replaces `window_s`, so that a saved plan keeps its end time.
    window_end: UnixTime | None = None
    # The failure budget: lost hosts are deferred until this many are, or this share, as in "2%".
    # Unset, the first one pauses the operation, since nobody knows what has become of it. Set it
    # for an unattended run of a large fleet (journal/design/failure-budget.md).
    max_deferred_hosts: FailureBudget | UnsetType = UNSET
    # The operator has chosen `window_s`, although it equals the default.
    is_window_chosen: bool | UnsetType = UNSET
    # The least time from the first host after the canaries to the last. See `get_ramp_s`.
    ramp_s: Duration | UnsetType = UNSET
    # The memory of this many waiting hosts is copied while others hold the slots, which can halve a
    # drain. It is off because it holds spare memory and sends more. Set it to the host limit or a
    # little more where that limit cannot rise (journal/design/copy-ahead.md).
    copy_ahead_hosts: AheadCount | UnsetType = UNSET
    # Nothing starts earlier. Without `schedule`, `window_s` counts from it.
    start_time: UnixTime | UnsetType = UNSET
    # The windows, which replace `window_s`. See `periods` for their syntax.
    schedule: Periods | UnsetType = UNSET
    # By node or guest ID. A rollback or a corrected release without any keeps the upgrade's.
    blackouts: Blackouts | UnsetType = UNSET
    # The lead time of a host's notice. Unset, no events are issued for hosts, since they add three
    # journal entries and webhook calls to each. Set it to inform tenants; with 0, only of the start
    # and the end (journal/design/schedules.md).
    notice_s: Duration | UnsetType = UNSET
    # What a host does whose guest cannot migrate. By default it waits.
    unmigratable_guests: UnmigratableGuests | UnsetType = UNSET
    # Only the matching hosts change. The others wait, and block activation. "" selects all.
    hosts: SelectorText | UnsetType = UNSET
    # The hosts of each finish before the next begins. Those that match none go last.
    stages: Stages | UnsetType = UNSET
    # Unset, a rollback or a corrected release keeps those of the operation that it replaces.
    budgets: Budgets | UnsetType = UNSET
    # Hosts only switch in place, and the upgrade then waits until this is unset. It brings an
    # emergency patch to all hosts in minutes, where their reboots take hours. Off, since each host
    # then has two maintenances. Set it if a fix of the services cannot wait for the reboots
    # (journal/design/emergency-patch.md).
    postpone_reboots: bool | UnsetType = UNSET

    def list_selectors(self) -> list[str]:
        budgets = self.budgets or ()
        return [self.hosts or "", *(self.stages or ()), *(item.selector for item in budgets)]

    def check_selectors(self) -> None:
        """Raises ValueError."""
        for text in self.list_selectors():
            parse_selector(text)
        if parse_selector(self.hosts or "").split_key:
            raise ValueError(f"hosts={self.hosts!r} has per=KEY, which is for stages and budgets")
        for budget in self.budgets or ():
            if (budget.min_available is None) == (budget.max_unavailable is None):
                raise ValueError("a budget needs either min_available or max_unavailable")

    def check_periods(self) -> None:
        """Raises ValueError. Decoding must not, since it would make the journal unreadable."""
        for text in itertools.chain(self.schedule or (), *(self.blackouts or {}).values()):
            parse_period(text)
        if self.window_end and self.schedule:
            raise ValueError("schedule defines the windows, so window_end must be unset")
        if self.window_end and self.start_time and self.window_end <= self.start_time:
            raise ValueError(f"window_end={self.window_end} precedes start_time={self.start_time}")

    @property
    def is_scheduled(self) -> bool:
        return bool(self.start_time or self.schedule)

    @property
    def depends_on_calendar(self) -> bool:
        return bool(self.is_scheduled or self.blackouts or self.notice_s)

    def find_window(self, now: float, min_start: float = 0) -> Interval | None:
        """Return the first scheduled window that starts from `min_start` and ends after `now`."""
        start_time = self.start_time or 0
        if self.schedule:
            intervals = iterate_intervals(self.schedule, max(now, min_start, start_time))
            clipped = (Interval(max(item.start, start_time), item.end) for item in intervals)
            return merge_first_intervals(item for item in clipped if item.start >= min_start)
        window = Interval(start_time, self.window_end or start_time + self.window_s)
        return window if start_time and window.start >= min_start and window.end > now else None

    @property
    def has_explicit_window(self) -> bool:
        is_default = self.window_end is None and self.window_s == DEFAULT_WINDOW_S
        return not is_default or self.is_window_chosen is True or self.is_scheduled

    def get_deferral_limit(self, host_count: int) -> int:
        """A percentage of `host_count` is rounded up."""
        return _resolve_count(self.max_deferred_hosts or 0, host_count)

    def get_prepare_limits(self) -> tuple[int, int]:
        """Return `prepare_ahead_count` and `prepare_concurrency` as they apply."""
        limits = self.prepare_ahead_count, self.prepare_concurrency
        if limits != (_PREPARE_AHEAD_COUNT, _PREPARE_CONCURRENCY):
            return limits
        concurrency = max(
            _PREPARE_CONCURRENCY, _PREPARATIONS_PER_SLOT * self.max_hosts_in_maintenance
        )
        return 2 * concurrency, concurrency

    def get_ramp_s(self, host_count: int) -> float:
        """By default it grows with the fleet, in which a late defect has more hosts to reach."""
        ratio = min(max(host_count / _HOSTS_PER_RAMP_SOAK, _MIN_RAMP_RATIO), _MAX_RAMP_RATIO)
        return self.soak_s * ratio if self.ramp_s is UNSET else self.ramp_s

    def get_window_end(self, now: float) -> float:
        """Return the end of the window that is open at `now`, or `now` if none is."""
        if not self.is_scheduled:
            return self.window_end or now + self.window_s
        window = self.find_window(now)
        return window.end if window and window.start <= now else now

    def has_same_limits(self, other: "Policy") -> bool:
        """Beside an end time, `window_s` only tells when the command was given."""
        if self.blackouts is UNSET:  # `other` may have inherited some.
            other = replace(other, blackouts=UNSET)
        return other == (replace(self, window_s=other.window_s) if self.window_end else self)
