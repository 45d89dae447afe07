"""Live migration of a virtual machine, in QEMU's own format.

Its main channel travels as `MachineState` in the hypervisors' TLS stream. From FRAMES_VERSION on,
`MachineSetup` precedes that, and the pages take the further channels of `multifd.py`.
"""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable

import msgspec

from hitless.placement.convergence import MAX_THROTTLE_RATIO
from hitless_cloud.linux.sparse_files import get_resident_size
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.memory.activity import Activity
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB
from hitless_cloud.services.hypervisor.migration.memory.sizing import plan_copy
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    FRAMES_VERSION,
    Accepted,
    EndRound,
    MachineSetup,
    MachineState,
)
from hitless_cloud.services.hypervisor.migration.protocol.source import Source
from hitless_cloud.services.hypervisor.migration.protocol.stream import (
    STALL_TIMEOUT_S,
    Stream,
    finish_despite_cancellation,
)
from hitless_cloud.services.hypervisor.migration.protocol.switchover import PAUSE_TIMEOUT_S
from hitless_cloud.services.hypervisor.qemu import multifd, ram_size
from hitless_cloud.services.hypervisor.qemu.activity import monitor_machines
from hitless_cloud.services.hypervisor.qemu.machines import (
    MachineTable,
    VirtualMachine,
    get_machine,
)
from hitless_cloud.services.hypervisor.qemu.priority import boost_process
from hitless_cloud.services.hypervisor.qemu.sending import Sender, receive_state
from hitless_cloud.services.hypervisor.qemu.upload import CHUNK_BYTES, Upload
from hitless_cloud.services.messages import GuestSpec, MigrationSpec
from hitless_cloud.services.retry import repeat_forever

_MAX_MESSAGE_BYTES = 2 * CHUNK_BYTES
_MAX_HEADER_BYTES = 64 << 10
_PROGRESS_INTERVAL_S = 0.25


def _receive_setup(stream: Stream, spec: GuestSpec) -> MachineSetup:
    """Accept the Hello."""
    setup = stream.accept_and_receive()
    if not isinstance(setup, MachineSetup):
        raise ValueError(f"expected MachineSetup, received {type(setup).__name__}")
    if setup.ram_kib not in ram_size.list_ram_kib(spec):
        raise ValueError(f"ram_kib={setup.ram_kib} does not fit memory_mib={spec.memory_mib}")
    return setup


def _receive_header(stream: Stream, spec: GuestSpec) -> tuple[bytes, int]:
    """Accept the Hello. Return the start of QEMU's stream, and the size of its RAM in KiB."""
    stream.send(Accepted())
    content = b""
    while (ram_kib := ram_size.find_ram_kib(spec, content)) is None:
        request = stream.receive(_MAX_MESSAGE_BYTES)
        if not isinstance(request, MachineState) or len(content) > _MAX_HEADER_BYTES:
            raise ValueError(f"QEMU's stream has no RAM of memory_mib={spec.memory_mib}")
        content += request.content
    return content, ram_kib


def _receive_chunks(stream: Stream, channel: socket.socket, header: bytes = b"") -> None:
    channel.settimeout(STALL_TIMEOUT_S)
    channel.sendall(header)
    while isinstance(request := stream.receive(_MAX_MESSAGE_BYTES), MachineState):
        with contextlib.suppress(ConnectionError):  # QEMU does not read the stream's trailer.
            channel.sendall(request.content)
    if not isinstance(request, EndRound):
        raise ValueError(f"expected MachineState or EndRound, received {type(request).__name__}")
    with contextlib.suppress(OSError):
        channel.shutdown(socket.SHUT_WR)


class QemuMethod:
    def __init__(self, table: MachineTable) -> None:
        self._table = table

    async def launch_incoming(self, spec: GuestSpec) -> Guest:
        guest = await self._table.create(spec, "incoming")
        await self._table.launch(guest)
        return guest

    async def send_guest(self, source: Source, spec: MigrationSpec) -> None:
        spec = await source.wait_until_allowed()  # QEMU cannot idle between rounds.
        machine = get_machine(source.guest)
        accelerator = await ram_size.query_accelerator(machine.monitor)
        ram_size.check_migratable(machine.spec, machine.read_ram_kib(), accelerator)
        await source.create_files()
        stream = await source.connect()
        await stream.run(source.decision.persist_preparation)
        count, has_zero_ranges = 0, False
        if stream.version >= FRAMES_VERSION:
            setup = await self._send_setup(stream, machine, spec, accelerator)
            count, has_zero_ranges = setup.channel_count, setup.has_zero_ranges
        arguments = (machine.spec.guest_id, spec, stream.version, None, count)
        async with source.link.open_page_streams(*arguments) as processes:
            upload = Upload(machine, stream, processes, has_zero_ranges, source.decision)
            with contextlib.closing(upload):
                await self._send_machine(source, stream, upload, spec.max_throttle_ratio)

    async def receive_guest(self, stream: Stream, guest: Guest) -> None:
        machine = get_machine(guest)
        if stream.version >= FRAMES_VERSION:
            await self._receive_channels(stream, machine)
            return
        header, ram_kib = await stream.run(lambda: _receive_header(stream, guest.spec))
        await self._table.resize_incoming(machine, ram_kib)
        channel, source = socket.socketpair()
        with channel, source:
            async with receive_state(machine.monitor, source, local=False) as loading:
                await stream.run(lambda: _receive_chunks(stream, channel, header))
                await loading.wait_until_completed()

    def open_page_output(self, guest: Guest) -> socket.socket:
        return multifd.connect_channel(guest)

    def resume_guest(self, guest: Guest) -> None:
        boost_process(guest.pid, guest.pidfd)
        get_machine(guest).monitor.post("cont")

    def recover_source(self, source: Source) -> Awaitable[None]:
        self._table.continue_machine(get_machine(source.guest))
        source.guest.release_packets()
        return asyncio.sleep(0)

    async def monitor_activity(self) -> None:
        await repeat_forever(lambda: monitor_machines(self._table))

    def close(self) -> None:
        pass

    async def _send_setup(
        self,
        stream: Stream,
        machine: VirtualMachine,
        spec: MigrationSpec,
        accelerator: ram_size.Accelerator,
    ) -> MachineSetup:
        """Return what both ends have agreed on."""
        sizes = (machine.spec.memory_mib, get_resident_size(machine.memory) / MIB)
        rates = (spec.link_mib_per_s, self._table.context.config.node.migration_mib_per_s)
        count = max(1, plan_copy(*sizes, Activity(0, 0), *rates, has_frames=True).process_count)
        has_zero_ranges = accelerator.major_version >= multifd.FIRST_VERSION_WITH_ZERO_RANGES
        setup = MachineSetup(machine.read_ram_kib(), count, has_zero_ranges)
        await stream.run(lambda: multifd.prepare_loopback(machine))
        await stream.run(lambda: stream.send(setup))
        if not isinstance(reply := await stream.run(stream.receive), MachineSetup):
            raise ConnectionError(f"the destination refused MachineSetup: {reply}")
        return reply

    async def _send_machine(
        self, source: Source, stream: Stream, upload: Upload, max_throttle_ratio: float
    ) -> None:
        machine = get_machine(source.guest)
        sender = Sender(self._table, machine, PAUSE_TIMEOUT_S)
        sender.max_throttle_ratio = min(max_throttle_ratio, MAX_THROTTLE_RATIO)
        uploading = asyncio.create_task(upload.send_state())
        try:
            async with sender.send_state(upload.target, local=False):
                while not (await asyncio.wait([uploading], timeout=_PROGRESS_INTERVAL_S))[0]:
                    source.report_progress(upload.size / MIB)
                    sender.check_failure()
                uploading.result()
                packets = await sender.collect_unreceived_packets()
                await machine.volume.disconnect()
            source.report_progress(upload.size / MIB)
            source.record_stall(sender.longest_stall_s)
            await source.decide(stream, packets, sender.pause_start_time)
        except BaseException as error:
            upload.abandon()
            await finish_despite_cancellation(source.revoke_checkpoint(error))
            raise
        finally:
            if machine.state != "departed":
                sender.cancel(upload.multifd_channels)
                upload.break_main_channel()
                uploading.cancel()
                await asyncio.gather(uploading, return_exceptions=True)

    async def _receive_channels(self, stream: Stream, machine: VirtualMachine) -> None:
        setup = await stream.run(lambda: _receive_setup(stream, machine.spec))
        await self._table.resize_incoming(machine, setup.ram_kib)
        await stream.run(lambda: multifd.prepare_loopback(machine))
        accelerator = await ram_size.query_accelerator(machine.monitor)
        if accelerator.major_version < multifd.FIRST_VERSION_WITH_ZERO_RANGES:
            setup = msgspec.structs.replace(setup, has_zero_ranges=False)
        address = multifd.Multifd(multifd.INCOMING_PORT, setup.channel_count)
        async with receive_state(machine.monitor, address, local=False) as loading:
            with await stream.run(lambda: multifd.connect_channel(machine)) as channel:
                await stream.run(lambda: stream.send(setup))
                await stream.run(lambda: _receive_chunks(stream, channel))
                await loading.wait_until_completed()
