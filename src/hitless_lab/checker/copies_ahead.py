"""O2: a guest that is copied ahead leaves its host only once that host is being drained."""

import math
from collections import defaultdict
from collections.abc import Iterator

from hitless.orchestrator.model import records
from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Finding
from hitless_lab.checker.timeline import Interval, Timeline


def list_copy_periods(timeline: Timeline) -> dict[str, list[Interval]]:
    """Return, by host, the times from a copy ahead's start until a drain or its drop."""
    periods: dict[str, list[Interval]] = defaultdict(list)
    for entry in timeline.entries:
        match entry.record:
            case records.CopyAheadStarted(node):
                periods[node].append(Interval(entry.time, math.inf))
            case (
                records.CopyAheadDropped(node)
                | records.MaintenanceStarted(node)
                | records.ManualCommand("host drain", node)
            ) if node in periods and periods[node][-1].end == math.inf:
                periods[node][-1] = Interval(periods[node][-1].start, entry.time)
    return periods


def check_copies_ahead(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """The source's process exits after the switchover, and the destination's starts before it."""
    periods = list_copy_periods(timeline)
    drain_times: dict[str, list[float]] = defaultdict(list)
    for entry in timeline.entries:
        match entry.record:
            case records.MaintenanceStarted(node) | records.ManualCommand("host drain", node):
                drain_times[node].append(entry.time)
    for migration in timeline.migrations:
        host, guest_id = migration.predecessor.node, migration.predecessor.guest_id
        start_time, end_time = migration.overlap
        period = next((item for item in periods[host] if item.contains(start_time)), None)
        if period and not any(period.start <= time <= end_time for time in drain_times[host]):
            detail = f"guest {guest_id} was copied ahead, and left {host} outside its maintenance"
            yield Finding("O2", end_time, detail, guest_id)
