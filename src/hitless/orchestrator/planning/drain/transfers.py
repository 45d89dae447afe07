"""Indexes the unfinished migrations and the drains, and counts their bandwidth."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Literal

from hitless.orchestrator.driver import Migration, Move
from hitless.orchestrator.planning.drain.bandwidth import Bandwidth
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.links import (
    Link,
    Path,
    find_path,
)
from hitless.placement.model import Guest
from hitless.rpc.tasks import wait_for_event

POLL_INTERVAL_S = 1.0
# A migration is cancelled after this multiple of its expected duration, plus the constant, without
# reported progress.
_TIMEOUT_FACTOR = 20
_TIMEOUT_BASE_S = 25.0
# A cancelled migration is overdue after this time without progress, since its end needs both hosts.
_CANCELLATION_TIMEOUT_S = 20.0
# Of its rate, a migration keeps this for forwarded packets from its switchover to its completion.
# That also bounds how many guests depend on forwarding while a network node is silent.
_FORWARDING_RATE_RATIO = 0.25
TransferState = Literal["reserved", "exchanging", "admitted", "running", "cancelling"]


@dataclasses.dataclass
class Transfer:
    move: Move
    guest: Guest
    path: Path
    drained_host: str  # The source; for an eviction, the host that needs the space.
    state: TransferState = "reserved"
    link_mib_per_s: float = 0  # Its share of the declared rates.
    measured_ratio: float = 1  # Of its path's measured rate to the declared one, at its admission.
    counted_mib_per_s: float = 0  # What `Bandwidth` has of it.
    throttle_ratio: float = 0
    started_time: float | None = None  # Unknown for an adopted migration.
    slow_factor: float = 1  # As in `Speeds.compute_factor`.
    cancellation_cause: str = ""
    copied_mib: float = 0
    has_switched: bool = False
    # Of a copy ahead. While it is reserved, it has a rate only in its first round.
    ahead: Literal["", "copying", "idle"] = ""
    deadline: float = float("inf")
    cancellation_deadline: float = float("inf")

    @property
    def is_copying_ahead(self) -> bool:
        return self.state == "reserved" and self.ahead == "copying"

    @property
    def hosts(self) -> set[str]:
        return {self.move.source, self.move.destination}

    def is_overdue(self) -> bool:
        deadline = self.cancellation_deadline
        return deadline < math.inf and asyncio.get_running_loop().time() > deadline


@dataclasses.dataclass
class Drain:
    """A host whose reserved migrations are being started."""

    host: str
    priority: int  # The oldest drain has the lowest, and is admitted first.
    changed: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)
    completed_count: int = 0
    restarted_ids: list[str] = dataclasses.field(default_factory=list)  # Of guests, as too slow.
    unconverged_destinations: set[str] = dataclasses.field(default_factory=set)
    blocked_time: float | None = None  # Since when other drains keep its link idle.
    has_aborted: bool = False  # A guest lost its reservation since this was last cleared.
    failures: list[Migration] = dataclasses.field(default_factory=list)

    async def wait_for_change(self, timeout_s: float = POLL_INTERVAL_S) -> None:
        await wait_for_event(self.changed, timeout_s)
        self.changed.clear()


class Transfers:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._by_host: dict[str, dict[str, Transfer]] = {}
        self._priorities = itertools.count()
        self.bandwidth = Bandwidth()
        self.drains: dict[str, Drain] = {}
        self.drains_by_priority: dict[int, Drain] = {}
        self.by_id: dict[str, Transfer] = {}
        self.started: dict[str, Transfer] = {}  # Those that are not just reserved or idle.
        self.cancelling: dict[str, Transfer] = {}
        self.guest_counts: collections.Counter[str] = collections.Counter()  # Of all transfers.
        self.backlog_mib: collections.Counter[Link] = collections.Counter()  # Of all transfers.
        self.tracked = asyncio.Event()  # Set when a migration is added.
        self.changed = asyncio.Event()  # Set when one ends or becomes idle.

    def list_transfers(self, drained_host: str) -> list[Transfer]:
        return list(self._by_host.get(drained_host, {}).values())

    def list_overdue_transfers(self) -> list[Transfer]:
        return [transfer for transfer in self.cancelling.values() if transfer.is_overdue()]

    def compute_other_backlog_mib(self, transfers: Iterable[Transfer]) -> Mapping[Link, float]:
        """Return `backlog_mib` without `transfers`, since a drain does not wait for itself."""
        backlog_mib = dict(self.backlog_mib)
        for transfer in transfers:
            for link in transfer.path:
                backlog_mib[link] -= transfer.guest.memory_mib
        return backlog_mib

    @contextlib.contextmanager
    def hold_for_exchange(self, transfers: Sequence[Transfer]) -> Iterator[None]:
        """Keep the reserved `transfers` from being admitted."""
        for transfer in transfers:
            transfer.state = "exchanging"
        try:
            yield
        finally:
            for transfer in transfers:
                if transfer.state == "exchanging":
                    transfer.state = "reserved"

    @contextlib.contextmanager
    def register_drain(self, host: str) -> Iterator[Drain]:
        drain = Drain(host, next(self._priorities))
        self.drains[host] = self.drains_by_priority[drain.priority] = drain
        try:
            yield drain
        finally:
            del self.drains[host], self.drains_by_priority[drain.priority]
            self.bandwidth.hold_links(drain.priority, ())

    def wake_drain(self, host: str) -> None:
        if drain := self.drains.get(host):
            self.bandwidth.woken.add(drain.priority)

    def track(self, move: Move, drained_host: str) -> Transfer:
        self.forget(move.migration_id)
        source, destination = map(self._fleet.hosts.get, (move.source, move.destination))
        guests = source.guests if source else ()
        guest = next((item for item in guests if item.guest_id == move.guest_id), None)
        path = find_path(source, destination) if source and destination else ()
        transfer = Transfer(move, guest or Guest(move.guest_id, 0), path, drained_host)
        self.by_id[move.migration_id] = transfer
        self._by_host.setdefault(drained_host, {})[move.migration_id] = transfer
        self.guest_counts[move.guest_id] += 1
        for link in path:
            self.backlog_mib[link] += transfer.guest.memory_mib
        self.wake_drain(drained_host)
        self.tracked.set()
        return transfer

    def forget(self, migration_id: str) -> Transfer | None:
        if transfer := self.by_id.pop(migration_id, None):
            siblings = self._by_host[transfer.drained_host]
            del siblings[migration_id]
            if not siblings:
                del self._by_host[transfer.drained_host]
            self.guest_counts[guest_id := transfer.move.guest_id] -= 1
            if not self.guest_counts[guest_id]:
                del self.guest_counts[guest_id]
            self.started.pop(migration_id, None)
            self.cancelling.pop(migration_id, None)
            self.count_rate(transfer, has_ended=True)
            self.wake_drain(transfer.drained_host)
            self.changed.set()
            for link in transfer.path:
                self.backlog_mib[link] -= transfer.guest.memory_mib
                if not self.backlog_mib[link]:
                    del self.backlog_mib[link]
        return transfer

    def forget_transfers(self, transfers: Iterable[Transfer]) -> None:
        for transfer in transfers:
            self.forget(transfer.move.migration_id)

    def mark_running(self, transfer: Transfer, state: TransferState = "running") -> None:
        copy_s = transfer.guest.memory_mib / (transfer.link_mib_per_s or float("inf"))
        timeout_s = _TIMEOUT_BASE_S + _TIMEOUT_FACTOR * copy_s
        transfer.deadline = asyncio.get_running_loop().time() + timeout_s
        self.set_state(transfer, state)

    def mark_cancelling(self, transfer: Transfer) -> None:
        transfer.cancellation_deadline = asyncio.get_running_loop().time() + _CANCELLATION_TIMEOUT_S
        self.set_state(transfer, "cancelling")

    def set_state(self, transfer: Transfer, state: TransferState) -> None:
        transfer.state, key = state, transfer.move.migration_id
        if self.by_id.get(key) is transfer:  # It may have ended during a call to the driver.
            self.started[key] = transfer
            if state == "cancelling":
                self.cancelling[key] = transfer
            self.count_rate(transfer)

    def count_rate(self, transfer: Transfer, *, has_ended: bool = False) -> None:
        mib_per_s = transfer.link_mib_per_s * (
            _FORWARDING_RATE_RATIO if transfer.has_switched else 1
        )
        if has_ended or transfer.is_overdue():
            mib_per_s = 0
        if mib_per_s != transfer.counted_mib_per_s:
            self.bandwidth.add_rate(transfer.path, mib_per_s - transfer.counted_mib_per_s)
            transfer.counted_mib_per_s = mib_per_s
