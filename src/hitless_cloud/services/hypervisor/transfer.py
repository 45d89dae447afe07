"""Awaitable transfers of bytes and descriptors over a non-blocking SOCK_SEQPACKET socket."""

import socket
from collections.abc import Sequence

from hitless.rpc import channel as messages
from hitless.rpc.tasks import wait_for_descriptor

_CHUNK_BYTES = 64 << 10
_MORE, _LAST = b"\0", b"\1"


async def send_message(
    connection: socket.socket, payload: bytes, descriptors: Sequence[int] = ()
) -> None:
    while True:
        try:
            socket.send_fds(connection, [payload], descriptors)
            return
        except BlockingIOError:
            await wait_for_descriptor(connection.fileno(), writable=True)


async def receive_message(connection: socket.socket) -> tuple[bytes, list[int]]:
    while True:
        try:
            return messages.receive_message(connection)
        except BlockingIOError:
            await wait_for_descriptor(connection.fileno())


async def send_record(
    connection: socket.socket, payload: bytes, descriptors: Sequence[int] = ()
) -> None:
    """Send any number of bytes and descriptors, as a sequence of messages."""
    view, marker = memoryview(payload), _MORE
    while marker == _MORE:
        chunk, view = view[:_CHUNK_BYTES], view[_CHUNK_BYTES:]
        batch = descriptors[: messages.MAX_DESCRIPTORS]
        descriptors = descriptors[messages.MAX_DESCRIPTORS :]
        marker = _MORE if view or descriptors else _LAST
        await send_message(connection, marker + chunk, batch)


async def receive_record(connection: socket.socket) -> tuple[bytes, list[int]]:
    chunks: list[bytes] = []
    descriptors: list[int] = []
    try:
        while True:
            message, batch = await receive_message(connection)
            if not message:
                raise ConnectionError("the other process closed the handoff channel")
            chunks.append(message[1:])
            descriptors += batch
            if message.startswith(_LAST):
                return b"".join(chunks), descriptors
    except BaseException:
        messages.close_descriptors(descriptors)
        raise
