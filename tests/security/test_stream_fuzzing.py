"""Damaged messages on the real sockets of each protocol."""

import asyncio
import contextlib
import os
import socket
import struct
from types import SimpleNamespace

import msgspec

from hitless.node.certificates import issuance as certificates
from hitless.protocol import supervision
from hitless.rpc import peer as rpc
from hitless.rpc.channel import MAX_MESSAGE_BYTES
from hitless.rpc.tls import create_context
from hitless_cloud.linux import fuse
from hitless_cloud.releases.v2.messages import CODEC
from hitless_cloud.services import nbd_protocol
from hitless_cloud.services.hypervisor import nbd, transfer
from hitless_cloud.services.hypervisor.migration.protocol import messages
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.volume import Volume
from tests.hypervisor.host import build_spec
from tests.node.conftest import node, stopped_node  # noqa: F401
from tests.support.fuzzing import generate_mutations
from tests.support.waiting import wait_until

UNUSED_STORE = SimpleNamespace(store=lambda *_: None, drop=lambda _: None)


def record_loop_errors():
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    return errors


async def test_rpc_frames(tmp_path):
    errors, bodies = record_loop_errors(), []

    async def handle_frame(_, frame):
        bodies.append(frame.body)
        return frame.body

    frames = [
        msgspec.msgpack.encode(rpc.Frame(kind, 1, "echo", 1, b"body")) for kind in rpc.FrameKind
    ]
    with socket.create_server(f"\0{tmp_path.name}-{os.getpid()}", family=socket.AF_UNIX) as server:
        listener = await rpc.serve(server, handle_frame, None)
        for content in generate_mutations([b"".join(len(f).to_bytes(4) + f for f in frames)], 500):
            reader, writer = await asyncio.open_unix_connection(server.getsockname())
            writer.write(content)
            writer.write_eof()
            with contextlib.suppress(ConnectionError):
                await reader.read()
            writer.close()
        await wait_until(lambda: not listener.peers)
        listener.close()
    assert errors == []
    assert 0 < len(bodies) < 500


async def test_supervision_messages(node):  # noqa: F811
    def count_descriptors():
        return len(os.listdir(f"/proc/{node.process.pid}/fd"))

    processes, descriptor_count = await node.wait_until_settled(), count_descriptors()
    samples = [supervision.Hello("unknown", True), supervision.Store("key", b"metadata")]
    for content in generate_mutations(list(map(msgspec.msgpack.encode, samples)), 300):
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
            connection.settimeout(10)
            connection.connect(f"{node.config.runtime_directory}/{supervision.SOCKET_NAME}")
            socket.send_fds(connection, [content or b"\0"], [0])
            assert connection.recv(1) == b""
    assert await node.wait_until_settled() == processes
    await wait_until(lambda: count_descriptors() <= descriptor_count, 5)


async def test_handoff_records_leak_no_descriptor():
    descriptor_count, outcomes = len(os.listdir("/proc/self/fd")), set()
    for content in generate_mutations([b"\0more|\0more|\1last"], 500):
        sender, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with sender, receiver:
            for message in filter(None, content[:MAX_MESSAGE_BYTES].split(b"|")):
                socket.send_fds(sender, [message], [0])
            sender.close()
            try:
                for descriptor in (await transfer.receive_record(receiver))[1]:
                    os.close(descriptor)
                outcomes.add("received")
            except ConnectionError:
                outcomes.add("refused")
    assert outcomes == {"received", "refused"}
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count


async def test_migration_frames(tmp_path):
    authority = certificates.create_authority()
    credential = certificates.issue_certificate(authority, "host", "host")
    tls = certificates.write_credential(tmp_path, "host", credential, authority.certificate)
    contexts = [create_context(tls, server_side=side) for side in (False, True)]
    state = messages.SocketState(3, "udp", True, ("10.0.0.1", 1), None, {"a": b"b"}, (1, 2), 0)
    samples = []
    for message in (messages.Pages([(0, 4096)]), messages.Checkpoint([state])):
        body, kind = CODEC.encode(message, 2), messages.STREAM_MESSAGES.index(type(message))
        samples.append(struct.pack("!BHI", kind, 2, len(body)) + body)

    async def exchange(content):
        source = Stream(socket.socket(), CODEC)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            connecting = source.run(lambda: source.connect(address, "host", contexts[0]))
            accepting = asyncio.to_thread(listener.accept)
            task = asyncio.create_task(connecting)
            destination = Stream((await accepting)[0], CODEC)
        with contextlib.closing(destination):
            await destination.run(lambda: destination.accept(contexts[1]))
            await task
            with contextlib.closing(source):
                source.send_bytes(content)
            with contextlib.suppress(ValueError, OSError):
                return type(destination.receive(max_size=1 << 20))

    results = {await exchange(content) for content in generate_mutations(samples, 300)}
    assert {None, messages.Pages, messages.Checkpoint} <= results


async def test_nbd_replies_complete_a_request_once_and_with_its_length():
    errors, poller, damaged_count = record_loop_errors(), Poller(), 0
    handshake = [b"NBDMAGICIHAVEOPT\0\3", struct.pack(">QH", 1 << 40, 0xD)]
    reply = struct.pack(">IIQ", 0x67446698, 0, 7) + b"data"
    scripts, replies = [], asyncio.Queue()

    async def serve_client(reader, writer):
        """Send the damaged script on the first connection, and the valid one on the next."""
        with contextlib.closing(writer), contextlib.suppress(OSError):
            for message in scripts.pop() if scripts else [*handshake, reply]:
                writer.write(message)
                if len(message) < len(handshake[1]):
                    return
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(reader.read(4096), 0.02)

    poller.start()
    async with await asyncio.start_server(serve_client, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        spec = msgspec.structs.replace(build_spec(0).volume, server_address=address)
        for content in generate_mutations([b"|".join([*handshake, reply])], 150):
            scripts.append(content.split(b"|"))
            client = nbd.NbdClient(
                "guest",
                spec,
                poller,
                UNUSED_STORE,
                lambda *r: replies.put_nowait((*r[:3], bytes(r[3]))),
            )
            client.submit(7, nbd_protocol.READ, 0, 4, b"")
            *header, data = await asyncio.wait_for(replies.get(), 30)
            assert (header, len(data)) == ([7, nbd_protocol.READ, 4], 4)
            damaged_count += data != b"data"  # NBD has no checksum.
            client.disconnect()
    poller.close()
    assert errors == [] and replies.empty() and damaged_count < 50


async def test_fuse_requests_stay_inside_the_volume(monkeypatch, tmp_path):
    """A guest chooses the opcode, offset and length; the kernel frames the request."""
    poller, transfers = Poller(), []
    kernel, server = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
    volume = Volume(build_spec(0), server.fileno(), poller, UNUSED_STORE, str(tmp_path))
    monkeypatch.setattr(volume.client, "submit", lambda *request: transfers.append(request))
    size, layout = volume.client.size, struct.Struct("=IQH")
    samples = [layout.pack(code, size - 100, 200) for code in (fuse.READ, fuse.WRITE, fuse.SETATTR)]
    poller.start()
    with kernel, server, contextlib.closing(poller):
        for unique, content in enumerate(generate_mutations(samples, 2000)):
            opcode, offset, length = layout.unpack_from(content + bytes(layout.size))
            header = struct.pack("=4xIQ32xQI20x", opcode, unique, offset, length)
            kernel.send(header + bytes(length))
            poller.dispatch_events()
            if transfers:
                cookie, command, offset, length, data = transfers.pop()
                assert cookie == unique and offset + length <= size
                assert len(data) == (length if command == nbd_protocol.WRITE else 0)
            elif opcode not in fuse.OPCODES_WITHOUT_REPLY:
                assert struct.unpack_from("=8xQ", kernel.recv(4096)) == (unique,)
