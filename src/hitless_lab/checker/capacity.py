"""O5: memory, anti-affinity and cordons, from where the guests' processes really ran."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Finding
from hitless_lab.checker.history import Process
from hitless_lab.checker.timeline import Interval, Timeline, get_lifetime


def _get_certain_lifetime(timeline: Timeline, process: Process) -> Interval:
    return Interval(process.started, get_lifetime(process).end - timeline.tolerance_s)


def _get_memory_mib(timeline: Timeline, process: Process) -> int:
    guest = timeline.guests.get(process.guest_id)
    return guest.memory_mib if guest else 0  # A2 reports a process without a record.


def check_capacity(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    yield from _check_memory(timeline)
    yield from _check_anti_affinity(timeline)
    yield from _check_cordons(timeline)
    for event in timeline.history.power_events:
        for process in timeline.host_processes.get(event.node, []):
            if event.event == "reboot" and get_lifetime(process).contains(event.time):
                detail = f"guest {process.guest_id} was on {event.node} when it rebooted"
                yield Finding("O5", event.time, detail, process.guest_id)
    limit, ratio = (
        timeline.run.scenario.expected.max_migrated_memory_ratio,
        get_migrated_ratio(timeline),
    )
    if limit is not None and ratio is not None and ratio > limit:
        detail = f"{ratio:.2f} times the drained memory was migrated, over {limit:g}"
        yield Finding("O5", timeline.run.finished, detail)


def _check_memory(timeline: Timeline) -> Iterator[Finding]:
    for host, processes in timeline.host_processes.items():
        changes = []
        counted_until: dict[str, float] = {}  # QEMU processes of one guest share its RAM.
        for process in processes:
            (start, end), size = (
                _get_certain_lifetime(timeline, process),
                _get_memory_mib(timeline, process),
            )
            if timeline.run.scenario.guests.runtime == "qemu":
                start = max(start, counted_until.get(process.guest_id, start))
                counted_until[process.guest_id] = max(start, end)
            changes += [(start, size), (end, -size)] if start < end else []
        used_mib, capacity_mib = 0, timeline.run.hosts[host].memory_mib
        for time, change_mib in sorted(changes):
            if (used_mib := used_mib + change_mib) > capacity_mib:
                yield Finding("O5", time, f"{host} held {used_mib} of {capacity_mib} MiB")
                break


def _check_anti_affinity(timeline: Timeline) -> Iterator[Finding]:
    members: dict[tuple[str, str], list[Process]] = defaultdict(list)
    for guest in timeline.guests.values():
        for process in timeline.guest_processes.get(guest.guest_id, []) if guest.group else []:
            host = timeline.run.hosts[process.node]
            members[guest.group, host.rack if guest.group_scope == "rack" else host.name].append(
                process
            )
    for (group, domain), processes in members.items():
        for first, second in itertools.combinations(processes, 2):
            lifetimes = (
                _get_certain_lifetime(timeline, first),
                _get_certain_lifetime(timeline, second),
            )
            start = max(item.start for item in lifetimes)
            if first.guest_id != second.guest_id and start < min(item.end for item in lifetimes):
                yield Finding("O5", start, f"two members of {group} shared {domain}")


def _check_cordons(timeline: Timeline) -> Iterator[Finding]:
    for before, after in itertools.pairwise(timeline.history.schema_samples):
        for host in before.cordoned_guests.keys() & after.cordoned_guests.keys():
            added = set(after.cordoned_guests[host]) - set(before.cordoned_guests[host])
            # Between two maintenances of a host, placements are legitimate.
            if added and any(
                item.start <= before.last_seen and after.first_seen <= item.end
                for item in timeline.maintenances.get(host, [])
            ):
                detail = f"guest {min(added)} was placed on {host} during its maintenance"
                yield Finding("O5", after.first_seen, detail)


def _list_drained_memory(timeline: Timeline) -> Iterator[tuple[str, int]]:
    """Yield each rebooted host with the memory that it held at the start of that operation."""
    for operation in timeline.operations:
        period = Interval(operation.start, operation.end)
        for host, times in timeline.power_offs.items():
            if host in timeline.run.hosts and any(map(period.contains, times)):
                processes = timeline.host_processes.get(host, [])
                resident = [item for item in processes if get_lifetime(item).contains(period.start)]
                yield host, sum(_get_memory_mib(timeline, item) for item in resident)


def get_migrated_ratio(timeline: Timeline) -> float | None:
    drained_mib = sum(size_mib for _, size_mib in _list_drained_memory(timeline))
    migrated_mib = sum(_get_memory_mib(timeline, item.successor) for item in timeline.migrations)
    return migrated_mib / drained_mib if drained_mib else None


def get_lower_bound_s(timeline: Timeline) -> float | None:
    """Return the time to copy each drained host's memory and reboot it, at the host limit."""
    hosts = timeline.run.hosts
    total_s = sum(
        size_mib / hosts[name].migration_mib_per_s + hosts[name].reboot_duration_s
        for name, size_mib in _list_drained_memory(timeline)
    )
    return total_s / timeline.run.scenario.upgrade.max_hosts_in_maintenance or None
