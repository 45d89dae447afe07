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
_PREPARED = b"1 prepared\n"  # Earlier hypervisors take it for `_UNDECIDED`.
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
    reboot ends the source's copy of the guest, and then the one in the state directory tells
    whether the destination may continue it. That one is "prepared" before the pause, so the switch
    needs no sync. In return, a guest whose checkpoint may have left must not resume until
    `persist_abort` has returned or the conductor has committed the abort.
    """

    def __init__(self, table: GuestTable, migration_id: str) -> None:
        service, name = table.context.service, f"migration-{migration_id.encode().hex()}"
        self._runtime_path = Path(service.runtime_directory, name)
        self._durable_path = Path(service.state_directory, name)

    def create(self) -> None:
        """Allocate the files ahead, so that a full disk aborts the migration before the pause."""
        write_file(self._durable_path, _UNDECIDED)
        write_file(self._runtime_path, _UNDECIDED, sync=False)

    def persist_preparation(self) -> None:
        _overwrite_file(self._durable_path, _PREPARED, os.O_DSYNC)

    def record_checkpoint(self) -> None:
        """Call after `persist_preparation`, and before the checkpoint is sent."""
        _overwrite_file(self._runtime_path, _PREPARED)

    def has_checkpoint(self) -> bool:
        return _read_file(self._runtime_path) == _PREPARED

    def persist_abort(self) -> None:
        _overwrite_file(self._durable_path, _UNDECIDED, os.O_DSYNC)
        _overwrite_file(self._runtime_path, _UNDECIDED)

    def record_switch(self) -> None:
        _overwrite_file(self._runtime_path, _SWITCHED)

    def persist_switch(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # The migration has finished meanwhile.
            _overwrite_file(self._durable_path, _SWITCHED, os.O_DSYNC)

    def is_switched(self) -> bool:
        return (_read_file(self._runtime_path) or _read_file(self._durable_path)) == _SWITCHED

    def is_prepared_before_reboot(self) -> bool:
        """Return whether the destination has either the guest's last state or no checkpoint."""
        return not self._runtime_path.exists() and _read_file(self._durable_path) == _PREPARED

    def delete(self) -> None:
        for path in (self._durable_path, self._runtime_path):
            path.unlink(missing_ok=True)


def _read_file(path: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def _overwrite_file(path: Path, content: bytes, flags: int = 0) -> None:
    descriptor = os.open(path, os.O_WRONLY | flags)
    try:
        os.write(descriptor, content)
    finally:
        os.close(descriptor)
