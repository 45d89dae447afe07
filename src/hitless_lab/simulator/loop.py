"""The simulator's virtual time."""

import asyncio
import gc
from collections.abc import Coroutine
from typing import Any, TypeVar

from hitless.orchestrator.planning.dry_run.loop import VirtualLoop

T = TypeVar("T")
START_UNIX_TIME = 1_800_000_000.0
# With the default of 700 allocations, collections take a sixth of a simulation's time.
_GC_THRESHOLD = 50_000


class VirtualClock:
    def __init__(self, offset_s: float = 0) -> None:
        self._offset_s = START_UNIX_TIME + offset_s

    def get_time(self) -> float:
        return self._offset_s + get_time()


def get_time() -> float:
    return asyncio.get_running_loop().time()


def run_virtual(coroutine: Coroutine[Any, Any, T]) -> T:
    thresholds = gc.get_threshold()
    gc.set_threshold(_GC_THRESHOLD)
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(coroutine)
    finally:
        gc.set_threshold(*thresholds)
