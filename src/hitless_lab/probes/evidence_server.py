"""Runs the observers of each machine but the first, for the `lab run` there.

It answers a fixed set of typed requests, over mutual TLS on the lab's management network.
"""

import asyncio
import contextlib
import socket
import subprocess
import sys
import time
import typing
import uuid
from pathlib import Path

import msgspec

from hitless.rpc.peer import Frame, Peer, RemoteError, serve
from hitless.rpc.tls import TlsConfig, create_context
from hitless_lab.checker.history import load_history
from hitless_lab.description import LabDescription, load_description
from hitless_lab.launcher.control import get_supervisor_pid
from hitless_lab.probes import remote
from hitless_lab.probes.observers import MachineObservers
from hitless_lab.probes.shard import ProbeShard
from hitless_lab.probes.watcher import ProcessWatcher
from hitless_lab.probes.worker import Worker

_HISTORY_CHUNK_BYTES = 4 << 20
_SHARD_METHODS: dict[str, typing.Any] = {
    method.__name__: method
    for method in (
        ProbeShard.add_guests,
        ProbeShard.wait_until_connected,
        ProbeShard.replace_settings,
        ProbeShard.check_memory,
        ProbeShard.set_dirty_rate,
        ProbeShard.retire_guest,
        ProbeShard.get_counters,
        ProbeShard.finish,
    )
}
_ARGUMENT_TYPES = {
    name: tuple.__class_getitem__(tuple(typing.get_type_hints(method).values())[:-1])
    for name, method in _SHARD_METHODS.items()
}


def start_evidence_server(description: LabDescription) -> None:
    """It runs outside the lab's PID namespace, as the watcher needs, and ends with the lab."""
    command = (sys.executable, "-P", "-m", __name__, description.directory)
    with open(description.client.log_directory / "evidence.log", "ab") as log:
        subprocess.Popen(
            [*description.client.command_prefix, *command],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )


class _EvidenceServer:
    def __init__(self, description: LabDescription, tls: TlsConfig) -> None:
        self.observers = MachineObservers(description)
        self._description, self._tls = description, tls
        self._session = uuid.uuid4().hex
        self._shards: dict[str, Worker[ProbeShard]] = {}  # By index.
        self._encoded_history: asyncio.Future[bytes] | None = None

    async def handle_frame(self, peer: Peer, frame: Frame) -> bytes:
        if peer.identity is None or peer.identity.role != remote.OBSERVER_ROLE:
            raise RemoteError(
                "refused", f"{peer.identity} does not have the role {remote.OBSERVER_ROLE}"
            )
        try:
            index, _, method = frame.method.rpartition("/")
            if index:
                return msgspec.msgpack.encode(await self._call_shard(index, method, frame.body))
            return msgspec.msgpack.encode(await self._answer_request(method, frame.body.decode()))
        except (OSError, ValueError) as error:
            raise RemoteError("failed", str(error)) from None

    async def _call_shard(self, index: str, method: str, body: bytes) -> object:
        if index not in self._shards or method not in _SHARD_METHODS:
            raise ValueError(f"shard {index!r} or its method {method!r} is unknown")
        arguments = msgspec.msgpack.decode(body, type=_ARGUMENT_TYPES[method])
        return await self._shards[index].call(_SHARD_METHODS[method], *arguments)

    async def _answer_request(self, method: str, argument: str) -> object:
        description, watcher = self._description, self.observers.watcher
        match method:
            case "get_time":
                return time.time()
            case "begin_observation":
                await watcher.call(ProcessWatcher.reset_delay)
                return None
            case "wait_for_guest_changes":
                return await watcher.call(ProcessWatcher.wait_for_guest_changes)
            case "read_volume":
                return remote.read_volume_prefix(description, argument)
            case "start_shard":
                name = f"guests-{int(argument)}"
                shard = await self.observers.start_worker(ProbeShard, description, name, self._tls)
                self._shards[argument] = shard
                return None
            case "read_history":
                if self._encoded_history is None:
                    self._encoded_history = asyncio.ensure_future(self._finish_history())
                offset = int(argument)
                return (await self._encoded_history)[offset : offset + _HISTORY_CHUNK_BYTES]
            case "list_processes":
                now, (count, exit_count) = (
                    time.time(),
                    await watcher.call(ProcessWatcher.count_processes),
                )
                revision = f"{self._session}/{count}/{exit_count}"
                is_known = revision == argument
                processes = [] if is_known else await watcher.call(ProcessWatcher.list_processes)
                return remote.Snapshot(self._session, now, processes, revision)
        raise ValueError(f"method {method!r} is unknown")

    async def _finish_history(self) -> bytes:
        await self.observers.finish()
        return msgspec.msgpack.encode(load_history(self._description.directory))


async def _serve_evidence(description: LabDescription) -> None:
    tls = remote.issue_observer_certificate(description)
    server, context = _EvidenceServer(description, tls), create_context(tls, server_side=True)
    await server.observers.start()
    address = (description.client.addresses["management"], remote.EVIDENCE_PORT)
    with socket.create_server(address) as port:
        with contextlib.closing(await serve(port, server.handle_frame, context)):
            while get_supervisor_pid(Path(description.directory)):
                await asyncio.sleep(remote.SNAPSHOT_INTERVAL_S)
        await server.observers.close()


if __name__ == "__main__":
    asyncio.run(_serve_evidence(load_description(sys.argv[1])))
