"""The runtime for guests that are local processes. A handoff moves their descriptors.

    predecessor                                   successor
    GuestInventory, guest I/O continues     ->    builds its objects and its epoll set
                                            <-    its features, separated by spaces
    stops guest I/O; VolumeSnapshot         ->    adopts the NBD connections, takes the token

So the pause is one message, and a successor that is late before it causes no pause at all. Packets
pause only if the successor lacks the predecessor's gates.
"""

import asyncio
import socket
from collections.abc import Mapping, Sequence

import msgspec

from hitless.protocol.service import StoredEntry
from hitless.rpc.channel import close_descriptors
from hitless.rpc.peer import RemoteError
from hitless_cloud.linux import tun
from hitless_cloud.services.hypervisor import transfer
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GUEST_KEY_PREFIX, GuestTable
from hitless_cloud.services.hypervisor.migration.protocol.engine import MigrationEngine
from hitless_cloud.services.hypervisor.migration.protocol.method import MigrationMethod
from hitless_cloud.services.hypervisor.migration.protocol.process import ProcessMethod
from hitless_cloud.services.hypervisor.nbd import CONNECTION_KEY_PREFIX
from hitless_cloud.services.hypervisor.packet_memory import PACKET_MEMORY_KEY, create_packet_memory
from hitless_cloud.services.hypervisor.receive_buffers import (
    RECEIVE_BUFFERS_FEATURE,
    adopt_enlarged_buffers,
)
from hitless_cloud.services.hypervisor.runtime import RuntimeContext
from hitless_cloud.services.hypervisor.state import (
    ConnectionPhase,
    GuestInventory,
    GuestRecord,
    VolumeSnapshot,
)
from hitless_cloud.services.hypervisor.volume import limit_snapshot_size
from hitless_cloud.services.messages import GuestReport, GuestSpec

_STORE_DELAY_S = 0.25  # Lets the queues of the pause drain, and the other components switch.


class LocalRuntime:
    def __init__(self, table: GuestTable, method: MigrationMethod) -> None:
        self._codec = table.context.state_codec
        self._table = table
        self._migrations = MigrationEngine(table, method)
        self._adopted = False  # The table came from another process, and has not run yet.
        for version in self._codec.formats_by_version:  # The first use of a type is slow.
            for value in (GuestInventory(()), VolumeSnapshot(())):
                self._codec.decode(self._codec.encode(value, version), type(value), version)

    async def start_guest(self, spec: GuestSpec) -> None:
        table = self._table
        if (guest := table.guests.get(spec.guest_id)) is not None:
            if guest.state != "starting":
                return
            await table.destroy(guest)
        if spec.state != "starting":
            message = f"guest {spec.guest_id} has state={spec.state} and is not on this host"
            raise RemoteError("unknown_guest", message)
        guest = await table.create(spec, "starting")
        try:
            await table.launch(guest)
        except Exception:
            await table.destroy(guest)
            raise
        guest.state = "running"
        table.save(guest)
        guest.release_packets()
        table.record_exit(guest)

    async def delete_guest(self, guest_id: str) -> None:
        if (guest := self._table.guests.get(guest_id)) is not None:
            await self._migrations.cancel(guest)
            self._table.begin_destruction(guest)
        else:
            self._migrations.remove_absent_report(guest_id)

    def has_guest(self, guest_id: str) -> bool:
        return guest_id in self._table.guests

    async def advance_migration(self, spec: GuestSpec) -> None:
        await self._migrations.advance(spec)

    async def copy_ahead(self, spec: GuestSpec) -> None:
        await self._migrations.advance(spec, is_ahead=True)

    def get_reports(self) -> tuple[GuestReport, ...]:
        reports = (
            GuestReport(
                guest_id,
                guest.state,
                guest.dirty_mib_per_s,
                guest.working_set_mib,
                guest.migration_report,
            )
            for guest_id, guest in self._table.guests.items()
            if guest.state != "starting"
        )
        return (*reports, *self._migrations.get_reports())

    async def find_problems(self) -> list[str]:
        return self._migrations.list_stall_causes()

    async def recover(self, stored: Mapping[str, StoredEntry]) -> None:
        self._adopted = True
        self._table.kernel_path.close_foreign_gates(stored)
        memory = stored.get(PACKET_MEMORY_KEY)
        self._table.adopt_packet_memory(memory.descriptors[0] if memory else create_packet_memory())
        self._table.store_packet_memory()
        host_write_counts = tun.read_write_counts()
        for key, entry in stored.items():
            if key.startswith(GUEST_KEY_PREFIX):
                record = msgspec.msgpack.decode(entry.metadata, type=GuestRecord)
                guest = self._table.add(record, entry.descriptors)
                guest.recover_packets(host_write_counts)
                connection = stored.get(CONNECTION_KEY_PREFIX + record.spec.guest_id)
                guest.volume.recover(connection.descriptors[0] if connection else None)

    async def quiesce(self) -> None:
        await self._migrations.quiesce()
        self._table.removal_allowed.clear()

    async def export_state(self, channel: socket.socket, version: int) -> None:
        guests = list(self._table.guests.values())
        inventory = GuestInventory(tuple(guest.build_record() for guest in guests))
        descriptors = [self._table.get_packet_memory().descriptor]
        descriptors += [descriptor for guest in guests for descriptor in guest.get_descriptors()]
        await transfer.send_record(channel, self._codec.encode(inventory, version), descriptors)
        features, _ = await transfer.receive_record(channel)
        self._table.poller.stop()
        if self._table.kernel_path.feature not in features.split():
            self._table.kernel_path.close_gates()
        limit_snapshot_size(guest.volume for guest in guests)
        clients = [guest.volume.client for guest in guests]
        snapshot = VolumeSnapshot(tuple(client.export_state() for client in clients))
        sockets = [client.connection.fileno() for client in clients if client.connection]
        await transfer.send_record(channel, self._codec.encode(snapshot, version), sockets)

    async def import_state(self, channel: socket.socket, version: int) -> None:
        self._adopted = True
        payload, descriptors = await transfer.receive_record(channel)
        try:
            self._table.adopt_packet_memory(descriptors.pop(0))
            for record in self._codec.decode(payload, GuestInventory, version).guests:
                self._table.add(record, descriptors[: record.descriptor_count])
                del descriptors[: record.descriptor_count]
            features = self._table.kernel_path.feature, RECEIVE_BUFFERS_FEATURE
            await transfer.send_record(channel, b" ".join(features))
            payload, descriptors = await transfer.receive_record(channel)
            for state in self._codec.decode(payload, VolumeSnapshot, version).volumes:
                client = self._table.guests[state.guest_id].volume.client
                client.import_state(state)
                if state.phase is not ConnectionPhase.DISCONNECTED:
                    client.adopt_connection(descriptors.pop(0))
        finally:
            close_descriptors(descriptors)

    def resume(self) -> None:
        table = self._table
        adopted, self._adopted = self._adopted, False
        if adopted:
            for guest in table.guests.values():
                guest.close_stale_gates()
            buffers_by_pid = {guest.pid: guest.receive_buffers for guest in table.guests.values()}
            adopt_enlarged_buffers(table.context.service.runtime_directory, buffers_by_pid)
        table.kernel_path.store_map(table.context.service.descriptors)
        table.kernel_path.start()
        table.poller.start()
        table.removal_allowed.set()
        for guest in list(table.guests.values()):
            guest.volume.client.resume()
            if adopted:
                self._adopt(guest)
        self._migrations.resume()
        table.poller.dispatch_events()
        if adopted:
            table.tasks.spawn_isolated(self._store_guests())
            table.tasks.spawn_isolated(self._connect_guests())

    def release_state(self) -> None:
        self._migrations.close()
        self._table.close()

    def _adopt(self, guest: Guest) -> None:
        if guest.deleting or guest.state == "starting":
            self._table.begin_destruction(guest)
        else:
            self._migrations.adopt(guest)

    async def _connect_guests(self) -> None:
        """Move the packets of guests that the predecessor relayed into the kernel."""
        for guest in list(self._table.guests.values()):
            await guest.connect_kernel_path()

    async def _store_guests(self) -> None:
        """Take over the store's entries, so that they are sent again to a restarted node agent."""
        await asyncio.sleep(_STORE_DELAY_S)
        self._table.store_packet_memory()
        for guest in list(self._table.guests.values()):
            self._table.store(guest)
            guest.volume.client.store_connection()
            await asyncio.sleep(0)
        await self._table.maintain_groups()


def create_process_runtime(context: RuntimeContext, command: Sequence[str]) -> LocalRuntime:
    table = GuestTable(context, command)
    return LocalRuntime(table, ProcessMethod(table))
