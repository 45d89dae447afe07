"""Evidence from the other machines of a lab that spans several.

The first machine runs the load and the checks. Each of the others watches its own nodes, and
answers the read-only requests below over mutual TLS on the lab's management network.
"""

import asyncio
import contextlib
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hitless.node.certificates.issuance import issue_certificate, write_credential
from hitless.rpc.peer import Frame, Peer, RemoteError, connect_tls, serve
from hitless.rpc.tls import TlsConfig, create_context
from hitless_lab.checker.history import History, PowerEvent, Process, load_history
from hitless_lab.description import LabDescription, LabError, LabNode, load_description
from hitless_lab.guest.program import read_guest_blocks
from hitless_lab.launcher.control import get_supervisor_pid
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.lifecycle import CREDENTIALS_FILE
from hitless_lab.launcher.units import select_cpus
from hitless_lab.probes.watcher import ProcessWatcher
from hitless_lab.probes.worker import Worker

EVIDENCE_PORT = 7010
OBSERVER_ROLE = "observer"
VOLUME_PREFIX_SIZE = 32 << 10  # The part of each volume that the probes write.
UNREACHABLE_TIMEOUT_S = 120
_CALL_TIMEOUT_S = 15  # Above the long poll for guest changes.
_SNAPSHOT_INTERVAL_S = 0.5


class _Snapshot(msgspec.Struct):
    session: str  # Changes when the machine restarts.
    time: float
    processes: list[Process]  # Empty if the caller already has this `revision`.
    revision: str


def issue_observer_certificate(description: LabDescription) -> TlsConfig:
    authority = load_credentials(Path(description.directory, CREDENTIALS_FILE)).authority
    node = description.client
    credential = issue_certificate(authority, node.name, OBSERVER_ROLE)
    return write_credential(node.config_directory, "observer", credential, authority.certificate)


def read_volume_prefix(storage: LabNode, volume_id: str) -> bytes:
    """Read the volume's file directly, past the NBD server and the hypervisor."""
    path = storage.volume_directory / str(uuid.UUID(volume_id))
    return read_guest_blocks(path, VOLUME_PREFIX_SIZE)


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


async def _serve_evidence(description: LabDescription) -> None:
    session = uuid.uuid4().hex
    watcher: Worker[ProcessWatcher] = await Worker.start(
        [],
        select_cpus("host", len(description.get_local_nodes("host"))),
        ProcessWatcher,
        description.directory,
    )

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
            case "list_processes":
                now, processes = time.time(), await watcher.call(ProcessWatcher.list_processes)
                exit_count = sum(process.exited is not None for process in processes)
                revision = f"{session}/{len(processes)}/{exit_count}"
                return _Snapshot(session, now, [] if revision == argument else processes, revision)
        raise ValueError(f"method {method!r} is unknown")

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
            while get_supervisor_pid(Path(description.directory)):
                await asyncio.sleep(_SNAPSHOT_INTERVAL_S)
        await watcher.close()


class RemoteMachine:
    """Methods raise OSError once the machine has been unreachable for `UNREACHABLE_TIMEOUT_S`."""

    def __init__(self, client_node: LabNode, tls: TlsConfig) -> None:
        self.name = f"machine-{client_node.machine}"
        self._node = client_node
        self._context = create_context(tls, server_side=False)
        self._peer: Peer | None = None
        self._connect_lock = asyncio.Lock()
        self._snapshots: dict[str, _Snapshot] = {}  # The last one of each session, in order.

    async def connect(self) -> None:
        try:
            await self._call("get_time")
        except OSError as error:
            raise LabError(
                f"{self.name} serves no evidence; is `lab up` done on it? {error}"
            ) from None

    async def follow_processes(self) -> None:
        """Keep the process history here, because the machine's own ends with its power."""
        while True:
            with contextlib.suppress(OSError):  # `finish` reports a machine that does not return.
                await self._take_snapshot()
            await asyncio.sleep(_SNAPSHOT_INTERVAL_S)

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
        await self._take_snapshot()
        for lost in list(self._snapshots.values())[:-1]:
            part.processes += [replace(p, exited=p.exited or lost.time) for p in lost.processes]
            nodes = {process.node for process in lost.processes}
            part.power_events += [PowerEvent(node, "power_loss", lost.time) for node in nodes]
        for process in part.processes:
            process.started += offset_s
            process.exited = process.exited and process.exited + offset_s
        for listing in part.installed_rules:
            listing.listed_at += offset_s
        part.power_events = [replace(e, time=e.time + offset_s) for e in part.power_events]
        part.messages = [replace(m, time=m.time + offset_s) for m in part.messages]
        part.watcher_delays_s = [delay_s + round_trip_s for delay_s in part.watcher_delays_s]
        return part

    def close(self) -> None:
        if self._peer is not None:
            self._peer.close()

    async def _take_snapshot(self) -> None:
        last = next(reversed(self._snapshots.values()), None)
        reply = await self._call("list_processes", last.revision if last else "")
        snapshot = msgspec.msgpack.decode(reply, type=_Snapshot)
        if last and last.revision == snapshot.revision:
            snapshot.processes = last.processes
        self._snapshots[snapshot.session] = snapshot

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


if __name__ == "__main__":
    asyncio.run(_serve_evidence(load_description(sys.argv[1])))
