"""The node agent's end of the protocol in `holder.py`. It also restarts a holder that died."""

import asyncio
import contextlib
import functools
import logging
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec

from hitless.linux.files import write_file
from hitless.linux.processes import open_process, read_start_time
from hitless.node.supervision import holder
from hitless.node.supervision.descriptors import DescriptorStore
from hitless.protocol import supervision
from hitless.protocol.service import StoredEntry
from hitless.rpc.channel import Channel, close_descriptors
from hitless.rpc.tasks import TaskSet, wait_for_exit

SOCKET_NAME = "holder.sock"
RECORD_NAME = "holder.json"  # The holder's PID and start time.
_HANDOVER_TIMEOUT_S = 2.0
_MIN_START_INTERVAL_S = 1.0
# In place of a component, so that a holder of any version keeps it. Its keys are the components
# whose stores are complete, and each follows the entries of that store.
_COMPLETE_STORES = "/complete"
_log = logging.getLogger(__name__)


class HolderClient:
    """Owns the stores and the supervision socket. The first `attach` starts a holder."""

    listener: socket.socket  # From `open` on.

    def __init__(self, runtime_directory: str) -> None:
        self._directory = Path(runtime_directory)
        self._stores: dict[str, DescriptorStore] = {}
        self._mirrored_components: set[str] = set()
        self._attached: dict[Channel, holder.Attach] = {}
        self._channel: Channel | None = None
        self._is_holder_outdated = False
        self._tasks = TaskSet()
        self._supervision: asyncio.Task[None] | None = None

    def get_store(self, component: str) -> DescriptorStore:
        if component not in self._stores:
            store = self._stores[component] = DescriptorStore()
            store.on_change = functools.partial(self._mirror_change, component)
        return self._stores[component]

    async def open(self, has_other_copy: Callable[[], bool]) -> None:
        """Take the stores and the supervision socket from a running holder, or bind a new one.

        A holder that does not answer is killed only if `has_other_copy` of the descriptors.
        """
        handover: asyncio.Future[int] = asyncio.get_running_loop().create_future()

        def receive(payload: bytes, descriptors: list[int]) -> None:
            match msgspec.msgpack.decode(payload, type=holder.HolderMessage):
                case holder.Update(component, key) if component == _COMPLETE_STORES:
                    self._mirrored_components.add(key)
                    self.get_store(key).is_complete = True
                case holder.Update(component, key, bytes(metadata)):
                    self._mirrored_components.add(component)
                    self.get_store(component).update(key, StoredEntry(metadata, descriptors))
                    self.get_store(component).unconfirmed_keys.add(key)
                case holder.Handover(installation):
                    self._is_holder_outdated = installation != holder.INSTALLATION
                    handover.set_result(descriptors[0])

        with contextlib.suppress(FileNotFoundError, ConnectionRefusedError):
            channel = Channel(self._connect(), receive)
            outcomes = (handover, channel.closed)
            wait = functools.partial(asyncio.wait, outcomes, return_when="FIRST_COMPLETED")
            while not (await wait(timeout=_HANDOVER_TIMEOUT_S))[0]:
                _log.error("the descriptor holder did not answer in %g s", _HANDOVER_TIMEOUT_S)
                if has_other_copy():
                    self._kill_holder()
        if handover.done():
            self.listener, self._channel = socket.socket(fileno=handover.result()), channel
            self._supervision = self._tasks.spawn(self._supervise_holder())
        else:
            self.listener = self._listen(supervision.SOCKET_NAME)

    def attach(self, component: str, incarnation: str, channel: Channel) -> None:
        """Mirror the store of `component`, and let the holder read what is left in `channel`."""
        if self._is_holder_outdated:  # The service has a copy, or is about to receive one.
            self._is_holder_outdated = False
            self._kill_holder()
        self._mirrored_components.add(component)
        for previous, message in list(self._attached.items()):
            if message.incarnation == incarnation:
                self._detach(previous)
        self._attached[channel] = holder.Attach(component, incarnation)
        self._send(self._attached[channel], channel.fileno())
        channel.consumes_after_delivery = True
        channel.closed.add_done_callback(lambda _: self._detach(channel))
        self._supervision = self._supervision or self._tasks.spawn(self._supervise_holder())

    def mark_complete(self, component: str) -> None:
        """Call once each process of `component` has sent its entries."""
        self.get_store(component).is_complete = True
        if component in self._mirrored_components:
            self._send(holder.Update(_COMPLETE_STORES, component, b""))

    def _detach(self, channel: Channel) -> None:
        if (message := self._attached.pop(channel, None)) is not None:
            self._send(holder.Detach(message.incarnation))

    def _send(self, message: holder.HolderMessage, *descriptors: int) -> None:
        if self._channel is not None:
            self._channel.send(msgspec.msgpack.encode(message), descriptors)

    def _mirror_change(self, component: str, key: str, entry: StoredEntry | None) -> None:
        if self._channel is not None and component in self._mirrored_components:
            holder.send_update(self._channel, component, key, entry)

    async def _supervise_holder(self) -> None:
        while True:
            if self._channel is None or self._channel.closed.done():
                try:
                    self._start_holder()
                except OSError as error:
                    _log.error("cannot start the descriptor holder: %s", error)
                await asyncio.sleep(_MIN_START_INTERVAL_S)
            else:
                await self._channel.closed
                _log.warning("the descriptor holder exited")

    def _start_holder(self) -> None:
        with self._listen(SOCKET_NAME) as control:
            connection = self._connect()
            numbers = (control.fileno(), self.listener.fileno())
            child = subprocess.Popen(
                [sys.executable, "-P", "-m", holder.__name__, *map(str, numbers)],
                stdin=subprocess.DEVNULL,
                pass_fds=numbers,
                cwd="/",
                start_new_session=True,
            )
        self._tasks.spawn_isolated(wait_for_exit(child.pid)).add_done_callback(
            lambda _: child.poll()
        )
        self._channel = Channel(connection, lambda _, descriptors: close_descriptors(descriptors))
        self._attached = {key: item for key, item in self._attached.items() if key.fileno() >= 0}
        for channel, message in self._attached.items():
            self._send(message, channel.fileno())
        for component, store in self._stores.items():
            for key, entry in store.entries.items():
                self._mirror_change(component, key, entry)
            if store.is_complete:
                self.mark_complete(component)
        record = msgspec.json.encode((child.pid, read_start_time(child.pid)))
        write_file(self._directory / RECORD_NAME, record, sync=False)

    def _kill_holder(self) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            record = (self._directory / RECORD_NAME).read_bytes()
            pidfd = open_process(*msgspec.json.decode(record, type=tuple[int, int]))
            try:
                signal.pidfd_send_signal(pidfd, signal.SIGKILL)
            finally:
                os.close(pidfd)

    def _connect(self) -> socket.socket:
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
            connection.connect(str(self._directory / SOCKET_NAME))
            return connection.dup()

    def _listen(self, name: str) -> socket.socket:
        path = self._directory / name
        path.unlink(missing_ok=True)
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        listener.bind(str(path))
        path.chmod(0o600)
        listener.listen()
        return listener
