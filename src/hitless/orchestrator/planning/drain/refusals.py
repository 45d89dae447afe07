"""Remembers the destinations that the cloud refused although the placement rules permit them."""

from collections.abc import Iterable
from typing import NamedTuple

from hitless.placement.model import Guest, Host

# From a pause to the next attempt at the refused destinations. A failed migration costs its guest
# more than a reservation does, so its delay doubles with each attempt.
MAX_RETRY_DELAY_S = 300.0
RESERVATION_RETRY_DELAY_S = 15.0
MAX_CAUSE_LENGTH = 1024  # Of the text that a host or the cloud supplies.


class _Refusal(NamedTuple):
    claimed_mib: int
    cause: str
    is_reservation: bool


class Refusals:
    """A refusal lapses when its host has lost guests, since that frees vCPUs and disk too.

    None expires while the operation runs, or slow attempts could cycle forever without a pause.
    """

    def __init__(self) -> None:
        self._by_guest: dict[str, dict[str, _Refusal]] = {}
        self._latest_by_pool: dict[str, str] = {}
        self._avoided_hosts: dict[str, set[str]] = {}  # By guest ID; only preferences.
        self._retry_time: float | None = None
        self._reservation_retry_time: float | None = None

    def add(
        self, guest_id: str, hosts: Iterable[Host], cause: str, *, is_reservation: bool
    ) -> None:
        cause = cause[:MAX_CAUSE_LENGTH]
        for host in hosts:
            refusal = _Refusal(host.claimed_mib, cause, is_reservation)
            self._by_guest.setdefault(guest_id, {})[host.name] = refusal
            self._latest_by_pool[host.pool] = guest_id
        self._reservation_retry_time = None
        if not is_reservation:
            self._retry_time = None

    def add_preference(self, guest_id: str, avoided_hosts: Iterable[str]) -> None:
        self._avoided_hosts.setdefault(guest_id, set()).update(avoided_hosts)

    def drop_preferences(self, guest_ids: Iterable[str] | None = None) -> bool:
        """Return whether there was any. The default is every guest."""
        keys = list(self._avoided_hosts if guest_ids is None else guest_ids)
        dropped = [self._avoided_hosts.pop(key, None) for key in keys]
        return any(dropped)

    def excludes(self, guest: Guest, host: Host) -> bool:
        if host.name in self._avoided_hosts.get(guest.guest_id, ()):
            return True
        refusals = self._by_guest.get(guest.guest_id)
        refusal = refusals.get(host.name) if refusals else None
        return refusal is not None and host.claimed_mib >= refusal.claimed_mib

    def describe(self, pool: str, unplaced: Iterable[Guest]) -> str | None:
        """Name the refusals of an `unplaced` guest, or else the latest ones in `pool`."""
        guest_ids = (guest.guest_id for guest in unplaced if guest.guest_id in self._by_guest)
        if (guest_id := next(guest_ids, self._latest_by_pool.get(pool))) is None:
            return None
        *others, (name, refusal) = self._by_guest[guest_id].items()
        hosts = f"{name} and {len(others)} more" if others else name
        return f"{hosts} refused guest {guest_id}: {refusal.cause}"

    def expire_in_pause(self, now: float, attempt_count: int) -> bool:
        """Call whenever no host can be drained. The cloud's rules may have changed meanwhile.

        Return whether a refused reservation has expired.
        """
        delay_s = min(RESERVATION_RETRY_DELAY_S * 2**attempt_count, MAX_RETRY_DELAY_S)
        self._retry_time = self._retry_time or now + delay_s
        self._reservation_retry_time = (
            self._reservation_retry_time or now + RESERVATION_RETRY_DELAY_S
        )
        if now < self._reservation_retry_time:
            return False
        keeps_failures, has_expired = now < self._retry_time, False
        for guest_id, refusals in list(self._by_guest.items()):
            has_expired |= any(item.is_reservation for item in refusals.values())
            kept = {name: item for name, item in refusals.items() if not item.is_reservation}
            if kept and keeps_failures:
                self._by_guest[guest_id] = kept
            else:
                del self._by_guest[guest_id]
        latest = self._latest_by_pool.items()
        self._latest_by_pool = {pool: key for pool, key in latest if key in self._by_guest}
        self._reservation_retry_time = None
        if not keeps_failures:
            self._retry_time = None
        return has_expired
