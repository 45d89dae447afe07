"""A process that carries one stream of pages, so that the copy shares no GIL with the volumes.

It has no state that a recovery needs: its death aborts the migration, and the kernel kills it when
the hypervisor dies. The hypervisor calls the methods of its `PageEndpoint`, one at a time.
"""

import contextlib
import os
import signal
import socket
import sys
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection
from typing import Any, Concatenate, ParamSpec, TypeVar

from hitless.rpc.tls import Identity, TlsConfig, load_context
from hitless_cloud.compat.codec import Codec
from hitless_cloud.linux import libc
from hitless_cloud.linux.children import start_background_process
from hitless_cloud.services.hypervisor.migration.memory import pages
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    MESSAGE_KINDS,
    PAGES_PROTOCOL,
    Hello,
    Refused,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import STALL_TIMEOUT_S, Stream

P = ParamSpec("P")
T = TypeVar("T")

_PR_SET_PDEATHSIG = 1
_RESULT, _ERROR, _PROGRESS = range(3)


class PageEndpoint:
    """The part that runs in the copy process."""

    def __init__(self, channel: Connection, stream: Stream) -> None:
        self._channel = channel
        self._stream = stream

    def connect(self, tls: TlsConfig, address: str, node: str, version: int, hello: Hello) -> None:
        context = load_context(tls, server_side=False)
        context.set_alpn_protocols([PAGES_PROTOCOL])
        self._stream.version = version
        self._stream.connect(address, node, context)
        self._stream.call(hello)

    def send_share(self, share: pages.Share) -> None:
        pages.send_share(self._stream, share, lambda size: self._channel.send((_PROGRESS, size)))

    def accept(self, tls: TlsConfig) -> tuple[Identity, Hello]:
        identity = self._stream.accept(load_context(tls, server_side=True))
        return identity, self._stream.receive_hello()

    def receive_rounds(self, parent_memory: int) -> object:
        """`parent_memory` is the number of the RAM's descriptor in the hypervisor."""
        memory = libc.pidfd_getfd(os.pidfd_open(os.getppid()), parent_memory)
        self._stream.disable_timeout()
        return pages.receive_rounds(self._stream, memory, lambda: "incoming")

    def refuse(self, detail: str) -> None:
        self._stream.send(Refused(detail))


class CopyProcess:
    """Takes over the socket of `stream`, and is killed when `stream` is cancelled or closed."""

    def __init__(self, stream: Stream, codec: Codec, descriptors: Sequence[int] = ()) -> None:
        """Call in the event loop. The process inherits `descriptors` under the same numbers."""
        parent_end, child_end = socket.socketpair()
        self._channel = Connection(parent_end.detach())
        with child_end:
            inherited = (child_end.fileno(), stream.get_descriptor())
            command = [sys.executable, "-P", "-c", f"import {__name__} as module; module.main()"]
            command += map(str, (os.getpid(), *inherited))
            process = start_background_process(command, pass_fds=(*inherited, *descriptors))
        stream.on_end.append(process.kill)
        self.kill = process.kill
        formats_by_version = {
            version: {kind: formats[kind] for kind in MESSAGE_KINDS if kind in formats}
            for version, formats in codec.formats_by_version.items()
        }
        self._channel.send(Codec(formats_by_version))
        self.report_progress: Callable[[int], None] = lambda _: None
        self.timeout_s: float | None = 2 * STALL_TIMEOUT_S  # Between two of its messages.

    def call(
        self, method: Callable[Concatenate[PageEndpoint, P], T], *args: P.args, **kwargs: P.kwargs
    ) -> T:
        """Return or raise what `method` does in the process. Call this in a stream's thread."""
        kind, value = self._exchange((method, args, kwargs))
        if kind == _ERROR:
            raise value
        result: T = value
        return result

    def _exchange(self, request: object) -> tuple[int, Any]:
        with contextlib.suppress(EOFError, ConnectionError):
            self._channel.send(request)
            while self._channel.poll(self.timeout_s):
                kind, value = self._channel.recv()
                if kind != _PROGRESS:
                    return kind, value
                self.report_progress(value)
            self.kill()
            raise TimeoutError(f"the copy process was silent for {self.timeout_s} s")
        raise ConnectionError("the copy process exited")


def main() -> None:
    parent_pid, channel_descriptor, connection = map(int, sys.argv[1:])
    libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        return
    channel = Connection(channel_descriptor)
    with contextlib.suppress(EOFError, ConnectionError):
        endpoint = PageEndpoint(channel, Stream(socket.socket(fileno=connection), channel.recv()))
        while True:
            method, arguments, keywords = channel.recv()
            try:
                reply = _RESULT, method(endpoint, *arguments, **keywords)
            except (OSError, ValueError) as error:
                reply = _ERROR, error
            channel.send(reply)
