"""The shortest time in which any planner could drain and reboot a scenario's hosts."""

import collections

from hitless_lab.faults.catalog import draw_reboot_delays_s
from hitless_lab.layout import Layout, PlannedHost
from hitless_lab.scenario import Scenario


def compute_drained_mib(layout: Layout) -> dict[str, int]:
    """Return the initial guest memory of each host that must reboot."""
    used_mib: collections.Counter[str] = collections.Counter()
    for guest in layout.guests:
        used_mib[guest.host] += guest.memory_mib
    return {host.name: used_mib[host.name] for host in layout.hosts if host.reboot_required}


def compute_lower_bound_s(scenario: Scenario, layout: Layout) -> float | None:
    """Each host sends its initial guests once over its link, and then reboots.

    Meanwhile it occupies a slot and some of its pool's spare memory. Soak, churn and the reserve
    for creates are left out, so deletes can take a run slightly below the bound. Of the faults,
    only the late returns of `[reboot_faults]` count. A lost host counts with its normal reboot.
    """
    drained_mib = compute_drained_mib(layout)
    hosts = [host for host in layout.hosts if host.reboot_required]
    if not hosts:
        return None
    delays_s = {f"host-{index}": value for index, value in draw_reboot_delays_s(scenario).items()}
    durations_s = [
        drained_mib[host.name] / host.migration_mib_per_s
        + host.reboot_duration_s
        + (delays_s.get(host.name) or 0)
        for host in hosts
    ]
    return max(
        sum(durations_s) / scenario.upgrade.max_hosts_in_maintenance,
        *durations_s,
        _compute_memory_bound_s(layout, hosts, drained_mib),
        _compute_uplink_bound_s(scenario, layout, drained_mib),
    )


def _compute_memory_bound_s(
    layout: Layout, hosts: list[PlannedHost], drained_mib: dict[str, int]
) -> float:
    """No other host can use what a draining host has freed, or any memory of a rebooting one."""
    spare_mib: collections.Counter[str] = collections.Counter()
    for host in layout.hosts:
        spare_mib[host.pool] += host.memory_mib
    for guest in layout.guests:
        spare_mib[guest.pool] -= guest.memory_mib
    occupied_mib_s: dict[str, float] = collections.defaultdict(float)
    for host in hosts:
        used_mib = drained_mib[host.name]
        drain_mib_s = (host.memory_mib - used_mib / 2) * used_mib / host.migration_mib_per_s
        occupied_mib_s[host.pool] += drain_mib_s + host.memory_mib * host.reboot_duration_s
    return max(
        (value / spare_mib[pool] for pool, value in occupied_mib_s.items() if spare_mib[pool] > 0),
        default=0,
    )


def _compute_uplink_bound_s(
    scenario: Scenario, layout: Layout, drained_mib: dict[str, int]
) -> float:
    """What the rack's other hosts of the pool cannot hold must cross its uplink."""
    if not (uplink_mib_per_s := scenario.migration.rack_uplink_mib_per_s):
        return 0
    memory_mib: collections.Counter[tuple[str, str]] = collections.Counter()
    for host in layout.hosts:
        memory_mib[host.rack, host.pool] += host.memory_mib
    crossing_mib: collections.Counter[str] = collections.Counter()
    for host in layout.hosts:
        other_mib = memory_mib[host.rack, host.pool] - host.memory_mib
        crossing_mib[host.rack] += max(drained_mib.get(host.name, 0) - other_mib, 0)
    return max(crossing_mib.values()) / uplink_mib_per_s
