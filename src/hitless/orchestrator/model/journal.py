"""The durable, append-only log of one leader's term."""

from collections.abc import Sequence
from typing import Protocol

from hitless.orchestrator.model.records import Entry


class Journal(Protocol):
    """Each method raises ConnectionError when the outcome is unknown, and can then be repeated."""

    @property
    def epoch(self) -> int: ...

    async def read(self, after_sequence: int = 0) -> list[Entry]:
        """Return the committed entries after `after_sequence`, in order."""

    async def append(self, entries: Sequence[Entry]) -> None:
        """Commit all of `entries` or none. An entry whose sequence is stored already is skipped.

        Raises StaleEpochError once a newer leader exists.
        """


class SnapshotStore(Protocol):
    """Keeps the latest snapshot. Each method raises ConnectionError."""

    async def load_snapshot(self, snapshot_format: str) -> bytes | None:
        """Return None unless it has `snapshot_format`, and the journal still has its last entry."""

    async def save_snapshot(self, snapshot_format: str, sequence: int, content: bytes) -> None:
        """The entry `sequence` is committed. A superseded leader saves nothing."""
