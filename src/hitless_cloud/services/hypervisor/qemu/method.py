"""Live migration of a virtual machine: QEMU's own stream, inside the hypervisors' TLS stream."""

import asyncio
import contextlib
import socket
import threading
from collections.abc import Awaitable

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    Accepted,
    EndRound,
    MachineState,
)
from hitless_cloud.services.hypervisor.migration.protocol.record import Decision
from hitless_cloud.services.hypervisor.migration.protocol.source import Source
from hitless_cloud.services.hypervisor.migration.protocol.stream import (
    STALL_TIMEOUT_S,
    Stream,
    finish_despite_cancellation,
)
from hitless_cloud.services.hypervisor.migration.protocol.switchover import PAUSE_TIMEOUT_S
from hitless_cloud.services.hypervisor.qemu.machines import MachineTable, get_machine
from hitless_cloud.services.hypervisor.qemu.priority import boost_process
from hitless_cloud.services.hypervisor.qemu.sending import Sender, receive_state
from hitless_cloud.services.messages import GuestSpec, MigrationSpec

_CHUNK_BYTES = 256 << 10
_PROGRESS_INTERVAL_S = 0.25


class _Upload:
    def __init__(self, stream: Stream, channel: socket.socket, decision: Decision) -> None:
        self.size = 0
        self._decision = decision
        self._lock = threading.Lock()
        self._is_abandoned = False
        self._stream = stream
        self._channel = channel

    def send_chunks(self) -> None:
        """Return once the destination has loaded the state. Runs in the stream's thread."""
        while content := self._channel.recv(_CHUNK_BYTES):
            self._stream.send(MachineState(content))
            self.size += len(content)
        with self._lock:
            if self._is_abandoned:
                raise ConnectionError("the guest continues on the source")
            self._decision.record_checkpoint()
        self._stream.call(EndRound())

    def abandon(self) -> None:
        """From now on, the destination becomes ready only if the decision has a checkpoint."""
        with self._lock:
            self._is_abandoned = True


def _receive_chunks(stream: Stream, channel: socket.socket) -> None:
    stream.send(Accepted())
    while isinstance(request := stream.receive(2 * _CHUNK_BYTES), MachineState):
        with contextlib.suppress(BrokenPipeError):  # QEMU does not read the stream's trailer.
            channel.sendall(request.content)
    if not isinstance(request, EndRound):
        raise ValueError(f"expected MachineState or EndRound, received {type(request).__name__}")
    channel.shutdown(socket.SHUT_WR)


class QemuMethod:
    def __init__(self, table: MachineTable) -> None:
        self._table = table

    async def launch_incoming(self, spec: GuestSpec) -> Guest:
        guest = await self._table.create(spec, "incoming")
        await self._table.launch(guest)
        return guest

    async def send_guest(self, source: Source, spec: MigrationSpec) -> None:
        machine = get_machine(source.guest)
        stream = await source.connect()
        await stream.run(source.decision.persist_preparation)
        sender = Sender(self._table, machine, PAUSE_TIMEOUT_S)
        output, channel = socket.socketpair()
        upload = _Upload(stream, channel, source.decision)
        with output, channel:
            uploading = asyncio.create_task(stream.run(upload.send_chunks))
            try:
                async with sender.send_state(output, local=False):
                    while not (await asyncio.wait([uploading], timeout=_PROGRESS_INTERVAL_S))[0]:
                        source.report_progress(upload.size / 2**20)
                    uploading.result()
                    packets = await sender.collect_unreceived_packets()
                    await machine.volume.disconnect()
                source.report_progress(upload.size / 2**20)
                await source.decide(stream, packets, sender.pause_start_time)
            except BaseException as error:
                upload.abandon()
                await finish_despite_cancellation(source.revoke_checkpoint(error))
                raise
            finally:
                if machine.state != "departed":
                    sender.cancel()
                    channel.shutdown(socket.SHUT_RDWR)  # Unblocks QEMU and the stream's thread.
                    uploading.cancel()
                    await asyncio.gather(uploading, return_exceptions=True)

    async def receive_guest(self, stream: Stream, guest: Guest) -> None:
        channel, source = socket.socketpair()
        with channel, source:
            channel.settimeout(STALL_TIMEOUT_S)
            async with receive_state(get_machine(guest).monitor, source, local=False) as loading:
                await stream.run(lambda: _receive_chunks(stream, channel))
                await loading.wait_until_completed()

    def resume_guest(self, guest: Guest) -> None:
        boost_process(guest.pid, guest.pidfd)
        get_machine(guest).monitor.post("cont")

    def recover_source(self, source: Source) -> Awaitable[None]:
        self._table.continue_machine(get_machine(source.guest))
        source.guest.release_packets()
        return asyncio.sleep(0)

    async def monitor_activity(self) -> None:
        """QEMU 7.2 measures dirty rates only with KVM or large guests, so none is reported."""

    def close(self) -> None:
        pass
