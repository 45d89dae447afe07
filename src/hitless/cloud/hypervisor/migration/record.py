"""What each end remembers of a migration.

The `Record` is saved with the guest, so it survives a handoff and the hypervisor's death. The
source's `Decision` also survives a power loss.
"""

import os
from pathlib import Path
from typing import Literal

import msgspec

from hitless.cloud.hypervisor.guest import Guest
from hitless.cloud.hypervisor.guests import GuestTable
from hitless.linux.files import write_file
from hitless.protocol.configuration import Strict

SourceStage = Literal["copying", "switched", "aborted"]
DestinationStage = Literal["listening", "receiving", "ready", "running"]

# A format version and the decision. Equal sizes: the overwrite syncs one block and no metadata.
_UNDECIDED = b"1 copying \n"
_SWITCHED = b"1 switched\n"


class Record(Strict, frozen=True):
    migration_id: str
    role: Literal["source", "destination"]
    stage: Literal[SourceStage, DestinationStage]
    peer: str  # The other end's node.
    destination_address: str
    version: Literal[1] = 1


def get_record(guest: Guest) -> Record | None:
    content = guest.migration_state
    return msgspec.msgpack.decode(content, type=Record) if content else None


def save_record(table: GuestTable, guest: Guest, record: Record | None) -> None:
    guest.migration_state = b"" if record is None else msgspec.msgpack.encode(record)
    table.save(guest)


def save_stage(
    table: GuestTable, guest: Guest, stage: Literal[SourceStage, DestinationStage]
) -> None:
    record = msgspec.msgpack.decode(guest.migration_state, type=Record)
    save_record(table, guest, msgspec.structs.replace(record, stage=stage))


class Decision:
    """A file for each migration. Its methods block."""

    def __init__(self, table: GuestTable, migration_id: str) -> None:
        directory = Path(table.context.service.state_directory)
        self._path = directory / f"migration-{migration_id.encode().hex()}"

    def create(self) -> None:
        """Allocate the file ahead, so that a full disk aborts the migration before the pause."""
        write_file(self._path, _UNDECIDED)

    def record_switch(self) -> None:
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        try:
            os.write(descriptor, _SWITCHED)
        finally:
            os.close(descriptor)

    def is_switched(self) -> bool:
        try:
            return self._path.read_bytes() == _SWITCHED
        except FileNotFoundError:
            return False

    def delete(self) -> None:
        self._path.unlink(missing_ok=True)
