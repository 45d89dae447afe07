"""The source's part of the pause, up to the point at which the destination is ready."""

import asyncio
import contextlib
import logging
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from hitless_cloud.linux import tcp_diag, tcp_ecn
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.precopy import (
    MAX_PREDICTED_PAUSE_S,
    Precopy,
)
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB
from hitless_cloud.services.hypervisor.migration.memory.tracking import WriteTracker
from hitless_cloud.services.hypervisor.migration.protocol.detached import run_detached
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    ECN_VERSION,
    Checkpoint,
    SocketState,
)
from hitless_cloud.services.hypervisor.migration.protocol.parking import (
    park_after_volume_requests,
    resume_guest,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets import handshakes, urgent
from hitless_cloud.services.hypervisor.migration.sockets.checkpoint import NotTransferableError
from hitless_cloud.services.hypervisor.migration.sockets.fragments import (
    FragmentWatch,
    count_incomplete_packets,
)
from hitless_cloud.services.hypervisor.migration.sockets.interception import Interceptor
from hitless_cloud.services.hypervisor.migration.sockets.orphans import Orphans
from hitless_cloud.services.hypervisor.migration.sockets.rebuild_log import RebuildLog
from hitless_cloud.services.hypervisor.migration.sockets.socket_restore import is_local_host
from hitless_cloud.services.hypervisor.migration.sockets.workers import SocketWorkers
from hitless_cloud.services.hypervisor.packet_spool import PacketSpool

# Of the 500 ms that a guest may be paused, the rest is for the decision and its delivery.
PAUSE_TIMEOUT_S = 0.35
_SETTLE_TIMEOUT_S = 4.0  # Covers a retransmission, and the two ignored SYN-ACKs of a flood.
_SETTLE_INTERVAL_S = 0.01
_HANDSHAKE_TIMEOUT_S = 1.0  # Then a connection with timestamps moves without them.
_ORPHAN_TIMEOUT_S = 0.1  # In the pause.
_FRAGMENT_TIMEOUT_S = 0.02  # In the pause.
_MAX_UNRELATED_PACKET_COUNT = 8  # Delivered meanwhile. The parked guest's buffers must hold them.
_MAX_FRAGMENT_COUNT = 48  # Of the largest packet.
_PARK_TIMEOUT_S = 0.7  # The guest runs meanwhile, but a held SYN is repeated after a second.
_log = logging.getLogger(__name__)


def recover_switchover(
    table: GuestTable, guest: Guest, spool: PacketSpool, log: RebuildLog
) -> Awaitable[None]:
    """Resume a guest whose hypervisor died before the decision. Await the result for the rest."""
    log.load()
    interceptor = Interceptor(guest, spool)
    interceptor.connection_requests += spool.get_packets()
    orphans = Orphans(table, guest, interceptor, log)
    interceptor.start()
    orphans.recover()
    try:
        sockets.cancel_reading(guest)
        has_handshakes = any(item.orphan is None for item in log.unfinished.values())
        if has_handshakes or handshakes.find_accept_ring(guest) is not None:
            pending = handshakes.Handshakes(table, guest, interceptor, log)
            pending.read_pending(sockets.open_listeners(guest), ())
    except OSError as error:  # It has exited, or it is running and has closed a socket.
        _log.warning("cannot list the sockets of %s: %s", guest.spec.guest_id, error)
    guest.send_signal(signal.SIGCONT)
    resume_guest(guest)

    async def finish_recovery() -> None:
        await orphans.close()
        interceptor.stop()

    return finish_recovery()


class Switchover:
    """One attempt. NotTransferableError means that it should be closed and repeated."""

    def __init__(
        self,
        table: GuestTable,
        guest: Guest,
        tracker: WriteTracker,
        stream: Stream,
        precopy: Precopy,
        spool: PacketSpool,
        log: RebuildLog,
        fragments: FragmentWatch,
        workers: SocketWorkers,
    ):
        self.pause_start_time = 0.0
        self.pause_s = 0.0  # Set once the guest has resumed.
        self._guest = guest
        self._tracker = tracker
        self._stream = stream
        self._precopy = precopy
        self._fragments = fragments
        self._workers = workers
        self._interceptor = Interceptor(guest, spool)
        self._orphans = Orphans(table, guest, self._interceptor, log)
        self._handshakes = handshakes.Handshakes(table, guest, self._interceptor, log)
        self._queued_size = self._connection_count = 0
        self._earlier_keys: frozenset[object] = frozenset()  # Unaccepted when `settle` began.
        # Those whose fragments were lost stay for 30 s.
        self._stale_packet_count = count_incomplete_packets(guest)
        self._includes_ecn = stream.version >= ECN_VERSION and tcp_ecn.is_classic_only(
            guest.network_namespace
        )
        self._enlarged_keys: set[object] = set()
        self._inodes: dict[int, int] = {}  # By descriptor, once the guest is parked.
        self._states_without_descriptor: list[SocketState] = []

    async def settle(self) -> bool:
        """Wait, while the guest runs, until every connection can move. Return whether it waited."""
        wait_start_time = time.monotonic()
        await self._fragments.wait_for_fragments()
        await self._guest.receive_buffers.wait_until_read()
        start_time = time.monotonic()
        self._interceptor.start()
        entries = await self._list_connections()
        # These handshakes began before the interceptor, so they may have negotiated timestamps.
        earlier = {item[:2] for item in handshakes.select_pending(entries)}
        self._earlier_keys = frozenset(earlier)
        while True:
            retry_reason = await self._find_retry_reason(entries)
            elapsed_s = time.monotonic() - start_time
            if retry_reason and elapsed_s > _SETTLE_TIMEOUT_S:
                raise NotTransferableError(retry_reason)
            earlier &= {
                item[:2] for item in handshakes.select_pending(entries) if not item.retry_count
            }
            if not retry_reason and (not earlier or elapsed_s > _HANDSHAKE_TIMEOUT_S):
                self._queued_size = sum(entry.queued_size for entry in entries)
                self._connection_count = len(entries)
                return time.monotonic() - wait_start_time > 2 * _SETTLE_INTERVAL_S
            await asyncio.sleep(_SETTLE_INTERVAL_S)
            entries = await self._list_connections()

    async def pause(self) -> None:
        """Park the guest, hold its packets, and read the connections that have no descriptor."""
        guest = self._guest
        self._interceptor.holds_connection_requests = True
        self._check_size(await self._stream.run(self._tracker.get_written_size))
        self._stale_packet_count = min(self._stale_packet_count, count_incomplete_packets(guest))
        await self._copy_until_parked()
        async with self._limit_pause():
            await guest.inbound.wait_for_arrivals()
            await self._complete_fragmented_packets()
            self._fragments.check_reassembly()
            guest.receive_buffers.restore()  # The checkpoint records their sizes.
            await self._read_connections_without_descriptor()
        guest.outbound.drain()
        guest.outbound.hold()

    async def transfer_state(self, before_checkpoint: Callable[[], None]) -> None:
        """Send the rest, and return once the destination could start the guest."""
        async with self._limit_pause() as deadline:
            await self._guest.volume.disconnect()  # The storage may admit one writer.
            await self._stream.run(lambda: self._send_checkpoint(deadline, before_checkpoint))

    def list_first_packets(self) -> list[bytes]:
        """Return the packets that the destination must inject ahead of the held ones."""
        return list(self._interceptor.connection_requests)

    async def close(self) -> None:
        """Resume the guest, unless it has departed. The caller must not cancel this."""
        guest = self._guest
        if is_staying := guest.state != "departed":
            guest.volume.release()
            self._interceptor.start()
            resume_guest(guest)
            self.pause_s = self.pause_start_time and time.monotonic() - self.pause_start_time
        await self._orphans.close()
        if is_staying:
            self._interceptor.stop()

    @contextlib.asynccontextmanager
    async def _limit_pause(self) -> AsyncIterator[float]:
        """Yield the pause's deadline, at which the block is cancelled."""
        deadline = self.pause_start_time + PAUSE_TIMEOUT_S
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                yield deadline
        except TimeoutError:
            raise self._create_timeout_error() from None

    def _create_timeout_error(self) -> TimeoutError:
        detail = f"over {PAUSE_TIMEOUT_S} s, with {self._connection_count} TCP connections"
        return TimeoutError(f"the switchover took {detail}")

    async def _copy_until_parked(self) -> None:
        """Apply the pause's deadline to a round that is in progress when the parking ends."""

        async def park_and_set_deadline() -> None:
            try:
                await self._park_guest()
            finally:  # After a failure, the guest may still obey the request.
                timeout.reschedule(asyncio.get_running_loop().time() + PAUSE_TIMEOUT_S)

        try:
            async with asyncio.timeout(None) as timeout:
                await self._precopy.copy_until_parked(park_and_set_deadline())
        except TimeoutError:
            if timeout.expired():
                raise self._create_timeout_error() from None
            raise

    async def _park_guest(self) -> None:
        """Wait for a slow volume, but not for a guest that ignores the request. Begin the pause."""
        parking = asyncio.create_task(park_after_volume_requests(self._guest))
        try:
            if not (await asyncio.wait([parking], timeout=_PARK_TIMEOUT_S))[0]:
                if not self._guest.volume.client.pending_bytes:
                    raise NotTransferableError(f"the guest did not park in {_PARK_TIMEOUT_S} s")
                self._interceptor.release_connection_requests()
            await parking
        finally:
            parking.cancel()
        self.pause_start_time = time.monotonic()
        self._interceptor.holds_connection_requests = True
        self._guest.inbound.drain()
        self._guest.inbound.hold()
        self._guest.volume.hold()

    async def _complete_fragmented_packets(self) -> None:
        """Deliver held packets until none is half delivered: a reassembly queue does not move."""
        deadline = time.monotonic() + _FRAGMENT_TIMEOUT_S
        max_start_count = self._interceptor.packet_start_count + _MAX_UNRELATED_PACKET_COUNT
        count = initial_count = count_incomplete_packets(self._guest)
        while count and self._interceptor.packet_start_count < max_start_count:
            is_late, is_empty = time.monotonic() > deadline, self._guest.inbound.drain(1)
            earlier_count, count = count, count_incomplete_packets(self._guest)
            if count < earlier_count and count <= self._stale_packet_count:
                return
            if is_late:
                break
            if is_empty:
                await asyncio.sleep(0.001)
        for _ in range(_MAX_FRAGMENT_COUNT):  # A limit can end the loop inside a later packet.
            if count <= initial_count or self._interceptor.packet_start_count > max_start_count:
                return
            self._guest.inbound.drain(1)
            count = count_incomplete_packets(self._guest)

    async def _list_connections(self, *, includes_idle: bool = True) -> list[tcp_diag.TableEntry]:
        pid = self._guest.pid
        return await run_detached(lambda: tcp_diag.list_sockets(pid, includes_idle=includes_idle))

    async def _find_retry_reason(self, entries: list[tcp_diag.TableEntry]) -> str:
        """Replace the orphans among `entries`, and describe what cannot move yet."""
        if remaining := await self._orphans.replace(entries):
            await self._flush_local_orphans(remaining)
            return f"a closed connection of port {remaining[0].local[1]} has unknown data in flight"
        pending = handshakes.select_pending(entries)
        if pending and len(pending) > (limit := handshakes.get_pending_limit()):
            self._interceptor.holds_connection_requests = True
            return f"{len(pending)} connections wait to be accepted, and at most {limit} can move"
        address = self._guest.spec.address
        if busy := handshakes.find_busy_local_connection(entries, address, self._earlier_keys):
            return f"a loopback connection of port {busy.local[1]} waits to be accepted"
        return ""

    async def _flush_local_orphans(self, orphans: list[tcp_diag.TableEntry]) -> None:
        """No probe reaches these, so their data must flow into their open ends."""
        sizes = {
            (entry.peer, entry.local): entry.send_size
            for entry in orphans
            if is_local_host(entry.peer[0], self._guest.spec.address)
            and (entry.peer, entry.local) not in self._enlarged_keys
        }
        if sizes:
            self._enlarged_keys |= sizes.keys()
            await self._stream.run(lambda: sockets.open_receive_windows(self._guest, sizes))

    async def _read_connections_without_descriptor(self) -> None:
        # A cancellation abandons both, and ends the migration with its workers.
        entries, self._inodes = await asyncio.gather(
            self._list_connections(includes_idle=False),
            run_detached(self._workers.read_socket_inodes),
        )
        try:
            async with asyncio.timeout(_ORPHAN_TIMEOUT_S):
                retry_reason = await self._find_retry_reason(entries)
        except TimeoutError:
            retry_reason = f"closed connections did not send their data in {_ORPHAN_TIMEOUT_S} s"
        if retry_reason:
            raise NotTransferableError(retry_reason)
        urgent.check_urgent_data(self._guest, self._interceptor, entries, self._inodes)
        states = self._orphans.read_finished(entries)
        if pending := handshakes.select_pending(entries):
            listeners = await self._stream.run(lambda: sockets.open_listeners(self._guest))
            states += self._handshakes.read_pending(listeners, pending)
        self._states_without_descriptor = states

    def _check_size(self, written_size: int) -> None:
        size = written_size + self._queued_size
        if self._precopy.predict_pause_s(size) > MAX_PREDICTED_PAUSE_S:
            raise NotTransferableError(
                f"{written_size / MIB:.1f} MiB of RAM and {self._queued_size / MIB:.1f} MiB of TCP "
                f"queues take over {MAX_PREDICTED_PAUSE_S} s to copy"
            )

    def _send_checkpoint(self, deadline: float, before_checkpoint: Callable[[], None]) -> None:
        # No reset: if this attempt is cancelled, the next round still sees these pages.
        pages = self._tracker.scan(reset=False)
        self._check_size(pages.data_size)
        with self._precopy.send_last_round(pages):
            batches = self._workers.read_connections(
                self._inodes, deadline, includes_ecn=self._includes_ecn
            )
            moved = {descriptor for batch in batches for descriptor in batch.descriptors}
            inodes = {key: inode for key, inode in self._inodes.items() if key not in moved}
            states = sockets.read_sockets(
                self._guest,
                inodes,
                self._orphans.replacements,
                deadline,
                includes_ecn=self._includes_ecn,
            )
        states += self._states_without_descriptor
        before_checkpoint()
        self._stream.call(Checkpoint(states, tuple(batch.content for batch in batches)))
