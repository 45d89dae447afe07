"""The hypervisor as a supervised service: its RPC server, and the steps of a handoff."""

import asyncio
import contextlib
import functools
import os
import socket
import weakref
from collections.abc import AsyncIterator, Mapping

import msgspec

from hitless.linux.scheduling import set_cpus, set_session_nice
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import Listener, Peer, serve
from hitless.rpc.tasks import Signal
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.dispatch import RequestHandlers, create_handler
from hitless_cloud.linux.descriptor_table import reserve_descriptors
from hitless_cloud.services.checks import GUESTS_QUERY, CheckReply
from hitless_cloud.services.hypervisor import transfer
from hitless_cloud.services.hypervisor.local_runtime import create_process_runtime
from hitless_cloud.services.hypervisor.logs import move_logging_to_thread
from hitless_cloud.services.hypervisor.messages import (
    SOCKET_NAME,
    AdvanceMigration,
    CopyAhead,
    DeleteGuest,
    GuestList,
    StartGuest,
    WatchGuests,
)
from hitless_cloud.services.hypervisor.priority import (
    EVENT_LOOP_PRIORITY,
    FALLBACK_NICE,
    obtain_real_time_permission,
    raise_priority,
)
from hitless_cloud.services.hypervisor.runtime import Feature, GuestRuntime, RuntimeContext
from hitless_cloud.services.messages import WATCH_TIMEOUT_S, Acknowledgement
from hitless_cloud.services.service import LISTENER_KEY, AgentBase, adopt_listener

_RESERVED_DESCRIPTOR_COUNT = 4096  # For about 500 guests.


class HypervisorService(AgentBase):
    conductor_wait_s = 0  # After a crash, guests wait for `start`.

    def __init__(
        self,
        context: ServiceContext,
        message_codec: Codec,
        state_codec: Codec,
        feature_releases: Mapping[Feature, int] | None = None,
    ) -> None:
        super().__init__(context, message_codec)
        self._state_codec = state_codec
        self._feature_releases = feature_releases or {}
        self._changed = Signal()
        self._revision = 0
        reserve_descriptors(_RESERVED_DESCRIPTOR_COUNT)
        obtain_real_time_permission()
        move_logging_to_thread()
        self._runtime = self._create_runtime()
        self._socket: socket.socket | None = None
        self._listener: Listener | None = None
        self._accepting = False
        self._request_count = 0  # Of the admitted requests, which a handoff waits for.
        self._admission_changed = Signal()
        self._guest_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()

    async def prepare(self) -> None:
        await super().prepare()
        if self.config.hypervisor and (cpus := self.config.hypervisor.cpus):
            try:
                set_cpus(os.getpid(), cpus)
            except OSError as error:
                detail = f"hypervisor.cpus={list(cpus)}: {error.strerror}"
                raise ConfigurationError(f"{self.context.config_path}: {detail}") from None
        raise_priority(0, EVENT_LOOP_PRIORITY)

    async def register(self, *, sole: bool) -> None:
        # Not in `prepare`, after which the node agent resets the nice value.
        if not os.sched_getparam(0).sched_priority:
            with contextlib.suppress(PermissionError):
                set_session_nice(os.getpid(), FALLBACK_NICE)
        await super().register(sole=sole)

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        path = os.path.join(self.context.runtime_directory, SOCKET_NAME)
        self._socket = adopt_listener(self.context, stored, path)
        await self._runtime.recover(stored)
        self.resume()

    async def stop(self) -> None:
        """Nothing to finish: the next process recovers from the store, as after a crash."""

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != GUESTS_QUERY:
            return await super().answer_query(name, argument)
        return msgspec.msgpack.encode(CheckReply(tuple(await self._runtime.find_problems())))

    async def quiesce(self) -> None:
        self._accepting = False
        while self._request_count:
            await self._admission_changed.wait(WATCH_TIMEOUT_S)
        await self._runtime.quiesce()

    async def export_state(self, channel: socket.socket, successor_format: str) -> None:
        version = min(self._state_codec.newest_version, int(successor_format))
        await transfer.send_record(channel, version.to_bytes(4), [self._get_socket().fileno()])
        await self._runtime.export_state(channel, version)

    async def import_state(self, channel: socket.socket) -> None:
        version, (descriptor,) = await transfer.receive_record(channel)
        self._socket = socket.socket(fileno=descriptor)
        await self._runtime.import_state(channel, int.from_bytes(version))

    def resume(self) -> None:
        self._runtime.resume()
        self._accepting = True
        self._admission_changed.notify()
        if self._listener is None:
            self.tasks.spawn(self._serve())

    def release_state(self) -> None:
        self._accepting = False
        self._runtime.release_state()
        del self._runtime
        for endpoint in (self._listener, self._socket):
            if endpoint is not None:
                endpoint.close()
        self._listener = self._socket = None

    @functools.cached_property
    def _runtime(self) -> GuestRuntime:
        """Recreated on demand after `release_state`, which an exit normally follows."""
        return self._create_runtime()

    def _create_runtime(self) -> GuestRuntime:
        config = self.config.hypervisor
        path = self.context.config_path
        if config is None or not config.guest_command or not os.path.isabs(config.guest_command[0]):
            raise ConfigurationError(f"{path}: hypervisor.guest_command needs an absolute path")
        context = RuntimeContext(
            self.context,
            self.config,
            self.membership,
            self.codec,
            self._state_codec,
            self._report_change,
            self._feature_releases,
        )
        if config.runtime == "process":
            return create_process_runtime(context, config.guest_command)
        if config.runtime == "qemu":
            # Imported here, so that other hosts restart their hypervisor without loading it.
            from hitless_cloud.services.hypervisor.qemu.runtime import QemuRuntime

            return QemuRuntime(context, config.guest_command)
        raise ConfigurationError(f"{path}: hypervisor.runtime={config.runtime!r} is unknown")

    def _get_socket(self) -> socket.socket:
        if self._socket is None:
            raise ConnectionError("this hypervisor is not serving")
        return self._socket

    async def _serve(self) -> None:
        handlers: RequestHandlers = {
            StartGuest: self._start_guest,
            DeleteGuest: self._delete_guest,
            AdvanceMigration: self._advance_migration,
            CopyAhead: self._copy_ahead,
            WatchGuests: self._watch_guests,
        }
        self.context.descriptors.store(LISTENER_KEY, b"", [self._get_socket().fileno()])
        self._listener = await serve(self._get_socket(), create_handler(self.codec, handlers), None)

    def _report_change(self) -> None:
        self._revision += 1
        self._changed.notify()

    @contextlib.asynccontextmanager
    async def _admit_request(self, peer: Peer, guest_id: str) -> AsyncIterator[None]:
        """Run the block after the guest's earlier requests, and never during a handoff."""
        async with self._guest_locks.setdefault(guest_id, asyncio.Lock()):
            while not self._accepting and not peer.closed.is_set():
                await self._admission_changed.wait(WATCH_TIMEOUT_S)
            if peer.closed.is_set():  # Its caller may have sent a newer request since.
                raise ConnectionError(f"the caller of the request for {guest_id} disconnected")
            self._request_count += 1
            try:
                yield
            finally:
                self._request_count -= 1
                self._admission_changed.notify()

    async def _start_guest(self, peer: Peer, request: StartGuest) -> Acknowledgement:
        async with self._admit_request(peer, request.guest.guest_id):
            await self._runtime.start_guest(request.guest)
        return Acknowledgement()

    async def _delete_guest(self, peer: Peer, request: DeleteGuest) -> Acknowledgement:
        async with self._admit_request(peer, request.guest_id):
            await self._runtime.delete_guest(request.guest_id)
        # A storage outage can delay the end, so a handoff does not wait for it. It closes `peer`.
        while self._runtime.has_guest(request.guest_id) and not peer.closed.is_set():
            await self._changed.wait(WATCH_TIMEOUT_S)
        return Acknowledgement()

    async def _advance_migration(self, peer: Peer, request: AdvanceMigration) -> Acknowledgement:
        async with self._admit_request(peer, request.guest.guest_id):
            await self._runtime.advance_migration(request.guest)
        return Acknowledgement()

    async def _copy_ahead(self, peer: Peer, request: CopyAhead) -> Acknowledgement:
        async with self._admit_request(peer, request.guest.guest_id):
            await self._runtime.copy_ahead(request.guest)
        return Acknowledgement()

    async def _watch_guests(self, peer: Peer, request: WatchGuests) -> GuestList:
        if request.after_revision == self._revision:
            await self._changed.wait(WATCH_TIMEOUT_S)
        if self._socket is None:  # A connection that `release_state` missed would list no guest.
            peer.close()
            raise ConnectionError("this hypervisor has handed off its guests")
        return GuestList(self._revision, self._runtime.get_reports())
