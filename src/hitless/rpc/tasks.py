"""Background tasks and change notification for asyncio."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")
_log = logging.getLogger(__name__)
FailureHandler = Callable[[BaseException], None]


def exit_process(error: BaseException) -> None:
    """Exit as in a crash, from which every process recovers. Cleanup could hang or lose guests."""
    _log.critical("exiting, because a background task failed", exc_info=error)
    os._exit(1)


def log_failure(error: BaseException) -> None:
    _log.error("background task failed", exc_info=error)


class TaskSet:
    """Keeps tasks alive. Unlike `asyncio.TaskGroup`, it can outlive the call that creates it."""

    def __init__(self, on_failure: FailureHandler | None = None) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._on_failure = on_failure or exit_process

    def spawn(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Run work that the process needs. A failure ends the process, or calls `on_failure`."""
        return self._start_task(coroutine, self._on_failure)

    def spawn_isolated(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Run work for one guest, connection or request. A failure is only logged."""
        return self._start_task(coroutine, log_failure)

    def request_cancellation(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def wait_until_done(self) -> None:
        """Wait for the tasks that are running now."""
        if self._tasks:
            await asyncio.wait(self._tasks)

    async def cancel(self) -> None:
        self.request_cancellation()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(
        self, coroutine: Coroutine[Any, Any, T], on_failure: FailureHandler
    ) -> asyncio.Task[T]:
        def finish_task(task: asyncio.Task[T]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and (error := task.exception()) is not None:
                on_failure(error)

        task = asyncio.get_running_loop().create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(finish_task)
        return task


async def run_concurrently(*coroutines: Coroutine[Any, Any, T]) -> list[T]:
    """Like asyncio.gather, but no coroutine outlives the call."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return await asyncio.gather(*tasks)
    except BaseException:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        raise


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> bool:
    """Return whether `event` was set within `timeout_s`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()


async def wait_for_descriptor(descriptor: int, *, writable: bool = False) -> None:
    """Return once `descriptor` is readable, or with `writable` once it is writable."""
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    (loop.add_writer if writable else loop.add_reader)(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        (loop.remove_writer if writable else loop.remove_reader)(descriptor)


async def wait_for_exit(pid: int) -> None:
    """Return once the child process `pid` has exited. The caller reaps it."""
    pidfd = os.pidfd_open(pid)
    try:
        await wait_for_descriptor(pidfd)
    finally:
        os.close(pidfd)


class Signal:
    """Wakes everything that is waiting at the time of `notify`."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout_s: float) -> bool:
        return await wait_for_event(self._event, timeout_s)
