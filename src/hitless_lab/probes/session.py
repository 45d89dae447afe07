"""The TCP workload of one guest: echoes, new connections, memory, disk and its own measurements."""

import array
import asyncio
import contextlib
import errno
import ipaddress
import math
import random
import socket
import time
from collections.abc import Awaitable, Callable

from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless_lab.checker.history import (
    EXCHANGE_ROW,
    UNANSWERED,
    Exchange,
    ExchangeKind,
    Guest,
    GuestEvidence,
    StatusSample,
)
from hitless_lab.checker.limits import DISK_READ_INTERVAL_S, SAMPLING_INTERVAL_S
from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation, Reply
from hitless_lab.probes.remote import VOLUME_PREFIX_SIZE
from hitless_lab.probes.schedule import align_time, compute_next_due
from hitless_lab.probes.sockets import GuestConnection, create_socket
from hitless_lab.scenario import Probes

BLOCK_COUNT = VOLUME_PREFIX_SIZE // protocol.PAGE_SIZE  # Few, so that most writes overwrite.
ECHOES_PER_NEW_CONNECTION = 5
STATUS_INTERVAL_S = 0.5
FINAL_CHECK_TIMEOUT_S = 10
_TIMER_RESOLUTION_S = 0.002  # uvloop rounds to milliseconds, so a timer can fire early.
_SAMPLING_INTERVAL_US = round(SAMPLING_INTERVAL_S * 1e6)
_KINDS = {item: ExchangeKind.__members__.get(item.name, ExchangeKind.CONTROL) for item in Operation}


class GuestSession:
    def __init__(
        self, guest: Guest, index: int, probes: Probes, phase_s: float, tasks: TaskSet
    ) -> None:
        """Periodic requests coincide with the pings, which have the phase `phase_s`."""
        self.guest = guest
        self.index = index  # Within the shard; pings carry it.
        self.evidence = GuestEvidence(guest.guest_id)
        self.ping_address = (guest.floating_address, protocol.SERVICE_PORT)
        self.ping_times = array.array("d")
        self.ping_round_trips = array.array("f")
        self.counter = 0  # The highest that the guest has reported.
        self.connected = asyncio.Event()
        self.peer_settled = asyncio.Event()  # It has no probe of another guest outstanding.
        self.stopping = False
        self._echo_interval_s = probes.echo_interval_s
        self._ping_interval_s = probes.ping_interval_s
        self._peer_interval_us = round(probes.peer_interval_ms * 1000)
        self.phase_s = phase_s
        self._first_echo_due = 0.0
        self._tasks = tasks
        self._loops: list[asyncio.Task[None]] = []
        self._random = random.Random(guest.seed)
        self._exchanges = bytearray()
        # The first carries control requests, the last memory and disk requests, and all echoes.
        self._connections: list[GuestConnection] = []
        self._sampling = False
        self._reading_fast = False
        self._peer: Guest | None = None
        self._control_changed = asyncio.Event()
        self._data_changed = asyncio.Event()
        self._stop_requested = asyncio.Event()
        self._memory_check_due = False
        self._page_count = 0
        self._sequence = 0
        self._written_pages: list[int] = []
        self._written_blocks: set[int] = set()
        self.peer_settled.set()

    def start(self) -> None:
        self._spawn_loop(self._open_connections)

    def record_identity(self, nonce: int, counter: int, floor: int, received: float) -> None:
        """`floor` is the highest counter that had been seen when the request was sent."""
        if nonce not in self.evidence.nonces:
            self.evidence.nonces[nonce] = received
        if counter <= floor and len(self.evidence.counter_regressions) < 10:
            self.evidence.counter_regressions.append(received)
        if counter > self.counter:
            self.counter = counter

    def set_fast_probes(self, *, sampling: bool, reading_fast: bool) -> None:
        if sampling != self._sampling:
            self._control_changed.set()
        if reading_fast != self._reading_fast:
            self._data_changed.set()
        self._sampling, self._reading_fast = sampling, reading_fast

    def set_peer(self, peer: Guest | None) -> None:
        self._peer = peer
        if peer is not None:
            self.peer_settled.clear()
        self._control_changed.set()

    async def wait_until_released(self, peer: Guest, timeout_s: float) -> None:
        """Return once no probe of `peer` is outstanding. A prober settles before its next peer."""
        if self._peer in (None, peer):
            await wait_for_event(self.peer_settled, timeout_s)

    def request_memory_check(self) -> None:
        self._memory_check_due = True
        self._data_changed.set()

    async def set_dirty_rate(self, mib_per_s: float) -> None:
        await self._exchange(
            self._connections[0], Operation.SET_DIRTY_RATE, round(mib_per_s * 1024)
        )

    async def stop(self, read_volume: Callable[[str], Awaitable[bytes]]) -> None:
        """Finish the requests in flight, verify memory and disk, and close the connections."""
        self.stopping = True
        for event in (self._stop_requested, self._control_changed, self._data_changed):
            event.set()
        deadline = time.monotonic() + FINAL_CHECK_TIMEOUT_S
        while (running := [task for task in self._loops if not task.done()]) and (
            remaining_s := deadline - time.monotonic()
        ) > 0:
            await asyncio.wait(running, timeout=remaining_s)
        for task in running:
            task.cancel()
        await asyncio.gather(*running, return_exceptions=True)
        for connection in self._connections:
            connection.close()
        await self._read_storage(read_volume)

    def build_evidence(self) -> GuestEvidence:
        self.evidence.ping_times = self.ping_times.tobytes()
        self.evidence.ping_round_trips = self.ping_round_trips.tobytes()
        self.evidence.exchanges = bytes(self._exchanges)
        return self.evidence

    def _spawn_loop(self, function: Callable[[], Awaitable[None]]) -> None:
        async def run_loop() -> None:
            try:
                await function()
            except OSError as error:
                self.evidence.connection_failures.append((time.time(), str(error)))

        self._loops.append(self._tasks.spawn(run_loop()))

    async def _open_connections(self) -> None:
        try:
            for _ in range(max(self.guest.connection_count, 2)):
                self._connections.append(await self._connect())
            self._page_count = (await self._sample_status(False, "")).page_count
        finally:
            self.connected.set()
        self._first_echo_due = self._choose_first_due(self._echo_interval_s)
        for function in (self._run_echoes, self._run_control, self._run_data):
            self._spawn_loop(function)
        self._spawn_loop(self._run_new_connections)

    async def _connect(self) -> GuestConnection:
        connection = GuestConnection()
        sent, latency_s = time.time(), UNANSWERED
        try:
            await connection.connect(self.guest.floating_address)
            _, received = await connection.send_request(Operation.ECHO, 0, 0)
            latency_s = received - sent
            return connection
        except BaseException:
            connection.close()
            raise
        finally:
            self._record(Exchange(sent, latency_s, ExchangeKind.CONNECT))

    def _record(self, exchange: Exchange) -> None:
        self._exchanges += EXCHANGE_ROW.pack(*exchange)

    async def _exchange(
        self, connection: GuestConnection, operation: Operation, first: int = 0, second: int = 0
    ) -> Reply:
        async with connection.lock:
            kind, floor, sent = _KINDS[operation], self.counter, time.time()
            exchange = Exchange(sent, UNANSWERED, kind, 0, first, second)
            try:
                reply, received = await connection.send_request(operation, first, second)
                self.record_identity(reply.nonce, reply.counter, floor, received)
                result = self._interpret_reply(reply, first, second)
                exchange = Exchange(sent, max(received - sent, 0), kind, *result)
                return reply
            finally:
                self._record(exchange)

    def _interpret_reply(self, reply: Reply, first: int, second: int) -> tuple[int, int, int]:
        """Return the error, index and value of the exchange."""
        if reply.error:
            return reply.error, first, second
        match reply.operation:
            case Operation.READ_PAGE:
                expected = protocol.compute_page(
                    self.guest.seed, first, reply.first, reply.second, self.guest.changed_word_count
                )
                return 0 if reply.payload == expected else errno.EBADMSG, first, reply.first
            case Operation.READ_BLOCK:
                return self._interpret_block(first, reply.payload)
            case Operation.CHECK_MEMORY:
                return 0, reply.first, reply.second
            case Operation.ECHO if (reply.first, reply.second) != (first, second):
                return errno.EBADMSG, first, second
        return 0, first, second

    def _interpret_block(self, index: int, block: bytes) -> tuple[int, int, int]:
        sequence = protocol.get_block_sequence(block)
        intact = block == protocol.compute_block(self.guest.seed, index, sequence)
        return 0 if intact else errno.EBADMSG, index, sequence

    def _choose_first_due(self, interval_s: float) -> float:
        """Spread the guests over `interval_s`."""
        step_s = min(interval_s, self._ping_interval_s)
        earliest = time.monotonic() + (interval_s - step_s) * self._random.random()
        return align_time(earliest, step_s, self.phase_s)

    async def _wait_until_due(self, due: float) -> bool:
        """Return False once the session is stopping."""
        return not await wait_for_event(self._stop_requested, due - time.monotonic())

    async def _run_echoes(self) -> None:
        due, running = self._first_echo_due, True
        while running:
            running = await self._wait_until_due(due)
            due = compute_next_due(due, self._echo_interval_s)
            # The last connection belongs to _run_data, where a stalled disk may hold it up.
            for connection in self._connections[:-1]:
                await self._exchange(connection, Operation.ECHO, 0, self._random.getrandbits(64))

    async def _run_new_connections(self) -> None:
        interval_s = self._echo_interval_s * ECHOES_PER_NEW_CONNECTION
        due = self._choose_first_due(interval_s)
        while await self._wait_until_due(due):
            due = compute_next_due(due, interval_s)
            with create_socket(socket.SOCK_STREAM) as denied:
                # Its handshake has as long as the permitted one; the guest counts what it accepts.
                denied.connect_ex((self.guest.floating_address, protocol.DENIED_PORT))
                self.evidence.denied_probe_count += 1
                # A failure has the latency UNANSWERED, and the checker knows if a fault excuses it.
                with contextlib.suppress(OSError):
                    (await self._connect()).close()

    async def _run_control(self) -> None:
        connection = self._connections[0]
        sampling, peer, peer_id = False, None, ""
        while True:
            self._control_changed.clear()
            stopping, was_sampling = self.stopping, sampling
            if sampling != (self._sampling and not stopping):
                sampling = not sampling
                interval_us = _SAMPLING_INTERVAL_US if sampling else 0
                await self._exchange(connection, Operation.SET_SAMPLING, interval_us)
            if peer is not self._peer:
                peer = self._peer
                peer_id = peer.guest_id if peer else peer_id
                address = int(ipaddress.IPv4Address(peer.address)) if peer else 0
                interval_us = self._peer_interval_us if peer else 0
                await self._exchange(connection, Operation.PROBE_PEER, address, interval_us)
            status = await self._sample_status(was_sampling, peer_id)
            settled_count = status.probe_received_count + status.probe_lost_count
            if peer is None and settled_count < status.probe_sent_count:
                await asyncio.sleep(0.05)
                continue
            if peer is None and self._peer is None:
                self.peer_settled.set()
                if stopping:
                    return
            await wait_for_event(
                self._control_changed, STATUS_INTERVAL_S if sampling or peer else 60
            )

    async def _sample_status(self, sampled: bool, peer_id: str) -> protocol.Status:
        reply = await self._exchange(self._connections[0], Operation.GET_STATUS, 1)
        status = protocol.decode_status(reply.payload)
        sample = StatusSample(
            time.time(),
            status.clock_ns / 1e9,
            sampled,
            status.work_count,
            status.max_gap_ns / 1e9,
            peer_id,
            status.probe_sent_count,
            status.probe_lost_count,
            status.probe_max_round_trip_ns / 1e9,
            status.denied_count,
            status.disk_error_count,
        )
        self.evidence.statuses.append(sample)
        return status

    async def _run_data(self) -> None:
        """One request at a time, so that the recorded order is the order of effect."""
        connection = self._connections[-1]
        rate = self.guest.disk_writes_per_s
        write_due = self._choose_first_due(1 / rate) if rate else math.inf
        page_due = self._first_echo_due
        while not self.stopping:
            self._data_changed.clear()
            if self._memory_check_due:
                self._memory_check_due = False
                await self._exchange(connection, Operation.CHECK_MEMORY)
            if time.monotonic() >= page_due - _TIMER_RESOLUTION_S:
                page_due = compute_next_due(page_due, self._echo_interval_s)
                await self._exchange(connection, Operation.ECHO, 0, self._random.getrandbits(64))
                await self._access_page(connection)
            if time.monotonic() >= write_due - _TIMER_RESOLUTION_S:
                write_due = compute_next_due(write_due, 1 / rate)
                await self._write_block(connection)
            timeout_s = min(write_due, page_due) - time.monotonic()
            if self._reading_fast:
                index = self._random.randrange(BLOCK_COUNT)
                await self._exchange(connection, Operation.READ_BLOCK, index)
                timeout_s = min(timeout_s, DISK_READ_INTERVAL_S)
            await wait_for_event(self._data_changed, timeout_s)
        await self._exchange(connection, Operation.CHECK_MEMORY)
        for index in sorted(self._written_blocks) or [0]:
            await self._exchange(connection, Operation.READ_BLOCK, index)

    async def _access_page(self, connection: GuestConnection) -> None:
        index = self._random.randrange(self._page_count)
        if self._random.random() < 0.5:
            self._sequence += 1
            self._written_pages.append(index)
            await self._exchange(connection, Operation.WRITE_PAGE, index, self._sequence)
            return
        if self._written_pages and self._random.random() < 0.5:
            index = self._random.choice(self._written_pages)
        await self._exchange(connection, Operation.READ_PAGE, index)

    async def _write_block(self, connection: GuestConnection) -> None:
        index = self._random.randrange(BLOCK_COUNT)
        if index in self._written_blocks:  # The write would hide the loss of the previous one.
            await self._exchange(connection, Operation.READ_BLOCK, index)
        self._sequence += 1
        self._written_blocks.add(index)
        await self._exchange(connection, Operation.WRITE_BLOCK, index, self._sequence)

    async def _read_storage(self, read_volume: Callable[[str], Awaitable[bytes]]) -> None:
        if not self._written_blocks:
            return
        size = protocol.PAGE_SIZE
        try:
            content = await read_volume(self.guest.volume_id)
        except OSError as error:
            number = error.errno or errno.EIO
            self._record(Exchange(time.time(), 0, ExchangeKind.READ_STORAGE, number))
            return
        for index in sorted(self._written_blocks):
            result = self._interpret_block(index, content[index * size : (index + 1) * size])
            self._record(Exchange(time.time(), 0, ExchangeKind.READ_STORAGE, *result))
