"""A call's timeout measures the time without progress."""

import asyncio

import pytest
import uvloop

from hitless.rpc.peer import connect_tls
from tests.rpc.test_peer import address, build_context  # noqa: F401
from tests.support.slow_link import SlowLink

BODY, BYTES_PER_S, TIMEOUT_S = bytes(1 << 20), 512 << 10, 1


@pytest.fixture
async def link(address):  # noqa: F811
    async with SlowLink(address, BYTES_PER_S) as link:
        yield link


async def call_twice(link, directory, timeout_s):
    peer = await connect_tls(link.address, "server", build_context(directory, "client"))
    calls = (peer.call("echo", body, timeout_s=timeout_s) for body in (BODY, b""))
    assert await asyncio.gather(*calls) == [b"client" + BODY, b"client"]
    peer.close()


async def test_slow_request_and_reply_extend_each_call_behind_them(link, tmp_path):
    await call_twice(link, tmp_path, TIMEOUT_S)


async def test_slow_request_and_reply_extend_each_call_on_uvloop(link, tmp_path):
    """uvloop's clock counts stalls, so the transfer and the timeout are both four times as long."""
    link.bytes_per_s /= 4
    await asyncio.to_thread(uvloop.run, call_twice(link, tmp_path, 4 * TIMEOUT_S))


@pytest.mark.parametrize("stop_after_s", [0.7, 3], ids=["request", "reply"])
async def test_transfer_that_stops_times_out(link, tmp_path, stop_after_s):
    peer = await connect_tls(link.address, "server", build_context(tmp_path, "client"))
    loop = asyncio.get_running_loop()
    loop.call_later(stop_after_s, link.is_open.clear)
    started_at = loop.time()
    with pytest.raises(TimeoutError):
        await peer.call("echo", BODY, timeout_s=TIMEOUT_S)
    assert loop.time() - started_at < stop_after_s + TIMEOUT_S + 2
    peer.close()


async def test_frames_that_cross_quickly_extend_no_call(address, tmp_path):  # noqa: F811
    peer = await connect_tls(address, "server", build_context(tmp_path, "client"))
    stalled = asyncio.create_task(peer.call("stall", b"", timeout_s=TIMEOUT_S))
    async with asyncio.timeout(10):
        while not stalled.done():
            await peer.call("echo", BODY[: 200 << 10], timeout_s=5)
            await asyncio.sleep(0.01)
    assert isinstance(stalled.exception(), TimeoutError)
    peer.close()
