"""A node reads a bundle from another one, and the leader sends it if that fails."""

import asyncio
import tempfile
from pathlib import Path

import msgspec
import pytest

from hitless.node import transfers
from hitless.node.bundle_sharing import READ_METHOD
from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.node_messages import MAX_CHUNK_BYTES, BundleRange
from hitless.rpc.peer import RemoteError
from tests.node.conftest import NodeHarness
from tests.node.test_transfers import MIB, assert_is_staged, build_large_bundle
from tests.support.slow_link import SlowLink


@pytest.fixture
async def second_node(node):
    with tempfile.TemporaryDirectory(prefix="hitless-node-") as directory:
        harness = NodeHarness(Path(directory), "node-1", node.keys, node.authority)
        await harness.start(harness.build_bundle("1"))
        yield harness
        harness.client.close()
        harness.power_off()


@pytest.mark.parametrize("fault", ["", "source_is_down", "wrong_data", "short_data"])
async def test_second_node_stages_the_bundle(node, second_node, monkeypatch, fault):
    monkeypatch.setattr(transfers, "_SOURCE_ALLOWANCE_S", 60)
    bundle, client = build_large_bundle(node, MIB), node.create_client()
    async with SlowLink(second_node.config.listen, 100 * MIB) as link:
        addresses = {node.name: node.config.listen, second_node.name: link.address}
        client._resolve_address = lambda name: asyncio.sleep(0, addresses[name])
        await client.stage(node.name, bundle)
        copy = Path(node.config.runtime_directory, "releases/2.bundle")
        if fault == "source_is_down":
            node.kill_agent()
        elif fault:
            copy.write_bytes(bytes(len(bundle.content) if fault == "wrong_data" else 10))
        await client.stage(second_node.name, bundle)
    assert link.sent_bytes // (MIB // 2) == (2 if fault else 0)
    await assert_is_staged(second_node, bundle)


async def test_another_node_reads_only_a_bounded_range_of_a_bundle_whose_digest_it_knows(node):
    bundle, client = node.build_bundle("2"), node.create_client(role="host")
    await node.client.stage(node.name, bundle)
    peer = await client.connect(node.name)

    async def read_range(*fields):
        body = msgspec.msgpack.encode(BundleRange(*fields))
        return await peer.call(READ_METHOD, body, version=1, timeout_s=10)

    assert await read_range(bundle.digest, 3, 5) == bundle.content[3:8]
    for fields in [("0" * 64, 0, 1), ("../2", 0, 1), (bundle.digest, 0, MAX_CHUNK_BYTES + 1)]:
        with pytest.raises(RemoteError, match=r"digest|size"):
            await read_range(*fields)
    with pytest.raises(NodeRefusedError, match="lacks the role"):
        await client.get_status(node.name)


@pytest.mark.parametrize("has_firewall", [False, True])
async def test_leader_sends_one_copy_or_else_soon_stops_naming_sources(node, has_firewall):
    bundle, chunks = node.build_bundle("2"), []

    async def send_chunk(chunk):
        chunks.append(chunk)
        if chunk.source and has_firewall:
            raise NodeRefusedError("no connection")
        return chunk.bundle_bytes

    window, sources = transfers.TransferWindow(), transfers.BundleSources()
    for index in range(100):
        await transfers.BundleTransfer(bundle, send_chunk, window, sources).upload_bundle(0)
        sources.add_source(f"node-{index}", "address")
    expected = (100, transfers.MAX_FETCH_FAILURE_COUNT) if has_firewall else (1, 99)
    assert (sum(bool(c.data) for c in chunks), sum(bool(c.source) for c in chunks)) == expected


async def test_leader_names_sources_again_after_a_burst_of_failures(node):
    bundle, chunks = node.build_bundle("2"), []

    async def send_chunk(chunk):
        chunks.append(chunk)
        fetch_count = sum(bool(item.source) for item in chunks)
        if chunk.source and fetch_count <= transfers.MAX_FETCH_FAILURE_COUNT:
            raise NodeRefusedError("no connection")
        return chunk.bundle_bytes

    window, sources = transfers.TransferWindow(), transfers.BundleSources()
    for index in range(300):
        await transfers.BundleTransfer(bundle, send_chunk, window, sources).upload_bundle(0)
        sources.add_source(f"node-{index}", "address")
    limit = transfers.MAX_FETCH_FAILURE_COUNT + transfers.FETCH_RETRY_CHUNK_COUNT
    assert sum(bool(chunk.data) for chunk in chunks) == limit
