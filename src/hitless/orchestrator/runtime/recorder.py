"""Applies records to the state at once, and commits them to the journal in groups."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Awaitable, Callable, Iterator
from typing import NoReturn, TypeVar

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.clock import Clock
from hitless.orchestrator.model.formats import (
    INFORMATIONAL_TYPES,
    JOURNAL_FORMAT_VERSION,
    FormatError,
    downgrade_record,
)
from hitless.orchestrator.model.journal import Journal, SnapshotStore
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.snapshots import (
    compute_snapshot_format,
    encode_snapshot,
    load_snapshot,
)
from hitless.orchestrator.model.state import JournalError, JournalState
from hitless.rpc.tasks import Signal, wait_for_event
from hitless.rpc.warning_throttle import WarningThrottle

T = TypeVar("T")
# A record that nobody waits for shares the commit of the next intent, or is committed after this.
_MAX_COMMIT_DELAY_S = 0.01
_RETRY_INTERVAL_S = 0.1
SNAPSHOT_ENTRY_COUNT = 10_000  # Between two snapshots.
_SNAPSHOT_POLL_INTERVAL_S = 1.0
_SNAPSHOT_RETRY_INTERVAL_S = 30.0
_SNAPSHOT_ATTEMPT_COUNT = 5
_MAX_WAIT_S = 3600.0
# Records that cannot change what may start next.
_DETAIL_RECORDS = (
    records.ActionStarted,
    records.ActionFinished,
    records.BaselineRecorded,
    records.PhaseStarted,
    records.MigrationStarted,
    records.MigrationFinished,
)
_SOAK_START_RECORDS = (records.SoakStarted, records.StepSoakStarted)
Subscriber = Callable[[records.Event], None]
Watcher = Callable[[records.Record], None]
_warnings = WarningThrottle(logging.getLogger(__name__))
_decoder = msgspec.json.Decoder(records.Entry)


def _require_readable(entry: records.Entry) -> None:
    """Only decoding checks a field's constraints, and one unreadable entry stops every server."""
    try:
        _decoder.decode(msgspec.json.encode(entry))
    except (msgspec.MsgspecError, UnicodeError) as error:
        name = type(entry.record).__name__
        raise FormatError(f"the journal could not read this {name} back: {error}") from None


class Recorder:
    def __init__(
        self, journal: Journal, clock: Clock, snapshots: SnapshotStore | None = None
    ) -> None:
        self.state = JournalState()
        self.committed_sequence = 0
        self.revision = 0
        self.outage_cause = ""  # Of the call that `retry_call` is repeating.
        # By a soak's journaled start time: the monotonic time at which this standby read it.
        self.soak_starts_s: dict[float, float] = {}
        self._has_loaded = False
        self._journal = journal
        self._clock = clock
        self._snapshots = snapshots
        self._snapshot_sequence = 0
        self._required_sequence = 0
        self._queue: list[records.Entry] = []
        self._waiters: list[tuple[int, asyncio.Future[None]]] = []
        self._has_entries = asyncio.Event()
        self._has_waiters = asyncio.Event()
        self._changed = Signal()
        self._subscribers: list[Subscriber] = []
        self._watchers: dict[Watcher, None] = {}
        self.is_closed = False

    @property
    def epoch(self) -> int:
        return self._journal.epoch

    @property
    def required_sequence(self) -> int:
        """Of the latest entry on which an effect can depend. It has the latest entry's epoch."""
        return self._required_sequence or self.state.sequence

    async def load(self) -> None:
        """Apply the entries that the state lacks. Can be repeated until the first `submit`."""
        if self._snapshots and not self.state.sequence:
            await self._load_snapshot(self._snapshots)
        entries = await self.retry_call(lambda: self._journal.read(self.state.sequence))
        for entry in entries:
            apply_entry(self.state, entry)
            if self._has_loaded and isinstance(entry.record, _SOAK_START_RECORDS):
                self.soak_starts_s[entry.time] = asyncio.get_running_loop().time()
        self.committed_sequence, self._has_loaded = self.state.sequence, True

    async def _load_snapshot(self, snapshots: SnapshotStore) -> None:
        attempts = itertools.count(1)

        async def read_snapshot() -> bytes | None:
            if next(attempts) > _SNAPSHOT_ATTEMPT_COUNT:  # The replay reads smaller pages.
                raise JournalError(f"the snapshot's read has failed: {self.outage_cause}")
            return await snapshots.load_snapshot(compute_snapshot_format())

        try:
            if (content := await self.retry_call(read_snapshot)) is not None:
                load_snapshot(self.state, content)
        except JournalError as error:
            _warnings.log_warning(f"replaying the whole journal, because {error}")
        self._snapshot_sequence = self.state.sequence

    async def save_snapshots(self) -> None:
        """Run until cancelled, beside `run`. No commit waits for a snapshot."""
        while self._snapshots:
            if (sequence := self.state.sequence) - self._snapshot_sequence >= SNAPSHOT_ENTRY_COUNT:
                content = encode_snapshot(self.state)
                try:
                    await self.commit(sequence)
                    await self._snapshots.save_snapshot(
                        compute_snapshot_format(), sequence, content
                    )
                    self._snapshot_sequence = sequence
                except ConnectionError as error:
                    _warnings.log_warning(f"cannot save the journal's snapshot: {error}")
                    await asyncio.sleep(_SNAPSHOT_RETRY_INTERVAL_S)
            await asyncio.sleep(_SNAPSHOT_POLL_INTERVAL_S)

    async def retry_call(self, function: Callable[[], Awaitable[T]]) -> T:
        """Repeat a call without which the leader cannot go on, and report why it fails."""
        while True:
            try:
                result = await function()
            except ConnectionError as error:
                self.outage_cause = str(error)
                _warnings.log_warning(f"the orchestrator waits for a database: {error}")
            else:
                self.outage_cause = ""
                return result
            await asyncio.sleep(_RETRY_INTERVAL_S)

    def submit(self, record: records.Record, actor: str = "") -> None:
        """Change the state. No effect may depend on the change before `commit` returns."""
        version = self.state.get_format_limit() or JOURNAL_FORMAT_VERSION
        if isinstance(record, records.FormatLimited):
            version = record.version
        if isinstance(record, INFORMATIONAL_TYPES) and not self.state.recovery.fleet_id:
            return  # Until the fleet has its ID, a server of hitless 0.2.1 may read the journal.
        if (stored := downgrade_record(record, version)) is None:
            return
        time = self._clock.get_time()
        entry = records.Entry(self.state.sequence + 1, time, self.epoch, stored, actor)
        _require_readable(entry)
        apply_entry(self.state, entry)
        if not (self._required_sequence and isinstance(record, INFORMATIONAL_TYPES)):
            self._required_sequence = entry.sequence
        self._queue.append(entry)
        self._has_entries.set()
        if not isinstance(record, _DETAIL_RECORDS):
            for watcher in tuple(self._watchers):
                watcher(record)
            self.notify_change()

    async def commit(self, sequence: int | None = None) -> None:
        """Wait until the entries up to `sequence` are durable; by default, all submitted ones."""
        if self.is_closed:
            raise ConnectionError(f"the leader of epoch {self.epoch} has stopped")
        sequence = self.state.sequence if sequence is None else sequence
        if self.committed_sequence < sequence:
            waiter = asyncio.get_running_loop().create_future()
            self._waiters.append((sequence, waiter))
            self._has_waiters.set()
            await waiter

    async def record(self, record: records.Record, actor: str = "") -> None:
        self.submit(record, actor)
        await self.commit()

    def notify_change(self) -> None:
        self.revision += 1
        self._changed.notify()

    async def wait_for_change(self, revision: int, timeout_s: float) -> None:
        if self.revision == revision:
            await self._changed.wait(timeout_s)

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """`condition` may depend only on what `notify_change` reports."""
        while not condition():
            await self._changed.wait(_MAX_WAIT_S)

    @contextlib.contextmanager
    def watch_records(self, watcher: Watcher) -> Iterator[None]:
        """Call `watcher` with each record that can change what starts next, before its commit."""
        self._watchers[watcher] = None
        try:
            yield
        finally:
            del self._watchers[watcher]

    def subscribe(self, subscriber: Subscriber) -> Callable[[], None]:
        """Call `subscriber` with committed entries and notices. The result unsubscribes."""
        self._subscribers.append(subscriber)
        return lambda: self._subscribers.remove(subscriber)

    def publish(self, event: records.Event) -> None:
        for subscriber in tuple(self._subscribers):
            subscriber(event)

    async def run(self) -> NoReturn:
        """Write until cancelled. Raises StaleEpochError."""
        try:
            while True:
                await self._has_entries.wait()
                if not self._waiters:
                    self._has_waiters.clear()
                    await wait_for_event(self._has_waiters, _MAX_COMMIT_DELAY_S)
                self._has_entries.clear()
                entries, self._queue = self._queue, []
                await self._append(entries)
        finally:
            self.is_closed = True
            for _, waiter in self._waiters:
                if not waiter.done():
                    waiter.set_exception(ConnectionError("the leader stopped before the commit"))

    async def _append(self, entries: list[records.Entry]) -> None:
        await self.retry_call(lambda: self._journal.append(entries))
        self.committed_sequence = entries[-1].sequence
        for entry in entries:
            self.publish(entry)
        waiters, self._waiters = self._waiters, []
        for sequence, waiter in waiters:
            if sequence > self.committed_sequence:
                self._waiters.append((sequence, waiter))
            elif not waiter.done():
                waiter.set_result(None)
