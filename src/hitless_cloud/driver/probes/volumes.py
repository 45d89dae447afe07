"""Writes and reads a probe guest's volume through its program (docs/hypervisor.md)."""

import asyncio
import contextlib
import itertools
import time

from hitless_cloud.driver.probes.context import ProbeGuest
from hitless_cloud.driver.probes.guest_protocol import (
    READ_BLOCK,
    REPLY,
    REQUEST,
    SERVICE_PORT,
    WRITE_BLOCK,
)
from hitless_cloud.driver.probes.measurements import VOLUME_ERRORS, VOLUME_LATENCY, Measurements

_VALUES = (1, 2, 3)
_BLOCK_BYTES = 4096
_HIGH_BLOCK_INDEX = 2**32 // _BLOCK_BYTES  # In 32 bits, its offset is that of block 0.
_INTERVAL_S = 0.05  # Of a write and a read.
_TIMEOUT_S = 5.0


async def probe_volume(measurements: Measurements, host: str, guest: ProbeGuest) -> None:
    is_large = guest.volume_size_gb * 10**9 > (_HIGH_BLOCK_INDEX + 1) * _BLOCK_BYTES
    indexes = (0, _HIGH_BLOCK_INDEX if is_large else 1)
    while True:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(guest.floating_address, SERVICE_PORT)
        except OSError:  # The packet probes judge the network, and the program may have no service.
            await asyncio.sleep(1)
            continue
        with contextlib.closing(writer):
            try:
                await _exchange_blocks(measurements, host, indexes, reader, writer)
            except (OSError, EOFError):
                measurements.record_outcome(host, VOLUME_ERRORS, has_failed=True)
        await asyncio.sleep(_INTERVAL_S)


async def _exchange_blocks(
    measurements: Measurements,
    host: str,
    indexes: tuple[int, int],
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    """Write one of the blocks at `indexes` and read the other, which also finds any overlap."""

    async def send_request(operation: int, index: int, value: int = 0) -> bytes | None:
        writer.write(REQUEST.pack(operation, 0, index, value))
        async with asyncio.timeout(_TIMEOUT_S):
            error, payload_size = REPLY.unpack(await reader.readexactly(REPLY.size))
            payload = await reader.readexactly(payload_size)
        return None if error else payload

    blocks: dict[tuple[int, int], bytes] = {}  # By index and value.
    previous: tuple[int, int] | None = None  # The latest write, if it succeeded.
    for index, value in zip(itertools.cycle(indexes), itertools.cycle(_VALUES)):
        started_at = time.monotonic()
        is_correct = is_written = await send_request(WRITE_BLOCK, index, value) is not None
        if previous:
            block = await send_request(READ_BLOCK, previous[0]) or b""
            is_correct &= (
                block[:8] == previous[1].to_bytes(8, "little")
                and blocks.setdefault(previous, block) == block
            )
        previous = (index, value) if is_written else None
        measurements.record_outcome(host, VOLUME_ERRORS, has_failed=not is_correct)
        measurements.record_latency(host, VOLUME_LATENCY, time.monotonic() - started_at)
        await asyncio.sleep(started_at + _INTERVAL_S - time.monotonic())
