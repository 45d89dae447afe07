"""Version 2 of the storage agent's state file: keyed by volume, with a mode and a split address."""

from typing import Literal

from hitless.protocol.configuration import Strict
from hitless.rpc.peer import split_address
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.releases.v1 import attachments as previous
from hitless_cloud.services.messages import VolumeSpec
from hitless_cloud.services.storage.messages import Attachment, AttachmentList


class Record(Strict, frozen=True):
    guest_id: str
    size_gb: int
    server_host: str
    server_port: int
    export_name: str
    mode: Literal["writer", "standby"]


class StateFile(Strict, frozen=True):
    volumes: dict[str, Record]


def _to_wire(state: AttachmentList) -> StateFile:
    volumes = {}
    for item in state.attachments:
        volume = item.volume
        host, port = split_address(volume.server_address)
        record = Record(item.guest_id, volume.size_gb, host, port, volume.export_name, item.mode)
        volumes[volume.volume_id] = record
    return StateFile(volumes)


def _from_wire(state: StateFile) -> AttachmentList:
    attachments = []
    for volume_id, item in state.volumes.items():
        address = f"{item.server_host}:{item.server_port}"
        volume = VolumeSpec(volume_id, item.size_gb, address, item.export_name)
        attachments.append(Attachment(item.guest_id, volume, item.mode))
    return AttachmentList(tuple(attachments))


FORMATS: Formats = {AttachmentList: Format(StateFile, _to_wire, _from_wire)}
STATE_CODEC = Codec({1: previous.FORMATS, 2: FORMATS})
