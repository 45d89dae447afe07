"""One process guest: its descriptors, packet paths and volume."""

import asyncio
import contextlib
import functools
import logging
import signal
import socket
from collections.abc import Mapping, Sequence

from hitless.protocol.service import DescriptorStore
from hitless.rpc.channel import close_descriptors
from hitless_cloud.linux import tun
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.hypervisor.gate import Field
from hitless_cloud.services.hypervisor.kernel_path import KernelPath
from hitless_cloud.services.hypervisor.launcher import GUEST_INTERFACE
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.hypervisor.packet_memory import PacketMemory
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.receive_buffers import ReceiveBuffers
from hitless_cloud.services.hypervisor.relay import PacketPath
from hitless_cloud.services.hypervisor.state import GuestRecord
from hitless_cloud.services.hypervisor.volume import Volume

DESCRIPTOR_COUNT = 7  # Those of a migration follow.
_log = logging.getLogger(__name__)


class Guest:
    """Owns `descriptors`. Its packet paths start held; `GuestTable.save` publishes a change."""

    def __init__(
        self,
        record: GuestRecord,
        descriptors: Sequence[int],
        poller: Poller,
        store: DescriptorStore,
        packet_memory: PacketMemory,
        kernel_path: KernelPath,
        runtime_directory: str,
    ) -> None:
        self.spec = record.spec
        self.state = record.state
        self.deleting = record.deleting
        self.pid = record.pid  # As /proc shows it.
        self.slot_index = record.slot_index
        self.dirty_mib_per_s = record.dirty_mib_per_s
        self.working_set_mib = record.working_set_mib
        self.migration_report = record.migration_report
        self.migration_state = record.migration_state
        self.migration_descriptors = list(descriptors[DESCRIPTOR_COUNT:])
        self.pidfd, self.network_namespace, self.host_tun, self.guest_tun = descriptors[:4]
        self._fuse, self.memory, control = descriptors[4:DESCRIPTOR_COUNT]
        self.control = socket.socket(fileno=control)
        self.control.setblocking(False)
        self.volume = Volume(record.spec, self._fuse, poller, store, runtime_directory)
        self.receive_buffers = ReceiveBuffers(self.pid, self.pidfd, runtime_directory, poller)
        self.exited = asyncio.Event()
        self._poller = poller
        self._slots = packet_memory.get_slots(record.slot_index)
        self._kernel_path = kernel_path
        self._gates = kernel_path.get_gates(record.slot_index, record.spec.address)
        self._connect_process()

    def _connect_process(self) -> None:
        inbound, outbound = zip(self._slots, self._gates, strict=True)
        self.inbound = PacketPath(self._poller, self.host_tun, self.guest_tun, *inbound)
        self.inbound.on_backlog = self.receive_buffers.enlarge
        self.outbound = PacketPath(self._poller, self.guest_tun, self.host_tun, *outbound)

    async def _attach_programs(self, *, is_idle: bool) -> bool:
        """Return whether the kernel can forward to this guest."""
        path = self._kernel_path
        connect = functools.partial(
            path.connect_namespace, self.slot_index, self._gates, is_idle=is_idle
        )
        await path.run_blocking(connect, self.network_namespace)
        return True

    def _read_inbound_write_count(self) -> int:
        with enter_network_namespace(self.network_namespace):
            return tun.read_write_counts().get(GUEST_INTERFACE, 0)

    def get_descriptors(self) -> list[int]:
        devices = (self.host_tun, self.guest_tun, self._fuse, self.memory, self.control.fileno())
        return [self.pidfd, self.network_namespace, *devices, *self.migration_descriptors]

    def build_record(self) -> GuestRecord:
        return GuestRecord(
            1,
            self.spec,
            self.state,
            self.deleting,
            self.pid,
            DESCRIPTOR_COUNT + len(self.migration_descriptors),
            self.slot_index,
            self.dirty_mib_per_s,
            self.working_set_mib,
            self.migration_report,
            self.migration_state,
        )

    def close_stale_gates(self) -> None:
        """A predecessor without gates has left them as they were, whatever happened since."""
        for gate in self._gates:
            if self.state != "running" or not gate.is_connected():
                gate.close()

    def needs_kernel_path(self) -> bool:
        is_connected = all(gate.is_connected() for gate in self._gates)
        return not (is_connected or self.deleting) and self._kernel_path.has_gates(self.slot_index)

    async def connect_kernel_path(self, *, is_idle: bool = False) -> None:
        """Until this has succeeded, the event loop relays the guest's packets."""
        if not self.needs_kernel_path():
            return
        for gate in self._gates:
            gate.disconnect()
        try:
            if not await self._attach_programs(is_idle=is_idle):
                return
        except OSError as error:
            _log.warning("the kernel cannot forward for guest %s: %s", self.spec.guest_id, error)
            return
        await self._poller.wait_until_running()
        for path in () if self.deleting else (self.inbound, self.outbound):
            path.open_gate()  # Aligns its count with the gate's.
            path.gate.connect()
            path.open_gate()

    async def resize_inbound_queue(self, queue_length: int) -> None:
        """Has no effect while packets use the queue, since the change would drop some."""
        gate = self.inbound.gate
        if self.state == "incoming" or gate.is_open():
            resize = functools.partial(tun.set_queue_length, gate.owner_index, queue_length)
            gate.words[Field.QUEUE_LENGTH] = queue_length
            await self._kernel_path.run_blocking(resize)

    def release_packets(self) -> None:
        self.inbound.release()
        self.outbound.release()

    def recover_packets(self, host_write_counts: Mapping[str, int]) -> None:
        """Deliver the packets that a dead hypervisor had read. A deleted interface has no count."""
        interface = get_interface_name(self.spec.address)
        self.inbound.recover_packet(self._read_inbound_write_count())
        self.outbound.recover_packet(host_write_counts.get(interface, 0))

    def send_signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def close(self) -> None:
        """Close this process's descriptors. The guest does not notice while others hold copies."""
        self.receive_buffers.detach()
        self.volume.client.close()
        descriptors = self.get_descriptors()
        for descriptor in descriptors:
            self._poller.unregister(descriptor)
        self.control.detach()
        # Another guest may get these numbers, so a late use must fail.
        self.pidfd = self.network_namespace = self.host_tun = self.guest_tun = -1
        self._fuse = self.memory = -1
        self.migration_descriptors = []
        close_descriptors(descriptors)
