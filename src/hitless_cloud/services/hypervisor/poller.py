"""All guest I/O: an epoll set nested in the event loop.

A handoff stops or starts the I/O of every guest with one call, and a successor fills its set while
the predecessor still serves.
"""

import asyncio
import select
from collections.abc import Callable

_MAX_EVENTS = 32
_MAX_ROUNDS = 2  # Then the event loop runs: a saturated relay must not make a handoff late.


class Poller:
    def __init__(self) -> None:
        self.running = False
        self._started = asyncio.Event()
        self._epoll = select.epoll()
        self._callbacks: dict[int, Callable[[], object]] = {}

    def register(
        self, descriptor: int, callback: Callable[[], object], events: int = select.EPOLLIN
    ) -> None:
        """Add or replace a level-triggered `callback`."""
        if descriptor in self._callbacks:
            self._epoll.modify(descriptor, events)
        else:
            self._epoll.register(descriptor, events)
        self._callbacks[descriptor] = callback

    def unregister(self, descriptor: int) -> None:
        """Call before closing `descriptor`: its copy in the store would keep it in the set."""
        if self._callbacks.pop(descriptor, None) is not None:
            self._epoll.unregister(descriptor)

    def start(self) -> None:
        if not self.running:
            self.running = True
            self._started.set()
            asyncio.get_running_loop().add_reader(self._epoll.fileno(), self.dispatch_events)

    def stop(self) -> None:
        if self.running:
            self.running = False
            self._started.clear()
            asyncio.get_running_loop().remove_reader(self._epoll.fileno())

    async def wait_until_running(self) -> None:
        """Return at a time when this process, and no other, may do guest I/O."""
        while not self.running:
            await self._started.wait()

    def close(self) -> None:
        if not self._epoll.closed:
            self.stop()
            self._callbacks.clear()
            self._epoll.close()

    def dispatch_events(self) -> None:
        callbacks = self._callbacks
        for _ in range(_MAX_ROUNDS):
            if not self.running or not (events := self._epoll.poll(0, _MAX_EVENTS)):
                return
            for descriptor, _ in events:
                if (callback := callbacks.get(descriptor)) is not None:
                    callback()
