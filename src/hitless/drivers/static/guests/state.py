"""What a hypervisor has no place for: reservations, migration IDs and preferred hosts.

Version 2 is a second document, since hitless 0.3.0 refuses any other version or field in the first.
"""

from typing import Annotated, Literal

import msgspec

from hitless.database.client import Database
from hitless.drivers.state import DocumentStore
from hitless.drivers.static import config
from hitless.orchestrator.driver import Migration
from hitless.placement.model import Guest
from hitless.protocol.configuration import Name, Strict
from hitless.protocol.manifest import Command, Seconds


class GuestCommands(Strict, frozen=True):
    """The fields of `config.GuestCommands` that version 1 has."""

    roles: tuple[Name, ...]
    list: Command
    start: Command
    observe: Command
    cancel: Command
    timeout_s: Seconds = 20
    max_age_s: Seconds = 30
    max_copy_ratio: Annotated[float, msgspec.Meta(gt=1, le=1000)] = 4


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


class RemovedHost(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    guest_ids: tuple[str, ...]
    failure: str = ""  # Of its last listing. `guest_ids` are then those of an earlier one.


class GuestExtension(msgspec.Struct, forbid_unknown_fields=True):
    """Version 2. It stays valid whatever a server of 0.3.0 does to the first document meanwhile."""

    format_version: Literal[2]
    running_commands: GuestCommands | None = None  # Those for which `keeps_running` was set.
    lost_migration_ids: set[str] = set()
    removed_hosts: dict[str, RemovedHost] = {}


class GuestStore(DocumentStore[GuestState]):
    def __init__(self, database: Database) -> None:
        super().__init__(database, "static_driver_guests", GuestState(1))
        self.extension = DocumentStore(database, "static_driver_guests_2", GuestExtension(2))
        self.commands: config.GuestCommands | None = None

    async def fence(self, epoch: int) -> None:
        await self.extension.fence(epoch)
        await super().fence(epoch)
        if stored := self.state.commands:
            keeps_running = stored == self.extension.state.running_commands
            fields = msgspec.structs.asdict(stored)
            self.commands = config.GuestCommands(**fields, keeps_running=keeps_running)

    async def save_commands(self, commands: config.GuestCommands) -> None:
        if commands == self.commands:
            return
        stored = msgspec.convert(commands, GuestCommands, from_attributes=True)
        async with self.extension.edit() as extension:
            extension.running_commands = stored if commands.keeps_running else None
        async with self.edit() as state:
            state.commands = stored
        self.commands = commands
