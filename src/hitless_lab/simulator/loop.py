"""An asyncio event loop whose clock jumps to the next timer, and which does no I/O."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")
_START_UNIX_TIME = 1_800_000_000.0


class DeadlockError(RuntimeError):
    pass


class VirtualLoop(asyncio.BaseEventLoop):
    def __init__(self) -> None:
        super().__init__()
        self._now = 0.0
        self._selector = self  # BaseEventLoop waits by calling `_selector.select`.
        self._clock_resolution = 1e-7  # Above the rounding error of a month in seconds.

    def time(self) -> float:
        return self._now

    def select(self, timeout_s: float | None) -> tuple[()]:
        if timeout_s is None:
            raise DeadlockError("every task waits, and no timer is set")
        self._now += timeout_s
        return ()

    def _process_events(self, events: object) -> None:
        pass

    def _write_to_self(self) -> None:
        pass


class VirtualClock:
    def __init__(self, offset_s: float = 0) -> None:
        self._offset_s = _START_UNIX_TIME + offset_s

    def get_time(self) -> float:
        return self._offset_s + get_time()


def get_time() -> float:
    return asyncio.get_running_loop().time()


def run_virtual(coroutine: Coroutine[Any, Any, T]) -> T:
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(coroutine)
