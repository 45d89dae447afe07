"""Follows the orchestrator's event feed, from the client's network namespace."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from hitless.orchestrator.model.records import Entry, Event, UpcomingNodes
from hitless.rpc.tasks import Signal
from hitless_lab.checker.history import History, save_history
from hitless_lab.clients import create_operator_client
from hitless_lab.description import LabDescription
from hitless_lab.probes.worker import ObserverTasks

_LEADER_POLL_INTERVAL_S = 0.2


class JournalFollower:
    def __init__(self, description: LabDescription) -> None:
        self._directory = description.directory
        self._spans_machines = bool(description.machines)
        self._client = create_operator_client(description)
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        self._events: list[Event] = []
        self._changed = Signal()
        self._first_sequence = 0

    async def start(self) -> None:
        self._first_sequence = (await self._client.get_status()).sequence
        self._tasks.spawn(self._follow_events())
        self._tasks.spawn(self._follow_leaders())

    async def wait_for_events(self) -> list[Event]:
        """Return the entries and the announcements of nodes since the previous call."""
        if not self._events:
            await self._changed.wait(10)
        events, self._events = self._events, []
        return events

    async def finish(self) -> None:
        await self._tasks.cancel()
        try:
            self._history.journal += await self._client.get_history(self._get_last_sequence())
        except ConnectionError as error:
            self._history.observer_errors.append(f"the journal's end is missing: {error}")
        if self._spans_machines:
            self._convert_times()
        save_history(self._history, self._directory, "journal")

    def _convert_times(self) -> None:
        """Move each leader's entries to this machine's clock, by its fastest delivery."""
        receipts, offsets_s = dict(self._history.journal_receipts), dict[int, float]()
        for entry in self._history.journal:
            if entry.sequence in receipts:
                offset_s = receipts[entry.sequence] - entry.time
                offsets_s[entry.epoch] = min(offset_s, offsets_s.get(entry.epoch, offset_s))
        self._history.journal = [
            replace(entry, time=entry.time + offsets_s.get(entry.epoch, 0))
            for entry in self._history.journal
        ]

    def _get_last_sequence(self) -> int:
        return self._history.journal[-1].sequence if self._history.journal else self._first_sequence

    async def _follow_leaders(self) -> None:
        epochs = self._history.leader_epochs
        while True:
            with contextlib.suppress(ConnectionError):
                epoch = (await self._client.get_leader()).epoch
                if not epochs or epochs[-1][0] != epoch:
                    epochs.append((epoch, time.time()))
            await asyncio.sleep(_LEADER_POLL_INTERVAL_S)

    async def _follow_events(self) -> None:
        while True:
            try:
                async for event in self._client.follow_events(self._get_last_sequence()):
                    if isinstance(event, Entry):
                        self._history.journal.append(event)
                        self._history.journal_receipts.append((event.sequence, time.time()))
                    if isinstance(event, Entry | UpcomingNodes):
                        self._events.append(event)
                        self._changed.notify()
            except ConnectionError:  # No leader for a long time.
                await asyncio.sleep(1)
