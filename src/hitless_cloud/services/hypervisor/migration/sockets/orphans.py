"""Gives a descriptor, which TCP_REPAIR needs, to connections that the guest has closed.

Such an orphan can keep its data for minutes. The hypervisor takes the data in flight from the
packets that it has relayed, and receives the rest in place of the peer. It then resets the orphan
and builds a socket in the same state. The peer sees none of this, and the guest may keep running.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Iterable

from hitless.rpc.tasks import wait_for_event
from hitless_cloud.linux import packets, tcp_diag, tcp_repair
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.linux.packets import Segment
from hitless_cloud.linux.tcp_diag import SendQueue, TableEntry
from hitless_cloud.linux.tcp_repair import Connection, TcpState
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.launcher import GUEST_INTERFACE
from hitless_cloud.services.hypervisor.migration.protocol.messages import SocketState
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets.interception import (
    Interceptor,
    IsolatedConnection,
)
from hitless_cloud.services.hypervisor.migration.sockets.rebuild_log import Rebuild, RebuildLog

_PROGRESS_TIMEOUT_S = 10.0  # A restored socket's first retransmission takes 3 s.
_BACKOFF_INTERVAL_S = 0.02
_MAX_STORED_COUNT = 200  # The descriptor store takes 250 for a guest.
_SEND_MSS = struct.Struct("=16xI")  # In tcp_info.
_TIMESTAMP_OPTION_BYTES = 12


class _Backlog:
    """Reassembles the data of an orphan that its peer has not acknowledged."""

    def __init__(self, queue: SendQueue, reply: Segment) -> None:
        self.content = bytearray()
        self.size = queue.size - 1
        self.sent_size = min(queue.size - queue.unsent_size, self.size)
        self._queue = queue
        self.reply = reply
        self.logged_size = 0
        self._options = tcp_repair.parse_options(queue.information)
        self._scale = (self._options.window_scales or (0, 0))[1]
        # The reply has the next sequence number, or the window's end if the peer has shrunk it.
        offset = queue.size - queue.unsent_size
        if offset - queue.window >= 1 << self._scale:
            offset = queue.window
        self.sequence = (reply.sequence - offset) % 2**32

    def add_segments(self, segments: list[Segment]) -> None:
        """Remove from `segments` all but those that follow a gap."""

        def get_offset(segment: Segment) -> int:
            return (segment.sequence - self.sequence + 2**31) % 2**32 - 2**31

        segments.sort(key=get_offset, reverse=True)
        while segments and (offset := get_offset(segments[-1])) <= len(self.content):
            self.content += segments.pop().payload[len(self.content) - offset :]

    def get_window(self) -> int:
        """Admit no new data before the retransmissions, which would then wait for a timeout."""
        if (missing_size := self.sent_size - len(self.content)) <= 0:
            return 0xFFFF
        return min((missing_size >> (self._options.window_scales or (0, 0))[0]) + 1, 0xFFFF)

    def describe_connection(self, last_reply: Segment) -> Connection:
        queue, options = self._queue, self._options
        peer_fin = queue.information[0] != TcpState.FIN_WAIT1
        mss = _SEND_MSS.unpack_from(queue.information)[0]
        timestamp = tcp_repair.advance_timestamp(last_reply.timestamp)
        return Connection(
            send_sequence=self.sequence,
            unacknowledged=bytes(self.content[: self.sent_size]),
            unsent=bytes(self.content[self.sent_size :]),
            local_fin="unsent" if queue.unsent_size else "sent",
            receive_sequence=(self.reply.ack - peer_fin) % 2**32,
            unread=b"",
            peer_ending="fin" if peer_fin else "none",
            ack_pending=False,
            send_window=queue.window,
            max_send_window=max(queue.window, 0xFFFF),
            receive_window=(self.reply.window << self._scale) + peer_fin,
            mss=mss + _TIMESTAMP_OPTION_BYTES * options.timestamps,
            window_scales=options.window_scales,
            sack=options.sack,
            timestamp=timestamp if options.timestamps else None,
        )


class Orphans:
    def __init__(
        self, table: GuestTable, guest: Guest, interceptor: Interceptor, log: RebuildLog
    ) -> None:
        self.replacements: list[socket.socket] = []
        self._table = table
        self._guest = guest
        self._interceptor = interceptor
        self._log = log
        self._tasks: list[asyncio.Task[bool]] = []

    def recover(self) -> None:
        """Continue the replacements of a dead hypervisor. Call before any packet is relayed."""
        self.replacements = [
            socket.socket(fileno=descriptor)
            for descriptor in filter(sockets.is_socket, self._guest.migration_descriptors)
        ]
        for key, rebuild in self._log.unfinished.items():
            if rebuild.orphan is not None:
                backlog, stack = _Backlog(*rebuild.orphan), contextlib.ExitStack()
                backlog.content += rebuild.content
                backlog.logged_size = len(rebuild.content)
                isolated = stack.enter_context(self._interceptor.isolate(*key, is_resumed=True))
                self._tasks.append(asyncio.create_task(self._resume(stack, isolated, backlog)))

    async def replace(self, entries: Iterable[TableEntry]) -> list[TableEntry]:
        """Return the orphans among `entries` whose data in flight is not known yet.

        After a cancellation the work continues, since its end would lose connections.
        """
        orphans = [
            entry
            for entry in entries
            if not entry.has_descriptor and entry.state in tcp_diag.CLOSING_STATES
        ]
        self._log.reserve_space(orphans)
        self._tasks = [asyncio.create_task(self._replace_orphan(entry)) for entry in orphans]
        outcomes = await asyncio.shield(asyncio.gather(*self._tasks))
        self._keep_replacements(
            [item for item in self.replacements if tcp_repair.get_state(item) is not TcpState.CLOSE]
        )
        return [entry for entry, is_done in zip(orphans, outcomes, strict=True) if not is_done]

    def read_finished(self, entries: Iterable[TableEntry]) -> list[SocketState]:
        """Describe the orphans that only wait for their peer's FIN."""
        states = []
        for entry in entries:
            if not entry.has_descriptor and entry.state is TcpState.FIN_WAIT2:
                with self._interceptor.isolate(entry.local, entry.peer) as isolated:
                    reply = isolated.probe()
                if reply is not None:
                    timestamp = reply.timestamp and tcp_repair.advance_timestamp(reply.timestamp)
                    connection = sockets.describe_finished_connection(
                        reply.sequence, reply.ack, "none", timestamp or None
                    )
                    states.append(sockets.describe_orphan(entry.local, entry.peer, connection))
        return states

    async def close(self) -> None:
        """Make the replacements orphans again."""
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._keep_replacements([])

    def _keep_replacements(self, kept: list[socket.socket]) -> None:
        """The store's copies outlive a crash in repair mode, in which `close` discards data."""
        descriptors = [item.fileno() for item in kept[:_MAX_STORED_COUNT]]
        if descriptors != self._guest.migration_descriptors:
            self._guest.migration_descriptors = descriptors
            self._table.store(self._guest)
        for replacement in set(self.replacements) - set(kept):
            replacement.close()
        self.replacements = kept

    def _get_queue(self, entry: TableEntry) -> SendQueue | None:
        with enter_network_namespace(self._guest.network_namespace):
            interface_index = socket.if_nametoindex(GUEST_INTERFACE)
            return tcp_diag.get_orphan_queue(entry.local, entry.peer, interface_index)

    async def _replace_orphan(self, entry: TableEntry) -> bool:
        """Return whether the orphan no longer exists."""
        with self._interceptor.isolate(entry.local, entry.peer) as isolated:
            if (earlier_queue := self._get_queue(entry)) is None:
                return True
            earlier_reply, reply, queue = isolated.probe(), isolated.probe(), self._get_queue(entry)
            if reply is None or queue is None or queue.unsent_size != earlier_queue.unsent_size:
                return queue is None
            # The guest's own window probe looks like a reply, with a sequence number one too low.
            if earlier_reply is None or earlier_reply.sequence != reply.sequence:
                return False
            backlog = _Backlog(queue, reply)
            isolated.segments += self._interceptor.list_sent_segments(entry.local, entry.peer)
            backlog.add_segments(isolated.segments)
            if backlog.sent_size and not backlog.content:
                isolated.reduce_backoff(backlog.sequence)
                return False
            self._log.add_entry((entry.local, entry.peer), Rebuild(orphan=(queue, reply)))
            await self._rebuild_orphan(isolated, backlog)
        return True

    async def _resume(
        self, isolation: contextlib.ExitStack, isolated: IsolatedConnection, backlog: _Backlog
    ) -> bool:
        with isolation:
            await self._rebuild_orphan(isolated, backlog)
        return True

    async def _rebuild_orphan(self, isolated: IsolatedConnection, backlog: _Backlog) -> None:
        key, reply = (isolated.local, isolated.peer), backlog.reply
        try:
            if (state := self._log.unfinished[key].state) is None:
                if len(backlog.content) < backlog.size:
                    await _receive_backlog(isolated, backlog, self._log)
                    reply = isolated.probe() or reply  # Its clock has advanced.
                state = sockets.describe_orphan(*key, backlog.describe_connection(reply))
                self._log.add_entry(key, Rebuild(state=state))
            else:  # A dead hypervisor's replacement may lack the peer's FIN.
                isolated.send_segment(reply.ack - 1, 0, packets.TCP_RST)
            isolated.send_segment(reply.ack, 0, packets.TCP_RST)
            self.replacements.append(sockets.create_socket(self._guest, state))
        finally:
            self._log.add_entry(key, None)


async def _receive_backlog(
    isolated: IsolatedConnection, backlog: _Backlog, log: RebuildLog
) -> None:
    key, sequence = (isolated.local, isolated.peer), backlog.reply.ack
    received = asyncio.Event()
    isolated.on_segment = received.set
    try:
        async with asyncio.timeout(_PROGRESS_TIMEOUT_S) as timeout:
            while (size := len(backlog.content)) < backlog.size:
                received.clear()
                log.add_entry(key, Rebuild(content=bytes(backlog.content[backlog.logged_size :])))
                backlog.logged_size = size
                ack = backlog.sequence + size
                isolated.send_segment(sequence, ack, packets.TCP_ACK, window=backlog.get_window())
                await asyncio.sleep(0)  # The event loop also serves the other guests.
                while not await wait_for_event(received, _BACKOFF_INTERVAL_S):
                    isolated.reduce_backoff(ack)
                backlog.add_segments(isolated.segments)
                if len(backlog.content) > size and not timeout.expired():
                    timeout.reschedule(asyncio.get_running_loop().time() + _PROGRESS_TIMEOUT_S)
    except TimeoutError:
        raise ConnectionError(
            f"a closed connection of port {isolated.local[1]} sent {len(backlog.content)}"
            f" of {backlog.size} bytes, and no more in {_PROGRESS_TIMEOUT_S:g} s"
        ) from None
