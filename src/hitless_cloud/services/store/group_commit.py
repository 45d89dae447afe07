"""Commits concurrent changes of the ledger together, so that they share its round trips."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Generic, Protocol, TypeVar

from hitless.database.client import Connection
from hitless.rpc.tasks import TaskSet
from hitless_cloud.services.store.transactions import SHARED_LOCK_SQL, LedgerChange, change_ledger

BatchT = TypeVar("BatchT")


class BeginTransaction(Protocol):
    def __call__(self, *, first_sql: str) -> contextlib.AbstractAsyncContextManager[Connection]: ...


class GroupCommitter(Generic[BatchT]):
    """Applies one batch at a time, while earlier ones wait for their quorum.

    `apply_batch` shares the ledger's lock, and locks its own rows.
    """

    def __init__(
        self,
        begin_transaction: BeginTransaction,
        create_batch: Callable[[], BatchT],
        apply_batch: Callable[[LedgerChange, BatchT], Awaitable[None]],
    ) -> None:
        self._begin_transaction = begin_transaction
        self._create_batch = create_batch
        self._apply_batch = apply_batch
        self._open_batch: tuple[BatchT, asyncio.Task[None]] | None = None
        self._commit_lock = asyncio.Lock()
        self._commits = TaskSet(on_failure=lambda error: None)  # Its callers receive it.

    async def commit_change(self, add_change: Callable[[BatchT], object]) -> None:
        """Add a change to the next batch. The batch commits even if the caller is cancelled."""
        batch, commit = self._open_batch or (self._create_batch(), None)
        add_change(batch)
        if commit is None:
            commit = self._commits.spawn(self._commit_batch(batch))
            self._open_batch = (batch, commit)
        await asyncio.shield(commit)

    async def wait_until_idle(self) -> None:
        """Return once every change that was added before has committed or failed."""
        await self._commits.wait_until_done()

    async def _commit_batch(self, batch: BatchT) -> None:
        """BEGIN overlaps the previous batch's commit."""
        async with contextlib.AsyncExitStack() as stack:
            locks = stack.enter_context(contextlib.ExitStack())  # Ends after the transaction.
            try:
                transaction = self._begin_transaction(first_sql=SHARED_LOCK_SQL)
                connection = await stack.enter_async_context(transaction)
                await self._commit_lock.acquire()
                locks.callback(self._commit_lock.release)
                connection.on_commit = locks.close
            finally:
                self._open_batch = None
            async with change_ledger(connection, lock_sql="") as change:
                await self._apply_batch(change, batch)
