"""Clients that verify a guest from outside while it migrates."""

import asyncio
import contextlib
import itertools
import random
import socket
import struct
import time

from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation
from tests.support.waiting import wait_until

MAX_DURATION_S = 120
SO_TIMESTAMPNS = 35


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def call(self, operation, first=0, second=0):
        self.writer.write(protocol.encode_request(operation, 0, first, second))
        async with asyncio.timeout(30):
            content = await self.reader.readexactly(protocol.REPLY_HEADER_SIZE)
            content += await self.reader.readexactly(int.from_bytes(content[4:8], "little"))
        reply = protocol.decode_reply(content)
        assert reply.error == 0, reply
        return reply

    async def get_status(self):
        return protocol.decode_status((await self.call(Operation.GET_STATUS, 1)).payload)


async def connect(address, port=protocol.SERVICE_PORT):
    async def try_connect():
        with contextlib.suppress(ConnectionRefusedError):
            return Connection(*await asyncio.open_connection(address, port))

    return await wait_until(try_connect)


class Load:
    """Pings, memory writes, synced disk writes, a bulk stream and new connections."""

    def __init__(self, address, seed=0, *, bulk=True, lossless=True, changed_word_count=512):
        self.changed_word_count = changed_word_count
        self.address, self.seed, self.bulk, self.lossless = address, seed, bulk, lossless
        self.ping_times, self.round_trips_s, self.nonces = {}, {}, set()
        self.pages, self.blocks = {}, {}
        self.stopped = False

    async def __aenter__(self):
        self.control = await connect(self.address)
        self.page_count = (await self.control.get_status()).page_count
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        asyncio.get_running_loop().add_reader(self.socket, self._receive_pings)
        loops = [self._ping(), self._write_memory(), self._write_disk(), self._open_connections()]
        loops += [self._echo_bulk()] if self.bulk else []
        self.tasks = [asyncio.create_task(loop) for loop in loops]
        await wait_until(lambda: self.blocks or any(task.done() for task in self.tasks))
        return self

    async def __aexit__(self, error_type, *_):
        self.stopped = True
        try:
            if error_type is None:
                await asyncio.wait_for(asyncio.gather(*self.tasks), 30)
                await self._verify()
        finally:
            for task in self.tasks:
                task.cancel()
            asyncio.get_running_loop().remove_reader(self.socket)
            self.socket.close()
            self.control.writer.close()

    async def _verify(self):
        check = await self.control.call(Operation.CHECK_MEMORY)
        assert (check.first, check.second) == (0, protocol.compute_sequence_sum(self.pages))
        for index, sequence in self.blocks.items():
            block = (await self.control.call(Operation.READ_BLOCK, index)).payload
            assert block == protocol.compute_block(self.seed, index, sequence)
        assert self.nonces == {check.nonce}
        if self.lossless:
            lost = self.ping_times.keys() - self.round_trips_s.keys()
            assert not lost, f"{len(lost)} of {len(self.ping_times)} pings lost: {sorted(lost)}"

    async def _count(self, interval_s):
        deadline = time.monotonic() + MAX_DURATION_S
        for sequence in itertools.count(1):
            if self.stopped or time.monotonic() > deadline:
                return
            yield sequence
            await asyncio.sleep(interval_s)

    async def _ping(self):
        async for sequence in self._count(0.001):
            self.ping_times[sequence] = time.monotonic()
            request = protocol.encode_request(Operation.ECHO, sequence)
            self.socket.sendto(request, (self.address, protocol.SERVICE_PORT))

    def _receive_pings(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                content, ((_, _, timestamp),), *_ = self.socket.recvmsg(256, 64)
                # This event loop can block, as in `ip`, while a reply waits in the socket.
                seconds, nanoseconds = struct.unpack("2q", timestamp)
                arrival_time = time.monotonic() - (time.time() - seconds - nanoseconds / 1e9)
                reply = protocol.decode_reply(content)
                round_trip_s = arrival_time - self.ping_times[reply.request_id]
                self.round_trips_s.setdefault(reply.request_id, round_trip_s)
                self.nonces.add(reply.nonce)

    async def _write_memory(self):
        generator, connection, counter = random.Random(self.seed), await connect(self.address), 0
        async for sequence in self._count(0.002):
            index = generator.randrange(self.page_count)
            reply = await connection.call(Operation.READ_PAGE, index)
            expected = protocol.compute_page(
                self.seed, index, self.pages.get(index, 0), reply.second, self.changed_word_count
            )
            assert reply.payload == expected
            assert reply.counter > counter
            counter = (await connection.call(Operation.WRITE_PAGE, index, sequence)).counter
            self.pages[index] = sequence
        connection.writer.close()

    async def _write_disk(self):
        connection = await connect(self.address)
        async for sequence in self._count(0.005):
            await connection.call(Operation.WRITE_BLOCK, sequence % 32, sequence)
            self.blocks[sequence % 32] = sequence
        connection.writer.close()

    async def _open_connections(self):
        async for sequence in self._count(0.005):
            connection = Connection(
                *await asyncio.open_connection(self.address, protocol.SERVICE_PORT)
            )
            assert (await connection.call(Operation.ECHO, sequence)).first == sequence
            connection.writer.close()

    async def _echo_bulk(self):
        generator = random.Random(self.seed)
        connection = await connect(self.address, protocol.RAW_ECHO_PORT)
        async for _ in self._count(0.02):
            content = generator.randbytes(1 << 19)
            connection.writer.write(content)
            assert await connection.reader.readexactly(len(content)) == content
        connection.writer.close()
