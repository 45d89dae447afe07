"""Refuses tenants' requests for HAProxy while no API process runs, and says what is missing.

An API process cannot start without the database, so none is left once every node has restarted.
"""

import asyncio
import contextlib

import msgspec

_TIMEOUT_S = 2.0


async def refuse_request(
    wait_reason: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    message = "no API process accepts connections"
    if wait_reason:
        message = f"the database is unavailable: {wait_reason}"
    body = msgspec.json.encode({"error": {"code": "unavailable", "message": message}})
    headers = f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\nRetry-After: 1"
    with contextlib.closing(writer), contextlib.suppress(OSError):
        async with asyncio.timeout(_TIMEOUT_S):
            await reader.read(1)
            writer.write(f"HTTP/1.1 503 \r\n{headers}\r\nConnection: close\r\n\r\n".encode() + body)
            writer.write_eof()
            while await reader.read(1 << 16):  # A close with unread bytes would reset the reply.
                pass
