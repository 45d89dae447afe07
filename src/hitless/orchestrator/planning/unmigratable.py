"""Decides whether a handoff can take the place of a drain that a guest blocks."""

from collections.abc import Mapping

from hitless.orchestrator.driver import Blocker
from hitless.placement.model import Host

_REASONS = ("guest_not_migratable", "migration_not_converging")


def find_postponement_cause(host: Host, blockers: Mapping[str, Blocker]) -> str:
    """Return why `host` cannot be emptied, or "" unless all its blocked guests allow a handoff.

    `blockers` is by guest ID. A guest that is being created or deleted is no cause.
    """
    blocked = [
        guest
        for guest in host.guests
        if guest.running and (item := blockers.get(guest.guest_id)) and item.reason in _REASONS
    ]
    if not all(guest.handoff for guest in blocked):
        return ""
    return "; ".join(blockers[guest.guest_id].detail for guest in blocked)
