"""Announces the windows in which the remaining hosts may be maintained."""

from collections.abc import Callable, Iterator

from hitless.orchestrator.control.fleet import FleetCache
from hitless.orchestrator.model import records
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts

# A notice is issued this much too early, so that polling or a takeover does not delay its window.
_SLACK_S = 60.0


async def issue_notices(
    environment: Environment, fleet: FleetCache, is_selected: Callable[[str], bool]
) -> None:
    operation, clock = fleet.operation, environment.clock
    if not _list_due_notices(fleet, is_selected, clock.get_time()):
        return
    hosts = await list_hosts(environment)
    for name, window in _list_due_notices(fleet, is_selected, clock.get_time()):
        guest_ids = tuple(guest.guest_id for guest in hosts[name].guests) if name in hosts else ()
        start = max(window.start, clock.get_time() + (operation.policy.notice_s or 0))
        if start < window.end:
            notice = records.NoticeIssued(name, "scheduled", guest_ids, Interval(start, window.end))
            environment.recorder.submit(notice)


def _list_due_notices(
    fleet: FleetCache, is_selected: Callable[[str], bool], now: float
) -> list[tuple[str, Interval]]:
    operation = fleet.operation
    return [
        (name, window)
        for window in _iterate_due_windows(operation, now)
        for name, parts in fleet.remaining.items()
        if any(node.runs_guests for node in parts.values())
        and fleet.is_available(name)
        and is_selected(name)
        and not any(item.start < window.end <= item.end for item in operation.notices.get(name, ()))
    ]


def _iterate_due_windows(operation: Operation, now: float) -> Iterator[Interval]:
    """Yield those that a notice can still reach, and that must be announced by now."""
    earliest = now + (operation.policy.notice_s or 0)
    window: Interval | None = Interval(now, operation.window_end)
    while window and window.start <= earliest + _SLACK_S:
        if window.end > earliest:
            yield window
        window = operation.policy.find_window(now, window.end)
