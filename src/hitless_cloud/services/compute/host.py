"""The compute agent's view of the other services on its host."""

import asyncio

from msgspec.structs import replace

from hitless_cloud.services.hypervisor import messages as hypervisor_messages
from hitless_cloud.services.hypervisor.messages import AdvanceMigration, WatchGuests
from hitless_cloud.services.local import LocalClient
from hitless_cloud.services.messages import (
    GuestReport,
    GuestSpec,
    MigrationPhase,
    MigrationSpec,
    VolumeSpec,
)
from hitless_cloud.services.network import messages as network_messages
from hitless_cloud.services.network.messages import ListPorts
from hitless_cloud.services.service import AgentBase
from hitless_cloud.services.storage import messages as storage_messages
from hitless_cloud.services.storage.messages import (
    Attachment,
    AttachmentMode,
    AttachVolume,
    DetachVolume,
    ListAttachments,
)

_UNKNOWN_PEER = "?"  # No node has this name.


def build_copy_refusal(
    guest_id: str, migration_id: str, *, only_if_idle: bool = False
) -> AdvanceMigration:
    """Ask a destination to discard its copy, unless the source could already switch to it.

    With `only_if_idle`, a copy whose source is connected stays too. The empty `source` marks the
    request. An older hypervisor ignores it in both phases.
    """
    migration = MigrationSpec(
        migration_id, "copying" if only_if_idle else "aborting", "", "", "", 0
    )
    volume = VolumeSpec("", 0, "", "")
    return AdvanceMigration(GuestSpec(guest_id, 0, "", volume, "", "running", migration))


def build_migration_end(
    guest: GuestSpec, node: str, migration_id: str, phase: MigrationPhase
) -> AdvanceMigration:
    """Tell the hypervisor of `node`, which has kept `guest`, the final `phase` that it missed."""
    source, destination = (node, _UNKNOWN_PEER) if phase == "aborted" else (_UNKNOWN_PEER, node)
    migration = MigrationSpec(migration_id, phase, source, destination, "", 0)
    return AdvanceMigration(replace(guest, migration=migration))


class HostServices:
    def __init__(self, agent: AgentBase) -> None:
        self.hypervisor = LocalClient(agent, hypervisor_messages.SOCKET_NAME)
        self.network = LocalClient(agent, network_messages.SOCKET_NAME)
        self.storage = LocalClient(agent, storage_messages.SOCKET_NAME)
        # None until the service has answered. An unknown state is never treated as an empty one.
        self.guests: dict[str, GuestReport] | None = None
        self.attachments: dict[str, Attachment] | None = None  # By volume ID.
        self.are_commits_lost = False  # At any time in the database's history.

    async def attach_volume(self, guest: GuestSpec, mode: AttachmentMode) -> None:
        attachment, volume_id = (
            Attachment(guest.guest_id, guest.volume, mode),
            guest.volume.volume_id,
        )
        if self.attachments is None or self.attachments.get(volume_id) != attachment:
            in_use = guest.state != "starting" or guest.guest_id in (self.guests or {})
            await self.storage.call(AttachVolume(attachment, in_use))
            if self.attachments is not None:
                self.attachments[volume_id] = attachment

    async def detach_volume(self, guest_id: str, volume_id: str) -> None:
        if self.attachments is not None:
            attachment = self.attachments.get(volume_id)
            if attachment is not None and attachment.guest_id == guest_id:
                del self.attachments[volume_id]
        await self.storage.call(DetachVolume(guest_id, volume_id))

    async def fetch_guests(self) -> dict[str, GuestReport]:
        listing = await self.hypervisor.call(WatchGuests(-1))
        return {report.guest_id: report for report in listing.guests}

    async def fetch_attachments(self) -> dict[str, Attachment]:
        listing = await self.storage.call(ListAttachments())
        return {attachment.volume.volume_id: attachment for attachment in listing.attachments}

    async def find_problems(self, expected_guests: list[GuestSpec]) -> list[str]:
        """Ask each service afresh whether it has its part of `expected_guests`."""
        reports, attachments, ports = await asyncio.gather(
            self.fetch_guests(), self.fetch_attachments(), self.network.call(ListPorts())
        )
        problems = []
        for guest in expected_guests:
            guest_id, volume = guest.guest_id, guest.volume
            state = reports[guest_id].state if guest_id in reports else "absent"
            if state != "running":
                problems.append(f"guest {guest_id} is {state} in the hypervisor")
                continue
            if attachments.get(volume.volume_id) != Attachment(guest_id, volume, "writer"):
                problems.append(f"guest {guest_id} is not the writer of volume {volume.volume_id}")
            if guest_id not in ports.guest_ids:
                problems.append(f"guest {guest_id} has no connected port")
        return problems
