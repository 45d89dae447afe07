"""An asyncio event loop whose clock jumps to the next timer, and which does no I/O."""

import asyncio
import collections
import contextvars
import heapq
import itertools
from collections.abc import Callable
from typing import Any


class DeadlockError(RuntimeError):
    pass


class _Callback:
    """The part of `asyncio.TimerHandle` that its callers use, at a third of its cost."""

    __slots__ = ("arguments", "context", "function")

    def __init__(
        self,
        function: Callable[..., object],
        arguments: tuple[object, ...],
        context: contextvars.Context | None,
    ) -> None:
        self.function: Callable[..., object] | None = function
        self.arguments = arguments
        self.context = context  # Tasks pass theirs. No timer's callback uses a context variable.

    def cancel(self) -> None:
        self.function, self.arguments = None, ()


class VirtualLoop(asyncio.BaseEventLoop):
    """Timers of the same time run in the order of their creation."""

    def __init__(self) -> None:
        super().__init__()
        self._now = 0.0
        self._callbacks = collections.deque[_Callback]()
        self._timers: list[tuple[float, int, _Callback]] = []
        self._timer_numbers = itertools.count()

    def time(self) -> float:
        return self._now

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        self._callbacks.append(handle := _Callback(callback, args, context))
        return handle

    call_soon_threadsafe = call_soon  # type: ignore[assignment]

    def call_later(self, delay: float, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        handle = _Callback(callback, args, context)
        heapq.heappush(self._timers, (self._now + delay, next(self._timer_numbers), handle))
        return handle

    def call_at(self, when: float, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        handle = _Callback(callback, args, context)
        heapq.heappush(self._timers, (when, next(self._timer_numbers), handle))
        return handle

    def _run_once(self) -> None:
        """Replaces the iteration of `BaseEventLoop.run_forever`."""
        callbacks, timers = self._callbacks, self._timers
        if not callbacks:
            while timers and timers[0][2].function is None:
                heapq.heappop(timers)
            if not timers:
                raise DeadlockError("every task waits, and no timer is set")
            self._now = max(self._now, timers[0][0])
        while timers and timers[0][0] <= self._now:
            callbacks.append(heapq.heappop(timers)[2])
        for _ in range(len(callbacks)):
            callback = callbacks.popleft()
            if callback.function is None:
                continue
            if callback.context is None:
                callback.function(*callback.arguments)
            else:
                callback.context.run(callback.function, *callback.arguments)
