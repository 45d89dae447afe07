"""The code that runs in a copy process, and in the fork server that starts those processes.

A copy process has no state that a recovery needs: its death aborts the migration, and the kernel
kills it when the hypervisor dies. The hypervisor calls the methods of its `PageEndpoint`, one at a
time. It imports this module only for their names, so only `main` loads `frames` and its library.
"""

import contextlib
import gc
import importlib
import os
import signal
import socket
import sys
import traceback
from multiprocessing.connection import Connection
from typing import NoReturn

from hitless.rpc.tls import Identity, TlsConfig, load_context
from hitless_cloud.linux import libc
from hitless_cloud.services.hypervisor.migration.memory import pages
from hitless_cloud.services.hypervisor.migration.memory.ranges import PageSet
from hitless_cloud.services.hypervisor.migration.memory.sender import (
    Pacer,
    PageEncoder,
    PageSender,
    RoundOptions,
)
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    PAGES_PROTOCOL,
    FramesHello,
    Hello,
    Refused,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import STALL_TIMEOUT_S, Stream

RESULT, ERROR, PROGRESS = range(3)
_PR_SET_PDEATHSIG = 1


class PageEndpoint:
    """Each `memory` and `link_event` is the number of a descriptor in the hypervisor."""

    def __init__(self, channel: Connection, connection: socket.socket, hypervisor: int) -> None:
        """`hypervisor` is a pidfd."""
        self._channel = channel
        self._connection = connection
        self._hypervisor = hypervisor
        self._stream = Stream(connection, channel.recv())
        self._sender: PageSender
        self._keys: tuple[bytes, bytes]  # For `send_bytes`.

    def connect(self, tls: TlsConfig, address: str, node: str, version: int, hello: Hello) -> None:
        context = load_context(tls, server_side=False)
        context.set_alpn_protocols([PAGES_PROTOCOL])
        self._stream.version = version
        self._stream.connect(address, node, context)
        self._stream.call(hello)

    def prepare_sender(
        self, hello: Hello | FramesHello, memory: int, link_event: int, index: int, count: int
    ) -> None:
        """Become stream `index` of `count`, whose destination has accepted `hello`."""
        from hitless_cloud.services.hypervisor.migration.memory import frames

        pacer = Pacer(self.copy_descriptor(link_event), self._report_progress)
        encoder: PageEncoder
        if isinstance(hello, FramesHello):
            keys = (hello.source_key, hello.destination_key)
            channel = frames.RecordChannel(self._connection, *keys, STALL_TIMEOUT_S)
            encoder = frames.FrameEncoder(channel, pacer)
        else:
            encoder = pages.MessageEncoder(self._stream, pacer)
        self._sender = PageSender(self.copy_descriptor(memory), encoder, pacer, index, count)

    def send_round(self, page_set: PageSet, options: RoundOptions) -> None:
        self._sender.send_round(page_set, options)

    def prepare_byte_sender(self, hello: FramesHello) -> None:
        self._keys = (hello.source_key, hello.destination_key)

    def send_bytes(self, source: int) -> None:
        """Send what the hypervisor's blocking socket `source` receives, until its end."""
        from hitless_cloud.services.hypervisor.migration.memory import frames

        channel = frames.RecordChannel(self._connection, *self._keys, STALL_TIMEOUT_S)
        with socket.socket(fileno=self.copy_descriptor(source)) as connection:
            frames.send_bytes(channel, connection, self._report_progress)

    def receive_bytes(self, hello: FramesHello, output: int) -> object:
        """Pass the stream to the hypervisor's socket `output`."""
        from hitless_cloud.services.hypervisor.migration.memory import frames

        keys = (hello.destination_key, hello.source_key)
        with socket.socket(fileno=self.copy_descriptor(output)) as connection:
            connection.setblocking(True)
            frames.receive_bytes(frames.RecordChannel(self._connection, *keys, 0), connection)

    def accept(self, tls: TlsConfig) -> tuple[Identity, Hello | FramesHello]:
        identity = self._stream.accept(load_context(tls, server_side=True))
        return identity, self._stream.receive_hello()

    def receive_pages(self, hello: Hello | FramesHello, memory: int) -> object:
        """Write pages to the RAM, and return the first request of another kind."""
        from hitless_cloud.services.hypervisor.migration.memory import frames

        memory = self.copy_descriptor(memory)
        if isinstance(hello, FramesHello):
            keys = (hello.destination_key, hello.source_key)
            frames.receive_frames(frames.RecordChannel(self._connection, *keys, 0), memory)
        self._stream.disable_timeout()
        return pages.receive_rounds(self._stream, memory, lambda: "incoming")

    def refuse(self, detail: str) -> None:
        self._stream.send(Refused(detail))

    def copy_descriptor(self, descriptor: int) -> int:
        return libc.pidfd_getfd(self._hypervisor, descriptor)

    def _report_progress(self, size: int) -> None:
        self._channel.send((PROGRESS, size))


def main() -> None:
    """Fork for each channel and connection that arrive on standard input, and exit at EOF."""
    hypervisor_pid, server_pid = int(sys.argv[1]), os.getpid()
    _exit_with_parent(hypervisor_pid)
    hypervisor, requests = os.pidfd_open(hypervisor_pid), socket.socket(fileno=0)
    importlib.import_module(f"{__package__}.frames")
    signal.signal(signal.SIGCHLD, _reap_children)
    gc.freeze()  # A collection would copy the pages that a child shares with this process.
    while descriptors := socket.recv_fds(requests, 1, 2)[1]:
        if os.fork() == 0:
            requests.close()
            _run_child(server_pid, hypervisor, *descriptors)
        for descriptor in descriptors:
            os.close(descriptor)


def _reap_children(*_: object) -> None:
    """Unlike SIG_IGN, this adds their CPU time to this process's statistics."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _exit_with_parent(parent_pid: int) -> None:
    libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def _run_child(server_pid: int, hypervisor: int, channel: int, connection: int) -> NoReturn:
    try:
        _exit_with_parent(server_pid)
        gc.disable()  # A full collection of the delta cache would lengthen a pause.
        with contextlib.suppress(EOFError, ConnectionError):
            channel_socket = socket.socket(fileno=channel)
            socket.send_fds(channel_socket, [b"\0"], [os.pidfd_open(os.getpid())])
            _serve_calls(Connection(channel_socket.detach()), connection, hypervisor)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _serve_calls(channel: Connection, connection: int, hypervisor: int) -> NoReturn:
    endpoint = PageEndpoint(channel, socket.socket(fileno=connection), hypervisor)
    while True:
        method, arguments, keywords = channel.recv()
        try:
            reply = RESULT, method(endpoint, *arguments, **keywords)
        except (OSError, ValueError) as error:
            reply = ERROR, error
        channel.send(reply)
