"""Neutral messages from the compute agent to the storage agent. Each request is idempotent."""

from typing import Literal

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Request
from hitless_cloud.services.messages import Acknowledgement, VolumeSpec

SOCKET_NAME = "storage.sock"  # In the node's runtime directory.

# "standby": the end of a migration at which the guest does not run.
AttachmentMode = Literal["writer", "standby"]


class Attachment(Strict, frozen=True):
    guest_id: str
    volume: VolumeSpec
    mode: AttachmentMode


class AttachVolume(Request[Acknowledgement], frozen=True):
    """Create the attachment or change its mode. Refused while another guest has the volume."""

    reply_type = Acknowledgement
    attachment: Attachment
    # The guest exists, here or on another host. The server may then refuse a second connection.
    in_use: bool


class DetachVolume(Request[Acknowledgement], frozen=True):
    reply_type = Acknowledgement
    guest_id: str
    volume_id: str


class EraseVolume(Request[Acknowledgement], frozen=True):
    """Discard the volume's data. Refused while it is attached."""

    reply_type = Acknowledgement
    volume: VolumeSpec


class AttachmentList(Strict, frozen=True):
    attachments: tuple[Attachment, ...]


class ListAttachments(Request[AttachmentList], frozen=True):
    reply_type = AttachmentList


STORAGE_REQUESTS = (AttachVolume, DetachVolume, EraseVolume, ListAttachments)
