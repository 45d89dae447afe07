"""What it takes to migrate one guest: time, bandwidth, or a remedy for its dirty rate."""

import functools
from collections.abc import Callable, Mapping
from typing import NamedTuple

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.planning.drain.links import find_path, get_drain_rate, get_path_rate
from hitless.placement.convergence import MAX_ROUND_COUNT, TARGET_FINAL_COPY_S, predict_precopy
from hitless.placement.model import Guest, Host

# From the start of a migration to its first byte, plus from its switchover to its completion.
MIGRATION_OVERHEAD_S = 0.4
# Migrations that share a link hide each other's overhead, but resend more dirty pages.
_LINK_SHARES = (0.25, 0.5, 1.0)
# How long a drain waits for a busy guest to slow down. A pause must be reported within 30 s.
QUIET_WAIT_S = 20.0
_MAX_RETRY_DELAY_S = 60.0


class Demand(NamedTuple):
    link_time_s: float  # The migration's duration, times its share of the link.
    link_share: float
    converges: bool


def is_in_scope(guest: Guest, scope: DrainScope) -> bool:
    return scope == "all_guests" or not guest.handoff


def list_guests(host: Host, scope: DrainScope) -> list[Guest]:
    return [guest for guest in host.guests if is_in_scope(guest, scope)]


def compute_demand(guest: Guest, link_mib_per_s: float, throttle_ratio: float = 0) -> Demand:
    """A guest whose dirty rate is not measured yet is taken as idle; the source measures it."""
    dirty_mib_per_s = (guest.dirty_mib_per_s or 0) * (1 - throttle_ratio)
    working_set_mib = guest.memory_mib if guest.working_set_mib is None else guest.working_set_mib
    return _compute_demand(guest.memory_mib, dirty_mib_per_s, working_set_mib, link_mib_per_s)


@functools.lru_cache(maxsize=4096)
def _compute_demand(
    memory_mib: int, dirty_mib_per_s: float, working_set_mib: float, link_mib_per_s: float
) -> Demand:
    options = []
    for share in _LINK_SHARES:
        rate = share * link_mib_per_s
        precopy = predict_precopy(memory_mib, dirty_mib_per_s, working_set_mib, rate)
        # A share must not lengthen the guest's pause.
        if share == 1 or precopy.final_copy_s <= TARGET_FINAL_COPY_S:
            link_time_s = precopy.copied_mib / link_mib_per_s + share * MIGRATION_OVERHEAD_S
            options.append(Demand(link_time_s, share, precopy.converges))
    return min(options)


def is_path_too_slow(guest: Guest, source: Host, destination: Host) -> bool:
    """Return whether a slower link on the way would stop `guest` from converging."""
    if get_drain_rate(destination) >= (drain_rate := get_drain_rate(source)):
        return False
    rate = get_path_rate(find_path(source, destination))
    return compute_demand(guest, drain_rate).converges > compute_demand(guest, rate).converges


def estimate_drain_s(host: Host, scope: DrainScope) -> float:
    rate = get_drain_rate(host)
    return sum(
        compute_demand(guest, rate).link_time_s + host.migration_overhead_s
        for guest in list_guests(host, scope)
    )


def find_guest_blocker(guest: Guest, host: Host, throttle_ratio: float = 0) -> Blocker | None:
    """Return why `guest` cannot leave `host` now, even with the whole link."""
    if not guest.migratable:
        detail = f"guest {guest.guest_id} on {host.name} cannot be migrated"
        return Blocker("guest_not_migratable", guest.guest_id, detail)
    if not compute_demand(guest, get_drain_rate(host), throttle_ratio).converges:
        return describe_busy_guest(guest, host)
    return None


def describe_busy_guest(guest: Guest, host: Host, cause: str = "") -> Blocker:
    """`cause` is that of an aborted migration."""
    if guest.dirty_mib_per_s is None and cause:
        detail = f"the migration of guest {guest.guest_id} from {host.name} was aborted: {cause}"
        return Blocker("migration_not_converging", guest.guest_id, detail)
    link_mib_per_s = get_drain_rate(host)
    detail = (
        f"guest {guest.guest_id} on {host.name} dirties {guest.dirty_mib_per_s or 0:.0f} MiB/s,"
        f" and its link of {link_mib_per_s:.0f} MiB/s cannot catch up in {MAX_ROUND_COUNT} rounds"
    )
    return Blocker("migration_not_converging", guest.guest_id, detail)


class _Refusal(NamedTuple):
    blocker: Blocker
    delay_s: float
    retry_time: float


class BusyGuests:
    """Orders the remedies for a guest that the whole link cannot keep up with.

    It first gets `QUIET_WAIT_S` to slow down, and is throttled after that if its pool allows it.
    """

    def __init__(self, get_throttle_ratios: Callable[[], Mapping[str, float]]) -> None:
        self._get_throttle_ratios = get_throttle_ratios  # An operator can change them at any time.
        self._first_seen_times: dict[str, float] = {}
        self._pending_times: dict[str, float] = {}
        self._refusals: dict[str, _Refusal] = {}

    def __contains__(self, guest_id: str) -> bool:
        """Return whether the guest was ever seen busy, so that a quiet period may be short."""
        return guest_id in self._first_seen_times

    def add_refusal(self, blocker: Blocker, now: float, min_delay_s: float = 0) -> None:
        """Delay the next attempt after an abort, whatever the measured dirty rate predicts."""
        previous = self._refusals.get(blocker.subject)
        delay_s = min(2 * previous.delay_s, _MAX_RETRY_DELAY_S) if previous else 2.0
        delay_s = max(delay_s, min_delay_s)
        self._refusals[blocker.subject] = _Refusal(blocker, delay_s, now + delay_s)
        self._first_seen_times.setdefault(blocker.subject, now)

    def get_retry_time(self, guest_id: str) -> float:
        return refusal.retry_time if (refusal := self._refusals.get(guest_id)) else 0

    def forget_refusals(self) -> None:
        self._refusals.clear()

    def get_throttle_ratio(self, guest: Guest, now: float) -> float:
        if now - self._first_seen_times.get(guest.guest_id, now) < QUIET_WAIT_S:
            return 0
        return self._get_throttle_ratios().get(guest.pool, 0)

    def find_blocker(self, guest: Guest, host: Host, now: float) -> Blocker | None:
        """A guest that is being created or deleted blocks only once that takes too long."""
        if not guest.running:
            if now - self._pending_times.setdefault(guest.guest_id, now) < QUIET_WAIT_S:
                return None
            detail = f"guest {guest.guest_id} on {host.name} is still being created or deleted"
            return Blocker("guest_not_migratable", guest.guest_id, detail)
        self._pending_times.pop(guest.guest_id, None)
        blocker = find_guest_blocker(guest, host, self.get_throttle_ratio(guest, now))
        if blocker and blocker.reason == "migration_not_converging":
            self._first_seen_times.setdefault(guest.guest_id, now)
        refusal = self._refusals.get(guest.guest_id)
        return blocker or (refusal.blocker if refusal and now < refusal.retry_time else None)
