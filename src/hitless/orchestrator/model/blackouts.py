"""The periods in which an operation leaves a node or a guest alone."""

from collections.abc import Iterable
from typing import NamedTuple

from hitless.orchestrator.model.periods import (
    Interval,
    format_utc,
    iterate_intervals,
    merge_first_intervals,
)
from hitless.orchestrator.model.policy import Policy
from hitless.placement.model import Guest, Host

# A guest makes room for another host's drain only if its blackout is further away than this.
_EVICTION_HORIZON_S = 3600.0


class Blackout(NamedTuple):
    interval: Interval
    subject: str

    def describe(self) -> str:
        start, end = map(format_utc, (self.interval.start, self.interval.end))
        return f"{self.subject} has a blackout from {start} to {end}"


def find_next_blackout(policy: Policy, subjects: Iterable[str], unix_s: float) -> Blackout | None:
    """Return the first blackout of any of `subjects` that ends after `unix_s`."""
    if not (blackouts := policy.blackouts):
        return None
    found = (
        Blackout(interval, subject)
        for subject in subjects
        if (periods := blackouts.get(subject))
        and (interval := merge_first_intervals(iterate_intervals(periods, unix_s, is_wide=True)))
    )
    return min(found, default=None)


def is_eviction_barred(policy: Policy, guest: Guest, host: Host, unix_s: float) -> bool:
    blackout = find_next_blackout(policy, (host.name, guest.guest_id), unix_s)
    return blackout is not None and blackout.interval.start < unix_s + _EVICTION_HORIZON_S
