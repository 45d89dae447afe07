"""The shortest time in which any planner could drain and reboot a scenario's hosts."""

import collections

from hitless_lab.layout import Layout
from hitless_lab.scenario import Scenario


def compute_drained_mib(layout: Layout) -> dict[str, int]:
    """Return the initial guest memory of each host that must reboot."""
    used_mib: collections.Counter[str] = collections.Counter()
    for guest in layout.guests:
        used_mib[guest.host] += guest.memory_mib
    return {host.name: used_mib[host.name] for host in layout.hosts if host.reboot_required}


def compute_lower_bound_s(scenario: Scenario, layout: Layout) -> float | None:
    """Each host occupies a slot while it sends its initial guests once and reboots.

    Soak and churn are left out, so deletes can take a run slightly below it.
    """
    drained_mib = compute_drained_mib(layout)
    durations_s = [
        drained_mib[host.name] / host.migration_mib_per_s + host.reboot_duration_s
        for host in layout.hosts
        if host.reboot_required
    ]
    if not durations_s:
        return None
    return max(sum(durations_s) / scenario.upgrade.max_hosts_in_maintenance, *durations_s)
