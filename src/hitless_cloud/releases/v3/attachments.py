"""Version 3 of the storage agent's state file: arrays, grouped by NBD server."""

from typing import Literal

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.releases.v2 import attachments as previous
from hitless_cloud.services.messages import VolumeSpec
from hitless_cloud.services.storage.messages import Attachment, AttachmentList


class Export(Strict, frozen=True, array_like=True):
    name: str
    volume_id: str
    size_gb: int
    guest_id: str
    mode: Literal["writer", "standby"]


class StateFile(Strict, frozen=True):
    exports_by_server: dict[str, list[Export]]


def _to_wire(state: AttachmentList) -> StateFile:
    exports_by_server: dict[str, list[Export]] = {}
    for item in state.attachments:
        volume = item.volume
        export = Export(
            volume.export_name, volume.volume_id, volume.size_gb, item.guest_id, item.mode
        )
        exports_by_server.setdefault(volume.server_address, []).append(export)
    return StateFile(exports_by_server)


def _from_wire(state: StateFile) -> AttachmentList:
    attachments = []
    for address, exports in state.exports_by_server.items():
        for export in exports:
            volume = VolumeSpec(export.volume_id, export.size_gb, address, export.name)
            attachments.append(Attachment(export.guest_id, volume, export.mode))
    return AttachmentList(tuple(attachments))


FORMATS: Formats = {AttachmentList: Format(StateFile, _to_wire, _from_wire)}
STATE_CODEC = Codec({2: previous.FORMATS, 3: FORMATS})
