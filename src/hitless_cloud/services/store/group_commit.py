"""Commits concurrent changes of the ledger together, so that they share its round trips."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from hitless.database.client import Connection
from hitless_cloud.services.store.ledger import LedgerChange, change_ledger

BatchT = TypeVar("BatchT")


class GroupCommitter(Generic[BatchT]):
    def __init__(
        self,
        begin_transaction: Callable[[], contextlib.AbstractAsyncContextManager[Connection]],
        create_batch: Callable[[], BatchT],
        apply_batch: Callable[[LedgerChange, BatchT], Awaitable[None]],
    ) -> None:
        self._begin_transaction = begin_transaction
        self._create_batch = create_batch
        self._apply_batch = apply_batch
        self._open_batch: tuple[BatchT, asyncio.Task[None]] | None = None
        self._commit_lock = asyncio.Lock()

    async def commit_change(self, add_change: Callable[[BatchT], object]) -> None:
        """Add a change to the next batch. The batch commits even if the caller is cancelled."""
        batch, commit = self._open_batch or (self._create_batch(), None)
        add_change(batch)
        if commit is None:
            commit = asyncio.create_task(self._commit_batch(batch))
            self._open_batch = (batch, commit)
        await asyncio.shield(commit)

    async def wait_until_idle(self) -> None:
        """Return once every change that was added before has committed or failed."""
        if self._open_batch:
            await asyncio.wait([self._open_batch[1]])
        async with self._commit_lock:
            pass

    async def _commit_batch(self, batch: BatchT) -> None:
        async with self._commit_lock, contextlib.AsyncExitStack() as stack:
            try:
                connection = await stack.enter_async_context(self._begin_transaction())
                change = await stack.enter_async_context(change_ledger(connection))
            finally:
                self._open_batch = None  # Only now: under load, most time is spent on the lock.
            await self._apply_batch(change, batch)
