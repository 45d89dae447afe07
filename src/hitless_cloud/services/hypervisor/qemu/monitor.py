"""A QMP client whose connection outlives this process.

So it may start in the middle of a line, and receive replies to a predecessor's commands.
"""

import asyncio
import contextlib
import itertools
import os
import socket
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import msgspec

from hitless_cloud.services.hypervisor.poller import Poller

COMMAND_TIMEOUT_S = 10.0
_RECEIVE_BYTES = 64 << 10
_MAX_LINE_BYTES = 1 << 20

EventHandler = Callable[[str, dict[str, Any]], None]
CLOSED_EVENT = "CLOSED"  # Not from QEMU: it has exited.


class _Message(msgspec.Struct):
    id: int = 0
    result: Any = msgspec.field(default=None, name="return")
    error: dict[str, Any] | None = None
    event: str = ""
    data: dict[str, Any] = {}


class Monitor:
    def __init__(self, connection: socket.socket, poller: Poller) -> None:
        self.on_stop: Callable[[], object] = lambda: None
        self._connection = connection
        self._poller = poller
        self._received = b""
        self._command_ids = itertools.count(int.from_bytes(os.urandom(6)))
        self._replies: dict[int, asyncio.Future[_Message]] = {}
        self._handlers: list[EventHandler] = []
        poller.register(connection.fileno(), self._receive)

    def post(
        self, command: str, arguments: dict[str, Any] | None = None, descriptors: Sequence[int] = ()
    ) -> None:
        """Queue `command` and ignore its outcome. QEMU executes commands in order."""
        request = {"execute": command, "arguments": arguments or {}}
        with contextlib.suppress(OSError):
            socket.send_fds(self._connection, [msgspec.json.encode(request)], descriptors)

    async def execute(
        self, command: str, arguments: dict[str, Any] | None = None, descriptors: Sequence[int] = ()
    ) -> Any:
        """Return the result. Raises OSError if QEMU refuses, exits or does not answer."""
        command_id = next(self._command_ids)
        request = {"execute": command, "arguments": arguments or {}, "id": command_id}
        future = self._replies[command_id] = asyncio.get_running_loop().create_future()
        try:
            socket.send_fds(self._connection, [msgspec.json.encode(request)], descriptors)
            await asyncio.wait([future], timeout=COMMAND_TIMEOUT_S)
        finally:
            del self._replies[command_id]
        if not future.done():
            raise TimeoutError(f"QEMU did not answer {command} in {COMMAND_TIMEOUT_S:g} s")
        if error := future.result().error:
            raise OSError(f"QEMU failed to execute {command}: {error.get('desc')}")
        return future.result().result

    @contextlib.contextmanager
    def subscribe(self, handler: EventHandler) -> Iterator[None]:
        self._handlers.append(handler)
        try:
            yield
        finally:
            self._handlers.remove(handler)

    def _receive(self) -> None:
        try:
            content = self._connection.recv(_RECEIVE_BYTES)
        except BlockingIOError:
            return
        except OSError:
            content = b""
        if not content or len(self._received) > _MAX_LINE_BYTES:
            self._poller.unregister(self._connection.fileno())
            for command_id in self._replies:
                self._dispatch(_Message(command_id, error={"desc": "it exited"}))
            self._dispatch(_Message(event=CLOSED_EVENT))
            return
        *lines, self._received = (self._received + content).split(b"\n")
        for line in lines:
            with contextlib.suppress(msgspec.DecodeError, RecursionError):
                self._dispatch(msgspec.json.decode(line, type=_Message))

    def _dispatch(self, message: _Message) -> None:
        if message.event == "STOP":
            self.on_stop()
        if message.event:
            for handler in self._handlers:
                handler(message.event, message.data)
        elif (future := self._replies.get(message.id)) is not None and not future.done():
            future.set_result(message)
