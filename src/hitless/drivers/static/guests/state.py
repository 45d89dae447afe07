"""What a hypervisor has no place for: reservations, migration IDs and preferred hosts."""

from typing import Literal

import msgspec

from hitless.drivers.state import DocumentStore
from hitless.drivers.static.config import GuestCommands
from hitless.orchestrator.driver import Migration
from hitless.placement.model import Guest


class MigrationRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    migration: Migration
    guest: Guest
    max_throttle_ratio: float = 0
    is_start_over: bool = False  # Its start command has exited.
    is_cancelled: bool = False

    @property
    def is_finished(self) -> bool:
        return self.migration.state in ("completed", "aborted")


class GuestState(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    # The latest that a leader has read, so that an outdated inventory cannot hide the guests.
    commands: GuestCommands | None = None
    migrations: dict[str, MigrationRecord] = {}  # By ID, oldest first.
    preferred: set[str] = set()

    def list_unfinished(self) -> list[MigrationRecord]:
        return [record for record in self.migrations.values() if not record.is_finished]


GuestStore = DocumentStore[GuestState]
