"""The operator's limits for one upgrade or rollback."""

from typing import Annotated

from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from hitless.protocol.configuration import Strict

MAX_DURATION_S = 30 * 86400
DEFAULT_WINDOW_S = 8 * 3600.0
MAX_BASELINE_S = 30.0  # Of the soak after `stage`, which measures the past.
CLOUD_RETRY_S = 30.0  # Covers a database failover.
_PREPARE_AHEAD_COUNT = 48
_PREPARE_CONCURRENCY = 24
# The starts of successors that keep one slot busy: a start takes as long as this many switches.
_PREPARATIONS_PER_SLOT = 4
HostCount = Annotated[int, Meta(ge=1, le=100_000)]
Duration = Annotated[float, Meta(ge=0, le=MAX_DURATION_S)]
Ratio = Annotated[float, Meta(ge=0, le=1)]
ThrottleRatio = Annotated[float, Meta(ge=0, le=0.4)]


class Policy(Strict, frozen=True):
    max_hosts_in_maintenance: HostCount = 1
    max_hosts_in_maintenance_per_rack: HostCount | None = None
    soak_s: Duration = 300
    window_s: Duration = DEFAULT_WINDOW_S  # Counted from `apply` or `resume`.
    canary_hosts: tuple[str, ...] = ()  # The first wave. By default, one host.
    wave_ratios: tuple[Ratio, ...] = (0.05, 0.25, 0.5)  # Cumulative; the rest is the last wave.
    finalize: bool = False  # Contract without waiting for `hitless finalize`.
    # How many nodes hold idle successors ahead of their turn, and how many start them at once.
    # The defaults grow with the host limit.
    prepare_ahead_count: Annotated[int, Meta(ge=1, le=1000)] = _PREPARE_AHEAD_COUNT
    prepare_concurrency: Annotated[int, Meta(ge=1, le=1000)] = _PREPARE_CONCURRENCY
    # The share of each pool's memory that drains leave free for tenant creates.
    create_reserve_ratio: Ratio = 0.02
    # Pools whose busy guests may be slowed during a migration, and by how much.
    max_throttle_ratios: dict[str, ThrottleRatio] = {}
    # A Unix time that replaces `window_s`, so that a saved plan keeps its end time.
    window_end: Annotated[float, Meta(gt=0, le=1e11)] | None = None
    # Unreachable hosts are deferred until this many are. Unset, the first one pauses the upgrade,
    # which suits a small fleet; set it where some host is always down (journal/design/scale.md).
    max_deferred_hosts: HostCount | UnsetType = UNSET

    @property
    def has_explicit_window(self) -> bool:
        return self.window_end is not None or self.window_s != DEFAULT_WINDOW_S

    def get_prepare_limits(self) -> tuple[int, int]:
        """Return `prepare_ahead_count` and `prepare_concurrency` as they apply."""
        limits = self.prepare_ahead_count, self.prepare_concurrency
        if limits != (_PREPARE_AHEAD_COUNT, _PREPARE_CONCURRENCY):
            return limits
        concurrency = max(
            _PREPARE_CONCURRENCY, _PREPARATIONS_PER_SLOT * self.max_hosts_in_maintenance
        )
        return 2 * concurrency, concurrency

    def get_window_end(self, now: float) -> float:
        return self.window_end or now + self.window_s

    def has_same_limits(self, other: "Policy") -> bool:
        """Beside an end time, `window_s` only tells when the command was given."""
        return other == (replace(self, window_s=other.window_s) if self.window_end else self)
