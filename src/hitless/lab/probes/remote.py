"""Evidence from the other machines of a lab that spans several.

The first machine runs the load and the checks. Each of the others watches its own nodes, and
answers the read-only requests below over mutual TLS on the lab's management network.
"""

import asyncio
import contextlib
import socket
import time
import uuid
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hitless.lab.checker.history import History, load_history
from hitless.lab.description import LabDescription, LabError, LabNode
from hitless.lab.guest.program import read_guest_blocks
from hitless.lab.launcher.credentials import load_credentials
from hitless.lab.launcher.lifecycle import CREDENTIALS_FILE
from hitless.lab.probes.watcher import ProcessWatcher
from hitless.lab.probes.worker import Worker
from hitless.node.certificates import issue_certificate, write_credential
from hitless.rpc.peer import Frame, Peer, RemoteError, connect_tls, serve
from hitless.rpc.tasks import wait_for_event
from hitless.rpc.tls import TlsConfig, create_context

EVIDENCE_PORT = 7010
OBSERVER_ROLE = "observer"
VOLUME_PREFIX_SIZE = 32 << 10  # The part of each volume that the probes write.
UNREACHABLE_TIMEOUT_S = 120
_CALL_TIMEOUT_S = 15  # Above the long poll for guest changes.
_IDLE_MARGIN_S = 3600  # Beyond the scenario's deadline, for the start and the final checks.


def issue_observer_certificate(description: LabDescription) -> TlsConfig:
    authority = load_credentials(Path(description.directory, CREDENTIALS_FILE)).authority
    node = description.client
    credential = issue_certificate(authority, node.name, OBSERVER_ROLE)
    return write_credential(node.config_directory, "observer", credential, authority.certificate)


def read_volume_prefix(storage: LabNode, volume_id: str) -> bytes:
    """Read the volume's file directly, past the NBD server and the hypervisor."""
    path = storage.volume_directory / str(uuid.UUID(volume_id))
    return read_guest_blocks(path, VOLUME_PREFIX_SIZE)


async def serve_evidence(description: LabDescription) -> None:
    """Serve until the first machine releases this one. Call it in the client's namespace."""
    released = asyncio.Event()
    watcher: Worker[ProcessWatcher] = await Worker.start([], ProcessWatcher, description.directory)

    async def answer_request(method: str, argument: str) -> object:
        match method:
            case "get_time":
                return time.time()
            case "wait_for_guest_changes":
                return await watcher.call(ProcessWatcher.wait_for_guest_changes)
            case "read_volume":
                return read_volume_prefix(description.get_nodes("storage")[0], argument)
            case "finish":
                await watcher.call(ProcessWatcher.finish)
                return load_history(description.directory)
            case "release":
                asyncio.get_running_loop().call_later(1, released.set)  # After the reply.
            case _:
                raise ValueError(f"method {method!r} is unknown")
        return None

    async def handle_frame(peer: Peer, frame: Frame) -> bytes:
        if peer.identity is None or peer.identity.role != OBSERVER_ROLE:
            raise RemoteError("refused", f"{peer.identity} does not have the role {OBSERVER_ROLE}")
        try:
            return msgspec.msgpack.encode(await answer_request(frame.method, frame.body.decode()))
        except (OSError, ValueError) as error:
            raise RemoteError("failed", str(error)) from None

    context = create_context(issue_observer_certificate(description), server_side=True)
    with socket.create_server((description.client.addresses["management"], EVIDENCE_PORT)) as port:
        with contextlib.closing(await serve(port, handle_frame, context)):
            await wait_for_event(released, description.scenario.deadline_s + _IDLE_MARGIN_S)
        await watcher.close()


class RemoteMachine:
    """Methods raise OSError once the machine has been unreachable for `UNREACHABLE_TIMEOUT_S`."""

    def __init__(self, client_node: LabNode, tls: TlsConfig) -> None:
        self.name = f"machine-{client_node.machine}"
        self._node = client_node
        self._context = create_context(tls, server_side=False)
        self._peer: Peer | None = None
        self._connect_lock = asyncio.Lock()

    async def connect(self) -> None:
        try:
            await self._call("get_time")
        except OSError as error:
            raise LabError(f"{self.name} serves no evidence; is `lab run` on it? {error}") from None

    async def wait_for_guest_changes(self) -> dict[str, list[str]]:
        reply = await self._call("wait_for_guest_changes")
        return msgspec.msgpack.decode(reply, type=dict[str, list[str]])

    async def read_volume(self, volume_id: str) -> bytes:
        return msgspec.msgpack.decode(await self._call("read_volume", volume_id), type=bytes)

    async def finish(self) -> History:
        """Return the machine's part of the history, on this machine's clock."""
        samples = []
        for _ in range(5):
            sent = time.time()
            remote_time = msgspec.msgpack.decode(await self._call("get_time"), type=float)
            round_trip_s = time.time() - sent
            samples.append((round_trip_s, sent + round_trip_s / 2 - remote_time))
        round_trip_s, offset_s = min(samples)
        part = msgspec.msgpack.decode(await self._call("finish"), type=History)
        for process in part.processes:
            process.started += offset_s
            process.exited = process.exited and process.exited + offset_s
        part.power_events = [replace(e, time=e.time + offset_s) for e in part.power_events]
        part.messages = [replace(m, time=m.time + offset_s) for m in part.messages]
        part.watcher_delays_s = [delay_s + round_trip_s for delay_s in part.watcher_delays_s]
        return part

    async def release(self) -> None:
        """Let the machine stop its part of the lab."""
        if self._peer is not None:
            with contextlib.suppress(OSError):
                await self._peer.call("release", b"", timeout_s=5)
            self._peer.close()

    async def _call(self, method: str, argument: str = "") -> bytes:
        deadline = time.monotonic() + UNREACHABLE_TIMEOUT_S
        while True:
            try:
                async with self._connect_lock:
                    if self._peer is None or self._peer.closed.is_set():
                        address = f"{self._node.addresses['management']}:{EVIDENCE_PORT}"
                        self._peer = await connect_tls(address, self._node.name, self._context)
                timeout_s = UNREACHABLE_TIMEOUT_S if method == "finish" else _CALL_TIMEOUT_S
                return await self._peer.call(method, argument.encode(), timeout_s=timeout_s)
            except RemoteError as error:
                raise OSError(f"{self.name}: {error}") from None
            except OSError:
                if self._peer is not None:  # After a power loss, nothing else would close it.
                    self._peer.close()
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(0.5)
