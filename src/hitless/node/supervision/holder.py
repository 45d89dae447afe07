"""The descriptor holder: a process with a third copy of the `handoff` components' stores.

    python -m hitless.node.supervision.holder CONTROL_DESCRIPTOR SUPERVISION_DESCRIPTOR

Both arguments are listening sockets. A node agent connects to the first:

    holder      Update for each entry, then Handover
    node agent  Attach, Detach and Update, as its connections and its stores change

While no node agent is connected, the holder reads the attached connections and accepts new ones on
the supervision socket, so its copy stays current. It sends no command. The next node agent may be
of another version, so the first two messages must stay compatible.
"""

import asyncio
import collections
import contextlib
import os
import socket
import sys
from typing import Literal

import msgspec

from hitless.node.supervision.descriptors import DescriptorStore
from hitless.protocol import supervision
from hitless.protocol.service import StoredEntry
from hitless.rpc.channel import Channel, close_descriptors

INSTALLATION = os.path.realpath(__file__)
_PATH_CHECK_INTERVAL_S = 0.1


class Update(msgspec.Struct, tag=True):
    component: str
    key: str
    metadata: bytes | None  # None drops the entry.


class Attach(msgspec.Struct, tag=True):
    """Carries the node agent's end of a service's connection."""

    component: str
    incarnation: str


class Detach(msgspec.Struct, tag=True):
    incarnation: str


class Handover(msgspec.Struct, tag=True):
    """Carries the supervision socket."""

    installation: str  # A node agent of another installation replaces the holder.
    protocol_version: Literal[1] = 1


HolderMessage = Update | Attach | Detach | Handover


def send_update(channel: Channel, component: str, key: str, entry: StoredEntry | None) -> None:
    metadata, descriptors = entry or (None, ())
    channel.send(msgspec.msgpack.encode(Update(component, key, metadata)), descriptors)


class _Holder:
    def __init__(self, control: socket.socket, listener: socket.socket) -> None:
        self._control = control
        self._listener = listener
        self._listener_inode = self._read_path_inode()
        self._stores = collections.defaultdict[str, DescriptorStore](DescriptorStore)
        self._components: dict[str, str] = {}  # By incarnation.
        self._attached: dict[str, socket.socket] = {}  # Likewise.
        self._services: dict[Channel, socket.socket] = {}

    async def run(self) -> None:
        self._control.setblocking(False)
        connection: socket.socket | None = self._control.accept()[0]  # It precedes the launch.
        while connection is not None:
            channel = Channel(connection, self._receive_from_agent)
            for component, store in self._stores.items():
                for key, entry in store.entries.items():
                    send_update(channel, component, key, entry)
            channel.send(msgspec.msgpack.encode(Handover(INSTALLATION)), [self._listener.fileno()])
            await channel.closed
            connection = await self._serve_until_next_agent()

    def _receive_from_agent(self, payload: bytes, descriptors: list[int]) -> None:
        match msgspec.msgpack.decode(payload, type=HolderMessage):
            case Update(component, key, metadata):
                entry = None if metadata is None else StoredEntry(metadata, descriptors)
                self._stores[component].update(key, entry)
            case Attach(component, incarnation):
                self._components[incarnation] = component
                self._attached[incarnation] = socket.socket(fileno=descriptors[0])
            case Detach(incarnation):
                del self._components[incarnation]
                self._attached.pop(incarnation).close()

    async def _serve_until_next_agent(self) -> socket.socket | None:
        """Return None if a node agent without a holder has replaced the supervision socket."""
        loop = asyncio.get_running_loop()
        while self._attached:
            incarnation, connection = self._attached.popitem()
            self._read_service(connection, incarnation)
            connection.shutdown(socket.SHUT_WR)  # The service must notice the node agent's exit.
        loop.add_reader(self._listener.fileno(), self._accept_service)
        next_agent = asyncio.create_task(loop.sock_accept(self._control))
        while not next_agent.done():
            await asyncio.wait([next_agent], timeout=_PATH_CHECK_INTERVAL_S)
            if self._listener_inode is None or self._read_path_inode() != self._listener_inode:
                return None
        loop.remove_reader(self._listener.fileno())
        for channel, connection in self._services.items():
            if not channel.closed.done():
                connection.shutdown(socket.SHUT_RDWR)  # It then connects to the node agent.
                channel.receive_pending()
        self._services.clear()
        return next_agent.result()[0]

    def _accept_service(self) -> None:
        for channel in self._services:  # Its earlier connection has the older messages.
            channel.receive_pending()
        self._read_service(self._listener.accept()[0], "")

    def _read_service(self, connection: socket.socket, incarnation: str) -> None:
        def receive(payload: bytes, descriptors: list[int]) -> None:
            nonlocal incarnation
            component = self._components.get(incarnation)
            match msgspec.msgpack.decode(payload, type=supervision.ServiceMessage):
                case supervision.Hello() as hello:
                    incarnation = hello.incarnation
                case supervision.Store(key, metadata) if component:
                    self._stores[component].update(key, StoredEntry(metadata, descriptors))
                    return
                case supervision.Drop(key) if component:
                    self._stores[component].update(key, None)
            close_descriptors(descriptors)

        self._services[Channel(connection, receive)] = connection

    def _read_path_inode(self) -> int | None:
        with contextlib.suppress(FileNotFoundError):
            return os.stat(self._listener.getsockname()).st_ino
        return None


if __name__ == "__main__":
    asyncio.run(_Holder(*(socket.socket(fileno=int(number)) for number in sys.argv[1:])).run())
