"""What Nova has no place for: the cap, cordon owners, command attempts and reservations."""

from typing import Literal

import msgspec

from hitless.drivers.state import DocumentStore
from hitless.orchestrator.driver import CloudVersion, Migration, Move


class State(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    version: CloudVersion
    cordons: dict[str, list[str]] = {}  # Owners, by host.
    preferred: set[str] = set()
    attempts: dict[str, int] = {}  # By unpin command; a new attempt needs a new step ID.
    unpinned: dict[str, str] = {}  # The release whose pin each node has lifted.
    migrations: dict[str, Migration] = {}
    removed: set[str] = set()

    def list_moves(self, only: Literal["reserved", "running"] | None = None) -> list[Move]:
        """Return the moves of the unfinished migrations, or of those in the state `only`."""
        states = (only,) if only else ("reserved", "running")
        return [item.move for item in self.migrations.values() if item.state in states]


StateStore = DocumentStore[State]
