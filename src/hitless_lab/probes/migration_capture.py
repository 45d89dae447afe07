"""Passively captures the migration streams of the first host whose hypervisor changes its release.

Streams carry whole guests, so this is a sample: it ends after SAMPLE_BYTES.
"""

import asyncio
import contextlib
import dataclasses
import socket
from collections.abc import Iterator, Mapping, Sequence

import msgspec

from hitless_cloud.deployment.ports import MIGRATION_PORT
from hitless_lab.checker.history import CapturedMessage, Process
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.probes.decoders import ReleaseDecoders
from hitless_lab.probes.segments import Endpoint, PacketSources, parse_segment
from hitless_lab.probes.tls import Stream, load_secrets

SAMPLE_BYTES = 256 << 20
POLL_INTERVAL_S = 0.1


@dataclasses.dataclass
class _Direction:
    sender: Process
    receiver: Process
    client: LabNode
    stream: Stream = dataclasses.field(default_factory=Stream)


class MigrationCapture:
    def __init__(
        self, description: LabDescription, services_by_node: Mapping[str, Sequence[Process]]
    ) -> None:
        self._services_by_node = services_by_node
        self._hosts = {
            socket.inet_aton(node.addresses["migration"]): node
            for node in description.get_local_nodes("host")
        }
        self._decoders = ReleaseDecoders(description)
        self._directions: dict[tuple[Endpoint, Endpoint], _Direction] = {}

    async def capture_sample(self) -> None:
        host, size = await self._wait_for_changed_host(), 0
        with contextlib.closing(PacketSources("migration")) as sources:
            while size < SAMPLE_BYTES:
                for packet, time in sources.read_packets(host):
                    with contextlib.suppress(OSError):  # A hypervisor has just exited.
                        self._add_packet(packet, time)
                    if (size := size + len(packet)) >= SAMPLE_BYTES:
                        break
                await asyncio.sleep(POLL_INTERVAL_S)

    def decode_messages(self) -> Iterator[CapturedMessage]:
        for item in self._directions.values():
            sender, receiver = item.sender, item.receiver
            label = "CLIENT" if sender.node == item.client.name else "SERVER"
            secrets = load_secrets(item.client.key_log, f"{label}_TRAFFIC_SECRET_0")
            if not (records := list(item.stream.decrypt_records(secrets))):
                continue
            content = b"".join(plaintext for _, plaintext in records)
            output = self._decoders.run_script("stream_decoder.py", receiver.release, content)
            for kind, version, error in msgspec.msgpack.decode(output):
                yield CapturedMessage(
                    records[0][0],
                    kind,
                    version,
                    f"{sender.node}/hypervisor",
                    sender.release,
                    f"{receiver.node}/hypervisor",
                    receiver.release,
                    error=error,
                )

    async def _wait_for_changed_host(self) -> LabNode:
        first_releases: dict[str, int | str] = {}
        while True:
            for host in self._hosts.values():
                process = self._find_hypervisor(host)
                if process and process.release != first_releases.setdefault(
                    host.name, process.release
                ):
                    return host
            await asyncio.sleep(POLL_INTERVAL_S)

    def _find_hypervisor(self, host: LabNode) -> Process | None:
        """The oldest, since an idle successor does not serve."""
        services = self._services_by_node.get(host.name, ())
        return next((p for p in services if p.component == "hypervisor" and p.exited is None), None)

    def _add_packet(self, packet: bytes, time: float) -> None:
        if (segment := parse_segment(packet, MIGRATION_PORT)) is None:
            return
        key = (segment.source, segment.destination)
        if key not in self._directions:
            if not all(address in self._hosts for address, _ in key):
                return
            sender, receiver = (self._find_hypervisor(self._hosts[address]) for address, _ in key)
            if sender is None or receiver is None:
                return
            self._decoders.save_code(receiver)
            self._directions[key] = _Direction(sender, receiver, self._hosts[segment.client[0]])
        self._directions[key].stream.add_segment(time, segment.sequence, segment.payload)
