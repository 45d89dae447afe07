"""Handoff state, version 3: phases are columns, and only busy volumes carry buffers."""

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.releases.v2 import handoff as previous
from hitless_cloud.services.hypervisor.state import ConnectionPhase, VolumeSnapshot, VolumeState

_NO_BUFFERS = ((), b"", b"")


class SnapshotV3(Strict, frozen=True):
    guest_ids: tuple[str, ...]
    phases: tuple[ConnectionPhase, ...]
    # By guest ID: the unanswered requests, the unsent bytes and the incomplete reply.
    buffers: dict[str, tuple[tuple[bytes, ...], bytes, bytes]]


def _encode_snapshot(snapshot: VolumeSnapshot) -> SnapshotV3:
    return SnapshotV3(
        tuple(state.guest_id for state in snapshot.volumes),
        tuple(state.phase for state in snapshot.volumes),
        {
            state.guest_id: buffers
            for state in snapshot.volumes
            if (buffers := (state.requests, state.unsent, state.received)) != _NO_BUFFERS
        },
    )


def _decode_snapshot(snapshot: SnapshotV3) -> VolumeSnapshot:
    return VolumeSnapshot(
        tuple(
            VolumeState(guest_id, phase, *snapshot.buffers.get(guest_id, _NO_BUFFERS))
            for guest_id, phase in zip(snapshot.guest_ids, snapshot.phases, strict=True)
        )
    )


FORMATS: Formats = {
    **previous.FORMATS,
    VolumeSnapshot: Format(SnapshotV3, _encode_snapshot, _decode_snapshot),
}
STATE_CODEC = Codec({2: previous.FORMATS, 3: FORMATS})
