"""Short NBD sessions that verify an export or discard its data."""

import asyncio
import contextlib
import os
import struct
from collections.abc import AsyncIterator
from typing import Any

from hitless.rpc.peer import split_address
from hitless_cloud.services import nbd_protocol as wire
from hitless_cloud.services.messages import BYTES_PER_GB, VolumeSpec

_TIMEOUT_S = 10.0  # For each reply.
_SLOW_SERVER_TIMEOUT_S = 1.0
_TRIM_BYTES = 1 << 31  # A command's length has 32 bits.
_ALIGNMENT_BYTES = 1 << 20
_BLOCK = struct.Struct("4096x")
_DISCONNECT_REQUEST = wire.REQUEST.pack(wire.REQUEST_MAGIC, 0, wire.DISCONNECT, 0, 0, 0)

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def verify_server(volume: VolumeSpec) -> None:
    """Raise OSError unless this host reaches the volume's server. The export stays its writer's.

    A server that accepts the connection and greets late is as slow for the guest's present host.
    """
    async with _open_connection(volume) as (reader, writer):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SLOW_SERVER_TIMEOUT_S):
                writer.write(wire.answer_greeting(*await _receive(reader, wire.GREETING)))
                writer.write(wire.pack_option(wire.OPTION_ABORT, b""))
                with contextlib.suppress(OSError):  # A server may close without an answer.
                    await _receive(reader, wire.OPTION_REPLY)


async def verify_export(volume: VolumeSpec) -> None:
    """Raise OSError unless the export is large enough, supports durable writes and has a lock.

    After a reset, only that lock keeps a write of the old connection from landing on a newer one.
    """
    async with _open_export(volume, wire.EXPORT_FLUSH | wire.EXPORT_FUA) as (stream, _):
        if await _is_second_client_admitted(volume):
            raise OSError("it admits two connections at once; the server must lock each export")
        await _run_command(stream, wire.READ, 0, _BLOCK.size)  # The refusal was not its exit.
        await _receive(stream[0], _BLOCK)


async def _is_second_client_admitted(volume: VolumeSpec) -> bool:
    async with _connect(volume) as (reader, writer):
        writer.write(wire.pack_option(wire.OPTION_EXPORT_NAME, volume.export_name.encode()))
        try:
            await _receive(reader, wire.EXPORT)
        except ConnectionError:
            return False
        writer.write(_DISCONNECT_REQUEST)
        return True


async def erase_export(volume: VolumeSpec) -> None:
    async with _open_export(volume, wire.EXPORT_FLUSH | wire.EXPORT_TRIM) as (stream, export_size):
        # A server may ignore a trim that covers only part of a block.
        block_count = -(-volume.size_gb * BYTES_PER_GB // _ALIGNMENT_BYTES)
        size = min(export_size, block_count * _ALIGNMENT_BYTES)
        for offset in range(0, size, _TRIM_BYTES):
            await _run_command(stream, wire.TRIM, offset, min(_TRIM_BYTES, size - offset))
        await _run_command(stream, wire.FLUSH, 0, 0)


@contextlib.asynccontextmanager
async def _connect(volume: VolumeSpec) -> AsyncIterator[Stream]:
    """Yield a connection on which the next message is an option."""
    async with _open_connection(volume) as (reader, writer):
        writer.write(wire.answer_greeting(*await _receive(reader, wire.GREETING)))
        yield reader, writer


@contextlib.asynccontextmanager
async def _open_connection(volume: VolumeSpec) -> AsyncIterator[Stream]:
    try:
        async with asyncio.timeout(_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(*split_address(volume.server_address))
        with contextlib.closing(writer):
            yield reader, writer
    except OSError as error:
        cause = str(error) or f"no answer within {_TIMEOUT_S:g} s"
        raise OSError(f"export {volume.export_name} at {volume.server_address}: {cause}") from None


@contextlib.asynccontextmanager
async def _open_export(
    volume: VolumeSpec, required_flags: int
) -> AsyncIterator[tuple[Stream, int]]:
    async with _connect(volume) as (reader, writer):
        writer.write(wire.pack_option(wire.OPTION_EXPORT_NAME, volume.export_name.encode()))
        size, flags = await _receive(reader, wire.EXPORT)
        if size < volume.size_gb * BYTES_PER_GB:
            raise OSError(f"{size} bytes are less than size_gb={volume.size_gb}")
        if flags & (required_flags | wire.EXPORT_READ_ONLY) != required_flags:
            raise OSError(f"flags={flags:#x} are read-only or lack {required_flags:#x}")
        yield (reader, writer), size
        writer.write(_DISCONNECT_REQUEST)


async def _receive(reader: asyncio.StreamReader, layout: struct.Struct) -> tuple[Any, ...]:
    try:
        async with asyncio.timeout(_TIMEOUT_S):
            return layout.unpack(await reader.readexactly(layout.size))
    except EOFError:
        raise ConnectionError(
            "the server closed the connection; another client may hold the export"
        ) from None


async def _run_command(stream: Stream, command: int, offset: int, length: int) -> None:
    reader, writer = stream
    writer.write(wire.REQUEST.pack(wire.REQUEST_MAGIC, 0, command, 0, offset, length))
    _, error, _ = await _receive(reader, wire.REPLY)
    if error:
        raise OSError(f"NBD command {command} at offset {offset} failed: {os.strerror(error)}")
