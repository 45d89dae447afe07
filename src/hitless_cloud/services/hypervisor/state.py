"""The hypervisor's neutral state, as it passes to another process.

`GuestRecord` is also the metadata in the descriptor store. Either of two adjacent releases may have
to recover from the store, so that encoding is the same in every release.
"""

import enum
from typing import Literal

from hitless.protocol.configuration import Strict
from hitless_cloud.services.messages import GuestSpec, MigrationReport

GuestState = Literal["starting", "incoming", "running", "departed", "exited"]


class GuestRecord(Strict, frozen=True):
    format_version: Literal[1]
    spec: GuestSpec
    state: GuestState
    deleting: bool
    pid: int
    descriptor_count: int
    slot_index: int  # In the packet memory.
    dirty_mib_per_s: float | None
    working_set_mib: float | None
    migration_report: MigrationReport | None
    migration_state: bytes


class GuestInventory(Strict, frozen=True):
    """Sent before the pause, with the packet memory and the descriptors of each guest in order."""

    guests: tuple[GuestRecord, ...]


class ConnectionPhase(enum.IntEnum):
    DISCONNECTED = 0
    GREETING = 1  # Connecting, or waiting for the server's greeting.
    EXPORT = 2  # Waiting for the export's size.
    READY = 3
    FENCING = 4  # Half-closed. At EOF the server has finished every request of this connection.


class VolumeState(Strict, frozen=True):
    guest_id: str
    phase: ConnectionPhase
    requests: tuple[bytes, ...]  # The unanswered NBD requests; a cookie is a FUSE request ID.
    unsent: bytes
    received: bytes  # An incomplete reply.


class VolumeSnapshot(Strict, frozen=True):
    """Sent in the pause, with the socket of each volume that is not DISCONNECTED."""

    volumes: tuple[VolumeState, ...]


HANDOFF_TYPES = (GuestInventory, VolumeSnapshot)
