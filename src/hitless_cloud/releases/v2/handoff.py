"""Handoff state, version 2: guests are keyed by ID, and a volume's state is an array."""

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.releases.v1 import handoff as previous
from hitless_cloud.services.hypervisor.state import (
    ConnectionPhase,
    GuestInventory,
    GuestRecord,
    VolumeSnapshot,
    VolumeState,
)


class InventoryV2(Strict, frozen=True):
    guests_by_id: dict[str, GuestRecord]  # In the order of their descriptors.


class VolumeV2(Strict, frozen=True, array_like=True):
    phase: ConnectionPhase
    requests: tuple[bytes, ...]
    unsent: bytes
    received: bytes


class SnapshotV2(Strict, frozen=True):
    volumes_by_guest_id: dict[str, VolumeV2]  # In the order of their sockets.


def _encode_inventory(inventory: GuestInventory) -> InventoryV2:
    return InventoryV2({record.spec.guest_id: record for record in inventory.guests})


def _decode_inventory(inventory: InventoryV2) -> GuestInventory:
    return GuestInventory(tuple(inventory.guests_by_id.values()))


def _encode_snapshot(snapshot: VolumeSnapshot) -> SnapshotV2:
    return SnapshotV2(
        {
            state.guest_id: VolumeV2(state.phase, state.requests, state.unsent, state.received)
            for state in snapshot.volumes
        }
    )


def _decode_snapshot(snapshot: SnapshotV2) -> VolumeSnapshot:
    return VolumeSnapshot(
        tuple(
            VolumeState(guest_id, volume.phase, volume.requests, volume.unsent, volume.received)
            for guest_id, volume in snapshot.volumes_by_guest_id.items()
        )
    )


FORMATS: Formats = {
    GuestInventory: Format(InventoryV2, _encode_inventory, _decode_inventory),
    VolumeSnapshot: Format(SnapshotV2, _encode_snapshot, _decode_snapshot),
}
STATE_CODEC = Codec({1: previous.FORMATS, 2: FORMATS})
