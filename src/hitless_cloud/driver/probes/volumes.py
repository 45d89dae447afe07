"""Writes and reads a probe guest's volume through its program (docs/hypervisor.md)."""

import asyncio
import contextlib
import itertools
import struct
import time

from hitless_cloud.driver.probes.measurements import VOLUME_ERRORS, VOLUME_LATENCY, Measurements

VOLUME_PORT = 7000
_REQUEST = struct.Struct("<4Q")  # Operation, request ID, block index and value.
_REPLY = struct.Struct("<2xHI40x")  # Error and payload size.
_WRITE_BLOCK, _READ_BLOCK = 6, 7
_VALUE_COUNT = 3
_INTERVAL_S = 0.05  # Of a write and a read.
_TIMEOUT_S = 5.0


async def probe_volume(measurements: Measurements, host: str, address: str) -> None:
    while True:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(address, VOLUME_PORT)
        except OSError:  # The packet probes judge the network, and the program may have no service.
            await asyncio.sleep(1)
            continue
        with contextlib.closing(writer):
            try:
                await _exchange_blocks(measurements, host, reader, writer)
            except (OSError, EOFError):
                measurements.record_outcome(host, VOLUME_ERRORS, has_failed=True)
        await asyncio.sleep(_INTERVAL_S)


async def _exchange_blocks(
    measurements: Measurements,
    host: str,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    async def send_request(operation: int, value: int) -> bytes | None:
        writer.write(_REQUEST.pack(operation, 0, 0, value))
        async with asyncio.timeout(_TIMEOUT_S):
            error, payload_size = _REPLY.unpack(await reader.readexactly(_REPLY.size))
            payload = await reader.readexactly(payload_size)
        return None if error else payload

    blocks_by_value: dict[int, bytes] = {}
    for value in itertools.cycle(range(1, _VALUE_COUNT + 1)):
        started_at = time.monotonic()
        is_written = await send_request(_WRITE_BLOCK, value) is not None
        block = await send_request(_READ_BLOCK, 0) or b""
        is_correct = (
            is_written
            and block[:8] == value.to_bytes(8, "little")
            and blocks_by_value.setdefault(value, block) == block
        )
        measurements.record_outcome(host, VOLUME_ERRORS, has_failed=not is_correct)
        measurements.record_latency(host, VOLUME_LATENCY, time.monotonic() - started_at)
        await asyncio.sleep(started_at + _INTERVAL_S - time.monotonic())
