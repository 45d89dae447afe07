"""O2 and O4 for lost hosts: each deferral and each released slot has a fault as its cause."""

import math
from collections.abc import Iterator

from hitless.orchestrator.model import records
from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Finding
from hitless_lab.checker.limits import MAX_PAUSE_REACTION_S, REPORT_DELAY_S
from hitless_lab.checker.timeline import (
    REBOOT_ACTIONS,
    RESTART_TIMEOUT_S,
    Interval,
    Timeline,
    get_fault_window,
    overlaps_any,
)


def find_last_deferral(timeline: Timeline, node: str, time: float) -> tuple[bool, float]:
    """Return whether `node` is deferred just before `time`, and since when that is so."""
    for entry in reversed(timeline.entries):
        record = entry.record
        if isinstance(record, records.HostDeferred) and record.node == node and entry.time < time:
            return record.deferred, entry.time
    return False, -math.inf


def check_deferrals(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """O4: the failure budget's deferral stands for a pause, so it has a pause's limits."""
    expected = timeline.run.scenario.expected
    permitted = (*expected.required_pauses, *expected.allowed_pauses)
    for entry in timeline.entries:
        record, time = entry.record, entry.time
        if not (isinstance(record, records.HostDeferred) and record.deferred) or entry.actor:
            continue
        node = record.node
        outages = [
            item
            for item in _list_outages(timeline, node)
            if item.overlaps(time - MAX_PAUSE_REACTION_S, time)
        ]
        if not outages:
            if not any(p.matches("member_unreachable", node) and not p.during for p in permitted):
                yield Finding("O4", time, f"{node} was deferred without a fault")
            continue
        start = max(
            *(item.start for item in outages),
            *(item.start for item in timeline.operations if item.start <= time),
            find_last_deferral(timeline, node, time)[1],
        )
        start = max(start, get_reboot_deadline(timeline, node, time))
        deadline = faults.database.postpone_deadline(start, MAX_PAUSE_REACTION_S)
        pauses = (Interval(item.start, item.end) for item in timeline.pauses)
        if time > deadline and not overlaps_any(pauses, start, deadline):
            yield Finding("O4", time, f"{node} was deferred after {time - start:.0f} s")


def check_slot_releases(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """O2: only a host that is down leaves the count of hosts in maintenance."""
    for item in timeline.list_maintenances("host"):
        for time, _ in item.slot_releases:
            if not overlaps_any(_list_outages(timeline, item.node), time, time):
                yield Finding("O2", time, f"{item.node} gave up its slot without a fault")


def _list_outages(timeline: Timeline, node: str) -> list[Interval]:
    """A fault of reboots acts only from a reboot until the services have started."""
    events = [item for item in timeline.history.power_events if item.node == node]
    outages = []
    for fault in (item for item in timeline.history.faults if node in item.nodes):
        if fault.action not in REBOOT_ACTIONS:
            outages.append(get_fault_window(fault, REPORT_DELAY_S))
            continue
        boot_times = (item.time for item in events if item.event == "boot")
        end = min((time for time in boot_times if time > fault.started), default=math.inf)
        if off_times := [time for time in timeline.power_offs[node] if time < end]:
            outages.append(Interval(max(off_times), end + RESTART_TIMEOUT_S))
    return outages


def get_reboot_deadline(timeline: Timeline, node: str, time: float) -> float:
    """Return when the reboot of `node` that is open at `time` is overdue, or minus infinity."""
    start = None
    for entry in (item for item in timeline.entries if item.time < time):
        match entry.record:
            case records.ActionStarted(node=name, action="reboot") if name == node:
                start, epoch = entry.time, entry.epoch
            case records.ActionFinished(node=name, action="reboot") if name == node:
                start = None
        if start is not None and entry.epoch != epoch:  # A new leader waits for the whole timeout.
            start, epoch = entry.time, entry.epoch
    if start is None:
        return -math.inf
    longest_s = max(item.reboot_duration_s for item in timeline.run.hosts.values())
    return start + timeline.run.scenario.fleet.get_reboot_timeout_s(longest_s)
