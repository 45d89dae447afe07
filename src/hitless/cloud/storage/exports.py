"""Short NBD sessions that verify an export or discard its data."""

import asyncio
import contextlib
import os
import struct
from collections.abc import AsyncIterator
from typing import Any

from hitless.cloud.hypervisor.nbd import BYTES_PER_GB
from hitless.cloud.messages import VolumeSpec
from hitless.rpc.peer import split_address

_TIMEOUT_S = 10.0  # For each reply.
_GREETING_MAGIC = b"NBDMAGICIHAVEOPT"
_HANDSHAKE_FLAGS = 0x3  # Fixed newstyle, no zeroes.
_OPT_EXPORT_NAME, _OPT_ABORT = 1, 2
_GREETING = struct.Struct(">16sH")  # Magic, flags.
_OPTION_REPLY = struct.Struct(">QIII")
_EXPORT = struct.Struct(">QH")  # Size, transmission flags.
_FLAG_READ_ONLY, _FLAG_FLUSH, _FLAG_FUA, _FLAG_TRIM = 0x2, 0x4, 0x8, 0x20
_DISCONNECT, _FLUSH, _TRIM = 2, 3, 4
_REQUEST = struct.Struct(">IHHQQI")  # Magic, flags, command, cookie, offset, length.
_REQUEST_MAGIC = 0x25609513
_REPLY = struct.Struct(">IIQ")  # Magic, error, cookie.
_TRIM_BYTES = 1 << 31  # A command's length has 32 bits.
_ALIGNMENT_BYTES = 1 << 20

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def verify_server(volume: VolumeSpec) -> None:
    """Raise OSError unless the volume's server answers. This leaves the export to its writer."""
    async with _connect(volume) as (reader, writer):
        writer.write(_pack_option(_OPT_ABORT, b""))
        with contextlib.suppress(OSError):  # A server may close without an acknowledgement.
            await _receive(reader, _OPTION_REPLY)


async def verify_export(volume: VolumeSpec) -> None:
    """Raise OSError unless the export is large enough and supports durable writes."""
    async with _open_export(volume, _FLAG_FLUSH | _FLAG_FUA):
        pass


async def erase_export(volume: VolumeSpec) -> None:
    async with _open_export(volume, _FLAG_FLUSH | _FLAG_TRIM) as (stream, export_size):
        # A server may ignore a trim that covers only part of a block.
        block_count = -(-volume.size_gb * BYTES_PER_GB // _ALIGNMENT_BYTES)
        size = min(export_size, block_count * _ALIGNMENT_BYTES)
        for offset in range(0, size, _TRIM_BYTES):
            await _run_command(stream, _TRIM, offset, min(_TRIM_BYTES, size - offset))
        await _run_command(stream, _FLUSH, 0, 0)


@contextlib.asynccontextmanager
async def _connect(volume: VolumeSpec) -> AsyncIterator[Stream]:
    """Yield a connection on which the next message is an option."""
    try:
        async with asyncio.timeout(_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(*split_address(volume.server_address))
        with contextlib.closing(writer):
            magic, flags = await _receive(reader, _GREETING)
            if magic != _GREETING_MAGIC or flags & _HANDSHAKE_FLAGS != _HANDSHAKE_FLAGS:
                raise OSError(f"unsupported NBD greeting {magic!r} with flags={flags:#x}")
            writer.write(_HANDSHAKE_FLAGS.to_bytes(4))
            yield reader, writer
    except OSError as error:
        cause = str(error) or f"no answer within {_TIMEOUT_S:g} s"
        raise OSError(f"export {volume.export_name} at {volume.server_address}: {cause}") from None


@contextlib.asynccontextmanager
async def _open_export(
    volume: VolumeSpec, required_flags: int
) -> AsyncIterator[tuple[Stream, int]]:
    async with _connect(volume) as (reader, writer):
        writer.write(_pack_option(_OPT_EXPORT_NAME, volume.export_name.encode()))
        size, flags = await _receive(reader, _EXPORT)
        if size < volume.size_gb * BYTES_PER_GB:
            raise OSError(f"{size} bytes are less than size_gb={volume.size_gb}")
        if flags & (required_flags | _FLAG_READ_ONLY) != required_flags:
            raise OSError(f"flags={flags:#x} are read-only or lack {required_flags:#x}")
        yield (reader, writer), size
        writer.write(_REQUEST.pack(_REQUEST_MAGIC, 0, _DISCONNECT, 0, 0, 0))


def _pack_option(option: int, data: bytes) -> bytes:
    return struct.pack(">8sII", _GREETING_MAGIC[8:], option, len(data)) + data


async def _receive(reader: asyncio.StreamReader, layout: struct.Struct) -> tuple[Any, ...]:
    try:
        async with asyncio.timeout(_TIMEOUT_S):
            return layout.unpack(await reader.readexactly(layout.size))
    except EOFError:
        raise OSError(
            "the server closed the connection; another client may hold the export"
        ) from None


async def _run_command(stream: Stream, command: int, offset: int, length: int) -> None:
    reader, writer = stream
    writer.write(_REQUEST.pack(_REQUEST_MAGIC, 0, command, 0, offset, length))
    _, error, _ = await _receive(reader, _REPLY)
    if error:
        raise OSError(f"NBD command {command} at offset {offset} failed: {os.strerror(error)}")
