"""O2 for the scenario's `[calendar]` and its guests' budgets, in the lab and in the simulator.

It reads the journal. Other checks confirm that every real switch, reboot and migration lies within
the journal's intervals.
"""

import collections
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from hitless.orchestrator.model import records
from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Finding
from hitless_lab.checker.history import CalendarStart
from hitless_lab.checker.timeline import Interval, Timeline
from hitless_lab.layout import PlannedGuest
from hitless_lab.scenario import Scenario

_TOLERANCE_S = 0.01  # Periods and timers are rounded.


class _Activity(NamedTuple):
    description: str
    interval: Interval
    subjects: Iterable[str]  # The nodes and guests that it disturbs.


def check_calendar(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    for start in timeline.history.calendar_starts:
        yield from check_journal(timeline.run.scenario, start, timeline.entries)


def check_journal(
    scenario: Scenario, start: CalendarStart, entries: Sequence[records.Entry]
) -> Iterator[Finding]:
    calendar = scenario.calendar
    windows = [
        Interval(start.time + first_s, start.time + last_s).widen(_TOLERANCE_S)
        for first_s, last_s in calendar.windows_s
    ]
    guest_ids = start.list_guest_ids()
    blackouts = collections.defaultdict(list)
    for item in calendar.blackouts:
        interval = Interval(*(start.time + value for value in item.range_s))
        blackouts[guest_ids.get(item.subject, item.subject)].append(interval.widen(-_TOLERANCE_S))
    for description, (first, last), subjects in _list_activities(start.named_guests, entries):
        times = f"from {first - start.time:.1f} s to {last - start.time:.1f} s"
        if windows and not any(item.start <= first and last <= item.end for item in windows):
            yield Finding("O2", first, f"{description} {times} is outside the windows")
        for subject in subjects:
            if any(item.overlaps(first, last) for item in blackouts.get(subject, ())):
                yield Finding("O2", first, f"{description} {times} is in the blackout of {subject}")
    if calendar.notice_s is not None:
        yield from _check_notices(calendar.notice_s, entries)
    yield from _check_groups(scenario, start.named_guests, entries)


def _iterate_placements(
    guests: Mapping[str, PlannedGuest], entries: Iterable[records.Entry]
) -> Iterator[tuple[records.Entry, Mapping[str, str]]]:
    """Yield each entry with the hosts of `guests`."""
    hosts = {guest_id: guest.host for guest_id, guest in guests.items()}
    for entry in entries:
        match entry.record:
            case records.MigrationFinished(move, "completed") if move.guest_id in hosts:
                hosts[move.guest_id] = move.destination
        yield entry, hosts


def _list_activities(
    guests: Mapping[str, PlannedGuest], entries: Sequence[records.Entry]
) -> list[_Activity]:
    """A lost host's maintenance counts until its last action began, and again from its return."""
    activities: list[_Activity] = []
    pending: dict[tuple[str, str], _Activity] = {}
    action_times: dict[str, float] = {}

    def begin(kind: str, key: str, name: str, time: float, *subjects: str) -> None:
        activity = _Activity(f"the {kind} of {name}", Interval(time, math.inf), subjects)
        pending.setdefault((kind, key), activity)

    def finish(kind: str, key: str, time: float) -> None:
        if item := pending.pop((kind, key), None):
            interval = Interval(item.interval.start, max(time, item.interval.start))
            activities.append(item._replace(interval=interval))

    for entry, hosts in _iterate_placements(guests, entries):
        time = entry.time
        match entry.record:
            case records.MaintenanceStarted(node) | records.SlotAcquired(node):
                begin("maintenance", node, node, time, node)
            case records.MaintenanceEnded(node):
                finish("maintenance", node, time)
            case records.SlotReleased(node):
                finish("maintenance", node, action_times.get(node, 0))
            case records.ActionStarted(node, action, step_id):
                action_times[node] = time
                if action in ("switch", "restore"):
                    names = (guest_id for guest_id, host in hosts.items() if host == node)
                    begin("handoff", step_id, node, time, *names)
            case records.ActionFinished(step_id=step_id, state=state):
                if state == "cancelled":
                    pending.pop(("handoff", step_id), None)
                finish("handoff", step_id, time)
            case records.MigrationStarted(move):
                subjects = move.guest_id, move.source
                begin("migration", move.migration_id, move.guest_id, time, *subjects)
            case records.MigrationFinished(move):
                finish("migration", move.migration_id, time)
            case records.StepStarted(step) if step != "hold":
                activities.append(_Activity(f"the start of {step}", Interval(time, time), ()))
    for kind, key in list(pending):
        finish(kind, key, entries[-1].time)
    return activities


def _check_notices(lead_s: float, entries: Iterable[records.Entry]) -> Iterator[Finding]:
    notices: dict[str, list[Interval]] = collections.defaultdict(list)
    for entry in entries:
        match entry.record:
            case records.NoticeIssued(node, "scheduled", window=window) if window:
                start = max(window.start, entry.time + lead_s)
                notices[node].append(Interval(start, window.end).widen(_TOLERANCE_S))
            case records.MaintenanceStarted(node, runs_guests=True) if lead_s:
                if not any(item.contains(entry.time) for item in notices[node]):
                    yield Finding("O2", entry.time, f"{node} had no notice {lead_s:g} s ahead")


def _check_groups(
    scenario: Scenario, guests: Mapping[str, PlannedGuest], entries: Iterable[records.Entry]
) -> Iterator[Finding]:
    """Under a budget for each group, no maintenance takes down too many of its named guests."""
    budgets = [item for item in scenario.upgrade.budgets if item.selector == "per=group"]
    groups = collections.defaultdict(list)
    for guest_id, guest in guests.items():
        if guest.group:
            groups[guest.group].append(guest_id)
    changing, deferred = set[str](), set[str]()
    for entry, hosts in _iterate_placements(guests, entries):
        match entry.record:
            case records.HostDeferred(node, is_deferred):
                (deferred.add if is_deferred else deferred.discard)(node)
            case records.MaintenanceEnded(node):
                changing.discard(node)
            case records.MaintenanceStarted(node):
                changing.add(node)
                for name, members in groups.items():
                    down = [hosts[item] for item in members if hosts[item] in changing | deferred]
                    limits = (item.get_max_unavailable(len(members)) for item in budgets)
                    if node in down and len(down) > min(limits, default=len(members)):
                        detail = f"{', '.join(down)} exceed the budget of the group {name}"
                        yield Finding("O2", entry.time, detail)
