import asyncio
import contextlib
import functools
import gc
import random
import socket
import ssl
import sys
from contextlib import ExitStack

import pytest
import uvloop

from hitless.node.certificates import issuance as certificates
from hitless.rpc.acceptor import HANDSHAKES_PER_ITERATION
from hitless.rpc.peer import (
    MAX_CONCURRENT_REQUESTS,
    MAX_FRAME_BYTES,
    Peer,
    RemoteError,
    connect_tls,
    serve,
)
from hitless.rpc.tls import load_context

AUTHORITY = certificates.create_authority()


def build_context(directory, name, authority=AUTHORITY, server_side=False):
    credential = certificates.issue_certificate(authority, name, "host")
    config = certificates.write_credential(directory, name, credential, AUTHORITY.certificate)
    return load_context(config, server_side=server_side)


async def handle_frame(peer, frame):
    if frame.method == "refuse":
        raise RemoteError("code", "reason")
    if frame.method == "sleep":
        await asyncio.sleep(0.5)
    if frame.method == "stall":
        await peer.closed.wait()
    return peer.identity.name.encode() + frame.body


@pytest.fixture
async def address(tmp_path, stall_free_clock):
    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        context = build_context(tmp_path, "server", server_side=True)
        listener = await serve(listening_socket, handle_frame, context)
        yield f"127.0.0.1:{listening_socket.getsockname()[1]}"
    listener.close()


async def test_calls_overlap_and_report_refusals_and_timeouts(address, tmp_path):
    peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
    with pytest.raises(TimeoutError, match="stall"):
        await peer.call("stall", b"", timeout_s=0.05)
    body = random.Random(1).randbytes(3 << 20)
    assert await peer.call("echo", body, timeout_s=30) == b"client" + body
    with pytest.raises(RemoteError, match="reason") as caught:
        await peer.call("refuse", b"", timeout_s=30)
    assert caught.value.code == "code"
    peer.close()


async def test_abandoned_call_gets_no_reply(address, tmp_path, monkeypatch):
    peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
    methods, dispatch = [], peer._dispatch
    monkeypatch.setattr(peer, "_dispatch", lambda f: (methods.append(f.method), dispatch(f)))
    with pytest.raises(TimeoutError):
        await peer.call("sleep", b"abandoned", timeout_s=0.01)
    await peer.call("sleep", b"", timeout_s=30)
    assert methods == ["sleep"]
    peer.close()


async def test_server_must_be_the_named_node(address, tmp_path):
    with pytest.raises(ssl.SSLCertVerificationError):
        await connect_tls(address, "other", build_context(tmp_path, "client"))


async def test_client_from_another_authority_is_disconnected(address, tmp_path):
    context = build_context(tmp_path, "client", certificates.create_authority())
    with pytest.raises(ConnectionError):
        peer = await connect_tls(address, "server", context)
        await peer.call("echo", b"", timeout_s=30)


async def test_malformed_or_oversized_frame_closes_only_its_connection(address, tmp_path):
    context, generator = build_context(tmp_path, "client"), random.Random(1)
    payloads = [generator.randbytes(generator.randrange(40)) for _ in range(50)]
    frames = [len(item).to_bytes(4) + item for item in [*payloads, b"\x91" * 100_000]]
    host, port = address.split(":")
    for frame in [*frames, MAX_FRAME_BYTES.to_bytes(4)]:
        reader, writer = await asyncio.open_connection(
            host, port, ssl=context, server_hostname="server"
        )
        writer.write(frame)
        assert await reader.read() == b""
        writer.close()
    peer = await connect_tls(address, "server", context)
    assert await peer.call("echo", b"", timeout_s=30) == b"client"
    peer.close()


async def test_requests_past_the_limit_of_a_connection_are_refused(address, tmp_path):
    peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
    stalled = asyncio.gather(
        *(peer.call("stall", b"", timeout_s=60) for _ in range(MAX_CONCURRENT_REQUESTS)),
        return_exceptions=True,
    )
    await asyncio.sleep(0)
    with pytest.raises(RemoteError, match="no more requests"):
        await peer.call("echo", b"", timeout_s=30)
    peer.close()
    assert {type(result) for result in await stalled} == {ConnectionError}


async def test_client_that_never_starts_the_handshake_is_disconnected(address):
    reader, writer = await asyncio.open_connection(*address.split(":"))
    assert await asyncio.wait_for(reader.read(), 30) == b""
    writer.close()


async def test_burst_is_admitted_newest_first_and_without_departed_clients(tmp_path):
    """Both ends share the event loop, so every connection is queued before the first accept."""
    server_names, handshake_count = [], 20
    server_context = build_context(tmp_path, "server", server_side=True)
    server_context.sni_callback = lambda _connection, name, _context: server_names.append(name)
    client_context = build_context(tmp_path, "client")
    with socket.create_server(("127.0.0.1", 0)) as listening_socket, ExitStack() as connections:
        listener = await serve(listening_socket, handle_frame, server_context)
        for index in range(2 * handshake_count):
            connection = client_context.wrap_socket(
                socket.create_connection(listening_socket.getsockname()),
                server_hostname=f"client-{index}",
                do_handshake_on_connect=False,
            )
            connections.enter_context(connection).setblocking(False)
            with pytest.raises(ssl.SSLWantReadError):
                connection.do_handshake()
            if index % 2:
                connection.close()
        async with asyncio.timeout(30):
            while (count := len(server_names)) < handshake_count:
                await asyncio.sleep(0)
                assert len(server_names) - count <= HANDSHAKES_PER_ITERATION
        listener.close()
    indexes = [int(name.removeprefix("client-")) for name in server_names]
    assert sorted(indexes) == list(range(0, 2 * handshake_count, 2))
    assert min(indexes[:5]) > max(indexes[-5:])


async def test_silent_clients_do_not_delay_a_handshake(address, tmp_path):
    context = build_context(tmp_path, "client")
    silent = [await asyncio.open_connection(*address.split(":")) for _ in range(100)]
    peer = await connect_tls(address, "server", context)
    assert await peer.call("echo", b"", timeout_s=30) == b"client"
    assert not any(reader.at_eof() for reader, _ in silent)
    for connection in (peer, *(writer for _, writer in silent)):
        connection.close()


async def test_handshake_over_the_limit_ends_the_oldest(address, tmp_path, monkeypatch):
    monkeypatch.setattr("hitless.rpc.acceptor.MAX_HANDSHAKE_COUNT", 4, raising=False)
    silent = []
    for _ in range(4):
        silent.append(await asyncio.open_connection(*address.split(":")))
        await asyncio.sleep(0.01)
    peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
    assert await peer.call("echo", b"", timeout_s=30) == b"client"
    assert [reader.at_eof() for reader, _ in silent] == [True, False, False, False]
    for connection in (peer, *(writer for _, writer in silent)):
        connection.close()


async def test_caller_that_reads_no_reply_is_disconnected(address, tmp_path):
    peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
    peer._transport.pause_reading()
    for _ in range(10):
        with pytest.raises(OSError):
            await peer.call("echo", bytes(MAX_FRAME_BYTES - 100), timeout_s=0.5)
    peer._transport.resume_reading()
    await asyncio.wait_for(peer.closed.wait(), 5)


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_large_frame_is_written_in_chunks_until_a_write_fails(
    run_loop, tmp_path, monkeypatch, caplog
):
    sizes, write = [], ssl.SSLObject.write

    def record_write(connection, content):
        sizes.append(len(content))
        return write(connection, content)

    async def send_frames():
        with socket.create_server(("127.0.0.1", 0)) as listening_socket:
            context = build_context(tmp_path, "server", server_side=True)
            listener = await serve(listening_socket, handle_frame, context)
            address = f"127.0.0.1:{listening_socket.getsockname()[1]}"
        peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
        body = random.Random(1).randbytes(10 << 20)
        assert await peer.call("echo", body, timeout_s=30) == b"client" + body
        assert max(sizes) == 64 << 10
        descriptor = peer._transport.get_extra_info("socket").fileno()
        with socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as connection:
            connection.shutdown(socket.SHUT_WR)
        calls = [peer.call("echo", body, timeout_s=30) for _ in range(2)]
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(result) for result in results] == [ConnectionError] * 2
        listener.close()

    monkeypatch.setattr(ssl.SSLObject, "write", record_write)
    run_loop(send_frames())
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


async def test_reply_is_freed_without_a_garbage_collection(address, tmp_path):
    peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
    gc.disable()
    try:
        reply = await peer.call("echo", bytes(1000), timeout_s=30)
        await asyncio.sleep(0)  # The callback that has resumed this task refers to the future.
        reference_count = sys.getrefcount(reply)
    finally:
        gc.enable()
        peer.close()
    assert reference_count == 2  # `reply`, and the argument.


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("iteration_count", range(6))
def test_closed_listener_serves_no_connection_that_it_was_accepting(tmp_path, run, iteration_count):
    """The socket stays open, as in a descriptor store, and a successor accepts on it."""

    async def get_answering_name():
        async def answer_as(name, _peer, _frame):
            return name

        path = str(tmp_path / "socket")
        with socket.create_server(path, family=socket.AF_UNIX) as listening_socket:
            listener = await serve(listening_socket, functools.partial(answer_as, b"old"), None)
            (connection := socket.socket(socket.AF_UNIX)).connect(path)
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            listener.close()
            successor = await serve(listening_socket, functools.partial(answer_as, b"new"), None)
            _, peer = await asyncio.get_running_loop().create_unix_connection(Peer, sock=connection)
            gc.collect()  # Closes a socket for which asyncio had not created a transport yet.
            with contextlib.closing(successor), contextlib.closing(peer):
                with contextlib.suppress(ConnectionError):
                    return await peer.call("name", b"", timeout_s=30)
                return None

    assert run(get_answering_name()) in (b"new", None)
