"""Version 1 of the storage agent's state file: a list of flat records."""

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.services.messages import VolumeSpec
from hitless_cloud.services.storage.messages import Attachment, AttachmentList


class Record(Strict, frozen=True):
    guest_id: str
    volume_id: str
    size_gb: int
    server_address: str
    export_name: str
    writable: bool


class StateFile(Strict, frozen=True):
    records: tuple[Record, ...]


def _to_wire(state: AttachmentList) -> StateFile:
    records = []
    for item in state.attachments:
        volume = item.volume
        fields = (volume.volume_id, volume.size_gb, volume.server_address, volume.export_name)
        records.append(Record(item.guest_id, *fields, item.mode == "writer"))
    return StateFile(tuple(records))


def _from_wire(state: StateFile) -> AttachmentList:
    attachments = []
    for item in state.records:
        volume = VolumeSpec(item.volume_id, item.size_gb, item.server_address, item.export_name)
        attachments.append(
            Attachment(item.guest_id, volume, "writer" if item.writable else "standby")
        )
    return AttachmentList(tuple(attachments))


FORMATS: Formats = {AttachmentList: Format(StateFile, _to_wire, _from_wire)}
STATE_CODEC = Codec({1: FORMATS})
