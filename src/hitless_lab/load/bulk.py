"""Bulk TCP, UDP and disk load on the guests that have `traffic`.

Each load has a process, because a sender's system call runs the whole packet path of the lab.
"""

import abc
import asyncio
import contextlib
import errno
import random
import socket
import time
from collections.abc import Iterator

from hitless_lab.checker.history import (
    EXCHANGE_ROW,
    UNANSWERED,
    BulkEvidence,
    Exchange,
    ExchangeKind,
    History,
    save_history,
)
from hitless_lab.checker.limits import MAX_CONNECTION_STALL_S, PING_TIMEOUT_S
from hitless_lab.description import LabDescription, LabGuest
from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import BULK_PORT, EXTENT_SIZE, FlowCounts, Operation
from hitless_lab.probes.remote import find_volume_path
from hitless_lab.probes.sockets import GuestConnection, create_socket, get_drop_count
from hitless_lab.probes.worker import ObserverTasks
from hitless_lab.scenario_traffic import Traffic

_TICK_S = 0.001
_SAMPLE_INTERVAL_S = 0.1
_MAX_BURST_S = 0.02  # A sender that is further behind skips the rest, which lowers its rate.
_CHUNK_SIZE = 256 << 10
_PATTERN_SIZE = 4_194_301  # A prime, and larger than the data in flight.
_FIRST_EXTENT, _EXTENT_COUNT = 1, 32  # The probes' blocks are in extent 0.


class BulkLoad(abc.ABC):
    def __init__(
        self, description: LabDescription, guest: LabGuest, traffic: Traffic, index: int
    ) -> None:
        self.description, self.guest, self.traffic, self.index = description, guest, traffic, index
        self.evidence = self.create_evidence()
        self.stopping = False
        self._history = History(bulk=[self.evidence])
        self._tasks = ObserverTasks(self._history)

    @abc.abstractmethod
    def create_evidence(self) -> BulkEvidence: ...

    @abc.abstractmethod
    async def run_load(self) -> None:
        """Run until `stopping`, then verify what is outstanding. Raises OSError."""

    async def start(self) -> None:
        self.evidence.started = time.time()
        self._task = self._tasks.spawn(self._record_failure())

    async def finish(self) -> None:
        self.stopping, self.evidence.stopped = True, time.time()
        await asyncio.wait([self._task], timeout=MAX_CONNECTION_STALL_S)
        if not self._task.done():
            detail = f"no result within {MAX_CONNECTION_STALL_S:g} s after the load's end"
            self.evidence.failure = (time.time(), detail)
        await self._tasks.cancel()
        name = f"{self.evidence.kind}-{self.guest.guest_id}-{self.index}"
        save_history(self._history, self.description.directory, name)

    def count_due_units(self, rate_per_s: float) -> Iterator[int]:
        """Yield how many units have become due since the last call, until `stopping`."""
        credit, previous = 0.0, time.monotonic()
        while not self.stopping:
            now = time.monotonic()
            count, credit = divmod(credit + min(now - previous, _MAX_BURST_S) * rate_per_s, 1)
            previous = now
            yield int(count)

    async def _record_failure(self) -> None:
        try:
            await self.run_load()
        except OSError as error:
            self.evidence.failure = (time.time(), str(error))


class TcpLoad(BulkLoad):
    def create_evidence(self) -> BulkEvidence:
        return BulkEvidence(self.guest.guest_id, "tcp", self.traffic.tcp_mbit_per_s * 125_000)

    async def run_load(self) -> None:
        await asyncio.gather(*map(self._run_stream, range(self.traffic.tcp_stream_count)))

    async def _run_stream(self, index: int) -> None:
        pattern = random.Random(self.guest.workload.seed + index).randbytes(_PATTERN_SIZE)
        pattern += pattern[:_CHUNK_SIZE]
        content, buffer = memoryview(pattern), memoryview(bytearray(_CHUNK_SIZE))
        loop, sent_size, received_size = asyncio.get_running_loop(), 0, 0

        def verify_echo() -> None:
            nonlocal received_size
            with contextlib.suppress(BlockingIOError):
                while size := stream.recv_into(buffer):
                    if not pattern.startswith(buffer[:size], received_size % _PATTERN_SIZE):
                        raise OSError(f"the echo differs after byte {received_size}")
                    received_size += size
                    self.evidence.byte_count += size
                raise OSError("the guest closed the connection")

        with socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as stream:
            await loop.sock_connect(stream, (self.guest.floating_address, BULK_PORT))
            rate = self.evidence.offered_bytes_per_s / self.traffic.tcp_stream_count
            due_size = 0
            for size in self.count_due_units(rate):
                due_size += size
                with contextlib.suppress(BlockingIOError):
                    size = min(due_size - sent_size, _CHUNK_SIZE)
                    sent_size += stream.send(content[sent_size % _PATTERN_SIZE :][:size])
                verify_echo()
                await asyncio.sleep(_TICK_S if due_size - sent_size < _CHUNK_SIZE else 0)
            while received_size != sent_size:
                await asyncio.sleep(_TICK_S)
                verify_echo()


class UdpLoad(BulkLoad):
    def create_evidence(self) -> BulkEvidence:
        traffic = self.traffic
        rate = traffic.udp_packets_per_s * traffic.udp_payload_bytes / traffic.udp_flow_count
        return BulkEvidence(self.guest.guest_id, "udp", rate)

    async def run_load(self) -> None:
        evidence, size = self.evidence, self.traffic.udp_payload_bytes
        self._bodies = bodies = protocol.compute_datagram_bodies(
            self.guest.workload.seed, size, is_echoed=self.traffic.udp_echo
        )
        self._echo_counts, control = FlowCounts(), GuestConnection()
        await control.connect(self.guest.floating_address)
        self._socket = create_socket(socket.SOCK_DGRAM)
        self._socket.connect((self.guest.floating_address, BULK_PORT + self.index))
        sampling = asyncio.create_task(self._sample_counts(control))
        for count in self.count_due_units(evidence.offered_bytes_per_s / size):
            # Without a route, the client's own kernel refuses the datagram. It is sent later.
            with contextlib.suppress(OSError):
                for sequence in range(evidence.sent_count, evidence.sent_count + count):
                    self._socket.send(sequence.to_bytes(8, "little") + bodies[sequence & 0xFF])
                    evidence.sent_count += 1
            self._verify_echoes()
            await asyncio.sleep(_TICK_S)
        evidence.byte_count = evidence.sent_count * size
        await sampling

    def _verify_echoes(self) -> None:
        next_sequence, received_count, reordered_count, corrupt_count, _ = self._echo_counts
        with contextlib.suppress(OSError):
            while datagram := self._socket.recv(2048):
                received_count += 1
                if datagram[8:] != self._bodies[datagram[0]]:
                    corrupt_count += 1
                elif (sequence := int.from_bytes(datagram[:8], "little")) < next_sequence:
                    reordered_count += 1
                else:
                    next_sequence = sequence + 1
        self._echo_counts = FlowCounts(
            next_sequence, received_count, reordered_count, corrupt_count
        )

    async def _sample_counts(self, control: GuestConnection) -> None:
        evidence = self.evidence
        while not self.stopping or time.time() < evidence.stopped + PING_TIMEOUT_S:
            await asyncio.sleep(_SAMPLE_INTERVAL_S)
            reply, received_at = await control.send_request(Operation.READ_FLOW, self.index, 0)
            evidence.inbound.append((received_at, protocol.decode_flow(reply.payload)))
            if self.traffic.udp_echo:
                self._verify_echoes()
                counts = self._echo_counts._replace(overflow_count=get_drop_count(self._socket))
                evidence.outbound.append((time.time(), counts))


class DiskLoad(BulkLoad):
    def create_evidence(self) -> BulkEvidence:
        return BulkEvidence(self.guest.guest_id, "disk", self.traffic.disk_mib_per_s * 2**20)

    async def run_load(self) -> None:
        self._connection = GuestConnection()
        await self._connection.connect(self.guest.floating_address)
        evidence, written_indexes = self.evidence, set[int]()
        generator, sequence = random.Random(self.guest.workload.seed), 0
        while not self.stopping:
            index, sequence = _FIRST_EXTENT + generator.randrange(_EXTENT_COUNT), sequence + 1
            if index in written_indexes:  # The write would hide the loss of the previous one.
                await self._exchange(Operation.READ_EXTENT, ExchangeKind.READ_BLOCK, index)
            written_indexes.add(index)
            await self._exchange(Operation.WRITE_EXTENT, ExchangeKind.WRITE_BLOCK, index, sequence)
            evidence.byte_count += EXTENT_SIZE
            due = evidence.started + evidence.byte_count / evidence.offered_bytes_per_s
            while not self.stopping and (delay_s := due - time.time()) > _TICK_S:
                await asyncio.sleep(min(delay_s, _SAMPLE_INTERVAL_S))
        for index in sorted(written_indexes):
            await self._exchange(Operation.READ_EXTENT, ExchangeKind.READ_BLOCK, index)
            self._read_storage(index)

    async def _exchange(
        self, operation: Operation, kind: ExchangeKind, index: int, sequence: int = 0
    ) -> None:
        item = Exchange(time.time(), UNANSWERED, kind, 0, index, sequence)
        try:
            reply, received_at = await self._connection.send_request(operation, index, sequence)
            latency_s = max(received_at - item.sent, 0)
            item = Exchange(item.sent, latency_s, kind, reply.error, index, sequence or reply.first)
        finally:
            self.evidence.exchanges += EXCHANGE_ROW.pack(*item)

    def _read_storage(self, index: int) -> None:
        """Only where the volume is a raw file on this machine."""
        description = self.description
        if description.machines or description.scenario.guests.runtime != "process":
            return
        if (path := find_volume_path(description, self.guest.volume_id)) is None:
            raise FileNotFoundError(f"no storage node has the volume {self.guest.volume_id}")
        with open(path, "rb") as volume:
            volume.seek(index * EXTENT_SIZE)
            content = volume.read(EXTENT_SIZE)
        sequence = protocol.get_block_sequence(content)
        is_intact = content == protocol.compute_extent(self.guest.workload.seed, index, sequence)
        fields = (ExchangeKind.READ_STORAGE, 0 if is_intact else errno.EBADMSG, index, sequence)
        self.evidence.exchanges += EXCHANGE_ROW.pack(time.time(), 0, *fields)


def list_loads(
    description: LabDescription,
) -> Iterator[tuple[type[BulkLoad], LabGuest, Traffic, int]]:
    """Yield each load's class, and its arguments after `description`."""
    for guest in description.guests:
        if traffic := guest.plan.traffic:
            if traffic.tcp_mbit_per_s:
                yield TcpLoad, guest, traffic, 0
            if traffic.disk_mib_per_s:
                yield DiskLoad, guest, traffic, 0
            for index in range(traffic.udp_flow_count if traffic.udp_packets_per_s else 0):
                yield UdpLoad, guest, traffic, index
