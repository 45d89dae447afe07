"""Serves a guest's FUSE mount from NBD. Nothing is cached, in the kernel or here."""

import contextlib
import errno
import os
from collections.abc import Iterable
from pathlib import Path

from hitless.protocol.service import DescriptorStore
from hitless_cloud.linux import fuse, tcp_repair
from hitless_cloud.services import nbd_protocol
from hitless_cloud.services.hypervisor import nbd
from hitless_cloud.services.hypervisor.launcher import get_user_id
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.messages import GuestSpec

# Of a guest that started before the contract of release 4. A mount keeps its limit.
COMPATIBLE_MAX_WRITE_BYTES = 128 << 10
MAX_PENDING_BYTES = 4 << 20  # Of one volume. Further requests wait in the kernel.
MAX_SNAPSHOT_BYTES = 2 << 20  # Of all volumes. A handoff copies them during its pause.
_buffer = memoryview(bytearray(fuse.REQUEST_BUFFER_BYTES))  # Shared: one thread serves all volumes.


class Volume:
    def __init__(
        self,
        spec: GuestSpec,
        descriptor: int,
        poller: Poller,
        store: DescriptorStore,
        runtime_directory: str,
    ) -> None:
        self.size_path = Path(runtime_directory, f"export-size-1-{spec.guest_id.encode().hex()}")
        self.client = nbd.NbdClient(
            spec.guest_id, spec.volume, poller, store, self._complete, self.size_path
        )
        self.max_write_bytes = COMPATIBLE_MAX_WRITE_BYTES  # Fixed by the mount's first request.
        self.read_count = 0  # Of the requests that this process has received.
        self._address = spec.address
        self._descriptor = descriptor
        self._poller = poller
        self._aborted = self._is_held = self._is_saturated = False
        self.release()

    def hold(self) -> None:
        """Stop reading the guest's requests, which then wait in the kernel."""
        self._is_held = True
        self._poller.unregister(self._descriptor)

    def release(self) -> None:
        self._is_held = self._is_saturated = False
        self._poller.register(self._descriptor, self._serve_request)

    async def wait_until_idle(self) -> None:
        await self.client.wait_until_idle()

    async def disconnect(self) -> None:
        """Close the NBD connection once it is idle. The next request opens a new one.

        The guest must have finished its requests, or `abort` must have failed them. A request of a
        fenced connection finishes only after the fence, so only the second case waits for one.
        """
        await self.client.wait_until_idle(includes_fence=self._aborted)
        await self._poller.wait_until_running()
        self.client.disconnect()

    def abort(self) -> None:
        """Fail every present and future request: a killed guest cannot exit while one is open."""
        self._aborted = True
        self.release()
        for unique in self.client.abandon_requests():
            self._reply(unique, error=errno.EIO)

    def recover(self, connection: int | None) -> None:
        """Take over from a server that died with requests in any state, on `connection`."""
        if connection is not None:
            self.client.adopt_connection(connection)
            assert self.client.connection is not None
            tcp_repair.cancel_repair(self.client.connection)  # See `tcp_backoff.py`.
            self.client.fence()
        fuse.resend_requests(self._descriptor)

    def requeue_requests(self) -> None:
        """Return the unanswered requests to the kernel. They are repeated after a fence."""
        self.client.abandon_requests()
        fuse.resend_requests(self._descriptor)
        self._end_saturation()

    def _end_saturation(self) -> None:
        has_capacity = self.client.pending_bytes < MAX_PENDING_BYTES
        if self._is_saturated and has_capacity and not self._is_held:
            self.release()

    def _serve_request(self) -> None:
        try:
            os.readv(self._descriptor, (_buffer,))
        except OSError as error:
            if error.errno in (errno.ENODEV, errno.ECONNABORTED):  # The mount is gone.
                self.hold()
            return
        opcode, unique = fuse.REQUEST_HEADER.unpack_from(_buffer)
        if opcode in fuse.OPCODES_WITHOUT_REPLY:
            return
        if self._aborted:
            self._reply(unique, error=errno.EIO)
        elif opcode in (fuse.READ, fuse.WRITE):
            self._submit_transfer(opcode, unique)
        elif opcode == fuse.GETATTR:
            self._reply(unique, fuse.pack_attributes(self.client.size, get_user_id(self._address)))
        elif opcode == fuse.INIT:
            self._reply(unique, fuse.pack_init_reply(self.max_write_bytes))
        elif opcode == fuse.OPEN:
            self._reply(unique, fuse.OPEN_REPLY)
        elif opcode == fuse.RELEASE:
            self._reply(unique)
        else:
            # Includes FSYNC, which the kernel then completes by itself: each write was durable
            # when it returned.
            self._reply(unique, error=errno.EPERM if opcode == fuse.SETATTR else errno.ENOSYS)

    def _submit_transfer(self, opcode: int, unique: int) -> None:
        offset, length = fuse.TRANSFER_REQUEST.unpack_from(_buffer)
        length = min(length, self.client.size - offset)  # As on a block device.
        if length <= 0:
            self._reply(unique, error=errno.ENOSPC if opcode == fuse.WRITE else 0)
        elif opcode == fuse.READ:
            self.read_count += 1
            self.client.submit(unique, nbd_protocol.READ, offset, length, b"")
        else:
            start = fuse.TRANSFER_REQUEST.size
            data = _buffer[start : start + length]
            self.client.submit(unique, nbd_protocol.WRITE, offset, length, data)
        if self.client.pending_bytes >= MAX_PENDING_BYTES:
            self._is_saturated = True
            self._poller.unregister(self._descriptor)

    def _complete(self, unique: int, command: int, length: int, data: memoryview) -> None:
        self._reply(
            unique, fuse.WRITE_REPLY.pack(length) if command == nbd_protocol.WRITE else data
        )
        self._end_saturation()

    def _reply(self, unique: int, payload: bytes | memoryview = b"", error: int = 0) -> None:
        with contextlib.suppress(FileNotFoundError):
            fuse.send_reply(self._descriptor, unique, payload, error)


def limit_snapshot_size(volumes: Iterable[Volume]) -> None:
    """Requeue the requests of the busiest volumes, until the rest fits `MAX_SNAPSHOT_BYTES`."""
    size = 0
    for volume in sorted(volumes, key=lambda item: item.client.pending_bytes):
        size += volume.client.pending_bytes
        if size > MAX_SNAPSHOT_BYTES:
            volume.requeue_requests()
