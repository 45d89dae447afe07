"""One process guest: its descriptors, packet paths and volume."""

import asyncio
import contextlib
import signal
import socket
from collections.abc import Sequence

from hitless.cloud.hypervisor.poller import Poller
from hitless.cloud.hypervisor.relay import PacketPath, TunPath
from hitless.cloud.hypervisor.state import GuestRecord
from hitless.cloud.hypervisor.volume import Volume
from hitless.protocol.service import DescriptorStore
from hitless.rpc.channel import close_descriptors

DESCRIPTOR_COUNT = 7  # Those of a migration follow.


class Guest:
    """Owns `descriptors`. Its packet paths start held; `GuestTable.save` publishes a change."""

    def __init__(
        self,
        record: GuestRecord,
        descriptors: Sequence[int],
        poller: Poller,
        store: DescriptorStore,
    ) -> None:
        self.spec = record.spec
        self.state = record.state
        self.deleting = record.deleting
        self.pid = record.pid  # As /proc shows it.
        self.dirty_mib_per_s = record.dirty_mib_per_s
        self.working_set_mib = record.working_set_mib
        self.migration_report = record.migration_report
        self.migration_state = record.migration_state
        self.migration_descriptors = list(descriptors[DESCRIPTOR_COUNT:])
        self.pidfd, self.network_namespace, self.host_tun, self.guest_tun = descriptors[:4]
        self._fuse, self.memory, control = descriptors[4:DESCRIPTOR_COUNT]
        self.control = socket.socket(fileno=control)
        self.control.setblocking(False)
        self.volume = Volume(record.spec, self._fuse, poller, store)
        self.exited = asyncio.Event()
        self._poller = poller
        self._connect_process()

    def _connect_process(self) -> None:
        self.inbound: PacketPath = TunPath(self._poller, self.host_tun, self.guest_tun)
        self.outbound: PacketPath = TunPath(self._poller, self.guest_tun, self.host_tun)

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
            self.dirty_mib_per_s,
            self.working_set_mib,
            self.migration_report,
            self.migration_state,
        )

    def release_packets(self) -> None:
        self.inbound.release()
        self.outbound.release()

    def send_signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def close(self) -> None:
        """Close this process's descriptors. The guest does not notice while others hold copies."""
        self.volume.client.close()
        descriptors = self.get_descriptors()
        for descriptor in descriptors:
            self._poller.unregister(descriptor)
        self.control.detach()
        close_descriptors(descriptors)
