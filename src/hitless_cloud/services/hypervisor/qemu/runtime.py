"""The QEMU runtime. Its handoff has two parts.

The hypervisor passes on its descriptors as it does for process guests. The successor then replaces
each QEMU process that another release launched: the new one maps the same RAM and receives only the
device state. The exchange is one entry in the descriptor store, so after a crash at any point the
stored process is the one to continue, and the other is killed.
"""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import time
from collections.abc import AsyncIterator, Sequence

from hitless.rpc.channel import close_descriptors
from hitless.rpc.peer import RemoteError
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import read_pid
from hitless_cloud.services.hypervisor.local_runtime import LocalRuntime
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError
from hitless_cloud.services.hypervisor.packet_spool import PacketSpool
from hitless_cloud.services.hypervisor.qemu.machines import (
    Emulator,
    MachineTable,
    VirtualMachine,
    get_machine,
)
from hitless_cloud.services.hypervisor.qemu.method import QemuMethod
from hitless_cloud.services.hypervisor.qemu.priority import (
    BOOST_DURATION_S,
    boost_process,
    restore_process,
)
from hitless_cloud.services.hypervisor.qemu.sending import (
    Sender,
    find_idle_queue_index,
    receive_state,
)
from hitless_cloud.services.hypervisor.runtime import RuntimeContext
from hitless_cloud.services.messages import GuestSpec

PAUSE_TIMEOUT_S = 0.15  # Then the old process continues, inside the 200 ms limit.
CHECK_TIMEOUT_S = 12.0  # Below the node agent's timeout for a query.
# Each one may occupy a core at a higher weight, which can delay the guests that still wait.
_CONCURRENT_REPLACEMENT_COUNT = max(1, min(8, len(os.sched_getaffinity(0)) // 4))
_MAX_ATTEMPT_COUNT = 3
_RETRY_INTERVAL_S = 0.5
_log = logging.getLogger(__name__)


class QemuRuntime(LocalRuntime):
    def __init__(self, context: RuntimeContext, command: Sequence[str]) -> None:
        self._machines = MachineTable(context, command)
        super().__init__(self._machines, QemuMethod(self._machines))
        self._release = context.service.release
        self._replacements: dict[VirtualMachine, asyncio.Task[None]] = {}
        self._failures: dict[VirtualMachine, str] = {}
        self._slots = asyncio.Semaphore(_CONCURRENT_REPLACEMENT_COUNT)
        self._quiescing = asyncio.Event()
        self._warm_up_deadline = 0.0  # Of the latest new process, in monotonic time.

    async def delete_guest(self, guest_id: str) -> None:
        async with self._lock_guest(guest_id):
            await super().delete_guest(guest_id)

    async def advance_migration(self, spec: GuestSpec) -> None:
        async with self._lock_guest(spec.guest_id):
            await super().advance_migration(spec)

    async def find_problems(self) -> list[str]:
        self._start_replacements()  # An operator's `resume` repeats those that failed.
        if self._replacements:
            await asyncio.wait(self._replacements.values(), timeout=CHECK_TIMEOUT_S)
        # A guest's pause lasts beyond "cont", and the host's maintenance must include all of it.
        await asyncio.sleep(self._warm_up_deadline - time.monotonic())
        return await super().find_problems() + [
            f"guest {machine.spec.guest_id} still runs in a QEMU process of another release: "
            + self._failures.get(machine, "its replacement has not finished")
            for machine in self._list_outdated_machines()
        ]

    async def quiesce(self) -> None:
        self._quiescing.set()
        await asyncio.gather(*self._replacements.values())
        await super().quiesce()

    def resume(self) -> None:
        super().resume()
        self._quiescing.clear()
        self._start_replacements()

    def _adopt(self, guest: Guest) -> None:
        spares, guest.migration_descriptors = guest.migration_descriptors, []
        for pidfd in spares:
            self._get_spool(read_pid(pidfd)).delete()
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(pidfd, signal.SIGKILL)
        if spares:
            self._recover_spool(guest)
            self._machines.store(guest)
        close_descriptors(spares)
        restore_process(guest.pid, guest.pidfd)
        super()._adopt(guest)
        if guest.state == "running" and not self._migrations.is_recovering(guest):
            self._machines.continue_machine(get_machine(guest))

    def _get_spool(self, pid: int) -> PacketSpool:
        """Return the spool of the packets to repeat for the new QEMU process `pid`."""
        return PacketSpool(self._machines.context.service.runtime_directory, f"qemu-{pid}")

    def _recover_spool(self, guest: Guest) -> None:
        if (spool := self._get_spool(guest.pid)).exists():
            spool.open()
            guest.inbound.inject_spool(spool)
            spool.delete()

    @contextlib.asynccontextmanager
    async def _lock_guest(self, guest_id: str) -> AsyncIterator[None]:
        guest = self._machines.guests.get(guest_id)
        async with contextlib.nullcontext() if guest is None else get_machine(guest).lock:
            yield

    def _is_outdated(self, machine: VirtualMachine) -> bool:
        is_active = machine.state in ("running", "incoming") and not machine.deleting
        return is_active and machine.read_release() not in (None, self._release)

    def _list_outdated_machines(self) -> list[VirtualMachine]:
        return list(filter(self._is_outdated, map(get_machine, self._machines.guests.values())))

    def _start_replacements(self) -> None:
        for machine in self._list_outdated_machines():
            if machine not in self._replacements and not self._quiescing.is_set():
                self._replacements[machine] = self._machines.tasks.spawn_isolated(
                    self._update(machine)
                )

    async def _update(self, machine: VirtualMachine) -> None:
        """Replace the process of `machine`, once it takes no part in a migration."""
        attempt_count = 0
        try:
            while attempt_count < _MAX_ATTEMPT_COUNT:
                idle_index = await self._wait_for_boot(machine)
                async with self._slots, machine.lock:
                    if self._quiescing.is_set() or not self._is_outdated(machine):
                        return
                    if machine.state == "running" and not machine.migration_state:
                        attempt_count += 1
                        if await self._attempt_replacement(machine, idle_index):
                            return
                await wait_for_event(self._quiescing, _RETRY_INTERVAL_S)
        finally:
            del self._replacements[machine]

    async def _wait_for_boot(self, machine: VirtualMachine) -> int | None:
        """Without a slot, which guests that never receive would each keep for the whole wait."""
        async with machine.lock:
            is_ready = machine.state == "running" and not machine.migration_state
            if is_ready and not self._quiescing.is_set() and self._is_outdated(machine):
                with contextlib.suppress(OSError):  # The attempt reports it.
                    return await find_idle_queue_index(machine)
        return None

    async def _attempt_replacement(self, machine: VirtualMachine, idle_index: int | None) -> bool:
        await self._migrations.end_arrival(machine.spec.guest_id)
        # Otherwise the guest may be queued behind the start or the translation of another process.
        boost_process(machine.pid, machine.pidfd)
        try:
            spare = await self._machines.create_emulator(machine, machine.read_ram_kib())
            spool = self._get_spool(read_pid(spare.pidfd))
            try:
                await asyncio.to_thread(spool.create)
                spare = await self._move_guest(machine, spare, spool, idle_index)
            finally:
                spool.delete()
                self._machines.discard_emulator(machine, spare)
        except (OSError, RemoteError, MigrationError) as error:
            self._failures[machine] = f"{type(error).__name__}: {error}"
            _log.warning("cannot replace QEMU of %s: %r", machine.spec.guest_id, error)
            return False
        self._failures.pop(machine, None)
        self._warm_up_deadline = time.monotonic() + BOOST_DURATION_S
        await machine.connect_kernel_path()
        return True

    async def _move_guest(
        self,
        machine: VirtualMachine,
        emulator: Emulator,
        spool: PacketSpool,
        idle_index: int | None,
    ) -> Emulator:
        """Continue the guest in `emulator`, and return the process that it has left."""
        sender = Sender(self._machines, machine, PAUSE_TIMEOUT_S)
        sender.idle_queue_index = idle_index
        output, source = socket.socketpair()
        try:
            with output, source:
                async with (
                    receive_state(emulator.monitor, source, local=True) as loading,
                    sender.send_state(output, local=True),
                ):
                    boost_process(read_pid(emulator.pidfd), emulator.pidfd)
                    spool.add_packets(await sender.collect_unreceived_packets())
                    await loading.wait_until_completed()
            if machine.state != "running":
                raise ProcessLookupError(f"the guest is in state {machine.state}")
        except BaseException:
            emulator.kill()
            sender.cancel()
            raise
        previous_pid = machine.pid
        previous = machine.exchange_emulator(emulator)
        self._machines.store_spare(machine, previous)
        restore_process(previous_pid, previous.pidfd)  # Its exit is long, and not urgent.
        previous.kill()  # Before the RAM changes, which would make its device state stale.
        machine.monitor.post("cont")
        self._machines.watch_exit(machine)
        machine.inbound.inject_spool(spool)
        machine.release_packets()
        pause_ms = (time.monotonic() - sender.pause_start_time) * 1000
        _log.info("replaced QEMU of %s: pause_ms=%.1f", machine.spec.guest_id, pause_ms)
        return previous
