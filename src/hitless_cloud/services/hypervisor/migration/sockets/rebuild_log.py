"""The write-ahead log of the connections that a switchover destroys and builds again.

Each entry precedes the step that makes the kernel forget its content, so the successor of a dead
hypervisor can finish the work. The file is in the runtime directory, and is never synced.
"""

import contextlib
import logging
import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from hitless_cloud.linux import libc
from hitless_cloud.linux.packets import Address, Segment
from hitless_cloud.linux.tcp_diag import SendQueue, TableEntry
from hitless_cloud.services.hypervisor.migration.protocol.messages import SocketState

ConnectionKey = tuple[Address, Address]  # The local and the peer's address.
_CONNECTION_OVERHEAD_BYTES = 4096
# Those of release 4, which may recover from this log. A rebuilt connection sets no later field.
_LOGGED_FIELD_COUNT = SocketState.__struct_fields__.index("duplicate_of")
_log = logging.getLogger(__name__)


class Rebuild(msgspec.Struct, omit_defaults=True):
    """What is known of one connection. An entry of the log adds to it."""

    orphan: tuple[SendQueue, Segment] | None = None  # The arguments of its `Backlog`.
    content: bytes = b""  # Of that backlog.
    is_half_open: bool = False  # The hypervisor, and not the peer, completes its handshake.
    state: SocketState | None = None


_Entry = tuple[ConnectionKey, Rebuild | None]  # None once the connection is whole again.


class RebuildLog:
    def __init__(self, runtime_directory: str, migration_id: str) -> None:
        self.unfinished: dict[ConnectionKey, Rebuild] = {}  # `content` is set only by `load`.
        self._path = Path(runtime_directory, f"rebuilds-1-{migration_id.encode().hex()}")

    def add_entry(self, key: ConnectionKey, entry: Rebuild | None) -> None:
        self._apply_entry(key, entry and msgspec.structs.replace(entry, content=b""))
        if entry is not None and entry.state is not None:
            fields = msgspec.structs.astuple(entry.state)[:_LOGGED_FIELD_COUNT]
            entry = msgspec.structs.replace(entry, state=fields)
        content = msgspec.msgpack.encode((key, entry))
        # The caller is between two steps, where an error would lose the connection for certain.
        try:
            with open(os.open(self._path, os.O_WRONLY | os.O_APPEND), "wb") as file:
                file.write(len(content).to_bytes(4) + content)
        except OSError as error:
            if self._path.exists():
                _log.error("a crash can reset connections: cannot write %s: %s", self._path, error)
            self.delete()

    def reserve_space(self, entries: Sequence[TableEntry]) -> None:
        """Call before the connections `entries` are destroyed. A full disk raises OSError."""
        # The data is logged as it arrives and with the final state, in many small entries at worst.
        if size := sum(3 * entry.queued_size + _CONNECTION_OVERHEAD_BYTES for entry in entries):
            with self._path.open("r+b") as file:
                libc.reserve_space(file.fileno(), file.seek(0, os.SEEK_END), size)

    def create(self) -> None:
        self._path.touch(0o600)

    def delete(self) -> None:
        self._path.unlink(missing_ok=True)

    def load(self) -> None:
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            while size := int.from_bytes(file.read(4)):
                if len(content := file.read(size)) == size:
                    self._apply_entry(*msgspec.msgpack.decode(content, type=_Entry))

    def _apply_entry(self, key: ConnectionKey, entry: Rebuild | None) -> None:
        known = self.unfinished.pop(key, Rebuild())
        if entry is not None:
            self.unfinished[key] = Rebuild(
                known.orphan or entry.orphan,
                known.content + entry.content,
                known.is_half_open or entry.is_half_open,
                known.state or entry.state,  # A later one may be from an incomplete replay.
            )
