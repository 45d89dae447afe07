"""The destination of a migration. Only its source or the conductor starts or discards a guest."""

import asyncio
import contextlib
import functools
import logging
import os
import socket
import ssl
import weakref

from hitless.rpc.peer import split_address
from hitless.rpc.tls import Identity, create_context
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.copy_process import CopyProcess, ForkServer
from hitless_cloud.services.hypervisor.migration.memory.endpoint import PageEndpoint
from hitless_cloud.services.hypervisor.migration.memory.pages import receive_rounds
from hitless_cloud.services.hypervisor.migration.memory.sizing import MAX_TLS_PROCESS_COUNT
from hitless_cloud.services.hypervisor.migration.protocol.forwarding import BATCH_LENGTH
from hitless_cloud.services.hypervisor.migration.protocol.merging import PacketMerger
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    FRAMES_VERSION,
    PAGES_PROTOCOL,
    RELEASE_4_PROTOCOL,
    Accepted,
    ExportSize,
    FallbackAddress,
    Forward,
    FramesHello,
    Hello,
    Refused,
    UdpFlows,
)
from hitless_cloud.services.hypervisor.migration.protocol.method import MigrationMethod
from hitless_cloud.services.hypervisor.migration.protocol.record import (
    Record,
    get_record,
    save_stage,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream
from hitless_cloud.services.hypervisor.nbd import save_export_size
from hitless_cloud.services.messages import MigrationReport
from hitless_cloud.services.network import udp_flows

FLUSH_TIMEOUT_S = 1.0  # For a source's last packets.
MAX_HANDSHAKE_COUNT = 32
_STAGES_BY_PURPOSE = {
    "copy": ["listening"],
    "pages": ["receiving"],
    "forward": ["ready", "running"],
}
_log = logging.getLogger(__name__)


def start_incoming_guest(table: GuestTable, method: MigrationMethod, merger: PacketMerger) -> None:
    """Act on the source's decision to switch. Repeating this has no effect."""
    record = get_record(guest := merger.guest)
    if record is None or record.stage != "ready":
        return
    guest.state = "running"
    guest.migration_report = MigrationReport(record.migration_id, "switched")
    save_stage(table, guest, "running")
    method.resume_guest(guest)
    guest.outbound.release()
    merger.hold()
    table.record_exit(guest)


def _receive_packets(stream: Stream, guest: Guest) -> tuple[list[bytes], bool]:
    """Accept the last request. Return the next `Forward`'s permitted packets, and if it is full."""
    while isinstance(request := stream.accept_and_receive(), ExportSize | UdpFlows):
        if isinstance(request, ExportSize):
            save_export_size(guest.volume.size_path, request.size)
        else:
            udp_flows.import_flows(guest.spec.address, request.flows)
    if not isinstance(request, Forward):
        raise ValueError(f"expected Forward, received {type(request).__name__}")
    return udp_flows.filter_forwarded_packets(request.packets), len(request.packets) == BATCH_LENGTH


class Receiver:
    """Listens while this host is the destination of a migration."""

    def __init__(self, table: GuestTable, method: MigrationMethod, fork_server: ForkServer) -> None:
        self._table = table
        self._fork_server = fork_server
        self._method = method
        # By guest ID: completed migrations, whose source may restart and deliver its last packets.
        self.arrivals: dict[str, Record] = {}
        # By guest ID. A stream or the merger's own timer keeps it.
        self._mergers = weakref.WeakValueDictionary[str, PacketMerger]()
        self._listeners: dict[str, socket.socket] = {}
        self._guest_ids: dict[asyncio.Task[None], str | None] = {}  # None before the Hello.
        self._copy_processes: dict[CopyProcess, Guest] = {}  # Those that can write to a RAM.
        self._copy_process_quota = 0
        self._tls_context: ssl.SSLContext | None = None

    def listen(self, addresses: set[str]) -> None:
        """Accept connections on exactly `addresses` and their fallback addresses."""
        loop = asyncio.get_running_loop()
        fallback_addresses = set(filter(None, map(self._get_fallback_address, addresses)))
        for address in self._listeners.keys() - addresses - fallback_addresses:
            listener = self._listeners.pop(address)
            loop.remove_reader(listener.fileno())
            listener.close()
        for address in addresses - self._listeners.keys():
            self._open_listener(address)
        for address in fallback_addresses - self._listeners.keys():
            try:
                self._open_listener(address)
            except OSError as error:
                _log.warning("migrations have no fallback at %s: %s", address, error)

    async def disconnect(self, guest_id: str | None = None) -> None:
        """End the streams of `guest_id`, or all, and return once none can touch a guest."""
        tasks = [
            task for task, served_id in self._guest_ids.items() if guest_id in (None, served_id)
        ]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for merged_id, merger in list(self._mergers.items()):
            if guest_id in (None, merged_id):
                merger.release()

    def has_stream(self, guest_id: str) -> bool:
        return guest_id in self._guest_ids.values()

    def get_merger(self, guest: Guest) -> PacketMerger:
        merger = self._mergers.get(guest.spec.guest_id)
        if merger is None or merger.guest is not guest:
            merger = self._mergers[guest.spec.guest_id] = PacketMerger(guest)
        return merger

    async def end_arrival(self, guest_id: str) -> None:
        """Let the last source of `guest_id` finish, so that the caller can hold its packets."""
        self.arrivals.pop(guest_id, None)
        if tasks := [task for task, served_id in self._guest_ids.items() if served_id == guest_id]:
            await asyncio.wait(tasks, timeout=FLUSH_TIMEOUT_S)
            await self.disconnect(guest_id)

    def _get_fallback_address(self, address: str) -> str:
        """Use the tenant network: without it, the guest would be unreachable here anyway."""
        host = self._table.context.config.node.tunnel_address
        return f"{host}:{split_address(address)[1]}" if host else ""

    def _open_listener(self, address: str) -> None:
        listener = self._listeners[address] = socket.create_server(split_address(address))
        listener.setblocking(False)
        asyncio.get_running_loop().add_reader(listener.fileno(), self._accept_connection, listener)

    def _accept_connection(self, listener: socket.socket) -> None:
        try:
            connection, _ = listener.accept()
        except OSError:
            return
        handshakes = [
            task
            for task, guest_id in self._guest_ids.items()
            if guest_id is None and not task.cancelling()
        ]
        if len(handshakes) >= MAX_HANDSHAKE_COUNT:
            handshakes[0].cancel()  # Refusing the newest would let idle clients exclude a source.
        stream = Stream(connection, self._table.context.message_codec)
        task = asyncio.create_task(self._serve(stream))
        self._guest_ids[task] = None
        task.add_done_callback(self._guest_ids.pop)
        task.add_done_callback(lambda _: stream.close())

    async def _serve(self, stream: Stream) -> None:
        process = None
        try:
            if await self._admit_copy_process(stream):
                process = self._fork_server.start_process(stream)
            identity, hello = await stream.run(lambda: self._receive_hello(stream, process))
            guest = self._authorize(identity, hello)
            if hello.purpose != "pages":
                await self.disconnect(hello.guest_id)  # The source has given up its earlier stream.
                guest = self._authorize(identity, hello)
            self._guest_ids[asyncio.current_task()] = hello.guest_id  # type: ignore[index]
            if isinstance(hello, FramesHello):
                await self._receive_frames(stream, hello, guest)
                return
            if hello.purpose == "pages":
                request = await self._receive_pages(stream, process, hello, guest)
                raise ValueError(f"expected Pages, received {type(request).__name__}")
            stream.disable_timeout()
            if hello.purpose == "copy":
                save_stage(self._table, guest, "receiving")
                if stream.version < FRAMES_VERSION:
                    self._copy_process_quota = min(
                        self._copy_process_quota + MAX_TLS_PROCESS_COUNT,
                        self._count_receiving_guests() * MAX_TLS_PROCESS_COUNT,
                    )
                await self._send_fallback_address(stream, guest)
                await self._method.receive_guest(stream, guest)
                self._kill_copy_processes(guest)
                save_stage(self._table, guest, "ready")
            await self._deliver_packets(stream, guest)
        except (ConnectionError, ssl.SSLEOFError) as error:  # Also a source's probe of the link.
            _log.debug("a migration stream ended: %s", error)
        except Exception as error:
            detail = f"{type(error).__name__}: {error}"
            _log.warning("refusing a migration stream: %s", detail)
            with contextlib.suppress(OSError, ValueError):
                if process is None:
                    await stream.run(functools.partial(stream.send, Refused(detail)))
                else:
                    await stream.run(lambda: process.call(PageEndpoint.refuse, detail))

    async def _send_fallback_address(self, stream: Stream, guest: Guest) -> None:
        if (record := get_record(guest)) is not None:
            address = self._get_fallback_address(record.destination_address)
            await stream.run(functools.partial(stream.send, FallbackAddress(address)))

    def _count_receiving_guests(self) -> int:
        records = filter(None, map(get_record, self._table.guests.values()))
        return sum(record.stage == "receiving" for record in records)

    async def _admit_copy_process(self, stream: Stream) -> bool:
        """The peer is not authenticated yet, so only an authorized migration adds to the quota."""
        if not self._copy_process_quota:
            return False
        is_offered = await stream.run(lambda: stream.is_protocol_offered(PAGES_PROTOCOL))
        is_admitted = is_offered and self._copy_process_quota > 0
        self._copy_process_quota -= is_admitted
        return is_admitted

    async def _receive_frames(self, stream: Stream, hello: FramesHello, guest: Guest) -> None:
        """The connection leaves TLS, so the source learns of an error only by its end."""
        process = self._fork_server.start_process(stream)
        try:
            await self._receive_pages(stream, process, hello, guest)
        except ConnectionError:
            raise
        except (OSError, ValueError) as error:
            _log.warning("ending a page stream of %s: %s", hello.guest_id, error)

    async def _receive_pages(
        self, stream: Stream, process: CopyProcess | None, hello: Hello | FramesHello, guest: Guest
    ) -> object:
        if process is None:
            stream.disable_timeout()
            return await stream.run(
                lambda: receive_rounds(stream, guest.memory, lambda: guest.state)
            )
        process.timeout_s = None
        memory = os.dup(guest.memory)  # Its number must stay valid until the process has a copy.
        self._copy_processes[process] = guest
        try:
            if isinstance(hello, FramesHello):
                await stream.run(functools.partial(stream.send, Accepted()))
                if output := await stream.run(lambda: self._method.open_page_output(guest)):
                    with output:
                        arguments = (hello, output.fileno())
                        return await stream.run(
                            lambda: process.call(PageEndpoint.receive_bytes, *arguments)
                        )
            return await stream.run(lambda: process.call(PageEndpoint.receive_pages, hello, memory))
        finally:
            del self._copy_processes[process]
            os.close(memory)

    def _kill_copy_processes(self, guest: Guest) -> None:
        """A copy process does not know the guest's state, so none may outlast "incoming"."""
        for process, served_guest in self._copy_processes.items():
            if served_guest is guest:
                process.kill()

    async def _deliver_packets(self, stream: Stream, guest: Guest) -> None:
        merger, receive = self.get_merger(guest), functools.partial(_receive_packets, stream, guest)
        try:
            while True:
                packets, is_full = await stream.run(receive)
                start_incoming_guest(self._table, self._method, merger)
                await merger.deliver_batch(packets, is_full=is_full)
        finally:
            merger.release()

    def _receive_hello(
        self, stream: Stream, process: CopyProcess | None
    ) -> tuple[Identity, Hello | FramesHello]:
        if process is not None:
            identity, hello = process.call(PageEndpoint.accept, self._table.context.config.tls)
            if isinstance(hello, FramesHello) or hello.purpose != "pages":
                raise ValueError(f"the stream of {hello} offered the protocol {PAGES_PROTOCOL}")
            return identity, hello
        if self._tls_context is None:
            context = create_context(self._table.context.config.tls, server_side=True)
            context.set_alpn_protocols([RELEASE_4_PROTOCOL])
            self._tls_context = context
        identity = stream.accept(self._tls_context)
        return identity, stream.receive_hello()

    def _authorize(self, identity: Identity, hello: Hello | FramesHello) -> Guest:
        guest = self._table.guests.get(hello.guest_id)
        record = None if guest is None else get_record(guest) or self.arrivals.get(hello.guest_id)
        if (
            guest is None
            or record is None
            or (record.migration_id, record.role) != (hello.migration_id, "destination")
            or identity != Identity(record.peer, "host")
        ):
            raise PermissionError(f"no migration {hello.migration_id} from {identity.name}")
        if record.stage not in _STAGES_BY_PURPOSE[hello.purpose]:
            raise ValueError(f"cannot open a {hello.purpose} stream in stage {record.stage}")
        return guest
