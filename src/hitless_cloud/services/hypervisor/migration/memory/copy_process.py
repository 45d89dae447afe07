"""Starts and calls the processes that each carry one stream of pages.

They share no GIL with each other or with the volumes. `endpoint` holds their code.
"""

import asyncio
import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys
import weakref
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any, Concatenate, ParamSpec, TypeVar

from hitless_cloud.compat.codec import Codec
from hitless_cloud.linux.children import start_background_process
from hitless_cloud.services.hypervisor.migration.memory import endpoint
from hitless_cloud.services.hypervisor.migration.memory.endpoint import PageEndpoint
from hitless_cloud.services.hypervisor.migration.protocol.messages import MESSAGE_KINDS
from hitless_cloud.services.hypervisor.migration.protocol.stream import STALL_TIMEOUT_S, Stream

P = ParamSpec("P")
T = TypeVar("T")

SERVER_LINGER_S = 30.0  # Covers the gaps between the migrations of a drain.
_SILENCE_TIMEOUT_S = 2 * STALL_TIMEOUT_S


class CopyProcess:
    """Call `kill` in the event loop, and the other methods in one thread at a time."""

    def __init__(self, channel: socket.socket) -> None:
        self.report_progress: Callable[[int], None] = lambda _: None
        self.timeout_s: float | None = _SILENCE_TIMEOUT_S  # Between two of its messages.
        self._socket = channel
        weakref.finalize(self, channel.close)
        send_timeout = struct.pack("ll", int(_SILENCE_TIMEOUT_S), 0)
        channel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, send_timeout)
        self._channel = Connection(os.dup(channel.fileno()))
        self._pidfd: int | None = None

    def send_codec(self, codec: Codec) -> None:
        formats_by_version = {
            version: {kind: formats[kind] for kind in MESSAGE_KINDS if kind in formats}
            for version, formats in codec.formats_by_version.items()
        }
        self._channel.send(Codec(formats_by_version))

    def kill(self) -> None:
        """End a call at once. A process whose pidfd has not arrived has had no call, and exits."""
        self._socket.shutdown(socket.SHUT_RDWR)
        if self._pidfd is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, signal.SIGKILL)

    def call(
        self, method: Callable[Concatenate[PageEndpoint, P], T], *args: P.args, **kwargs: P.kwargs
    ) -> T:
        """Return or raise what `method` does in the process."""
        self.start_call(method, *args, **kwargs)
        result: T = self.finish_call()
        return result

    def start_call(
        self, method: Callable[Concatenate[PageEndpoint, P], T], *args: P.args, **kwargs: P.kwargs
    ) -> None:
        with contextlib.suppress(ConnectionError):  # `finish_call` reports the exit.
            if self._pidfd is None:
                self._wait_for_message()
                for pidfd in socket.recv_fds(self._socket, 1, 1)[1]:  # None after an exit.
                    os.set_inheritable(pidfd, False)
                    weakref.finalize(self, os.close, pidfd)
                    self._pidfd = pidfd
            self._channel.send((method, args, kwargs))

    def finish_call(self) -> Any:
        while True:
            self._wait_for_message()
            try:
                kind, value = self._channel.recv()
            except (EOFError, OSError):
                raise ConnectionError("the copy process exited") from None
            if kind == endpoint.ERROR:
                raise value
            if kind == endpoint.RESULT:
                return value
            self.report_progress(value)

    def _wait_for_message(self) -> None:
        if not self._channel.poll(self.timeout_s):
            self.kill()
            raise TimeoutError(f"the copy process was silent for {self.timeout_s} s")


class ForkServer:
    """Starts a copy process in a few milliseconds, where a new interpreter takes 200.

    Its process runs only until `SERVER_LINGER_S` after its last use. Call it in the event loop.
    """

    def __init__(self, codec: Codec, preloaded_module: str = endpoint.__name__) -> None:
        """`preloaded_module` has the functions that the processes will be asked to call."""
        self._preloaded_module = preloaded_module
        self._codec = codec
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._process_count = 0
        self._stop_timer: asyncio.TimerHandle | None = None

    def start(self) -> socket.socket:
        """Start the server unless it runs, without waiting for it. Return its request socket."""
        if self._server is None or self._server[0].poll() is not None:
            self.stop()
            requests, server_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
            requests.setblocking(False)
            program = f"import {self._preloaded_module}, {endpoint.__name__} as main; main.main()"
            with server_end:
                command = [sys.executable, "-P", "-c", program, str(os.getpid())]
                self._server = start_background_process(command, stdin=server_end), requests
        self._schedule_stop()
        return self._server[1]

    def stop(self) -> None:
        """End the server and each of its copy processes."""
        if self._server is not None:
            process, requests = self._server
            process.kill()
            requests.close()
            self._server = None

    def start_process(self, stream: Stream) -> CopyProcess:
        """The process shares the socket of `stream`, and is killed when that ends."""
        channel, process_end = socket.socketpair()
        process = CopyProcess(channel)
        with process_end:
            process.send_codec(self._codec)
            socket.send_fds(self.start(), [b"\0"], [process_end.fileno(), stream.get_descriptor()])
        self._process_count += 1
        stream.on_end += [process.kill, self._release_process]
        return process

    def _release_process(self) -> None:
        self._process_count -= 1
        self._schedule_stop()

    def _schedule_stop(self) -> None:
        if self._stop_timer is not None:
            self._stop_timer.cancel()
        loop = asyncio.get_running_loop()
        self._stop_timer = loop.call_later(SERVER_LINGER_S, self._stop_if_idle)

    def _stop_if_idle(self) -> None:
        if not self._process_count:
            self.stop()
