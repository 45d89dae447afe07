"""A process's own entry in the registry: it registers, learns the cap and acknowledges it."""

import asyncio
import collections
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

import msgspec

from hitless.rpc.backoff import Backoff
from hitless.rpc.tasks import Signal, TaskSet
from hitless.rpc.warning_throttle import WarningThrottle
from hitless_cloud.compat.membership import (
    HEARTBEAT_INTERVAL_S,
    Heartbeat,
    Registration,
    RegistrationRefusedError,
    RegistryApi,
    Retirement,
    VersionState,
)

T = TypeVar("T")
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.007, 0.7
_UNLOGGED_RETRY_COUNT = 5  # Shorter failures accompany every switch.
_log = logging.getLogger(__name__)
_warnings = WarningThrottle(_log)


async def retry_until_answered(attempt: Callable[[], Awaitable[T]]) -> T:
    """Repeat `attempt` while it raises OSError, with a short and jittered backoff."""
    backoff = Backoff(_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S, factor=3)
    while True:
        try:
            return await attempt()
        except OSError as error:
            if backoff.retry_count >= _UNLOGGED_RETRY_COUNT:
                _warnings.log_warning(f"retrying after {type(error).__name__}: {error}")
        await asyncio.sleep(backoff.take_delay_s())


class Member:
    def __init__(self, registry: RegistryApi, registration: Registration) -> None:
        self.registration = registration
        self.state_known = asyncio.Event()
        self.fenced = asyncio.Event()  # Set while the registry refuses it, and after its removal.
        self._readmitted = Signal()
        self._is_removed = False
        self._registry = registry
        # Until the registry answers, only the oldest format that this release knows is safe.
        oldest = max(registration.release - 1, 1)
        self._state = VersionState(epoch=0, cap=oldest, floor=oldest, contracted=oldest)
        self._pin_counts: collections.Counter[int] = collections.Counter()
        self._unpinned = Signal()
        self._registered = False
        self._repair: asyncio.Task[None] | None = None
        self._tasks = TaskSet()

    @property
    def state(self) -> VersionState:
        return self._state

    @contextlib.contextmanager
    def pin_version(self) -> Iterator[VersionState]:
        state = self._state
        self._pin_counts[state.epoch] += 1
        try:
            yield state
        finally:
            self._pin_counts[state.epoch] -= 1
            if not self._pin_counts[state.epoch]:
                del self._pin_counts[state.epoch]
                if state is not self._state:
                    self._unpinned.notify()

    def start(self) -> None:
        """Follow the version state. This alone does not register."""
        self._tasks.spawn(self._send_heartbeats())

    async def close(self) -> None:
        await self._tasks.cancel()

    async def register(self, *, sole: bool) -> None:
        registration = msgspec.structs.replace(self.registration, sole=sole)
        self._apply_state(await retry_until_answered(lambda: self._registry.register(registration)))
        self._registered = True

    async def register_when_admitted(self) -> None:
        """Register as the sole process. After a refusal, retry with each new version state."""
        while not self.fenced.is_set():
            epoch = self._state.epoch
            try:
                await self.register(sole=True)
                return
            except RegistrationRefusedError as error:
                _log.error("registration refused: %s", error)
            while self._state.epoch == epoch and not self.fenced.is_set():
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def retire_peer(self, incarnation: str) -> None:
        retirement = Retirement(self.registration.node.name, incarnation)
        await retry_until_answered(lambda: self._registry.retire(retirement))

    async def acknowledge_state(self, state: VersionState) -> Heartbeat:
        """Apply a `state` that has bypassed the registry, and return the acknowledgement."""
        self._apply_state(state)
        if self._get_acknowledged_epoch() < state.epoch:
            await self._unpinned.wait(HEARTBEAT_INTERVAL_S)
        return self._build_heartbeat()

    def _apply_state(self, state: VersionState) -> None:
        if state.epoch > self._state.epoch:  # Another conductor may know an older state.
            self._state = state
            self.state_known.set()

    def _get_acknowledged_epoch(self) -> int:
        return min(self._pin_counts, default=self._state.epoch)

    async def _send_heartbeats(self) -> None:
        while not self._is_removed:
            was_registered = self._registered
            reply = await retry_until_answered(
                lambda: self._registry.send_heartbeat(self._build_heartbeat())
            )
            self._apply_state(reply.state)
            if reply.status == "fenced":
                self._handle_removal()
            elif self.fenced.is_set():
                if reply.state.floor <= self.registration.release <= reply.state.contracted + 1:
                    self._start_repair()
            elif reply.status == "unregistered" and was_registered:
                self._start_repair()
            if self._get_acknowledged_epoch() < self._state.epoch:
                await self._unpinned.wait(HEARTBEAT_INTERVAL_S)

    def _build_heartbeat(self) -> Heartbeat:
        incarnation = self.registration.incarnation
        return Heartbeat(incarnation, self._state.epoch, self._get_acknowledged_epoch())

    def _start_repair(self) -> None:
        """Heartbeats continue meanwhile, since a relay's carry those of its neighbours."""
        if self._repair is None or self._repair.done():
            self._repair = self._tasks.spawn(self._register_again())

    async def _register_again(self) -> None:
        """Repair an entry that a restore has lost, or a dead predecessor has replaced."""
        try:
            await self.register(sole=False)
        except RegistrationRefusedError as error:
            if not self.fenced.is_set():  # A restored floor lasts only until the next rollback.
                self._fence(str(error))
        else:
            if self.fenced.is_set() and not self._is_removed:
                _log.warning("readmitted with release %s", self.registration.release)
                self.fenced.clear()
                self._readmitted.notify()

    async def _wait_while_fenced(self) -> None:
        while self.fenced.is_set():
            await self._readmitted.wait(HEARTBEAT_INTERVAL_S)

    def _handle_removal(self) -> None:
        self._is_removed = True
        self._fence("an operator removed this member")

    def _fence(self, reason: str) -> None:
        _log.error("fenced: %s", reason)
        self.fenced.set()
