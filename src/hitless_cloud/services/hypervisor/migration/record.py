"""What each end remembers of a migration.

The `Record` is saved with the guest, so it survives a handoff and the hypervisor's death. The
source's `Decision` also survives a power loss, once it has reached the disk.
"""

import contextlib
import os
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.protocol.configuration import Strict
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable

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
    """Two files for each migration. Its methods block.

    The one in the runtime directory keeps a guest from running twice, and waits for no disk. A
    reboot ends the source's copy of the guest, so the one in the state directory may lag: it only
    lets a destination that the decision has not reached yet continue the guest.
    """

    def __init__(self, table: GuestTable, migration_id: str) -> None:
        service, name = table.context.service, f"migration-{migration_id.encode().hex()}"
        self._runtime_path = Path(service.runtime_directory, name)
        self._durable_path = Path(service.state_directory, name)

    def create(self) -> None:
        """Allocate the files ahead, so that a full disk aborts the migration before the pause."""
        write_file(self._durable_path, _UNDECIDED)
        write_file(self._runtime_path, _UNDECIDED, sync=False)

    def record_switch(self) -> None:
        _overwrite_file(self._runtime_path, 0)

    def persist_switch(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # The migration has finished meanwhile.
            _overwrite_file(self._durable_path, os.O_DSYNC)

    def is_switched(self) -> bool:
        for path in (self._runtime_path, self._durable_path):
            with contextlib.suppress(FileNotFoundError):
                return path.read_bytes() == _SWITCHED
        return False

    def delete(self) -> None:
        for path in (self._durable_path, self._runtime_path):
            path.unlink(missing_ok=True)


def _overwrite_file(path: Path, flags: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | flags)
    try:
        os.write(descriptor, _SWITCHED)
    finally:
        os.close(descriptor)
