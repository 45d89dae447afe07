"""The first machine's calls to the others of a lab that spans several. See `evidence_server.py`."""

import asyncio
import contextlib
import functools
import time
import typing
import uuid
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

import msgspec
from msgspec.structs import replace

from hitless.node.certificates.issuance import issue_certificate, write_credential
from hitless.rpc.peer import Peer, RemoteError, connect_tls
from hitless.rpc.tls import TlsConfig, create_context
from hitless_lab.checker.clock_offset import shift_history
from hitless_lab.checker.history import History, PowerEvent, Process
from hitless_lab.description import LabDescription, LabError, LabNode
from hitless_lab.guest.program import read_guest_blocks
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.lifecycle import CREDENTIALS_FILE
from hitless_lab.probes.worker import CALL_TIMEOUT_S

P = ParamSpec("P")
T = TypeVar("T")
EVIDENCE_PORT = 7010
OBSERVER_ROLE = "observer"
VOLUME_PREFIX_SIZE = 32 << 10  # The part of each volume that the probes write.
UNREACHABLE_TIMEOUT_S = 120
SNAPSHOT_INTERVAL_S = 0.5
_REQUEST_TIMEOUT_S = 15  # Above the long poll for guest changes.


class Snapshot(msgspec.Struct):
    session: str  # Changes when the machine restarts.
    time: float
    processes: list[Process]  # Empty if the caller already has this `revision`.
    revision: str


def issue_observer_certificate(description: LabDescription) -> TlsConfig:
    authority = load_credentials(Path(description.directory, CREDENTIALS_FILE)).authority
    node = description.client
    credential = issue_certificate(authority, node.name, OBSERVER_ROLE)
    return write_credential(node.config_directory, "observer", credential, authority.certificate)


def find_volume_path(description: LabDescription, volume_id: str) -> Path | None:
    """Return None unless a storage node of this machine has the volume."""
    name = str(uuid.UUID(volume_id))
    paths = (node.volume_directory / name for node in description.get_local_nodes("storage"))
    return next(filter(Path.exists, paths), None)


def read_volume_prefix(description: LabDescription, volume_id: str) -> bytes | None:
    """Read the volume's file on this machine directly, past the NBD server and the hypervisor."""
    path = find_volume_path(description, volume_id)
    return read_guest_blocks(path, VOLUME_PREFIX_SIZE) if path else None


class RemoteMachine:
    """Methods raise OSError once the machine has been unreachable for `UNREACHABLE_TIMEOUT_S`."""

    def __init__(self, client_node: LabNode, tls: TlsConfig) -> None:
        self.name = f"machine-{client_node.machine}"
        self._node = client_node
        self._context = create_context(tls, server_side=False)
        self._peer: Peer | None = None
        self._connect_lock = asyncio.Lock()
        self._snapshots: dict[str, Snapshot] = {}  # The last one of each session, in order.

    async def connect(self) -> None:
        try:
            await self._call("begin_observation", "", UNREACHABLE_TIMEOUT_S)
        except OSError as error:
            raise LabError(
                f"{self.name} serves no evidence; is `lab up` done on it? {error}"
            ) from None

    async def follow_processes(self) -> None:
        """Keep the process history here, because the machine's own ends with its power."""
        while True:
            with contextlib.suppress(OSError):  # `finish` reports a machine that does not return.
                await self._take_snapshot()
            await asyncio.sleep(SNAPSHOT_INTERVAL_S)

    async def wait_for_guest_changes(self) -> dict[str, list[str]]:
        reply = await self._call("wait_for_guest_changes")
        return msgspec.msgpack.decode(reply, type=dict[str, list[str]])

    async def read_volume(self, volume_id: str) -> bytes | None:
        reply = await self._call("read_volume", volume_id)
        return msgspec.msgpack.decode(reply, type=bytes | None)

    async def start_shard(self, index: int) -> None:
        await self._call("start_shard", str(index), UNREACHABLE_TIMEOUT_S)

    async def _measure_clock_offset(self) -> tuple[float, float]:
        """Return the shortest round trip, and what to add to the machine's times."""
        samples = []
        for _ in range(10):
            sent = time.time()
            remote_time = msgspec.msgpack.decode(await self._call("get_time"), type=float)
            round_trip_s = time.time() - sent
            samples.append((round_trip_s, sent + round_trip_s / 2 - remote_time))
        return min(samples)

    async def finish(self) -> History:
        """Return the machine's part of the history, on this machine's clock."""
        round_trip_s, offset_s = await self._measure_clock_offset()
        content = bytearray()
        while chunk := msgspec.msgpack.decode(
            await self._call("read_history", str(len(content)), CALL_TIMEOUT_S), type=bytes
        ):
            content += chunk
        part = msgspec.msgpack.decode(content, type=History)
        await self._take_snapshot()
        for lost in list(self._snapshots.values())[:-1]:
            part.processes += [replace(p, exited=p.exited or lost.time) for p in lost.processes]
            nodes = {process.node for process in lost.processes}
            part.power_events += [PowerEvent(node, "power_loss", lost.time) for node in nodes]
        await asyncio.to_thread(shift_history, part, offset_s)  # Others still measure offsets.
        part.watcher_delays_s = [delay_s + round_trip_s for delay_s in part.watcher_delays_s]
        return part

    def close(self) -> None:
        if self._peer is not None:
            self._peer.close()

    async def _take_snapshot(self) -> None:
        last = next(reversed(self._snapshots.values()), None)
        reply = await self._call("list_processes", last.revision if last else "")
        snapshot = msgspec.msgpack.decode(reply, type=Snapshot)
        if last and last.revision == snapshot.revision:
            snapshot.processes = last.processes
        self._snapshots[snapshot.session] = snapshot

    async def call_once(self, method: str, body: bytes, timeout_s: float) -> bytes:
        """Raises RemoteError for a refusal."""
        async with self._connect_lock:
            if self._peer is None or self._peer.closed.is_set():
                address = f"{self._node.addresses['management']}:{EVIDENCE_PORT}"
                self._peer = await connect_tls(address, self._node.name, self._context)
        return await self._peer.call(method, body, timeout_s=timeout_s)

    async def _call(
        self, method: str, argument: str = "", timeout_s: float = _REQUEST_TIMEOUT_S
    ) -> bytes:
        deadline = time.monotonic() + UNREACHABLE_TIMEOUT_S
        while True:
            try:
                return await self.call_once(method, argument.encode(), timeout_s)
            except RemoteError as error:
                raise OSError(f"{self.name}: {error}") from None
            except OSError:
                self.close()  # After a power loss, nothing else would close the connection.
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(0.5)


class RemoteShard:
    """A `Worker[ProbeShard]` on a probe machine. A failed call is not repeated."""

    def __init__(self, client_node: LabNode, tls: TlsConfig, index: int) -> None:
        self._machine = RemoteMachine(client_node, tls)
        self._index = index

    async def start(self) -> None:
        await self._machine.connect()
        await self._machine.start_shard(self._index)

    async def call(
        self,
        method: Callable[Concatenate[Any, P], Awaitable[T]],
        *arguments: P.args,
        **keywords: P.kwargs,
    ) -> T:
        if keywords:
            raise TypeError(f"{method.__name__} takes only positional arguments: {keywords}")
        name, body = f"{self._index}/{method.__name__}", msgspec.msgpack.encode(arguments)
        reply = await self._machine.call_once(name, body, CALL_TIMEOUT_S)
        return typing.cast(T, _get_reply_decoder(method).decode(reply))

    def close(self) -> None:
        self._machine.close()


@functools.cache
def _get_reply_decoder(method: Callable[..., object]) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(typing.get_type_hints(method)["return"])
