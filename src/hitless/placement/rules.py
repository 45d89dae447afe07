"""Pure placement rules, shared by the scheduler, the reservation check and the drain planner."""

from collections.abc import Collection, Iterable
from typing import Literal

from hitless.placement.model import Guest, Host

Refusal = Literal["cordoned", "wrong_pool", "insufficient_memory", "anti_affinity"]


def get_free_mib(host: Host) -> int:
    return host.memory_mib - host.claimed_mib


def get_failure_domain(guest: Guest, host: Host) -> str:
    """Return the host or rack name that `guest` on `host` excludes its group's members from."""
    return host.rack if guest.group_scope == "rack" else host.name


def find_occupied_domains(guest: Guest, hosts: Iterable[Host]) -> set[str]:
    """Return the domains where another member of the group of `guest` runs or is reserved."""
    if not guest.group_id:
        return set()
    return {
        get_failure_domain(guest, host)
        for host in hosts
        for other in (*host.guests, *host.incoming)
        if other.group_id == guest.group_id and other.guest_id != guest.guest_id
    }


def find_refusal(
    guest: Guest, host: Host, free_mib: int, occupied_domains: Collection[str]
) -> Refusal | None:
    """Return the rule that keeps `guest` off `host`, if any.

    `free_mib` is a parameter so that a caller can subtract claims that it has not committed yet.
    """
    if host.cordons:
        return "cordoned"
    if host.pool != guest.pool:
        return "wrong_pool"
    if free_mib < guest.memory_mib:
        return "insufficient_memory"
    if guest.group_id and get_failure_domain(guest, host) in occupied_domains:
        return "anti_affinity"
    return None


def rank_destination(host: Host, free_mib: int) -> tuple[bool, int, str]:
    """Return a sort key: preferred hosts, then the best fit, which keeps room for large guests."""
    return not host.preferred, free_mib, host.name
