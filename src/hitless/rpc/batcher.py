"""Combines concurrent calls into one, so that their cost per call falls as their rate rises."""

import asyncio
import collections
import math
from collections.abc import Awaitable, Callable, Hashable, Sequence
from typing import Generic, TypeVar

from hitless.rpc.tasks import TaskSet

KeyT = TypeVar("KeyT", bound=Hashable)
ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class Batcher(Generic[KeyT, ItemT, ResultT]):
    """Each item's batch starts after its `submit`, so its result is as recent as a single call's.

    `run_batch` returns a result or an exception for each item. If it raises, every item fails.
    """

    def __init__(
        self,
        run_batch: Callable[[KeyT, list[ItemT]], Awaitable[Sequence[ResultT | BaseException]]],
        *,
        max_size: float = math.inf,
        concurrency: int = 1,
        max_delay_s: float = math.inf,
    ) -> None:
        """Items are queued while `concurrency` batches of their key are running.

        A queue starts as a further batch at `max_size` items, or after `max_delay_s`, which keeps
        the timeout of a stalled batch from adding to that of the next.
        """
        self._run_batch = run_batch
        self._max_size = max_size
        self._concurrency = concurrency
        self._max_delay_s = max_delay_s
        self._queues: dict[KeyT, list[tuple[ItemT, asyncio.Future[ResultT]]]] = {}
        self._timers: dict[KeyT, asyncio.Handle] = {}
        self._running_counts: collections.Counter[KeyT] = collections.Counter()
        self._tasks = TaskSet()

    async def submit(self, key: KeyT, item: ItemT) -> ResultT:
        """A cancellation removes `item` from the queue, but not from a running batch."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[ResultT] = loop.create_future()
        if key not in self._queues:
            self._queues[key] = []
            if self._running_counts[key] < self._concurrency:
                self._timers[key] = loop.call_soon(self._start_batch, key)
            elif self._max_delay_s < math.inf:
                self._timers[key] = loop.call_later(self._max_delay_s, self._start_batch, key)
        self._queues[key].append((item, future))
        if len(self._queues[key]) >= self._max_size:
            self._start_batch(key)
        return await future

    async def wait_until_idle(self) -> None:
        """Return once every batch that was running at the call has ended."""
        await self._tasks.wait_until_done()

    async def cancel_batches(self) -> None:
        """Call it once the callers are cancelled, since it answers none of them."""
        await self._tasks.cancel()

    def _start_batch(self, key: KeyT) -> None:
        if timer := self._timers.pop(key, None):
            timer.cancel()
        if calls := [call for call in self._queues.pop(key) if not call[1].done()]:
            self._running_counts[key] += 1
            self._tasks.spawn_isolated(self._answer_calls(key, calls))

    async def _answer_calls(
        self, key: KeyT, calls: list[tuple[ItemT, asyncio.Future[ResultT]]]
    ) -> None:
        try:
            results = await self._run_batch(key, [item for item, _ in calls])
            outcomes = list(zip(calls, results, strict=True))
        except Exception as error:
            outcomes = [(call, error) for call in calls]
        for (_, future), result in outcomes:
            if future.done():
                continue
            if isinstance(result, BaseException):
                future.set_exception(result)
            else:
                future.set_result(result)
        self._running_counts[key] -= 1
        if key in self._queues and self._running_counts[key] < self._concurrency:
            self._start_batch(key)
        if not self._running_counts[key]:
            del self._running_counts[key]
