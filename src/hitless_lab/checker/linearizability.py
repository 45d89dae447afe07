"""A3: each server record's history is linearizable.

Every reply carries the record's revision, which names its position in the only order that can be
right. So no search is needed: the history is linearizable if that order respects real time, and
the values follow from applying the writes in it. A 404 has an infinite revision.
"""

import bisect
import dataclasses
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Finding
from hitless_lab.checker.history import ApiCall, History, ServerState
from hitless_lab.checker.timeline import Timeline

_FIELDS = ("label", "priority")


class _Operation(NamedTuple):
    started: float
    finished: float
    revision: float  # 0 before the create, infinite after the delete.
    is_write: bool
    kind: str


@dataclasses.dataclass
class _Record:
    operations: list[_Operation] = dataclasses.field(default_factory=list)
    first_seen: dict[ServerState, float] = dataclasses.field(default_factory=dict)
    writes: list[tuple[ServerState, ApiCall]] = dataclasses.field(default_factory=list)
    unresolved_writes: list[ApiCall] = dataclasses.field(default_factory=list)
    refused_writes: list[ApiCall] = dataclasses.field(default_factory=list)
    delete_started: float = math.inf

    def add_state(self, state: ServerState, started: float, finished: float, kind: str) -> None:
        is_write = kind in ("update", "create")
        self.operations.append(_Operation(started, finished, state.revision, is_write, kind))
        if finished < self.first_seen.get(state, math.inf):
            self.first_seen[state] = finished


def _get_effect_start(call: ApiCall) -> float:
    """Return when the first attempt was sent that may have had an effect."""
    effective = (a for a in call.attempts if not a.refused and a.code != "not_connected")
    return next((attempt.sent for attempt in effective), math.inf)


def check_linearizability(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    history = timeline.history
    records = _collect_records(history)
    known_ids = {state.id for state in history.initial_states} | timeline.guests.keys()
    # The load never updates a server that it does not know, so its unique label names its create.
    unresolved_labels = {
        call.label
        for call in history.calls
        if call.kind == "create" and not call.succeeded and _get_effect_start(call) < math.inf
    }
    for server_id, record in records.items():
        if server_id in known_ids:
            findings = (*_check_order(record), *_check_values(record))
            for promise, time, detail in findings[:3]:
                yield Finding(promise, time, f"server {server_id}: {detail}", is_wrong_answer=True)
        elif labels := unresolved_labels & {state.label for state in record.first_seen}:
            unresolved_labels -= labels
        elif record.first_seen:
            detail = f"server {server_id} exists, but no acknowledged create made it"
            yield Finding("A2", min(record.first_seen.values()), detail)
    yield from _check_replays(history)


def _collect_records(history: History) -> dict[str, _Record]:
    records: dict[str, _Record] = defaultdict(_Record)
    for state in history.initial_states:
        records[state.id].add_state(state, -math.inf, -math.inf, "get")
    ids_by_tenant: dict[str, list[str]] = defaultdict(list)
    for guest in sorted(history.guests, key=lambda guest: guest.guest_id):
        ids_by_tenant[guest.tenant].append(guest.guest_id)
    created_at = {c.server_id: c.finished for c in history.calls if c.kind == "create"}
    for call in history.calls:
        if call.kind not in ("get", "list", "update", "create", "delete"):
            continue
        last = call.attempts[-1]
        started = last.sent if call.kind in ("get", "list") else _get_effect_start(call)
        states = [history.server_states[index] for index in call.states]
        for state in states:
            records[state.id].add_state(state, started, last.finished, call.kind)
        absent_ids = [call.server_id] if last.status == 404 else []
        if call.kind == "list" and call.succeeded:
            absent_ids = _find_absent_ids(call, states, ids_by_tenant[call.tenant])
            # Unless its create had completed, an absent server proves nothing.
            absent_ids = [item for item in absent_ids if created_at.get(item, 0) < started]
        elif call.kind == "delete":
            record = records[call.server_id]
            record.delete_started = min(record.delete_started, started)
            absent_ids = [call.server_id] if last.answered else []
        elif states and call.kind != "get":
            records[call.server_id].writes.append((states[0], call))
        elif call.kind == "update":
            record = records[call.server_id]
            unknown = any(not (a.refused or a.answered) for a in call.attempts)
            (record.unresolved_writes if unknown else record.refused_writes).append(call)
        for server_id in absent_ids:
            operation = _Operation(last.sent, last.finished, math.inf, False, call.kind)
            records[server_id].operations.append(operation)
    return records


def _find_absent_ids(call: ApiCall, states: list[ServerState], sorted_ids: list[str]) -> list[str]:
    first = bisect.bisect_right(sorted_ids, call.server_id)
    last = (
        len(sorted_ids)
        if call.last_page or not states
        else bisect.bisect(sorted_ids, states[-1].id)
    )
    listed_ids = {state.id for state in states}
    return [item for item in sorted_ids[first:last] if item not in listed_ids]


def _describe_operation(operation: _Operation) -> str:
    result = "no record" if operation.revision == math.inf else f"revision {operation.revision}"
    return f"a {operation.kind} returned {result}"


def _check_order(record: _Record) -> Iterator[tuple[str, float, str]]:
    """An operation must not come before one that finished before it started."""
    by_finish = sorted(record.operations, key=lambda operation: operation.finished)
    index, newest = 0, _Operation(0, 0, 0, False, "")
    for operation in sorted(record.operations):
        while index < len(by_finish) and by_finish[index].finished < operation.started:
            if by_finish[index].revision > newest.revision:
                newest = by_finish[index]
            index += 1
        if operation.revision == math.inf and operation.finished < record.delete_started:
            yield "A2", operation.finished, f"{_describe_operation(operation)}, without a delete"
            return
        if operation.revision < newest.revision + operation.is_write:
            detail = f"{_describe_operation(operation)} after {_describe_operation(newest)}"
            yield "A3", operation.finished, detail
            return


def _check_values(record: _Record) -> Iterator[tuple[str, float, str]]:
    """Each revision is the previous one with exactly one write applied."""
    writes: dict[int, ApiCall] = {}
    for state, call in record.writes:
        if writes.setdefault(state.revision, call) is not call:
            yield "A2", call.finished, f"two acknowledged writes made revision {state.revision}"
    previous: ServerState | None = None
    unexplained_count = 0  # Revisions that only a write with an unknown outcome can have made.
    applied: dict[int, int] = {}  # The revision that first showed each unresolved write, by its ID.
    unresolved_starts = sorted(map(_get_effect_start, record.unresolved_writes))
    unresolved_by_value: dict[tuple[str, object], list[ApiCall]] = defaultdict(list)
    for call in record.unresolved_writes:
        for field in _FIELDS:
            unresolved_by_value[field, getattr(call, field)].append(call)
    for state in sorted(
        record.first_seen, key=lambda item: (item.revision, record.first_seen[item])
    ):
        seen_at, write = record.first_seen[state], writes.get(state.revision)
        if previous is not None and state.revision == previous.revision:
            yield "A3", seen_at, f"revision {state.revision} was read as {previous} and as {state}"
            continue
        gap_count = state.revision - previous.revision - (write is not None) if previous else 0
        unexplained_count += gap_count
        if gap_count and unexplained_count > bisect.bisect_left(unresolved_starts, seen_at):
            refused = any(_shows_write(state, call) for call in record.refused_writes)
            cause = "shows a refused write" if refused else "follows a write that was applied twice"
            yield "A1", seen_at, f"revision {state.revision} {cause}"
            return
        for field in _FIELDS:
            value, expected = getattr(state, field), getattr(write, field, None)
            if expected is None and previous is not None:
                sources = (
                    call
                    for call in unresolved_by_value.get((field, value), ())
                    if _get_effect_start(call) < seen_at
                    and applied.get(id(call), state.revision) == state.revision
                )
                source = next(sources, None) if gap_count else None
                expected = getattr(source or previous, field)
                if source is not None:
                    applied[id(source)] = state.revision
            if expected is not None and value != expected:
                yield (
                    "A3",
                    seen_at,
                    f"revision {state.revision} has {field}={value!r}, not {expected!r}",
                )
        if len(applied) > unexplained_count:
            yield "A3", seen_at, f"revision {state.revision} shows more writes than revisions"
        previous = state


def _shows_write(state: ServerState, call: ApiCall) -> bool:
    return state.label == call.label or state.priority == call.priority


def _check_replays(history: History) -> Iterator[Finding]:
    """A request repeated with its idempotency key returns the first response."""
    updates = (call for call in history.calls if call.kind == "update")
    first_states = {(call.label, call.priority): call.states for call in updates}
    for call in history.calls:
        if (
            call.kind == "replay"
            and call.attempts[-1].answered
            and call.states != first_states.get((call.label, call.priority))
        ):
            detail = f"a repeated update of server {call.server_id} got a different response"
            yield Finding("A1", call.finished, detail, is_wrong_answer=True)
