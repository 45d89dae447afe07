"""The process guests of a host, from creation to destruction.

A guest enters the descriptor store before its program starts, and no packet passes until it is
stored as running. So a recovery can destroy a guest that is still "starting": nobody has seen it.
"""

import asyncio
import fcntl
import logging
import os
import signal
import socket
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from hitless.cloud.hypervisor.guest import DESCRIPTOR_COUNT, Guest
from hitless.cloud.hypervisor.launching import LauncherClient, execute_command
from hitless.cloud.hypervisor.poller import Poller
from hitless.cloud.hypervisor.runtime import RuntimeContext
from hitless.cloud.hypervisor.state import GuestRecord, GuestState
from hitless.cloud.messages import GuestSpec
from hitless.linux import libc, tun
from hitless.linux.namespaces import enter_network_namespace
from hitless.rpc.channel import close_descriptors
from hitless.rpc.tasks import TaskSet

GUEST_KEY_PREFIX = "guest/"
_MEMORY_SEALS = fcntl.F_SEAL_GROW | fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_SEAL
_log = logging.getLogger(__name__)


def _create_memory(spec: GuestSpec) -> int:
    descriptor = os.memfd_create("guest-memory", os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
    os.ftruncate(descriptor, spec.memory_mib << 20)
    fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, _MEMORY_SEALS)
    return descriptor


def _read_pid(pidfd: int) -> int:
    return int(Path(f"/proc/self/fdinfo/{pidfd}").read_text().partition("\nPid:")[2].split()[0])


def _free_memory(memory: int) -> None:
    libc.punch_hole(memory, 0, os.fstat(memory).st_size)


def _delete_interfaces(host_tun: int, guest_tun: int, network_namespace: int) -> None:
    tun.delete_tun(host_tun)
    with enter_network_namespace(network_namespace):
        tun.delete_tun(guest_tun)


class GuestTable:
    def __init__(self, context: RuntimeContext, command: Sequence[str]) -> None:
        self.context = context
        self.guests: dict[str, Guest] = {}
        self.poller = Poller()
        self.tasks = TaskSet()
        # Clear during a handoff, in which no guest may leave the table.
        self.removal_allowed = asyncio.Event()
        self._command = command
        self._store = context.service.descriptors
        self._launcher = LauncherClient(command[0])
        # For a guest whose program has not started: the launcher's channel, and the control socket.
        self._unlaunched: dict[Guest, tuple[socket.socket, socket.socket]] = {}
        self._destructions: dict[Guest, asyncio.Task[None]] = {}
        self._executor = ThreadPoolExecutor(max_workers=1)

    def add(self, record: GuestRecord, descriptors: Sequence[int]) -> Guest:
        guest = Guest(record, descriptors, self.poller, self._store)
        self.guests[record.spec.guest_id] = guest
        self.poller.register(guest.pidfd, lambda: self._handle_exit(guest))
        if guest.state == "running":
            guest.release_packets()
        return guest

    async def create(self, spec: GuestSpec, state: GuestState) -> Guest:
        """Create the namespaces, devices and memory, and a process that waits for `launch`."""
        channel, descriptors = await self._launcher.create_child(spec.address)
        control, guest_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
        control.setblocking(False)
        descriptors += [_create_memory(spec), control.detach()]
        pid = _read_pid(descriptors[0])
        record = GuestRecord(1, spec, state, False, pid, DESCRIPTOR_COUNT, None, None, None, b"")
        guest = self.add(record, descriptors)
        self._unlaunched[guest] = channel, guest_control
        self.save(guest)
        return guest

    async def launch(self, guest: Guest, environment: Mapping[str, str] | None = None) -> None:
        """Start the guest's program, with `environment` added. Its packets stay held."""
        spec = guest.spec
        variables = {
            "HITLESS_GUEST_ID": spec.guest_id,
            "HITLESS_GUEST_ADDRESS": spec.address,
            "HITLESS_NODE": self.context.service.node,
            **(environment or {}),
        }
        channel, guest_control = self._unlaunched.pop(guest)
        with channel, guest_control:
            descriptors = [guest.memory, guest_control.fileno()]
            await execute_command(channel, [*self._command, spec.user_data], variables, descriptors)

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
            await self.poller.wait_until_running()
            guest.send_signal(signal.SIGKILL)
            guest.volume.abort()
            await guest.exited.wait()
            await self._run_blocking(_free_memory, memory)
        finally:
            os.close(memory)
        await guest.volume.disconnect()

    def begin_destruction(self, guest: Guest) -> asyncio.Task[None]:
        """Start to destroy `guest`. If this process is replaced, its successor continues."""
        if guest not in self._destructions:
            guest.deleting = True
            self.store(guest)
            self._destructions[guest] = self.tasks.spawn(self._destroy(guest))
        return self._destructions[guest]

    async def destroy(self, guest: Guest) -> None:
        if self.guests.get(guest.spec.guest_id) is guest:
            await asyncio.shield(self.begin_destruction(guest))

    def close(self) -> None:
        """Forget every guest and leave it running."""
        self.poller.close()
        self.tasks.request_cancellation()
        self._launcher.close()
        self._executor.shutdown(wait=False)
        while self.guests:
            self._close_guest(self.guests.popitem()[1])

    async def _destroy(self, guest: Guest) -> None:
        try:
            await self.stop_process(guest)
            devices = (guest.host_tun, guest.guest_tun, guest.network_namespace)
            await self._run_blocking(_delete_interfaces, *devices)
            while not self.removal_allowed.is_set():
                await self.removal_allowed.wait()
            del self.guests[guest.spec.guest_id]
            self._store.drop(GUEST_KEY_PREFIX + guest.spec.guest_id)
            self._close_guest(guest)
            self.context.report_change()
        finally:
            del self._destructions[guest]

    async def _run_blocking(self, function: Callable[..., None], *descriptors: int) -> None:
        """Run `function` off the relay's thread, on copies that outlive a cancellation."""
        copies = [os.dup(descriptor) for descriptor in descriptors]
        future = self._executor.submit(function, *copies)
        future.add_done_callback(lambda _: close_descriptors(copies))
        await asyncio.wrap_future(future)

    def _close_guest(self, guest: Guest) -> None:
        for connection in self._unlaunched.pop(guest, ()):
            connection.close()
        guest.close()

    def _handle_exit(self, guest: Guest) -> None:
        self.poller.unregister(guest.pidfd)
        guest.exited.set()
        if guest.state == "running" and not guest.deleting:
            _log.warning("guest %s (PID %d) exited", guest.spec.guest_id, guest.pid)
            guest.state = "exited"
            self.save(guest)
        if guest.state == "exited":
            guest.inbound.hold()  # Its kernel would still answer pings.
            self.tasks.spawn(self.stop_process(guest))
