"""QEMU as a guest's program: the same sandbox, memfd and FUSE volume as a process guest has."""

import asyncio
import contextlib
import dataclasses
import functools
import io
import itertools
import logging
import os
import select
import signal
import socket
import stat
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import cast

from hitless.protocol.guest import CONTROL_DESCRIPTOR, MEMORY_DESCRIPTOR, VOLUME_DESCRIPTOR
from hitless.rpc.peer import RemoteError
from hitless_cloud.linux import libc, tun
from hitless_cloud.services.hypervisor.gate import Field
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import (
    GuestTable,
    PendingLaunch,
    create_memory,
    describe_sandbox,
    read_pid,
)
from hitless_cloud.services.hypervisor.kernel_path import UNASSIGNED_SLOT
from hitless_cloud.services.hypervisor.launching import execute_command
from hitless_cloud.services.hypervisor.packet_programs import GUEST_MAC
from hitless_cloud.services.hypervisor.qemu import ethernet, ram_size
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor
from hitless_cloud.services.hypervisor.qemu.retained_channels import ChannelDrain
from hitless_cloud.services.messages import GuestSpec

NETWORK_DEVICE_PATH = "/machine/peripheral/nic/virtio-backend"
FRAME_BUFFER_ID, FRAME_COUNTER_ID = "frames", "frame-counter"  # See `sending.py`.
ENDED_STATUSES = ("completed", "failed", "cancelled")  # Of a migration.
_LINK_DESCRIPTOR = 6
_RELEASE_VARIABLE = "HITLESS_RELEASE"
_BASE_ARGUMENTS = (
    *("-nodefaults", "-no-user-config", "-display", "none"),
    *("-chardev", f"socket,id=monitor,fd={CONTROL_DESCRIPTOR}", "-qmp", "chardev:monitor"),
)
# Shutting it down fails a migration. In QEMU 7.2, "migrate_cancel" can run while the final save
# deactivates the disks, and the guest then resumes without them, which aborts QEMU. This includes
# the multifd channels, which must not fail; see `retained_channels.py`.
_MIGRATION_CHANNEL = {"instances": [{"type": "migration"}]}
_FATAL_STATUSES = ("internal-error", "shutdown")  # Only a reset leaves these run states.
_STATUS_DELAY_S = 0.5  # Keeps the query out of a migration's pause.
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.002, 0.5
_OFFLOADS = ("csum", "gso", "host_tso4", "host_tso6", "host_ecn", "host_ufo")
_GUEST_OFFLOADS = ("guest_csum", "guest_tso4", "guest_tso6", "guest_ecn", "guest_ufo")
_log = logging.getLogger(__name__)


def _build_arguments(spec: GuestSpec, ram_kib: int, link: int) -> list[str]:
    """Return the devices that the hypervisor provides. Their order is part of the guest's state."""
    size = f"{ram_kib}K"
    memory = f"mem-path=/proc/self/fd/{MEMORY_DESCRIPTOR},size={size},share=on"
    volume = f"filename=/proc/self/fd/{VOLUME_DESCRIPTOR},locking=off,drop-cache=off"
    volume += ",cache.no-flush=on"  # Each write is durable, and `fdatasync` would serialize them.
    # Without merged buffers each frame takes one entry of the receive queue; see `sending.py`.
    features = ("mrg_rxbuf", "guest_announce", *_OFFLOADS, *_GUEST_OFFLOADS)
    network = f"mac={GUEST_MAC.hex(':')},rx_queue_size=1024,romfile=,"
    network += ",".join(f"{name}=off" for name in features)
    is_socket = stat.S_ISSOCK(os.fstat(link).st_mode)
    backend = "dgram,local.type=fd,local.str" if is_socket else "tap,fd"
    options = [
        ("-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny"),
        ("-object", "main-loop,id=loop,thread-pool-max=8"),  # Within the guest's task limit.
        ("-m", size),
        ("-object", f"memory-backend-file,id={ram_size.RAM_ID},{memory}"),
        ("-machine", f"memory-backend={ram_size.RAM_ID}"),
        ("-blockdev", f"file,node-name=volume,{volume}"),
        # With a given geometry, a waiting destination does not read the volume.
        ("-device", "virtio-blk-pci,drive=volume,cyls=16383,heads=16,secs=63"),
        ("-netdev", f"{backend}={_LINK_DESCRIPTOR},id=link"),
        ("-device", f"virtio-net-pci,id=nic,netdev=link,{network}"),
    ]
    for name, value in (("address", spec.address), ("user_data", spec.user_data)):
        if value:  # A doubled comma is QEMU's only escape.
            options.append(
                ("-fw_cfg", f"name=opt/hitless/{name},string={value.replace(',', ',,')}")
            )
    return [*_BASE_ARGUMENTS, *(word for option in options for word in option)]


@dataclasses.dataclass
class Emulator:
    """A QEMU process that does not run the guest: a future one, or a replaced one."""

    pidfd: int
    link: int
    control: socket.socket
    monitor: Monitor

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, signal.SIGKILL)


class VirtualMachine(Guest):
    """`guest_tun` is the socket of `ethernet.py`, and `control` carries QMP."""

    inbound: ethernet.InboundPath
    monitor: Monitor
    continuation: asyncio.Task[None] | None = None

    @functools.cached_property
    def lock(self) -> asyncio.Lock:
        """Held while the QEMU process is replaced."""
        return asyncio.Lock()

    def _connect_process(self) -> None:
        inbound, outbound = zip(self._slots, self._gates, strict=True)
        self.inbound = ethernet.InboundPath(self._poller, self.host_tun, self.guest_tun, *inbound)
        self.outbound = ethernet.OutboundPath(
            self._poller, self.guest_tun, self.host_tun, *outbound, self.inbound
        )
        self.monitor = Monitor(self.control, self._poller)
        self._tap_index = ethernet.find_tap_index(self.guest_tun)
        for gate in self._gates:
            gate.has_link = self._tap_index is not None

    async def _attach_programs(self, *, is_idle: bool) -> bool:
        if self._tap_index is None:
            return False
        path, (inbound, outbound) = self._kernel_path, self._gates
        inbound.words[Field.LINK_INDEX] = tap_index = self._tap_index
        outbound.words[Field.DESTINATION_INDEX] = tun_index = inbound.owner_index
        await path.run_blocking(lambda: path.attach_tap(self.slot_index, tap_index))
        await path.run_blocking(
            lambda: path.attach_host_tun(self.slot_index, tun_index, is_idle=is_idle)
        )
        return True

    def has_unread_frames(self) -> bool:
        with io.FileIO(libc.pidfd_getfd(self.pidfd, _LINK_DESCRIPTOR)) as link:
            poller = select.poll()
            poller.register(link, select.POLLIN)
            return bool(poller.poll(0))

    def _read_inbound_write_count(self) -> int:
        return 0  # See `InboundPath._write_and_record`.

    def read_release(self) -> str | None:
        """Return the release that launched the QEMU process, or None once it has exited."""
        with contextlib.suppress(OSError):
            for entry in Path(f"/proc/{self.pid}/environ").read_text().split("\0"):
                name, _, value = entry.partition("=")
                if name == _RELEASE_VARIABLE:
                    return value
        return None

    def read_ram_kib(self) -> int:
        """Return the size that the QEMU process was launched with, perhaps by another release."""
        arguments = Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")
        sizes = [size for name, size in itertools.pairwise(arguments) if name == "-m"]
        if not sizes:
            raise ProcessLookupError(f"the QEMU process {self.pid} has exited")
        return int(sizes[-1].removesuffix("K"))

    def exchange_emulator(self, emulator: Emulator) -> Emulator:
        """Make `emulator` the guest's process, with held packets, and return the previous one."""
        previous = Emulator(self.pidfd, self.guest_tun, self.control, self.monitor)
        for descriptor in (self.pidfd, self.guest_tun, self.host_tun):
            self._poller.unregister(descriptor)
        self.pidfd, self.guest_tun, self.control = emulator.pidfd, emulator.link, emulator.control
        self.pid = read_pid(self.pidfd)
        self._connect_process()
        self.inbound.gate.words[Field.LINK_INDEX] = self._tap_index or 0
        return previous


class MachineTable(GuestTable):
    runtime_name = "qemu"
    guest_type = VirtualMachine
    _accelerator: ram_size.Accelerator | None = None  # None before the first launch.

    async def launch(self, guest: Guest, environment: Mapping[str, str] | None = None) -> None:
        if self._accelerator is None:
            self._accelerator = await self._probe_accelerator(guest.spec)
        ram_kib = ram_size.choose_ram_kib(guest.spec, self._accelerator, self.context)
        monitor = get_machine(guest).monitor
        await self._start_qemu(guest, self._unlaunched.pop(guest), {}, monitor, ram_kib)

    def watch_exit(self, guest: Guest) -> None:
        super().watch_exit(guest)
        machine = get_machine(guest)
        machine.monitor.on_stop = lambda: self.tasks.spawn_isolated(self._handle_stop(machine))

    async def create_emulator(self, machine: VirtualMachine, ram_kib: int) -> Emulator:
        """Start another QEMU process on the RAM and volume of `machine`, to receive its state."""
        pending, emulator = await self._create_spare_process(machine.spec, machine.slot_index)
        self.store_spare(machine, emulator)
        try:
            with contextlib.closing(pending), contextlib.ExitStack() as stack:
                volume = libc.pidfd_getfd(machine.pidfd, VOLUME_DESCRIPTOR)
                stack.callback(os.close, volume)
                inherited = {VOLUME_DESCRIPTOR: volume}
                await self._start_qemu(machine, pending, inherited, emulator.monitor, ram_kib)
        except BaseException:
            self.discard_emulator(machine, emulator)
            raise
        return emulator

    async def resize_incoming(self, machine: VirtualMachine, ram_kib: int) -> None:
        """Replace a QEMU process that has received nothing yet, unless its RAM has that size."""
        if machine.read_ram_kib() != ram_kib:
            previous = machine.exchange_emulator(await self.create_emulator(machine, ram_kib))
            self.store_spare(machine, previous)
            self.watch_exit(machine)
            self.discard_emulator(machine, previous)
            await machine.connect_kernel_path()

    def continue_machine(
        self, machine: VirtualMachine, multifd_channels: Iterable[socket.socket] = ()
    ) -> None:
        """End a migration in any state, and run the guest in its present process.

        The caller must fail the main channel of a migration that uses multifd.
        """
        if machine.continuation is None or machine.continuation.done():
            drain = ChannelDrain(machine, machine.monitor)
            machine.continuation = self.tasks.spawn_isolated(self._continue(machine, drain))
            machine.continuation.add_done_callback(lambda _: drain.close())
            drain.add_channels(multifd_channels)

    def store_spare(self, machine: VirtualMachine, emulator: Emulator) -> None:
        """Store `machine`, with `emulator` as the process that a recovery must kill."""
        machine.migration_descriptors = [emulator.pidfd]
        self.store(machine)

    def discard_emulator(self, machine: VirtualMachine, emulator: Emulator) -> None:
        self._close_emulator(emulator)
        machine.migration_descriptors = []
        self.store(machine)

    async def _create_spare_process(
        self, spec: GuestSpec, slot_index: int | None
    ) -> tuple[PendingLaunch, Emulator]:
        sandbox = describe_sandbox(spec)._replace(host_interface="", guest_mtu=0, has_volume=False)
        channel, (pidfd, namespace) = await self._launcher.create_child(sandbox)
        os.close(namespace)
        pending, link, control = await self._create_endpoints(channel, slot_index)
        return pending, Emulator(pidfd, link, control, Monitor(control, self.poller))

    def _close_emulator(self, emulator: Emulator) -> None:
        emulator.kill()
        self.poller.unregister(emulator.control.fileno())
        emulator.control.close()
        os.close(emulator.pidfd)
        self.kernel_path.close_later(emulator.link)

    async def _create_endpoints(
        self, channel: socket.socket, slot_index: int | None
    ) -> tuple[PendingLaunch, int, socket.socket]:
        """Return QEMU's ends, then the hypervisor's ends of the link and of the monitor."""
        path = self.kernel_path
        if slot_index is not None and path.has_gates(slot_index):
            attach = functools.partial(path.attach_tap, slot_index)
            link, qemu_link = await path.run_blocking(lambda: ethernet.create_tap_link(attach))
        else:
            link, qemu_link = ethernet.create_socket_link()
        control, qemu_control = socket.socketpair()
        control.setblocking(False)
        pending = PendingLaunch(
            channel, {CONTROL_DESCRIPTOR: qemu_control, _LINK_DESCRIPTOR: io.FileIO(qemu_link)}
        )
        return pending, link, control

    async def _probe_accelerator(self, spec: GuestSpec) -> ram_size.Accelerator:
        pending, emulator = await self._create_spare_process(spec, None)
        try:
            with contextlib.closing(pending):
                command = [*self._command, *_BASE_ARGUMENTS, "-m", f"{spec.memory_mib}M", "-S"]
                control = pending.endpoints[CONTROL_DESCRIPTOR].fileno()
                descriptors = {2: 2, CONTROL_DESCRIPTOR: control}
                await execute_command(pending.channel, command, {}, descriptors)
            await _negotiate_capabilities(emulator.monitor)
            return await ram_size.query_accelerator(emulator.monitor)
        finally:
            self._close_emulator(emulator)

    async def _continue(self, machine: VirtualMachine, drain: ChannelDrain) -> None:
        # QEMU refuses "cont" while it finishes a migration, and may stop the guest after it.
        start_time = time.monotonic()
        while machine.state == "running" and not machine.deleting:
            await self.poller.wait_until_running()
            drain.start()
            try:
                if not drain.has_sockets:
                    machine.monitor.post("yank", _MIGRATION_CHANNEL)
                migration = await machine.monitor.execute("query-migrate")
                await machine.monitor.execute("cont")
                if migration.get("status", "completed") in ENDED_STATUSES:
                    machine.monitor.post("object-del", {"id": FRAME_BUFFER_ID})  # Flushes it.
                    machine.monitor.post("object-del", {"id": FRAME_COUNTER_ID})
                    drain.release_sockets()
                    return
            except OSError:
                await self._kill_if_crashed(machine)
            delay_s = _MIN_RETRY_DELAY_S + (time.monotonic() - start_time) / 20
            await asyncio.sleep(min(delay_s, _MAX_RETRY_DELAY_S))

    async def _handle_stop(self, machine: VirtualMachine) -> None:
        await asyncio.sleep(_STATUS_DELAY_S)
        await self.poller.wait_until_running()
        await self._kill_if_crashed(machine)

    async def _kill_if_crashed(self, machine: VirtualMachine) -> None:
        """End a QEMU that can never continue its guest, which is then reported as exited."""
        with contextlib.suppress(OSError):
            status = (await machine.monitor.execute("query-status"))["status"]
            if status in _FATAL_STATUSES and machine.state == "running" and not machine.deleting:
                _log.warning("guest %s has stopped with status=%s", machine.spec.guest_id, status)
                machine.send_signal(signal.SIGKILL)

    async def _create_devices(self, spec: GuestSpec) -> tuple[PendingLaunch, list[int]]:
        sandbox = describe_sandbox(spec)._replace(guest_mtu=0)
        channel, (pidfd, namespace, host_tun, fuse) = await self._launcher.create_child(sandbox)
        # The guest has no slot yet. `create` attaches its own gate before QEMU starts.
        pending, link, control = await self._create_endpoints(channel, UNASSIGNED_SLOT)
        memory = create_memory(spec)
        return pending, [pidfd, namespace, host_tun, link, fuse, memory, control.detach()]

    async def _delete_interfaces(self, guest: Guest) -> None:
        await self._run_blocking(tun.delete_tun, guest.host_tun)

    async def _start_qemu(
        self,
        guest: Guest,
        pending: PendingLaunch,
        descriptors: Mapping[int, int],
        monitor: Monitor,
        ram_kib: int,
    ) -> None:
        link = pending.endpoints[_LINK_DESCRIPTOR].fileno()
        command = [*self._command, *_build_arguments(guest.spec, ram_kib, link)]
        if guest.state != "starting":
            command += ["-incoming", "defer", "-S"]
        environment = {_RELEASE_VARIABLE: self.context.service.release}
        await self._execute(guest, pending, command, environment, {2: 2, **descriptors})
        await _negotiate_capabilities(monitor)


async def _negotiate_capabilities(monitor: Monitor) -> None:
    try:
        await monitor.execute("qmp_capabilities")
    except OSError as error:
        raise RemoteError("launch_failed", f"{error}; see the host's log") from None


def get_machine(guest: Guest) -> VirtualMachine:
    return cast(VirtualMachine, guest)  # A MachineTable holds nothing else.
