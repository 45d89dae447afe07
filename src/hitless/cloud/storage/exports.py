"""Short NBD sessions that verify an export or discard its data."""

import asyncio
import contextlib
import os
import struct
from collections.abc import AsyncIterator

from hitless.cloud.hypervisor.nbd import BYTES_PER_GB
from hitless.cloud.messages import VolumeSpec
from hitless.rpc.peer import split_address

_TIMEOUT_S = 10.0  # For the handshake, and for each command.
_GREETING_MAGIC = b"NBDMAGICIHAVEOPT"
_HANDSHAKE_FLAGS = 0x3  # Fixed newstyle, no zeroes.
_OPT_EXPORT_NAME = 1
_FLAG_READ_ONLY, _FLAG_FLUSH, _FLAG_FUA, _FLAG_TRIM = 0x2, 0x4, 0x8, 0x20
_DISCONNECT, _FLUSH, _TRIM = 2, 3, 4
_REQUEST = struct.Struct(">IHHQQI")  # Magic, flags, command, cookie, offset, length.
_REQUEST_MAGIC = 0x25609513
_REPLY = struct.Struct(">IIQ")  # Magic, error, cookie.
_TRIM_BYTES = 1 << 31  # A command's length has 32 bits.
_ALIGNMENT_BYTES = 1 << 20

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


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
async def _open_export(
    volume: VolumeSpec, required_flags: int
) -> AsyncIterator[tuple[Stream, int]]:
    try:
        async with asyncio.timeout(_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(*split_address(volume.server_address))
        with contextlib.closing(writer):
            size, flags = await _negotiate((reader, writer), volume.export_name.encode())
            if size < volume.size_gb * BYTES_PER_GB:
                raise OSError(f"{size} bytes are less than size_gb={volume.size_gb}")
            if flags & (required_flags | _FLAG_READ_ONLY) != required_flags:
                raise OSError(f"flags={flags:#x} are read-only or lack {required_flags:#x}")
            yield (reader, writer), size
            writer.write(_REQUEST.pack(_REQUEST_MAGIC, 0, _DISCONNECT, 0, 0, 0))
    except (OSError, EOFError) as error:
        cause = str(error) or type(error).__name__
        raise OSError(f"export {volume.export_name} at {volume.server_address}: {cause}") from None


async def _negotiate(stream: Stream, name: bytes) -> tuple[int, int]:
    """Return the export's size and transmission flags."""
    reader, writer = stream
    async with asyncio.timeout(_TIMEOUT_S):
        magic, flags = struct.unpack(">16sH", await reader.readexactly(18))
        if magic != _GREETING_MAGIC or flags & _HANDSHAKE_FLAGS != _HANDSHAKE_FLAGS:
            raise OSError(f"unsupported NBD greeting {magic!r} with flags={flags:#x}")
        option = struct.pack(">I8sII", _HANDSHAKE_FLAGS, magic[8:], _OPT_EXPORT_NAME, len(name))
        writer.write(option + name)
        size, flags = struct.unpack(">QH", await reader.readexactly(10))
        return size, flags


async def _run_command(stream: Stream, command: int, offset: int, length: int) -> None:
    reader, writer = stream
    writer.write(_REQUEST.pack(_REQUEST_MAGIC, 0, command, 0, offset, length))
    async with asyncio.timeout(_TIMEOUT_S):
        _, error, _ = _REPLY.unpack(await reader.readexactly(_REPLY.size))
    if error:
        raise OSError(f"NBD command {command} at offset {offset} failed: {os.strerror(error)}")
