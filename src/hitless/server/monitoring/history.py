"""What the dashboard takes from the journal. Every server follows it, so a new leader has it."""

import asyncio
import collections
import contextlib
import math
import re
import time
from collections.abc import Iterable
from typing import NamedTuple, NoReturn

import msgspec
import structlog
from prometheus_client import CollectorRegistry, Counter, Histogram

from hitless.orchestrator.model import records
from hitless.orchestrator.model.descriptions import describe_record
from hitless.orchestrator.model.timing import OperationTimer
from hitless.rpc.tasks import Signal, wait_for_event
from hitless.server.leadership.leader import Leadership

MAX_LINE_COUNT = 200  # Of the journal's tail, and of one node's history.
MAX_PAUSE_COUNT = 1000
_POLL_INTERVAL_S = 0.5
_MAX_CHART_PERIOD_S = 86400
_HANDOFF_BUCKETS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2)
_MIGRATION_BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.35, 0.5)
_MIGRATION_PAUSE = re.compile(r"\bpause_ms=(\d{1,9}(?:\.\d+)?)(?!\S)", re.ASCII)
_log = structlog.get_logger("journal")


class JournalLine(NamedTuple):
    time: float
    actor: str
    text: str
    sequence: int


class Pause(NamedTuple):
    time: float
    duration_ms: float
    node: str
    pause_count: int = 1  # It is the longest of this many.


class OperationStart(NamedTuple):
    time: float
    direction: str
    target_release: str


class Attempt(msgspec.Struct):
    operation_id: int
    started_at: float
    direction: str
    source_release: str
    target_release: str
    actor: str
    ticket: str
    result: str = "superseded"  # Unless it is the latest operation, whose state the status has.


class UpgradeEvidence:
    """Of the latest upgrade, with its rollbacks and the releases that replaced it."""

    def __init__(self, previous: "UpgradeEvidence | None" = None, start_time: float = 0) -> None:
        """It takes over those pauses of `previous` that the charts' longest period can show."""

        def list_recent(pauses: list[Pause]) -> list[Pause]:
            return [pause for pause in pauses if pause.time > start_time - _MAX_CHART_PERIOD_S]

        self.starts: list[OperationStart] = []
        self.finished_at: float | None = None
        self.previous_finished_at: float | None = previous.finished_at if previous else None
        self.handoff_pauses: list[Pause] = list_recent(previous.handoff_pauses if previous else [])
        self.migration_pauses: list[Pause] = list_recent(
            previous.migration_pauses if previous else []
        )
        self.migration_counts = collections.Counter[str]()  # By result.
        self.timer: OperationTimer | None = None  # Of the latest of these operations.
        self.analysis: records.Entry | None = None  # The latest EvidenceRecorded with a test.


def describe_entry(entry: records.Entry) -> JournalLine:
    return JournalLine(entry.time, entry.actor, describe_record(entry.record), entry.sequence)


def add_pause(pauses: list[Pause], pause: Pause) -> None:
    """Beyond MAX_PAUSE_COUNT, keep the longest pause of each period, and the total count."""
    pauses.append(pause)
    if len(pauses) <= MAX_PAUSE_COUNT:
        return
    times = [item.time for item in pauses]
    start, period_s = min(times), (max(times) - min(times)) / (MAX_PAUSE_COUNT / 2) or 1
    groups = collections.defaultdict(list)
    for item in pauses:
        groups[(item.time - start) // period_s].append(item)
    pauses[:] = (
        max(group, key=lambda item: item.duration_ms)._replace(
            pause_count=sum(item.pause_count for item in group)
        )
        for group in groups.values()
    )


def _list_nodes(record: records.Record) -> Iterable[str]:
    """Return what `record` concerns. Some subjects, such as a guest or a step, are no nodes."""
    match record:
        case records.MigrationStarted(move) | records.MigrationFinished(move):
            return move.source, move.destination
        case records.Paused(blockers=blockers) | records.HarmFound(blockers=blockers):
            return {item.subject.partition("/")[0] for item in blockers}
        case records.ManualCommand(command, subject):
            is_for_node = command.startswith(("host ", "member ", "node "))
            return (subject.partition("/")[0],) if is_for_node else ()
        case records.BaselineRecorded():
            return ()
    return (record.node,) if hasattr(record, "node") else ()


class JournalFollower:
    def __init__(self, leadership: Leadership, registry: CollectorRegistry) -> None:
        self.upgrade = UpgradeEvidence()
        self.attempts: list[Attempt] = []
        self._entries = collections.deque[records.Entry](maxlen=MAX_LINE_COUNT)
        self._sequences_by_node: dict[str, list[int]] = {}
        self._handoff_histogram = Histogram(
            "hitless_handoff_pause_seconds",
            "Duration of hypervisor handoffs, as the node agents time them.",
            buckets=_HANDOFF_BUCKETS_S,
            registry=registry,
        )
        self._migration_histogram = Histogram(
            "hitless_migration_pause_seconds",
            "Pauses of migrated guests, as the driver reports them.",
            buckets=_MIGRATION_BUCKETS_S,
            registry=registry,
        )
        self._migration_counter = Counter(
            "hitless_migrations", "Finished migrations.", ["result"], registry=registry
        )
        self._leadership = leadership
        self._started_at = time.time()
        self._counted_until = -math.inf  # The time of the last entry before the latest restore.
        self._is_behind = asyncio.Event()
        self._progress = Signal()

    @property
    def sequence(self) -> int:
        return self._entries[-1].sequence if self._entries else 0

    def list_latest_lines(self) -> list[JournalLine]:
        return list(map(describe_entry, self._entries))

    async def read_node_lines(self, node: str) -> list[JournalLine]:
        sequences = tuple(self._sequences_by_node.get(node, ()))
        return list(map(describe_entry, await self._leadership.store.read_entries(sequences)))

    async def wait_for_sequence(self, sequence: int, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self.sequence < sequence:
                    self._is_behind.set()
                    await self._progress.wait(timeout_s)

    async def run(self) -> NoReturn:
        await self._leadership.has_tables.wait()
        while True:
            self._is_behind.clear()
            with contextlib.suppress(ConnectionError):
                while page := await self._read_next_page():
                    for entry in page:
                        self._apply_entry(entry)
                    self._progress.notify()
            await wait_for_event(self._is_behind, _POLL_INTERVAL_S)

    async def _read_next_page(self) -> list[records.Entry]:
        """Start again if a restore has replaced the latest entry that was read."""
        page = await self._leadership.store.read_page(max(self.sequence - 1, 0))
        if not self._entries:
            return page
        last = self._entries[-1]
        if [(item.epoch, item.time) for item in page[:1]] == [(last.epoch, last.time)]:
            return page[1:]
        self._counted_until = last.time
        self.upgrade = UpgradeEvidence()
        self.attempts.clear()
        self._entries.clear()
        self._sequences_by_node.clear()
        return await self._leadership.store.read_page(0)

    def _apply_entry(self, entry: records.Entry) -> None:
        self._entries.append(entry)
        for node in _list_nodes(entry.record):
            (sequences := self._sequences_by_node.setdefault(node, [])).append(entry.sequence)
            del sequences[:-MAX_LINE_COUNT]
        self._add_evidence(entry)
        is_new = entry.time >= self._started_at and entry.time > self._counted_until
        if is_new and self._leadership.get_term() is not None:
            fields = {"sequence": entry.sequence, "epoch": entry.epoch, "actor": entry.actor}
            _log.info(describe_record(entry.record), **fields)

    def _add_evidence(self, entry: records.Entry) -> None:
        is_uncounted = entry.time > self._counted_until
        if self.upgrade.timer:
            self.upgrade.timer.add_entry(entry)
        match entry.record:
            case records.OperationStarted(plan, ticket=ticket):
                subject = plan.direction, plan.source_release, plan.target_release
                self.attempts.append(
                    Attempt(entry.sequence, entry.time, *subject, entry.actor, ticket)
                )
                if self.upgrade.finished_at is not None:
                    self.upgrade = UpgradeEvidence(self.upgrade, entry.time)
                start = OperationStart(entry.time, plan.direction, plan.target_release)
                self.upgrade.starts.append(start)
                self.upgrade.timer = OperationTimer(entry.record, entry.time)
            case records.OperationFinished(state):
                self.attempts[-1].result = state
                self.upgrade.finished_at = entry.time
            case records.ActionFinished(node, handoff_pause_ms=float(pause_ms)):
                add_pause(self.upgrade.handoff_pauses, Pause(entry.time, round(pause_ms, 2), node))
                if is_uncounted:
                    self._handoff_histogram.observe(pause_ms / 1000)
            case records.MigrationFinished(move, result, detail=detail):
                self.upgrade.migration_counts[result] += 1
                self._migration_counter.labels(result).inc(is_uncounted)
                if result == "completed" and (found := _MIGRATION_PAUSE.search(detail)):
                    pause = Pause(entry.time, float(found[1]), move.source)
                    add_pause(self.upgrade.migration_pauses, pause)
                    if is_uncounted:
                        self._migration_histogram.observe(pause.duration_ms / 1000)
            case records.EvidenceRecorded(comparisons=tests) if any(t.block_count for t in tests):
                self.upgrade.analysis = entry
