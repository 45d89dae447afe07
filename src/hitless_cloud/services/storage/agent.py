"""The storage agent's service. It is not in the data path: the hypervisor talks to NBD itself."""

import asyncio
import weakref
from collections.abc import Mapping
from pathlib import Path

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import Peer, RemoteError
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.compat.codec import Codec
from hitless_cloud.services.checks import ATTACHMENTS_QUERY, answer_check
from hitless_cloud.services.local import serve_locally
from hitless_cloud.services.messages import Acknowledgement
from hitless_cloud.services.retry import repeat_forever
from hitless_cloud.services.service import AgentBase
from hitless_cloud.services.storage.exports import erase_export, verify_export, verify_server
from hitless_cloud.services.storage.messages import (
    SOCKET_NAME,
    Attachment,
    AttachmentList,
    AttachVolume,
    DetachVolume,
    EraseVolume,
    ListAttachments,
)
from hitless_cloud.services.storage.state import StateFiles

_AUDIT_INTERVAL_S = 30.0


class StorageAgent(AgentBase):
    def __init__(self, context: ServiceContext, codec: Codec, state_codec: Codec) -> None:
        super().__init__(context, codec)
        self._files = StateFiles(Path(context.state_directory), state_codec)
        self._attachments: dict[str, Attachment] = {}  # By volume ID; always durable.
        self._saved_contracted: int | None = None
        self._audit_due = asyncio.Event()
        self._save_lock = asyncio.Lock()
        self._volume_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()

    async def prepare(self) -> None:
        await asyncio.to_thread(self._files.load)  # Also starts the thread that saves.
        await super().prepare()

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self._attachments = _index_by_volume(self._files.load())
        self.tasks.spawn(repeat_forever(self._audit_files))
        self.listener = await serve_locally(
            self,
            stored,
            SOCKET_NAME,
            {
                AttachVolume: self._attach,
                DetachVolume: self._detach,
                EraseVolume: self._erase,
                ListAttachments: self._list,
            },
        )

    async def stop(self) -> None:
        self.listener.close()
        await self._save_lock.acquire()  # Never released, so no save follows the successor's load.
        await self.tasks.cancel()

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != ATTACHMENTS_QUERY:
            return await super().answer_query(name, argument)
        return await answer_check(self._find_problems)

    async def _find_problems(self) -> list[str]:
        if volume_ids := self._find_unsaved_volumes():
            self._audit_due.set()
        return [f"the state file has another attachment of volume {key}" for key in volume_ids]

    def _find_unsaved_volumes(self) -> list[str]:
        differences = _index_by_volume(self._files.load()).items() ^ self._attachments.items()
        return sorted({volume_id for volume_id, _ in differences})

    async def _audit_files(self) -> None:
        """Convert the files after a switch and after contract, and restore lost ones."""
        self._audit_due.clear()
        if self._saved_contracted != self.link.state.contracted or self._find_unsaved_volumes():
            await self._save({})
        await wait_for_event(self._audit_due, _AUDIT_INTERVAL_S)

    async def _save(self, changes: Mapping[str, Attachment | None]) -> None:
        async with self._save_lock:
            merged = {**self._attachments, **changes}
            attachments = AttachmentList(tuple(filter(None, merged.values())))
            contracted = self.link.state.contracted
            await asyncio.to_thread(self._files.save, attachments, contracted)
            self._attachments, self._saved_contracted = _index_by_volume(attachments), contracted

    def _get_volume_lock(self, volume_id: str) -> asyncio.Lock:
        return self._volume_locks.setdefault(volume_id, asyncio.Lock())

    async def _attach(self, peer: Peer, request: AttachVolume) -> Acknowledgement:
        attachment, volume = request.attachment, request.attachment.volume
        async with self._get_volume_lock(volume.volume_id):
            current = self._attachments.get(volume.volume_id)
            if current is not None and current.guest_id != attachment.guest_id:
                raise _build_conflict(current)
            if current is None and not request.in_use:
                await verify_export(volume)
            elif current is None and attachment.mode == "standby":
                await verify_server(volume)
            if current != attachment:
                await self._save({volume.volume_id: attachment})
        return Acknowledgement()

    async def _detach(self, peer: Peer, request: DetachVolume) -> Acknowledgement:
        async with self._get_volume_lock(request.volume_id):
            current = self._attachments.get(request.volume_id)
            if current is not None and current.guest_id == request.guest_id:
                await self._save({request.volume_id: None})
        return Acknowledgement()

    async def _erase(self, peer: Peer, request: EraseVolume) -> Acknowledgement:
        async with self._get_volume_lock(request.volume.volume_id):
            if (current := self._attachments.get(request.volume.volume_id)) is not None:
                raise _build_conflict(current)
            await erase_export(request.volume)
        return Acknowledgement()

    async def _list(self, peer: Peer, request: ListAttachments) -> AttachmentList:
        return AttachmentList(tuple(self._attachments.values()))


def _index_by_volume(attachments: AttachmentList) -> dict[str, Attachment]:
    return {attachment.volume.volume_id: attachment for attachment in attachments.attachments}


def _build_conflict(attachment: Attachment) -> RemoteError:
    message = f"volume {attachment.volume.volume_id} is attached to guest {attachment.guest_id}"
    return RemoteError("volume_in_use", message)
