"""What Nova has no place for: the cap, cordon owners, command attempts and reservations."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Literal

import msgspec

from hitless.database.client import Database
from hitless.orchestrator.driver import CloudVersion, Migration, Move
from hitless.protocol.node_api import StaleEpochError

_SCHEMA_SQL = """
CREATE TABLE IF NOT EXISTS openstack_state (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    epoch bigint NOT NULL,
    document text NOT NULL
)"""
_FENCE_SQL = """
INSERT INTO openstack_state VALUES (true, $1, $2)
ON CONFLICT (singleton) DO UPDATE SET epoch = $1 WHERE openstack_state.epoch <= $1
RETURNING document"""
_SAVE_SQL = "UPDATE openstack_state SET document = $2 WHERE epoch = $1 RETURNING epoch"


class State(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    version: CloudVersion
    cordons: dict[str, list[str]] = {}  # Owners, by host.
    preferred: set[str] = set()
    attempts: dict[str, int] = {}  # By command; a new attempt needs a new step ID.
    unpinned: dict[str, str] = {}  # The release whose pin each node has lifted.
    migrations: dict[str, Migration] = {}
    removed: set[str] = set()

    def list_moves(self, only: Literal["reserved", "running"] | None = None) -> list[Move]:
        """Return the moves of the unfinished migrations, or of those in the state `only`."""
        states = (only,) if only else ("reserved", "running")
        return [item.move for item in self.migrations.values() if item.state in states]


class StateStore:
    """Only the leader writes, so it reads from memory."""

    def __init__(self, database: Database, initial_release: str) -> None:
        self.state = State(1, CloudVersion(initial_release, initial_release, initial_release))
        self._database = database
        self._epoch = 0
        self._lock = asyncio.Lock()

    async def fence(self, epoch: int) -> None:
        async with self._lock:
            await self._database.execute(_SCHEMA_SQL)
            initial_document = msgspec.json.encode(self.state).decode()
            if not (rows := await self._database.execute(_FENCE_SQL, epoch, initial_document)):
                raise StaleEpochError(f"epoch {epoch} is superseded")
            self.state, self._epoch = msgspec.json.decode(rows[0][0], type=State), epoch

    @contextlib.asynccontextmanager
    async def edit(self) -> AsyncIterator[State]:
        """Yield a copy, which replaces the state once a quorum has it under this epoch."""
        async with self._lock:
            state = msgspec.json.decode(msgspec.json.encode(self.state), type=State)
            yield state
            document = msgspec.json.encode(state).decode()
            if not await self._database.execute(_SAVE_SQL, self._epoch, document):
                raise StaleEpochError(f"epoch {self._epoch} is superseded")
            self.state = state
