"""Message formats of release 3.

request  WatchHost has an optional revision, where version 2 uses -1
reply    HostState renames its list of volumes
nested   VolumeSpec counts megabytes, and separates the server's host from its port
"""

from typing import Any, Literal

from msgspec.structs import asdict

from hitless.protocol.configuration import Strict
from hitless.rpc.peer import split_address
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.releases.v1.messages import check_no_copy_ahead
from hitless_cloud.releases.v2 import messages as previous
from hitless_cloud.services import messages as neutral

_MB_PER_GB = 1000


class WatchHost(Strict, frozen=True):
    known_revision: int | None


class VolumeSpec(Strict, frozen=True):
    volume_id: str
    size_mb: int
    server: tuple[str, int]
    export_name: str


class GuestSpec(Strict, frozen=True):
    guest_id: str
    memory_mib: int
    address: str
    volume: VolumeSpec
    user_data: str
    state: Literal["starting", "running", "deleted"]
    migration: neutral.MigrationSpec | None


class HostState(Strict, frozen=True):
    revision: int
    guests: tuple[GuestSpec, ...]
    volumes_to_erase: tuple[VolumeSpec, ...]


def _encode_watch(request: neutral.WatchHost) -> WatchHost:
    return WatchHost(None if request.after_revision == -1 else request.after_revision)


def _decode_watch(request: WatchHost) -> neutral.WatchHost:
    return neutral.WatchHost(-1 if request.known_revision is None else request.known_revision)


def _encode_volume(volume: neutral.VolumeSpec) -> VolumeSpec:
    server = split_address(volume.server_address)
    return VolumeSpec(volume.volume_id, volume.size_gb * _MB_PER_GB, server, volume.export_name)


def _decode_volume(volume: VolumeSpec) -> neutral.VolumeSpec:
    size_gb, remainder_mb = divmod(volume.size_mb, _MB_PER_GB)
    if remainder_mb:
        raise ValueError(f"size_mb={volume.size_mb} is not a whole number of gigabytes")
    host, port = volume.server
    return neutral.VolumeSpec(volume.volume_id, size_gb, f"{host}:{port}", volume.export_name)


def _encode_guest(guest: neutral.GuestSpec) -> GuestSpec:
    fields: dict[str, Any] = {**asdict(guest), "volume": _encode_volume(guest.volume)}
    return GuestSpec(**fields)


def _decode_guest(guest: GuestSpec) -> neutral.GuestSpec:
    fields: dict[str, Any] = {**asdict(guest), "volume": _decode_volume(guest.volume)}
    return neutral.GuestSpec(**fields)


def _encode_host(state: neutral.HostState) -> HostState:
    check_no_copy_ahead(state)
    volumes = tuple(map(_encode_volume, state.erased_volumes))
    return HostState(state.revision, tuple(map(_encode_guest, state.guests)), volumes)


def _decode_host(state: HostState) -> neutral.HostState:
    volumes = tuple(map(_decode_volume, state.volumes_to_erase))
    return neutral.HostState(state.revision, tuple(map(_decode_guest, state.guests)), volumes)


FORMATS: Formats = {
    **previous.FORMATS,
    neutral.WatchHost: Format(WatchHost, _encode_watch, _decode_watch),
    neutral.HostState: Format(HostState, _encode_host, _decode_host),
}
CODEC = Codec({2: previous.FORMATS, 3: FORMATS})
