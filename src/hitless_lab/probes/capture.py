"""Passively captures the RPC connections between the agents and the conductors.

The descriptor tables say which process holds each end. At the end of the run each message is
decrypted with the node's key log, and decoded by the code that its receiver was running.
"""

import asyncio
import contextlib
import dataclasses
import os
import socket
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from hitless.linux.scheduling import iterate_throttled_chunks
from hitless.rpc.peer import Frame, FrameKind
from hitless_cloud.deployment.ports import CONDUCTOR_PORT
from hitless_cloud.linux import libc
from hitless_lab.checker.history import CapturedMessage, Process
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.probes.decoders import ReleaseDecoders, run_decoder
from hitless_lab.probes.segments import Endpoint, PacketSources, parse_segment
from hitless_lab.probes.tls import Stream, load_secrets

MAX_COMPLETE_HOST_COUNT = 32  # Up to this size, every host and network node is captured.
SAMPLED_HOST_COUNT = 3
POLL_INTERVAL_S = 0.05
MAX_OWNER_LOOKUPS = 5
DESCRIPTORS_PER_CHUNK = 200
# Six hosts exceed 256 MiB in the first half of an upgrade with default soaks.
MAX_CAPTURED_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 8


@dataclasses.dataclass
class _Side:
    node: LabNode
    endpoint: Endpoint
    sent: Stream = dataclasses.field(default_factory=Stream)
    component: str = ""
    release: int | str = 0


@dataclasses.dataclass
class _Connection:
    client: _Side
    server: _Side
    lookup_count: int = 0


def _read_endpoints(pid: int, descriptor: int) -> tuple[Endpoint, Endpoint] | None:
    """Return the local and remote ends of a process's connected IPv4 socket.

    /proc/net/tcp would take 40 ms, as it walks the hash table of the whole machine.
    """
    pidfd = os.pidfd_open(pid)
    try:
        with socket.socket(fileno=libc.pidfd_getfd(pidfd, descriptor)) as duplicate:
            if duplicate.family != socket.AF_INET:
                return None
            local, remote = duplicate.getsockname(), duplicate.getpeername()
            return (socket.inet_aton(local[0]), local[1]), (socket.inet_aton(remote[0]), remote[1])
    except OSError:  # Closed meanwhile, or not connected.
        return None
    finally:
        os.close(pidfd)


def _select_nodes(description: LabDescription) -> list[LabNode]:
    hosts, network_nodes = (
        description.get_local_nodes("host"),
        description.get_local_nodes("network"),
    )
    if len(description.get_nodes("host")) <= MAX_COMPLETE_HOST_COUNT:
        return hosts + network_nodes
    step = max((len(hosts) - 1) // (SAMPLED_HOST_COUNT - 1), 1)
    return hosts[::step][:SAMPLED_HOST_COUNT] + network_nodes[:1]


class MessageCapture:
    def __init__(
        self, description: LabDescription, services_by_node: Mapping[str, Sequence[Process]]
    ) -> None:
        """The caller keeps `services_by_node` up to date."""
        self._services_by_node = services_by_node
        self._nodes = _select_nodes(description)
        self._nodes_by_address = {
            socket.inet_aton(node.addresses["management"]): node
            for node in (*self._nodes, *description.get_nodes("control"))
        }
        self._sources = PacketSources("management")
        self._connections: dict[tuple[Endpoint, Endpoint], _Connection] = {}
        self._unresolved: list[_Connection] = []
        self._decoders = ReleaseDecoders(description)
        self._endpoints_by_link: dict[str, tuple[Endpoint, Endpoint] | None] = {}
        self._captured_size = 0

    def decode_messages(self) -> Iterator[CapturedMessage]:
        by_release: dict[int | str, list[tuple[Frame, CapturedMessage]]] = defaultdict(list)
        for connection in self._connections.values():
            for frame, message in self._decrypt_connection(connection):
                if frame.kind is FrameKind.ERROR:
                    code, text = msgspec.msgpack.decode(frame.body, type=tuple[str, str])
                    if code == "unreadable":
                        yield msgspec.structs.replace(message, error=text)
                elif frame.version and message.receiver_release:  # Version 0 never changes.
                    by_release[message.receiver_release].append((frame, message))
        for release, items in by_release.items():
            path, version = self._decoders.write_code(release)
            errors = decode_frames(path, version, [frame for frame, _ in items])
            for (_, message), error in zip(items, errors, strict=True):
                yield msgspec.structs.replace(message, error=error)

    async def keep_capturing(self) -> None:
        """Raises OverflowError if messages go unseen, which makes the run invalid."""
        while self._captured_size < MAX_CAPTURED_BYTES:
            for node in self._nodes:
                for packet, time in self._sources.read_packets(node):
                    self._add_packet(packet, time)
            for name, drop_count in self._sources.get_drop_counts().items():
                if drop_count:
                    raise OverflowError(f"the capture of {name} dropped {drop_count} packets")
            self._resolve_owners()
            await asyncio.sleep(POLL_INTERVAL_S)
        raise OverflowError(f"the capture stopped at its limit of {MAX_CAPTURED_BYTES} bytes")

    def _add_packet(self, packet: bytes, time: float) -> None:
        if (segment := parse_segment(packet, CONDUCTOR_PORT)) is None:
            return
        key = (segment.client, segment.server)
        if (connection := self._connections.get(key)) is None:
            if not all(address in self._nodes_by_address for address, _ in key):
                return
            client, server = (_Side(self._nodes_by_address[end[0]], end) for end in key)
            connection = _Connection(client, server)
            self._connections[key] = connection
            self._unresolved.append(connection)
        side = connection.client if segment.source == segment.client else connection.server
        side.sent.add_segment(time, segment.sequence, segment.payload)
        self._captured_size += len(segment.payload)

    def _resolve_owners(self) -> None:
        sides: dict[tuple[Endpoint, Endpoint] | None, _Side] = {}
        for connection in self._unresolved:
            connection.lookup_count += 1
            client, server = connection.client, connection.server
            for side, other in ((client, server), (server, client)):
                if not side.release:
                    sides[side.endpoint, other.endpoint] = side
        for name in {side.node.name for side in sides.values()}:
            for process in self._services_by_node.get(name, ()):
                if process.exited is None and process.component not in ("api", "scheduler"):
                    with contextlib.suppress(OSError):  # It has just exited.
                        self._resolve_process(process, sides)
        self._unresolved = [
            item
            for item in self._unresolved
            if not (item.client.release and item.server.release)
            and item.lookup_count < MAX_OWNER_LOOKUPS
        ]

    def _resolve_process(
        self, process: Process, sides: Mapping[tuple[Endpoint, Endpoint] | None, _Side]
    ) -> None:
        # This process is real-time, and a hypervisor of 200 guests has thousands of descriptors.
        entries = list(os.scandir(f"/proc/{process.pid}/fd"))
        chunks = iterate_throttled_chunks(0, len(entries), DESCRIPTORS_PER_CHUNK)
        for entry in (item for start, end in chunks for item in entries[start:end]):
            with contextlib.suppress(FileNotFoundError):
                if not (link := os.readlink(entry)).startswith("socket:"):
                    continue
                if not self._endpoints_by_link.get(link):
                    self._endpoints_by_link[link] = _read_endpoints(process.pid, int(entry.name))
                if side := sides.get(self._endpoints_by_link[link]):
                    self._decoders.save_code(process)
                    side.component, side.release = process.component, process.release

    def _decrypt_connection(
        self, connection: _Connection
    ) -> Iterator[tuple[Frame, CapturedMessage]]:
        client, server = connection.client, connection.server
        if not (client.release and (server.release or server.node.machine != client.node.machine)):
            return
        for side, other, label in ((client, server, "CLIENT"), (server, client, "SERVER")):
            secrets = load_secrets(client.node.key_log, f"{label}_TRAFFIC_SECRET_0")
            for time, content in side.sent.decrypt_frames(secrets):
                frame = msgspec.msgpack.decode(content, type=Frame)
                # A refusal is evidence about the request, which went the other way.
                sender, receiver = (other, side) if frame.kind is FrameKind.ERROR else (side, other)
                message = CapturedMessage(
                    time,
                    frame.method,
                    frame.version,
                    f"{sender.node.name}/{sender.component}",
                    sender.release,
                    f"{receiver.node.name}/{receiver.component}",
                    receiver.release,
                )
                yield frame, message


def decode_frames(code_path: Path, version: int, frames: Sequence[Frame]) -> list[str]:
    """Return each frame's error from the decoder in the archive `code_path`, or ""."""
    entries = [(f.method, f.kind is FrameKind.REPLY, f.version, f.body) for f in frames]
    output = run_decoder("strict_decoder.py", code_path, version, msgspec.msgpack.encode(entries))
    return msgspec.msgpack.decode(output, type=list[str])
