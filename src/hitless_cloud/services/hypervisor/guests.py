"""The process guests of a host, from creation to destruction.

A guest enters the descriptor store before its program starts, and no packet passes until it is
stored as running. So a recovery can destroy a guest that is still "starting": nobody has seen it.
"""

import asyncio
import contextlib
import fcntl
import functools
import io
import itertools
import logging
import os
import signal
import socket
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec

from hitless.linux.scheduling import iterate_throttled_chunks
from hitless.protocol.guest import CONTROL_DESCRIPTOR, MEMORY_DESCRIPTOR
from hitless.rpc.channel import close_descriptors
from hitless.rpc.tasks import TaskSet
from hitless_cloud.linux import libc, tun
from hitless_cloud.linux.fuse import MAX_TRANSFER_BYTES
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.linux.sparse_files import find_data
from hitless_cloud.services.hypervisor import cpu_shares
from hitless_cloud.services.hypervisor.guest import DESCRIPTOR_COUNT, Guest
from hitless_cloud.services.hypervisor.kernel_path import KernelPath
from hitless_cloud.services.hypervisor.launcher import NICE_BY_RUNTIME, Sandbox
from hitless_cloud.services.hypervisor.launching import LauncherClient, execute_command
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.hypervisor.packet_memory import PACKET_MEMORY_KEY, PacketMemory
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.priority import start_real_time_executor
from hitless_cloud.services.hypervisor.relay import GUEST_MTU, HOST_MTU, QUEUE_LENGTH
from hitless_cloud.services.hypervisor.runtime import RuntimeContext
from hitless_cloud.services.hypervisor.state import GuestRecord, GuestState
from hitless_cloud.services.messages import GuestSpec

GUEST_KEY_PREFIX = "guest/"
_MEMORY_SEALS = fcntl.F_SEAL_GROW | fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_SEAL
_RELEASE_CHUNK_BYTES = 8 << 20
_DEPARTURE_THREAD_COUNT = 12  # Three for each of four concurrent migrations.
_GROUP_CLEANUP_INTERVAL_S = 5.0
_log = logging.getLogger(__name__)


def describe_sandbox(spec: GuestSpec) -> Sandbox:
    interface = get_interface_name(spec.address)
    return Sandbox(spec.address, QUEUE_LENGTH, interface, HOST_MTU, GUEST_MTU, has_volume=True)


def create_memory(spec: GuestSpec) -> int:
    descriptor = os.memfd_create("guest-memory", os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
    os.ftruncate(descriptor, spec.memory_mib << 20)
    fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, _MEMORY_SEALS)
    return descriptor


def read_pid(pidfd: int) -> int:
    return int(Path(f"/proc/self/fdinfo/{pidfd}").read_text().partition("\nPid:")[2].split()[0])


def _free_memory(memory: int) -> None:
    size = os.fstat(memory).st_size
    for _ in iterate_throttled_chunks(0, size, _RELEASE_CHUNK_BYTES):
        if (offset := find_data(memory, 0)) is None:
            return
        libc.punch_hole(memory, offset - offset % _RELEASE_CHUNK_BYTES, _RELEASE_CHUNK_BYTES)


def _delete_guest_tun(guest_tun: int, network_namespace: int) -> None:
    with enter_network_namespace(network_namespace):
        tun.delete_tun(guest_tun)


class PendingLaunch(NamedTuple):
    channel: socket.socket  # To the launcher's child.
    endpoints: dict[int, socket.socket | io.FileIO]  # The guest's ends, by descriptor number.

    def close(self) -> None:
        for connection in (self.channel, *self.endpoints.values()):
            connection.close()


class GuestTable:
    runtime_name = "process"
    guest_type = Guest

    def __init__(self, context: RuntimeContext, command: Sequence[str]) -> None:
        self.context = context
        self.guests: dict[str, Guest] = {}
        self.poller = Poller()
        self.kernel_path = KernelPath(context.service.runtime_directory)
        self.tasks = TaskSet()
        # Clear during a handoff, in which no guest may leave the table.
        self.removal_allowed = asyncio.Event()
        self._packet_memory: PacketMemory | None = None
        self._command = command
        self._store = context.service.descriptors
        cpus = context.config.hypervisor.guest_cpus if context.config.hypervisor else ()
        self._launcher = LauncherClient(self.runtime_name, command, cpus)
        self._unlaunched: dict[Guest, PendingLaunch] = {}
        self._destructions: dict[Guest, asyncio.Task[None]] = {}
        self._executor = start_real_time_executor()
        # Its threads start on demand, and have the normal priority like all of a migration.
        self._departure_executor = ThreadPoolExecutor(_DEPARTURE_THREAD_COUNT, "migration-cleanup")
        self._parent_group = cpu_shares.find_parent_group()

    def adopt_packet_memory(self, descriptor: int) -> None:
        """Call once, before the first `add`."""
        self._packet_memory = PacketMemory(descriptor)

    def get_packet_memory(self) -> PacketMemory:
        if self._packet_memory is None:
            raise ConnectionError("this hypervisor is not serving")
        return self._packet_memory

    def store_packet_memory(self) -> None:
        self._store.store(PACKET_MEMORY_KEY, b"", [self.get_packet_memory().descriptor])

    def add(self, record: GuestRecord, descriptors: Sequence[int]) -> Guest:
        guest = self.guest_type(
            record,
            descriptors,
            self.poller,
            self._store,
            self.get_packet_memory(),
            self.kernel_path,
            self.context.service.runtime_directory,
        )
        self.guests[record.spec.guest_id] = guest
        self.watch_exit(guest)
        if guest.state == "running":
            guest.release_packets()
        return guest

    def watch_exit(self, guest: Guest) -> None:
        self.poller.register(guest.pidfd, lambda: self._handle_exit(guest))

    async def create(self, spec: GuestSpec, state: GuestState) -> Guest:
        """Create the namespaces, devices and memory, and a process that waits for `launch`."""
        pending, descriptors = await self._create_devices(spec)
        pid, slot_index = read_pid(descriptors[0]), self._allocate_slots()
        record = GuestRecord(
            1, spec, state, False, pid, DESCRIPTOR_COUNT, slot_index, None, None, None, b""
        )
        guest = self.add(record, descriptors)
        if self.context.has_feature("large_writes"):
            guest.volume.max_write_bytes = MAX_TRANSFER_BYTES
        self._unlaunched[guest] = pending
        self.save(guest)
        await guest.connect_kernel_path(is_idle=True)
        return guest

    async def launch(self, guest: Guest, environment: Mapping[str, str] | None = None) -> None:
        """Start the guest's program, with `environment` added. Its packets stay held."""
        command = [*self._command, guest.spec.user_data]
        await self._execute(guest, self._unlaunched.pop(guest), command, environment or {}, {})

    async def maintain_groups(self) -> None:
        """Give each adopted guest a control group, and then remove stale ones until cancelled."""
        if (parent := self._parent_group) is None:
            return
        nice = NICE_BY_RUNTIME[self.runtime_name]
        for guest in list(self.guests.values()):
            ensure_group = functools.partial(cpu_shares.ensure_guest_group, parent, guest.pid, nice)
            try:
                if not guest.exited.is_set():  # Otherwise another process may have its PID.
                    await self._run_blocking(ensure_group)
            except OSError as error:
                _log.warning("guest %s has no control group: %s", guest.spec.guest_id, error)
        while True:
            await self._run_blocking(lambda: cpu_shares.remove_stale_groups(parent))
            await asyncio.sleep(_GROUP_CLEANUP_INTERVAL_S)

    def save(self, guest: Guest) -> None:
        self.store(guest)
        self.context.report_change()

    def store(self, guest: Guest) -> None:
        if self.guests.get(guest.spec.guest_id) is guest:
            metadata = msgspec.msgpack.encode(guest.build_record())
            key = GUEST_KEY_PREFIX + guest.spec.guest_id
            self._store.store(key, metadata, guest.get_descriptors())

    async def stop_process(self, guest: Guest) -> None:
        """Kill the process, close its volume and free its memory. The interfaces stay."""
        if self.guests.get(guest.spec.guest_id) is not guest:
            return
        memory = os.dup(guest.memory)  # `destroy` may close the original meanwhile.
        try:
            await self._kill_process(guest)
            await self._run_cleanup(guest, _free_memory, memory)
        finally:
            os.close(memory)
        await guest.volume.disconnect()

    def begin_destruction(self, guest: Guest) -> None:
        """Start to destroy `guest`, unless it is gone. A successor of this process continues."""
        if self.guests.get(guest.spec.guest_id) is guest and guest not in self._destructions:
            guest.deleting = True
            self.store(guest)
            self._destructions[guest] = self.tasks.spawn_isolated(self._destroy(guest))

    async def destroy(self, guest: Guest) -> None:
        self.begin_destruction(guest)
        if guest in self._destructions:
            await asyncio.shield(self._destructions[guest])

    def close(self) -> None:
        """Forget every guest and leave it running."""
        self.poller.close()
        self.kernel_path.close()
        self.tasks.request_cancellation()
        self._launcher.close()
        self._executor.shutdown(wait=False)
        self._departure_executor.shutdown(wait=False)
        while self.guests:
            self._close_guest(self.guests.popitem()[1])
        if self._packet_memory is not None:
            self._packet_memory.close()
            self._packet_memory = None

    def _allocate_slots(self) -> int:
        """Reset the first pair of packet slots that no guest has, and return its index."""
        used_indexes = {guest.slot_index for guest in self.guests.values()}
        index = next(index for index in itertools.count() if index not in used_indexes)
        for slot in self.get_packet_memory().get_slots(index):
            slot.reset()
        return index

    async def _create_devices(self, spec: GuestSpec) -> tuple[PendingLaunch, list[int]]:
        """Return the descriptors in the order of `Guest.get_descriptors`."""
        channel, descriptors = await self._launcher.create_child(describe_sandbox(spec))
        control, guest_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
        descriptors += [create_memory(spec), control.detach()]
        return PendingLaunch(channel, {CONTROL_DESCRIPTOR: guest_control}), descriptors

    async def _execute(
        self,
        guest: Guest,
        pending: PendingLaunch,
        command: Sequence[str],
        environment: Mapping[str, str],
        descriptors: Mapping[int, int],
    ) -> None:
        variables = {
            "HITLESS_GUEST_ID": guest.spec.guest_id,
            "HITLESS_GUEST_ADDRESS": guest.spec.address,
            "HITLESS_NODE": self.context.service.node,
            **environment,
        }
        with contextlib.closing(pending):
            endpoints = {number: end.fileno() for number, end in pending.endpoints.items()}
            inherited = {MEMORY_DESCRIPTOR: guest.memory, **endpoints, **descriptors}
            await execute_command(pending.channel, command, variables, inherited)

    async def _kill_process(self, guest: Guest) -> None:
        await self.poller.wait_until_running()
        guest.send_signal(signal.SIGKILL)
        guest.volume.abort()
        await guest.exited.wait()

    async def _delete_interfaces(self, guest: Guest) -> None:
        await asyncio.gather(
            self._run_cleanup(guest, tun.delete_tun, guest.host_tun),
            self._run_cleanup(guest, _delete_guest_tun, guest.guest_tun, guest.network_namespace),
        )

    async def _destroy(self, guest: Guest) -> None:
        try:
            await self._kill_process(guest)
            await asyncio.gather(self.stop_process(guest), self._delete_interfaces(guest))
            while not self.removal_allowed.is_set():
                await self.removal_allowed.wait()
            guest.receive_buffers.restore()  # Deletes their file.
            guest.volume.size_path.unlink(missing_ok=True)
            del self.guests[guest.spec.guest_id]
            self._store.drop(GUEST_KEY_PREFIX + guest.spec.guest_id)
            # The last close of a TUN waits for the kernel's RTNL, which any process can hold.
            copies = [os.dup(guest.host_tun), os.dup(guest.guest_tun)]
            self._close_guest(guest)
            self._executor.submit(close_descriptors, copies)
            self.context.report_change()
        finally:
            del self._destructions[guest]

    async def _run_cleanup(
        self, guest: Guest, function: Callable[..., None], *descriptors: int
    ) -> None:
        """A drain waits for its departed guests, so they do not queue for the throttled thread."""
        executor = self._departure_executor if guest.state == "departed" else None
        await self._run_blocking(function, *descriptors, executor=executor)

    async def _run_blocking(
        self, function: Callable[..., None], *descriptors: int, executor: Executor | None = None
    ) -> None:
        """Run `function` off the relay's thread, on copies that outlive a cancellation."""
        copies = [os.dup(descriptor) for descriptor in descriptors]
        future = (executor or self._executor).submit(function, *copies)
        future.add_done_callback(lambda _: close_descriptors(copies))
        await asyncio.wrap_future(future)

    def _close_guest(self, guest: Guest) -> None:
        if (pending := self._unlaunched.pop(guest, None)) is not None:
            pending.close()
        guest.close()

    def _handle_exit(self, guest: Guest) -> None:
        self.poller.unregister(guest.pidfd)
        guest.exited.set()
        self.record_exit(guest)

    def record_exit(self, guest: Guest) -> None:
        """Act on an exit, if any. Call this also when `guest` becomes "running"."""
        if not guest.exited.is_set():
            return
        if guest.state == "running" and not guest.deleting:
            _log.warning("guest %s (PID %d) exited", guest.spec.guest_id, guest.pid)
            guest.state = "exited"
            self.save(guest)
        if guest.state == "exited":
            guest.inbound.hold()  # Its kernel would still answer pings.
            self.tasks.spawn_isolated(self.stop_process(guest))
