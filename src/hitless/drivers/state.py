"""A driver's durable state: one JSON document in the journal's database, fenced by epoch."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Generic, TypeVar

import msgspec

from hitless.database.client import Database
from hitless.protocol.node_api import StaleEpochError

T = TypeVar("T", bound=msgspec.Struct)
RESTORED_EPOCH = 0  # Of an outdated document, until the next leader has journaled that fact.
CREATE_TABLE_SQL = """
CREATE TABLE IF NOT EXISTS {table} (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    epoch bigint NOT NULL,
    document text NOT NULL
)"""
_FENCE_SQL = """
INSERT INTO {table} VALUES (true, $1, $2)
ON CONFLICT (singleton) DO UPDATE SET epoch = $1 WHERE {table}.epoch <= $1
RETURNING document"""
_SAVE_SQL = "UPDATE {table} SET document = $2 WHERE epoch = $1 RETURNING epoch"


class DocumentStore(Generic[T]):
    """Only the leader writes, so it reads `state` from memory."""

    def __init__(self, database: Database, table: str, initial_state: T) -> None:
        self.state = initial_state
        self._database = database
        self._table = table
        self._epoch = 0
        self._is_save_unconfirmed = False
        self._lock = asyncio.Lock()

    async def fence(self, epoch: int) -> None:
        async with self._lock:
            await self._database.execute(CREATE_TABLE_SQL.format(table=self._table))
            sql = _FENCE_SQL.format(table=self._table)
            if not (rows := await self._database.execute(sql, epoch, _encode(self.state))):
                raise StaleEpochError(f"epoch {epoch} is superseded")
            self.state, self._epoch = self._decode(rows[0][0]), epoch

    async def get_confirmed_state(self) -> T:
        """Like `state`, but first overwrite a save whose outcome is unknown."""
        async with self._lock:
            if self._is_save_unconfirmed:
                await self._save(self.state)
            return self.state

    @contextlib.asynccontextmanager
    async def edit(self) -> AsyncIterator[T]:
        """Yield a copy, which replaces the state once a quorum has it under this epoch."""
        async with self._lock:
            state = self._decode(_encode(self.state))
            yield state
            await self._save(state)

    async def _save(self, state: T) -> None:
        self._is_save_unconfirmed = True
        sql = _SAVE_SQL.format(table=self._table)
        # An autocommitted statement could arrive after a later save, and overwrite it. A COMMIT is
        # sent only once the row is locked, so every later save waits for its outcome.
        async with self._database.transaction() as connection:
            if not await connection.fetch(sql, self._epoch, _encode(state)):
                raise StaleEpochError(f"epoch {self._epoch} is superseded")
        self.state, self._is_save_unconfirmed = state, False

    def _decode(self, document: str) -> T:
        return msgspec.json.decode(document, type=type(self.state))


def _encode(state: msgspec.Struct) -> str:
    return msgspec.json.encode(state).decode()
