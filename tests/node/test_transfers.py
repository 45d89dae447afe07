"""Bundles reach a real node agent over slow and broken links, and with a slow disk."""

import asyncio
import hashlib
import os
import random
import signal
from pathlib import Path

import msgspec
import pytest

from hitless.node import client, transfers
from hitless.node.transfers import TransferWindow
from hitless.node.uploads import BundleUpload
from hitless.protocol.bundle import MAX_INLINE_BYTES, open_bundle, pack_bundle
from hitless.protocol.node_api import NodeRefusedError, NodeUnreachableError
from hitless.protocol.node_messages import BundleChunk
from hitless_lab.simulator.loop import run_virtual
from tests.node import conftest
from tests.support.slow_link import SlowLink
from tests.support.waiting import wait_until
from tests.upgrade.released import extract_commit

MIB = 1 << 20
SLOW_SYNC_PROGRAM = """
import os, time
os.fsync = os.fdatasync = lambda _: time.sleep(1.5 * os.path.exists({trigger!r}))
"""


@pytest.fixture
def short_timeouts(monkeypatch):
    monkeypatch.setattr(client, "REPLY_TIMEOUT_S", 1.0)
    monkeypatch.setattr(client, "_PING_INTERVAL_S", 0.1)


def build_large_bundle(node, payload_bytes):
    files = {**node.build_bundle("2").files, "payload": random.Random(1).randbytes(payload_bytes)}
    return open_bundle(pack_bundle(files, node.keys.private), node.keys.public)


def create_link_client(node, link, epoch=1):
    link_client = node.create_client(epoch)
    link_client._resolve_address = lambda _: asyncio.sleep(0, link.address)
    return link_client


async def assert_is_staged(node, bundle):
    assert (await node.client.get_status(node.name)).staged["2"] == bundle.digest
    [path] = Path(node.config.runtime_directory).glob("releases/2-*/payload")
    assert path.read_bytes() == bundle.files["payload"]
    assert not list(Path(node.config.state_directory).glob("upload-*"))


async def start_released_agent(node, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit(tmp_path / "released") / "src"))
    await node.start(node.build_bundle("1"))


@pytest.mark.parametrize("is_released", [False, True])
async def test_transfer_that_outlasts_the_timeout_is_sent_once(
    stopped_node, short_timeouts, tmp_path, monkeypatch, is_released
):
    node = stopped_node
    if is_released:
        await start_released_agent(node, tmp_path, monkeypatch)
    else:
        await node.start(node.build_bundle("1"))
    bundle = build_large_bundle(node, MIB)
    async with SlowLink(node.config.listen, 300 << 10) as link:
        await create_link_client(node, link).stage(node.name, bundle)
    assert link.sent_bytes < 1.1 * MIB
    await assert_is_staged(node, bundle)


async def test_large_bundle_needs_this_node_agent(stopped_node, tmp_path, monkeypatch):
    await start_released_agent(node := stopped_node, tmp_path, monkeypatch)
    bundle = build_large_bundle(node, MAX_INLINE_BYTES)
    with pytest.raises(NodeRefusedError, match=r"needs hitless 0\.3\.0"):
        await node.client.stage(node.name, bundle)
    monkeypatch.delenv("PYTHONPATH")
    node.kill_agent()
    await node.start()
    await node.client.stage(node.name, bundle)
    node.power_off()
    await node.start()
    await assert_is_staged(node, bundle)


@pytest.mark.parametrize("fault", ["reset", "restart", "new_leader"])
async def test_interrupted_transfer_resumes(node, fault):
    bundle = build_large_bundle(node, 4 * MIB)
    async with SlowLink(node.config.listen, 8 * MIB) as link:
        staging = asyncio.create_task(create_link_client(node, link).stage(node.name, bundle))
        await wait_until(lambda: link.sent_bytes > 3 * MIB)
        assert not staging.done()
        link.reset_connections()
        if fault == "restart":
            node.kill_agent()
            await node.start()
        elif fault == "new_leader":
            staging.cancel()
            staging = create_link_client(node, link, epoch=2).stage(node.name, bundle)
        await staging
    assert link.sent_bytes < 5.5 * MIB
    await assert_is_staged(node, bundle)


async def test_node_that_stops_in_a_transfer_is_unreachable(node, short_timeouts, monkeypatch):
    monkeypatch.setattr(transfers, "RESUME_TIMEOUT_S", 0.5)
    bundle = build_large_bundle(node, 4 * MIB)
    async with SlowLink(node.config.listen, 4 * MIB) as link:
        staging = asyncio.create_task(create_link_client(node, link).stage(node.name, bundle))
        await wait_until(lambda: link.sent_bytes > MIB)
        node.process.send_signal(signal.SIGSTOP)
        with pytest.raises(NodeUnreachableError):
            await asyncio.wait_for(staging, 15)


async def test_damaged_partial_upload_is_sent_again(node):
    bundle = build_large_bundle(node, MIB)
    Path(node.config.state_directory, f"upload-{bundle.digest}").write_bytes(bytes(1000))
    Path(node.config.state_directory, f"upload-{'0' * 64}").touch()
    await node.client.stage(node.name, bundle)
    await assert_is_staged(node, bundle)


def test_upload_refuses_bad_chunks(tmp_path):
    upload, digest = BundleUpload(tmp_path), hashlib.sha256(b"abcd").hexdigest()
    assert upload.append_chunk(BundleChunk(digest, 4, 0, b"ab")) == 2
    for offset in (0, 3):  # A repeated chunk, and one after a gap.
        assert upload.append_chunk(BundleChunk(digest, 4, offset, b"x")) == 2
    for chunk in (BundleChunk(digest, 4, 2, b"cde"), BundleChunk(digest, 1 << 40)):
        with pytest.raises(NodeRefusedError, match="bundle_bytes"):
            upload.append_chunk(chunk)
    with pytest.raises(NodeRefusedError, match="no bundle"):
        upload.take_bundle("../node-state.jsonl")
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"digest": "../name", "bundle_bytes": 1}, BundleChunk)
    assert upload.append_chunk(BundleChunk(digest, 4, 2, b"cd")) == 4
    assert (upload.take_bundle(digest)[:], os.listdir(tmp_path)) == (b"abcd", [])


async def test_slow_sync_delays_a_step_and_no_ping(stopped_node, short_timeouts, monkeypatch):
    node, trigger = stopped_node, stopped_node.directory / "slow"
    program = SLOW_SYNC_PROGRAM.format(trigger=str(trigger)) + conftest.AGENT_PROGRAM
    monkeypatch.setattr(conftest, "AGENT_PROGRAM", program)
    await node.start(node.build_bundle("1"))
    await node.client.stage(node.name, node.build_bundle("2"))
    trigger.touch()
    switches = [node.client.switch(node.name, "step", "2") for _ in range(2)]
    assert [outcome.state for outcome in await asyncio.gather(*switches)] == ["succeeded"] * 2
    cancellation = asyncio.create_task(node.client.cancel(node.name, "late"))
    await asyncio.sleep(0.2)
    assert (await node.client.switch(node.name, "late", "1")).state == "cancelled"
    assert (await cancellation).state == "cancelled"
    assert set((await node.client.get_status(node.name)).selected.values()) == {"2"}


def simulate_transfers(rates_by_link, links_by_node, bundle_bytes):
    """Return each node's finish time, and the longest chunk's duration. A link is a FIFO queue."""

    async def transfer(link, window, locks, durations_s):
        loop, remaining_bytes = asyncio.get_running_loop(), bundle_bytes
        while remaining_bytes > 0:
            async with window.acquire_slot() as chunk_bytes:
                started_at = loop.time()
                async with locks[link]:
                    await asyncio.sleep(min(chunk_bytes, remaining_bytes) / rates_by_link[link])
                durations_s.append(loop.time() - started_at)
            remaining_bytes -= chunk_bytes
        return loop.time()

    async def transfer_all():
        started_at, durations_s = asyncio.get_running_loop().time(), []
        shared = TransferWindow(), [asyncio.Lock() for _ in rates_by_link], durations_s
        times = await asyncio.gather(*(transfer(link, *shared) for link in links_by_node))
        return [time - started_at for time in times], max(durations_s)

    return run_virtual(transfer_all())


def test_window_keeps_a_shared_slow_link_full_and_its_queue_short():
    times_s, longest_chunk_s = simulate_transfers([MIB / 2], [0] * 32, 10 * MIB)
    assert max(times_s) == pytest.approx(640, rel=0.01)
    assert longest_chunk_s < 20  # With a fixed window of 32, it is 128 s.


def test_slow_node_does_not_delay_the_others():
    times_s, _ = simulate_transfers([MIB / 16] + [10 * MIB] * 31, range(32), 100 * MIB)
    assert max(times_s[1:]) < 1.1 * 10
